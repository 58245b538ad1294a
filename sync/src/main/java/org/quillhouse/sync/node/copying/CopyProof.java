package org.quillhouse.sync.node.copying;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.quorum.CatchUpTargets;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.ReplicationReply.Report;

/// The proof that this node's disk has caught up with one other node's replica of a story: it has
/// met every one of [#conditionsOf] one of that node's reports. That is what *copied* means, for a
/// repair (R12) and for coming into sync (R11), however the edits came.
public final class CopyProof {
  private static final int REPAIR_MILLIS = 30_000;

  private record Repair(long probe, long deadlineMillis, Consumer<Boolean> done) {}

  private final String source;
  private final LoadedStory story;
  private final StorySync sync;
  private final CopyRules copyRules;
  private final Clock clock;
  private final CatchUpTargets onDisk;
  private final List<Repair> repairs = new ArrayList<>(0);

  /// The source's last report, if it came while this home was copying.
  private @Nullable Report sourceReport;

  private boolean hasReported;
  private boolean isBelieved;

  public CopyProof(
      String source, LoadedStory story, StorySync sync, CopyRules copyRules, Clock clock) {
    this.source = source;
    this.story = story;
    this.sync = sync;
    this.copyRules = copyRules;
    this.clock = clock;
    this.onDisk = new CatchUpTargets(this::conditionsOf);
  }

  /// Notes what the source has, and returns as much of its report as this node believes.
  ///
  /// @param isCurrent whether the report is under this node's placement
  public Report believe(Report report, boolean isCurrent) {
    hasReported = true;
    isBelieved = !sync.isCopying() || story.shard().believes(source);
    Report believed = isBelieved ? report : report.withoutClaims();
    sourceReport = isCurrent && sync.isCopying() ? believed : null;
    return believed;
  }

  /// Makes a believed report under this placement a target, if this node has a need for the proof.
  public void catchUpWith(Report believed) {
    if (story.isHome() && (isRepairing() || !sync.isInSync())) {
      story.shard().onClaim(source, believed.completeness());
      copyRules.inherit(source, believed);
      onDisk.hear(believed);
      sync.checkCopied();
    }
  }

  /// The connection has ended, and the source may come back with another disk (R15).
  public void forget() {
    onDisk.clear();
    sourceReport = null;
    var failed = List.copyOf(repairs);
    repairs.clear();
    failed.forEach(each -> each.done().accept(false));
  }

  public boolean isRepairing() {
    return !repairs.isEmpty();
  }

  /// Gives up the repairs that are overdue, or cannot end for now.
  public void tick(boolean isSourceAnswering) {
    // A copy that waited would hold up the shard's round, and the news of rivals that rounds bring.
    boolean isPutOff = sourceReport != null && copyRules.isPuttingOff(source, sourceReport);
    while (!repairs.isEmpty()
        && (isPutOff
            || !isSourceAnswering
            || clock.nowMillis() > repairs.getFirst().deadlineMillis())) {
      repairs.removeFirst().done().accept(false);
    }
  }

  boolean hasReported() {
    return hasReported;
  }

  String source() {
    return source;
  }

  void awaitRepair(long probe, Consumer<Boolean> done) {
    repairs.add(new Repair(probe, clock.nowMillis() + REPAIR_MILLIS, done));
  }

  void check() {
    if (onDisk.check()) {
      while (!repairs.isEmpty() && onDisk.answers(repairs.getFirst().probe())) {
        repairs.removeFirst().done().accept(true);
      }
    }
  }

  Optional<Completeness> copiedCompleteness() {
    return Optional.ofNullable(onDisk.met()).map(Report::completeness);
  }

  /// What the source last said that it has, if it is binding on this home (R11).
  Optional<Report> reportAsSource() {
    return Optional.ofNullable(sourceReport).filter(_ -> story.shard().isBoundBy(source));
  }

  /// Whether there is such a report, and it came when the source knew of this node's start (R15).
  boolean hasBelievedReport() {
    return isBelieved && reportAsSource().isPresent();
  }

  /// The conditions for this disk to have caught up with `report`. A version only counts steps, and
  /// an unsaved step may have other content here. So what the peer has saved must be saved here
  /// too, and what it has pledged must be pledged. What it has voted for must be the same here,
  /// unless it is in dispute. A home that is copying must also have its quarantines.
  private Stream<BooleanSupplier> conditionsOf(Report report) {
    StoryReplica replica = story.replica();
    boolean ignoresUnsaved = copyRules.ignoresUnsaved(source, report);
    return Stream.of(
            CatchUpTargets.each(
                report.saved().stream(),
                steps -> replica.hasSaved(steps) && replica.hasOnDisk(steps)),
            CatchUpTargets.each(
                report.pledged(),
                vote -> !story.shard().isBoundBy(source) || copyRules.isPledged(vote)),
            Stream.<BooleanSupplier>of(story::hasDisputesOnDisk),
            CatchUpTargets.each(
                ignoresUnsaved ? List.of() : report.unsaved(),
                vote ->
                    replica.hasOnDisk(vote)
                        || copyRules.mayGoWithout(source, report, vote.author())),
            CatchUpTargets.each(
                ignoresUnsaved ? List.of() : report.quarantined(),
                author ->
                    !copyRules.isCopyingFrom(source) || copyRules.hasInherited(report, author)))
        .flatMap(conditions -> conditions);
  }
}
