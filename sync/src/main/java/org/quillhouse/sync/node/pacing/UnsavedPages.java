package org.quillhouse.sync.node.pacing;

import java.util.ArrayDeque;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.CheckedBatch;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.text.edit.Edit;

/// One laptop's pages that a node has taken and not yet saved. They are kept to a [DelayWindow], so
/// a backlog goes as fast as the homes save it, and forms no queue that keystrokes would wait in.
///
/// While saves are slow, the story's other unsaved pages count against the window too, or a crowd's
/// windows would add up. But a laptop may always have one page under way, so that nobody's backlog
/// can stop another's.
public final class UnsavedPages {
  /// While a story has this much unsaved, which is 40,000 edits, each laptop has one page under
  /// way. It is a third of what the story may have, so that backlogs get no keystroke refused.
  private static final int STORY_BYTES = 8 << 20;

  private final DelayWindow window = new DelayWindow(DelayWindow.MOST_PAGES);
  private final ArrayDeque<Edit> lastEdits = new ArrayDeque<>();

  public void add(CheckedBatch page, long nowMillis) {
    // Only the last step, since this may be kept for as long as the subscription.
    lastEdits.add(page.edits().getLast().slice(page.end() - 1, page.end()));
    window.onSent(nowMillis);
  }

  public boolean isFull(StoryReplica replica, long nowMillis) {
    while (!lastEdits.isEmpty() && !replica.awaitsSave(lastEdits.element())) {
      lastEdits.remove();
      window.onAnswered(nowMillis);
    }
    return !lastEdits.isEmpty()
        && (window.isFull()
            || replica.unsavedBytes() > STORY_BYTES
            || window.isCrowdedBy(
                replica.unsettled().stream().mapToInt(AuthorProgress::unsavedPages).sum()));
  }
}
