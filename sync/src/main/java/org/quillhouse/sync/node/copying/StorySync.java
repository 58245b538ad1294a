package org.quillhouse.sync.node.copying;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.ReplicationReply.Report;

/// Decides whether this home is in sync for one story (R11), from a [CopyProof] for each node that
/// it follows. Until it is, it casts no votes and its reports do not count.
public final class StorySync {
  private final LoadedStory story;
  private final Shard shard;
  private final Runnable onChange;
  private final List<CopyProof> proofs = new ArrayList<>(3);

  /// True when the shard is `ReplicaState.IN_SYNC`, or this one story has met the same conditions
  /// ahead of it.
  private boolean inSync;

  private boolean mayBeRepairing;

  /// @param onChange runs when the home has come into sync, or must show that again
  public StorySync(LoadedStory story, Runnable onChange) {
    this.story = story;
    this.onChange = onChange;
    this.shard = story.shard();
    this.inSync = shard.isInSync();
  }

  public boolean isInSync() {
    return inSync;
  }

  /// Whether this home may stand in for a disk that was lost, and has yet to catch up on the story.
  public boolean isCopying() {
    return story.isHome() && shard.isCopying() && !inSync;
  }

  /// Comes into sync if the shard, or this story alone, has now caught up.
  public void check() {
    if (inSync || !story.isHome() || !shard.isSettled()) {
      return;
    }

    if (shard.isInSync() || hasCaughtUpAlone()) {
      inSync = true;
      story.onCaughtUp();
      onChange.run();
    }
  }

  private boolean hasCaughtUpAlone() {
    Map<String, Completeness> sources = copiedFrom();
    // An unclean newcomer casts no vote until it is complete. So if it is replaced before that, its
    // successor needs none of its pledges, of which some may be stale.
    return !sources.isEmpty()
        && !shard.isUncleanNewcomer()
        && shard.isEnoughToBeInSync(sources)
        && shard.prepareToVote(sources);
  }

  /// Whatever was true before the placement or the node's state in the shard changed must be shown
  /// again.
  public void reset() {
    inSync = shard.isInSync();
    onChange.run();
  }

  public void add(CopyProof proof) {
    proofs.add(proof);
  }

  public void remove(CopyProof proof) {
    proofs.remove(proof);
  }

  public void removeAll() {
    proofs.clear();
  }

  /// Tells `done` when `proof` has met a report that answers `probe`, or that it gave up.
  public void awaitRepair(CopyProof proof, long probe, Consumer<Boolean> done) {
    mayBeRepairing = true;
    proof.awaitRepair(probe, done);
  }

  /// Whether this home must catch up, and no node that it follows has said a word of the story.
  public boolean awaitsFirstReport() {
    return story.isHome()
        && !inSync
        && !proofs.isEmpty()
        && proofs.stream().noneMatch(CopyProof::hasReported);
  }

  /// Whether anti-entropy is waiting for a proof.
  public boolean isRepairing() {
    return proofs.stream().anyMatch(CopyProof::isRepairing);
  }

  /// Whether anything may be waiting for a [CopyProof].
  public boolean awaitsProof() {
    return mayBeRepairing || (!inSync && story.isHome());
  }

  /// More is saved or on this node's disk, or a report has come.
  public void checkCopied() {
    // This runs after every message, and looking at each subscription took 3% of the core thread.
    if (!awaitsProof()) {
      return;
    }
    for (int i = 0; i < proofs.size(); i++) {
      proofs.get(i).check();
    }
    mayBeRepairing = mayBeRepairing && isRepairing();
    check();
  }

  /// The nodes whose replica this node's disk has caught up with, and how complete each was.
  private Map<String, Completeness> copiedFrom() {
    var sources = new HashMap<String, Completeness>();
    for (CopyProof proof : proofs) {
      proof
          .copiedCompleteness()
          .ifPresent(completeness -> sources.put(proof.source(), completeness));
    }
    return sources;
  }

  /// How many sources have given a report that counts, while this home is copying.
  long countBelievedSources() {
    return proofs.stream().filter(CopyProof::hasBelievedReport).count();
  }

  /// The last report of each source, while this home is copying.
  Map<String, Report> reportsOfSources() {
    var reports = new HashMap<String, Report>();
    proofs.forEach(
        proof -> proof.reportAsSource().ifPresent(report -> reports.put(proof.source(), report)));
    return reports;
  }
}
