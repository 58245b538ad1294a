package org.quillhouse.sync.node.saving;

import java.util.List;
import java.util.function.Predicate;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.copying.CopyRules;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.following.FollowedStory;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.text.edit.Edit;

/// **A home that knows that its story is archived takes no new edit** (R23), from whichever node.
/// It quarantines the author, so that the node which has the edit drops it (R5). What is pledged or
/// saved still comes, since two homes had that before `archive` read the story.
///
/// It costs a keystroke two comparisons. For the node's thread.
final class LateEdits {
  private final LoadedStory story;
  private final CopyRules copyRules;
  private final NodeContext context;

  /// What [#isArchived] was worked out from.
  private Predicate<String> archivings = _ -> false;

  private boolean isArchived;

  LateEdits(FollowedStory followed, NodeContext context) {
    this.context = context;
    story = followed.story();
    copyRules = followed.copyRules();
  }

  /// Says whether any of them is too late.
  ///
  /// @param edits are about to be admitted
  boolean onOffered(List<Edit> edits) {
    if (archivings != context.archivedStories()) {
      archivings = context.archivedStories();
      isArchived = archivings.test(story.id());
    }
    if (!isArchived || !story.isHome()) {
      return false;
    }
    List<Edit> late = edits.stream().filter(this::isLate).toList();
    late.forEach(it -> copyRules.refuseIfNeverSaved(it.author()));
    return !late.isEmpty();
  }

  /// A cancellation changes nothing, and a change of the list is decided in its ledger (R20).
  private boolean isLate(Edit edit) {
    return edit.end() > story.replica().count(edit.author())
        && !PutField.isCancellation(edit)
        && !AccessRecord.isOne(edit);
  }
}
