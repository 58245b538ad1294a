package org.quillhouse.sync.node.saving;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.copying.CopyRules;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.PutPrecondition;
import org.quillhouse.sync.node.following.FollowedStory;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.SectionSteps;

/// **A node cancels an undecided PUT if it has a key in that text which the PUT lacks.** It looks
/// when it is offered the PUT's transaction, and when it pledges. Two homes have every saved key,
/// so a PUT cannot get two votes after one. To R5 this is only a cancellation that arrived first.
///
/// It costs a keystroke one comparison, and a pledge two. For the node's thread.
final class OvertakenWrites {
  private final EditForwarder forwarder;
  private final NodeContext context;
  private final LoadedStory story;
  private final StorySync sync;
  private final CopyRules copyRules;
  private final StoryReplica replica;

  /// Has every author that may be an undecided PUT, among the first `authorsSeen`.
  private final List<AuthorProgress> mayBeOpen = new ArrayList<>(0);

  private int authorsSeen;
  private @Nullable SectionSteps savedSteps;

  OvertakenWrites(EditForwarder forwarder, FollowedStory followed, NodeContext context) {
    this.forwarder = forwarder;
    this.context = context;
    story = followed.story();
    sync = followed.sync();
    copyRules = followed.copyRules();
    replica = story.replica();
  }

  /// @param first begins a transaction that is about to be admitted
  void onOffered(EditSender sender, Edit first) {
    if (PutField.isStep(first)
        && first.number() == PutField.DECIDING_STEP
        && !PutField.isCancellation(first)) {
      AuthorProgress write = replica.find(first.author());
      if (write != null) {
        // Another home has voted for what it offers, so a cancellation means a dispute. That is
        // needed only for a key that can have been saved without that home.
        cancelIfOvertaken(
            write, sender.isFromStorer() ? AuthorProgress::bound : AuthorProgress::applied);
      }
    }
  }

  /// The cancellation reaches the disk with the pledge, since a home that restarts must take
  /// whatever it is offered while it catches up.
  void onPledged() {
    if (authorsSeen != replica.allProgress().size()) {
      authorsSeen = replica.allProgress().size();
      mayBeOpen.clear();
      replica.allProgress().stream().filter(this::mayBeUndecidedPut).forEach(mayBeOpen::add);
    }
    if (!mayBeOpen.isEmpty()) {
      mayBeOpen.forEach(write -> cancelIfOvertaken(write, AuthorProgress::bound));
      mayBeOpen.removeIf(write -> !mayBeUndecidedPut(write));
    }
  }

  private boolean mayBeUndecidedPut(AuthorProgress author) {
    return author.applied() == 0 || preconditionOf(author).isPresent();
  }

  /// Empty unless it is an undecided PUT.
  private Optional<PutPrecondition> preconditionOf(AuthorProgress write) {
    if (write.applied() != PutField.DECIDING_STEP || copyRules.refuses(write.author)) {
      return Optional.empty();
    }
    Edit opening =
        write.saved() == 0
            ? write.next().edit()
            : replica.saved().firstEditOf(write.author, 0, PutField.DECIDING_STEP);
    return PutPrecondition.in(opening)
        .filter(it -> !context.lastLossOf(story.id()).isAfter(it.loss()));
  }

  /// @param reach how many of an author's steps count as keys that this node has
  private void cancelIfOvertaken(AuthorProgress write, ToIntFunction<AuthorProgress> reach) {
    // A home that is copying must take whatever its slot may have voted for.
    if ((!story.isHome() || sync.isInSync())
        && preconditionOf(write).filter(it -> isOvertaken(it, reach)).isPresent()) {
      Edit cancellation = PutField.cancellationOf(write.author);
      replica.addUnsaved(cancellation, context.clock().nowMillis(), false);
      forwarder.forwardSoon(List.of(cancellation));
    }
  }

  /// With fewer saved steps, an unsaved key may be one that the PUT has seen. Its transaction is
  /// then held, and offered again.
  private boolean isOvertaken(PutPrecondition put, ToIntFunction<AuthorProgress> reach) {
    long saved = put.sections().stream().mapToLong(savedSteps()::in).sum();
    return saved > put.steps()
        || (saved == put.steps()
            && put.sections().stream().anyMatch(it -> hasUnsavedKey(it, reach)));
  }

  private boolean hasUnsavedKey(Section section, ToIntFunction<AuthorProgress> reach) {
    return replica.unsettled().stream()
        .filter(it -> reach.applyAsInt(it) > it.saved())
        .flatMap(it -> it.unsavedUpTo(reach.applyAsInt(it)).stream())
        .anyMatch(it -> savedSteps().touches(it, section));
  }

  private SectionSteps savedSteps() {
    if (savedSteps == null) {
      savedSteps = new SectionSteps(replica.saved());
    }
    return savedSteps;
  }
}
