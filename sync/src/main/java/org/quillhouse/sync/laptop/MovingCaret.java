package org.quillhouse.sync.laptop;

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

  /// @param after has the same text as `before`
  void follow(Replica before, Replica after) {
    caret = after.caretAt(before.positionOf(caret));
  }
}
