package org.quillhouse.sync.laptop;

import java.util.List;
import org.quillhouse.sync.laptop.store.TextSplice;
import org.quillhouse.text.Caret;
import org.quillhouse.text.Replica;

/// A caret in an [OpenStory]. It sticks to the character on its left, even when that is made again
/// under another id (R8). Called only on the laptop's thread.
public final class MovingCaret {
  private final OpenStory story;
  private Caret caret = Caret.START;

  MovingCaret(OpenStory story) {
    this.story = story;
  }

  public int position() {
    return story.replica().positionOf(caret);
  }

  public void moveTo(int position) {
    caret = story.replica().caretAt(position);
  }

  /// @param changes what turns the text of `before` into that of `after`
  void follow(Replica before, Replica after, List<TextSplice> changes) {
    int position = before.positionOf(caret);
    for (TextSplice change : changes) {
      if (position > change.at()) {
        position =
            position < change.at() + change.deleted()
                ? change.at()
                : position - change.deleted() + change.insertedCharacters();
      }
    }
    caret = after.caretAt(position);
  }
}
