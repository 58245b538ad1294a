package org.quillhouse.sync.node.saving;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.copying.CopyRules;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.PutPrecondition;
import org.quillhouse.sync.node.following.FollowedStory;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.SectionSteps;

/// One story's scripts' writes that have opened and are not decided (R22). **A node takes a write's
/// transaction only while its opening step allows that, and otherwise logs its cancellation.** The
/// opening is in the story, so a restart forgets nothing. To R5 a cancellation is only a content
/// that arrived first.
///
/// An opening allows any write for 30 s, and a PUT only until a key in its text is saved. A home
/// that alone has a PUT therefore [holds back][#holdsBack] its votes. Such a key is then saved by
/// the other two homes' pledges, and each logs the cancellation with its pledge.
///
/// A home's vote for a transaction is *tentative* until it is asked for a firm one, and tentative
/// votes lead to no pledge. So if another home votes for the cancellation first, no third can have
/// pledged the transaction, and this one [pledges the cancellation][#cancellationIn] instead. That
/// vote must be witnessed, or a snapshot of its home could yet be the transaction's third.
///
/// It costs a keystroke two comparisons. For the node's thread.
final class UndecidedWrites {
  /// An opening that arrives gets this long whatever its date, since that is by another's clock.
  /// What a home is copying may be of any age.
  private static final int LEAST_MILLIS = 10_000;

  private static final class Write {
    final AuthorProgress progress;
    final int decidingStep;
    final PutPrecondition precondition;
    final long overdueAtMillis;

    /// Another home that has offered the transaction, and is still connected (R15).
    @Nullable EditSender holder;

    /// Whether this process took the transaction, and has cast no firm vote for it. A story that is
    /// loaded cannot know that.
    boolean hasOnlyTentativeVote;

    Write(
        AuthorProgress progress,
        int decidingStep,
        PutPrecondition precondition,
        long overdueAtMillis) {
      this.decidingStep = decidingStep;
      this.progress = progress;
      this.precondition = precondition;
      this.overdueAtMillis = overdueAtMillis;
    }

    boolean isOnlyOpened() {
      return progress.applied() == decidingStep;
    }

    boolean isTentative() {
      return hasOnlyTentativeVote
          && progress.applied() > decidingStep
          && progress.bound() <= decidingStep;
    }

    Edit cancellation() {
      return PutField.cancellationOf(new Id(progress.author, decidingStep - 1));
    }
  }

  private final EditForwarder forwarder;
  private final NodeContext context;
  private final LoadedStory story;
  private final StorySync sync;
  private final CopyRules copyRules;
  private final StoryReplica replica;
  private Map<Author, Write> writes = Collections.emptyMap();
  private @Nullable SectionSteps savedSteps;

  UndecidedWrites(EditForwarder forwarder, FollowedStory followed, NodeContext context) {
    this.forwarder = forwarder;
    this.context = context;
    story = followed.story();
    sync = followed.sync();
    copyRules = followed.copyRules();
    replica = story.replica();
    replica.allProgress().forEach(this::findOnDisk);
  }

  /// @param last ends what the replica has just been given
  void onApplied(Edit last) {
    if (PutField.isOpening(last)) {
      follow(last, sync.isCopying() ? 0 : LEAST_MILLIS);
    } else if (PutField.isCancellation(last)) {
      writeOf(last.author()).ifPresent(it -> it.hasOnlyTentativeVote = false);
    }
  }

  /// The replica has applied, saved or dropped steps of this author.
  void onProgress(Author author) {
    Write write = writes.isEmpty() ? null : writes.get(author);
    if (write != null && isOver(write)) {
      remove(author);
    }
  }

  /// Says whether it is a write that is too late.
  ///
  /// @param first begins a transaction that is about to be admitted
  boolean onOffered(EditSender sender, Edit first) {
    Write write = PutField.beginsWrite(first) ? writes.get(first.author()) : null;
    if (write == null || write.decidingStep != first.number()) {
      return false;
    }
    // Another home has voted for what it offers, so a cancellation means a dispute. That is needed
    // only for a key that can have been saved without that home.
    if (write.isOnlyOpened()
        && (isOverdue(write)
            || isOvertaken(
                write, sender.isFromStorer() ? AuthorProgress::bound : AuthorProgress::applied))) {
      cancel(write);
      return true;
    } else if (sender.isFromStorer()) {
      write.holder = sender;
    }
    if (write.isOnlyOpened()) {
      write.hasOnlyTentativeVote = sync.isInSync();
    }
    return false;
  }

  List<Vote> tentativeAmong(List<Vote> votes) {
    return writes.isEmpty()
        ? List.of()
        : votes.stream().filter(it -> tentativeWriteIn(it).isPresent()).toList();
  }

  List<Vote> cancellationsAmong(List<Vote> votes) {
    return writes.isEmpty() ? List.of() : votes.stream().filter(this::isForCancellation).toList();
  }

  private boolean isForCancellation(Vote vote) {
    return writeOf(vote.author())
        .filter(it -> vote.count() == it.decidingStep + 1)
        .filter(it -> replica.leadsTo(vote, replica.measure(List.of(it.cancellation()))))
        .isPresent();
  }

  void makeFirm(Vote vote) {
    tentativeWriteIn(vote).ifPresent(it -> it.hasOnlyTentativeVote = false);
  }

  /// The step that this home may pledge in the place of its transaction, if `rival` is for that.
  Optional<Edit> cancellationIn(Vote rival) {
    return tentativeWriteIn(rival)
        .filter(it -> sync.isInSync() && rival.count() == it.decidingStep + 1)
        .map(Write::cancellation);
  }

  /// Whether `sender` is a home whose vote for `first` this one would follow. An objection could
  /// have it drop that step before it has voted.
  boolean awaitsVoteOf(EditSender sender, Edit first) {
    return !writes.isEmpty()
        && sender instanceof NodeSender node
        && node.isFromHome()
        && sync.isInSync()
        && writeOf(first.author())
            .filter(it -> it.isTentative() && first.equals(it.cancellation()))
            .isPresent();
  }

  private Optional<Write> writeOf(Author author) {
    return Optional.ofNullable(writes.get(author));
  }

  private Optional<Write> tentativeWriteIn(Vote vote) {
    return writeOf(vote.author()).filter(it -> it.isTentative() && vote.count() > it.decidingStep);
  }

  /// The cancellation reaches the disk with the pledge.
  void onPledged() {
    if (!writes.isEmpty()) {
      List.copyOf(writes.values()).stream()
          .filter(it -> it.isOnlyOpened() && isOvertaken(it, AuthorProgress::bound))
          .forEach(this::cancel);
    }
  }

  /// Whether this home must not yet vote for `author` or announce a pledge, because it may be the
  /// only one with a PUT. Writes are exempt, or two homes with one each would wait for each other.
  boolean holdsBack(Author author) {
    return !writes.isEmpty()
        && !writes.containsKey(author)
        && writes.values().stream().anyMatch(this::isLonePut);
  }

  /// Whether this home will have to cancel a write, unless that is decided first.
  boolean areAnyOpen() {
    return story.isHome()
        && !writes.isEmpty()
        && writes.values().stream().anyMatch(this::mayBeCancelled);
  }

  boolean areAnyOverdue() {
    return areAnyOpen() && writes.values().stream().anyMatch(this::isDueToBeCancelled);
  }

  void cancelOverdue() {
    List.copyOf(writes.values()).stream().filter(this::isDueToBeCancelled).forEach(this::cancel);
  }

  /// Called each second. A quarantine changes no author's progress.
  void sweep() {
    if (!writes.isEmpty()) {
      List.copyOf(writes.keySet()).forEach(this::onProgress);
    }
  }

  void forget(EditSender sender) {
    for (Write write : writes.values()) {
      write.holder = write.holder == sender ? null : write.holder;
    }
  }

  void onDropped() {
    meter(-writes.size());
    writes = Collections.emptyMap();
  }

  /// Only an author's last write can be undecided, since a node opens the next once that is saved.
  private void findOnDisk(AuthorProgress progress) {
    int saved = progress.saved();
    List<Edit> unsaved =
        saved == progress.applied() ? List.of() : progress.unsavedUpTo(progress.applied());
    Stream<Edit> lastSaved =
        saved == 0
            ? Stream.empty()
            : Stream.of(replica.saved().firstEditOf(progress.author, saved - 1, saved));
    Stream.concat(unsaved.reversed().stream(), lastSaved)
        .filter(PutField::isOpening)
        .findFirst()
        .ifPresent(it -> follow(it, 0));
  }

  private void follow(Edit opening, int leastMillis) {
    remove(opening.author());
    PutPrecondition precondition = PutPrecondition.in(opening).orElse(null);
    if (precondition != null && isOfPresentLoss(precondition) && !story.isDropped()) {
      AuthorProgress progress = replica.get(opening.author());
      writes = writes.isEmpty() ? new LinkedHashMap<>() : writes;
      writes.put(
          progress.author,
          new Write(progress, opening.end(), precondition, overdueAt(opening, leastMillis)));
      meter(1);
    }
  }

  private void remove(Author author) {
    if (!writes.isEmpty() && writes.remove(author) != null) {
      meter(-1);
    }
  }

  /// A guest is not told when the homes quarantine a write.
  private void meter(int change) {
    context.meters().add(Meter.UNDECIDED_WRITES, story.isHome() ? change : 0);
  }

  /// Whether it is decided, or this node will take only a decision that others have pledged.
  private boolean isOver(Write write) {
    AuthorProgress progress = write.progress;
    return progress.saved() > write.decidingStep
        || progress.applied() < write.decidingStep
        || (write.isOnlyOpened() && replica.quarantined().contains(progress.author));
  }

  private boolean isOfPresentLoss(PutPrecondition precondition) {
    return !context.lastLossOf(story.id()).isAfter(precondition.loss());
  }

  private long overdueAt(Edit opening, int leastMillis) {
    CausalStamp stamp = opening.stamp();
    long ageMillis =
        stamp == null ? 0 : context.clock().epochMillis() - (stamp.epochSeconds() + 1) * 1000;
    return context.clock().nowMillis()
        + Math.clamp(PutField.WRITE_MILLIS - ageMillis, leastMillis, PutField.WRITE_MILLIS);
  }

  private boolean isOverdue(Write write) {
    return context.clock().nowMillis() >= write.overdueAtMillis;
  }

  private boolean isDueToBeCancelled(Write write) {
    return isOverdue(write) && mayBeCancelled(write);
  }

  private boolean mayBeCancelled(Write write) {
    return write.isOnlyOpened()
        && !copyRules.refuses(write.progress.author)
        && isOfPresentLoss(write.precondition);
  }

  private void cancel(Write write) {
    Author author = write.progress.author;
    if (!mayBeCancelled(write)) {
      return;
    } else if (sync.isCopying()) {
      copyRules.refuseIfNeverSaved(author);
      return;
    }
    Edit cancellation = write.cancellation();
    replica.addUnsaved(cancellation, context.clock().nowMillis(), false);
    forwarder.forwardSoon(List.of(cancellation));
  }

  private boolean isLonePut(Write write) {
    AuthorProgress progress = write.progress;
    return !write.precondition.sections().isEmpty()
        && write.holder == null
        // A cancellation is one step, and a transaction that changes a text has more.
        && progress.applied() > write.decidingStep + 1
        && Math.max(progress.bound(), progress.ballot().withTwoVotes()) <= write.decidingStep;
  }

  /// The steps that the PUT saw may be unsaved here, as after a restart, so all are counted.
  ///
  /// @param reach how many of an author's unsaved steps may have overtaken it
  private boolean isOvertaken(Write write, ToIntFunction<AuthorProgress> reach) {
    PutPrecondition put = write.precondition;
    if (put.sections().isEmpty()) {
      return false;
    }
    long saved = put.sections().stream().mapToLong(savedSteps()::in).sum();
    return saved > put.steps()
        || (unsavedSteps(put, reach) > 0
            && saved + unsavedSteps(put, AuthorProgress::applied) > put.steps());
  }

  private long unsavedSteps(PutPrecondition put, ToIntFunction<AuthorProgress> reach) {
    return replica.unsettled().stream()
        .filter(it -> reach.applyAsInt(it) > it.saved())
        .mapToLong(it -> savedSteps().addedBy(it.unsavedUpTo(reach.applyAsInt(it)), put.sections()))
        .sum();
  }

  private SectionSteps savedSteps() {
    if (savedSteps == null) {
      savedSteps = new SectionSteps(replica.saved());
    }
    return savedSteps;
  }
}
