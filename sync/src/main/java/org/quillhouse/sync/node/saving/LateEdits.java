package org.quillhouse.sync.node.saving;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.copying.CopyRules;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.following.FollowedStory;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.text.edit.Edit;

/// **A home that knows that its story is archived takes no new edit** (R23), from whichever node.
/// It quarantines the author, so that the node which has the edit drops it (R5). What is pledged or
/// saved still comes, since two homes had that before `archive` read the story.
///
/// It costs a keystroke three comparisons. For the node's thread.
final class LateEdits {
  private final LoadedStory story;
  private final StorySync sync;
  private final CopyRules copyRules;
  private final NodeContext context;

  /// What [#isArchived] was worked out from.
  private Predicate<String> archivings = _ -> false;

  private boolean isArchived;
  private @Nullable String toNote;

  LateEdits(FollowedStory followed, NodeContext context) {
    this.context = context;
    story = followed.story();
    sync = followed.sync();
    copyRules = followed.copyRules();
  }

  /// Says whether any of them is too late.
  ///
  /// @param edits are about to be admitted
  boolean onOffered(List<Edit> edits) {
    noteArchiving();
    if (!isArchived || !story.isHome()) {
      return false;
    }
    List<Edit> late = edits.stream().filter(this::isLate).toList();
    late.forEach(it -> copyRules.refuseAfterArchiving(it.author()));
    return !late.isEmpty();
  }

  /// Adds to the `NotedArchivings` before this home reports on an archived story, or logs the text
  /// of its successor. So the homes that save a successor have the note by then.
  void noteArchiving() {
    if (archivings != context.archivedStories()) {
      archivings = context.archivedStories();
      isArchived = archivings.test(story.id());
      toNote =
          isArchived
              ? story.id()
              : context.predecessorOfUnfinished(story.id()).filter(archivings).orElse(null);
    }
    if (toNote != null
        && story.isHome()
        && !(isArchived ? sync.isCopying() : story.shard().isCopying())) {
      story.shard().notedArchivings().add(toNote);
      toNote = null;
    }
  }

  /// A cancellation changes nothing, and a change of the list is decided in its ledger (R20).
  private boolean isLate(Edit edit) {
    return edit.end() > story.replica().count(edit.author())
        && !PutField.isCancellation(edit)
        && !AccessRecord.isOne(edit);
  }
}
