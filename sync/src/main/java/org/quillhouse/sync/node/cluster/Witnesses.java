package org.quillhouse.sync.node.cluster;

import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.DiskProgress;

/// This node's *witnesses* (R18): pairs of nodes that fsync how far its disk has got before anybody
/// relies on its pledges. After a reboot they can therefore show that it has lost none, which
/// otherwise only both other homes can. [PeerMemory] is the witness's side. For the node's thread.
///
/// A write is *witnessed* once enough pairs of its [WitnessList], or all the fellow homes that it
/// concerns, have noted it. A node is *cleared* once enough whole pairs have seen its disk and
/// found nothing missing. It then catches up with one fellow home, and so has met somebody who
/// noted each witnessed write.
///
/// The list of witnesses is on this disk, so a snapshot has an old one. A new list therefore counts
/// alone only when the old list has witnessed it. With an empty list nothing waits, and the node is
/// never cleared.
public final class Witnesses {
  private static final System.Logger LOG = System.getLogger(Witnesses.class.getName());

  /// A witness that has been silent for this long is replaced if another node will do. Until then,
  /// the loss of its partner's rack would leave no witness of the pair.
  private static final int REPLACE_MILLIS = 1_000;

  /// If none will do, its pair is dropped after this.
  private static final int GIVE_UP_MILLIS = 5_000;

  /// After this, the next tick asks the third pair and the fellow homes too.
  private static final int LATE_MILLIS = 50;

  private static final int REVIEW_MILLIS = 500;
  private static final int STALLED_MILLIS = 1_000;

  private record Wait(DiskProgress progress, long sinceMillis, Runnable task) {}

  /// What has passed on the present connection to one node.
  private static final class Notes {
    DiskProgress sent = DiskProgress.NONE;
    DiskProgress noted = DiskProgress.NONE;
    boolean wasSentAsVerified;
    boolean hasWholeRecord;
  }

  private final NodeContext context;
  private final GroupCommit commit;
  private final Cluster cluster;
  private final Map<String, Notes> notes = new HashMap<>();

  /// By the fellow homes that can stand in for the witnesses, oldest first.
  private final Map<List<String>, Queue<Wait>> waits = new LinkedHashMap<>();

  /// The present list is the last. Any before it have yet to witness the change.
  private final List<WitnessList> lists = new ArrayList<>(List.of(WitnessList.EMPTY));

  /// How far the disk had got when it had the present list.
  private DiskProgress changedAt = DiskProgress.NONE;

  private int changesBeingWritten;
  private boolean isOn;
  private boolean hasWarned;
  private boolean wantsChange;
  private long clearedIncarnation;
  private long clearedAtMillis;
  private long reviewAtMillis = Long.MIN_VALUE;

  Witnesses(NodeContext context, GroupCommit commit, Cluster cluster) {
    this.context = context;
    this.commit = commit;
    this.cluster = cluster;
  }

  /// @param isOn false if the operator has said that no snapshot is ever restored
  public void restore(NodeMetadata metadata, boolean isOn) {
    this.isOn = isOn;
    if (!metadata.witnessLists().isEmpty()) {
      lists.clear();
      metadata.witnessLists().forEach(names -> lists.add(WitnessList.of(names)));
      changedAt = commit.begunProgress();
    }
    if (!isOn || metadata.copiedFolder()) {
      dismiss();
    }
  }

  WitnessList present() {
    return lists.getLast();
  }

  /// How many of a pair are connected and able to clear this node, for the set of homes that is
  /// worst off.
  public long countReady() {
    return setsOfFellows().stream().mapToLong(this::countReadyOutside).min().orElse(0);
  }

  public WitnessStatus status() {
    List<List<String>> lacking =
        setsOfFellows().stream().filter(it -> countReadyOutside(it) < WitnessList.PAIR).toList();
    if (!isOn || lacking.isEmpty()) {
      return WitnessStatus.READY;
    }
    return choiceAmong(this::isAnswering).extend(WitnessList.EMPTY, lacking).isEmpty()
        ? WitnessStatus.IMPOSSIBLE
        : WitnessStatus.PENDING;
  }

  /// A pair of which neither answers, if a write needs it, or else nobody. The list cannot change
  /// then, so each of this node's pledges needs both fellow homes.
  public List<String> lost() {
    return lists.stream()
        .filter(this::isLost)
        .flatMap(list -> list.pairs().stream().filter(this::isSilent))
        .findFirst()
        .orElse(List.of());
  }

  /// Whether this disk is known to have every write that has been witnessed.
  boolean haveCleared() {
    return clearedIncarnation == commit.incarnation();
  }

  /// Whether this disk is waiting to be cleared, and `node` has a say in that.
  boolean mayClear(String node) {
    return present().contains(node) && !haveCleared() && !isVerified();
  }

  /// Whether this node must soon notice if `node` falls silent. A majority can do without a pair.
  boolean isWatching(String node) {
    WitnessList list = present();
    return list.contains(node)
        && (!list.goesByMajority()
            || wantsChange
            || list.pairs().getFirst().contains(node)
            || !hasNoted(node, notesOf(node).sent));
  }

  long millisSinceCleared() {
    return haveCleared() ? context.clock().nowMillis() - clearedAtMillis : 0;
  }

  /// Runs `task` once all that is durable now has been witnessed, which may be at once.
  ///
  /// @param fellows the nodes that can stand in for the witnesses, if all of them do
  void after(List<String> fellows, Runnable task) {
    DiskProgress progress = commit.progress();
    if (isWitnessed(progress, fellows)) {
      task.run();
      return;
    }
    waits
        .computeIfAbsent(fellows, _ -> new ArrayDeque<>())
        .add(new Wait(progress, context.clock().nowMillis(), task));
    ask(fellows);
  }

  /// Whether tasks are piling up, so that whatever will be asked for again should not be added.
  boolean isStalled(List<String> fellows) {
    return waitedMillis(fellows) >= STALLED_MILLIS;
  }

  void onNoted(String node, ClusterReply.Noted answer) {
    Notes theirs = notesOf(node);
    theirs.noted = answer.progress();
    theirs.hasWholeRecord = answer.hasWholeRecord();
    if (!haveCleared() && present().isClearedBy(this::vouches)) {
      clearedIncarnation = commit.incarnation();
      clearedAtMillis = context.clock().nowMillis();
    }
    runWitnessed();
  }

  /// The node may come back with another disk (R15).
  void onLost(String node) {
    notes.remove(node);
  }

  /// This disk may have gone back in a way that a count of its writes need not show.
  void dismiss() {
    if (!present().isEmpty()) {
      change(WitnessList.EMPTY);
    }
  }

  /// A shard now has these other homes, or will if this node may join it. Their pair goes to the
  /// disk with the placement, since a power cut may come before the next review.
  void onNewFellows(List<String> fellows) {
    WitnessList extended = choiceAmong(this::isAnswering).extend(present(), List.of(fellows));
    if (isOn && !extended.equals(present()) && isVerified()) {
      change(extended);
      extended.names().forEach(this::introduce);
    }
  }

  void tick() {
    present().names().forEach(this::introduce);
    finishChange();
    List.copyOf(waits.keySet()).forEach(this::ask);
    runWitnessed();
    long now = context.clock().nowMillis();
    if (now >= reviewAtMillis) {
      reviewAtMillis = now + REVIEW_MILLIS;
      if (present().goesByMajority()) {
        // Only the first pair monitors this node, and too old a memory cannot be checked (R11).
        present().names().forEach(this::sendNoteIfBehind);
      }
      review();
      warnIfStalled();
    }
  }

  /// A disk that may be old keeps its list, since new witnesses would know nothing against it.
  private void review() {
    if (!isOn || lists.size() > 1 || !isVerified()) {
      return;
    }
    if (isLost(present())) {
      // No change could count. If the switches have lost power first, this list will soon be
      // needed.
      return;
    }
    WitnessList best = choose(setsOfFellows());
    wantsChange = !best.equals(present());
    if (wantsChange && !isLost(best) && !mayHideADeath(present())) {
      change(best);
    }
  }

  /// A witness that has not been [watched][#isWatching] may have died with the one to be replaced.
  private boolean mayHideADeath(WitnessList list) {
    long sinceMillis = context.clock().nowMillis() - REPLACE_MILLIS;
    return list.goesByMajority()
        && list.names().stream()
            .anyMatch(it -> isAnswering(it) && cluster.peer(it).lastAnsweredMillis() < sinceMillis);
  }

  private WitnessList choose(List<List<String>> sets) {
    WitnessChoice prompt = choiceGivingUpAfter(REPLACE_MILLIS);
    WitnessChoice patient = choiceGivingUpAfter(GIVE_UP_MILLIS);
    WitnessList answering =
        prompt.majority(sets).orElseGet(() -> prompt.extend(WitnessList.EMPTY, sets));
    return answering.isEmpty() && present().goesByMajority()
        ? patient.majority(sets).orElseGet(() -> patient.extend(answering, sets))
        : patient.extend(answering, sets);
  }

  private WitnessChoice choiceGivingUpAfter(int silentMillis) {
    return choiceAmong(node ->
        present().contains(node)
            ? cluster.peer(node).silentMillis() < silentMillis
            : isAnswering(node));
  }

  private WitnessChoice choiceAmong(Predicate<String> isUp) {
    return new WitnessChoice(context.self(), cluster.peers().members(), isUp);
  }

  /// The other homes of this node's shards, in an order that does not depend on which shards. A
  /// shard counts until it has been handed over, since the newcomer may need this node as a source.
  private List<List<String>> setsOfFellows() {
    return cluster.shards().all().stream()
        .map(it ->
            it.isHome() || (it.homes().wasLastReplaced() && it.isStored())
                ? it.otherHomes()
                : it.moves.fellowsToBe())
        .filter(homes -> !homes.isEmpty())
        .distinct()
        .map(homes -> homes.stream().sorted().toList())
        .distinct()
        .sorted(Comparator.comparing(homes -> String.join(" ", homes)))
        .toList();
  }

  private void change(WitnessList next) {
    LOG.log(
        Level.INFO,
        "The witnesses of this node are now {0}, and were {1}",
        next.names(),
        present().names());
    lists.add(next);
    commit.addCounted(toDisk());

    changesBeingWritten++;
    commit.after(() -> {
      changesBeingWritten--;
      changedAt = commit.progress();
    });
  }

  private Disk.Put toDisk() {
    return DiskLayout.witnessLists(lists.stream().map(WitnessList::names).toList());
  }

  private void warnIfStalled() {
    boolean isStalled = waits.keySet().stream().anyMatch(it -> waitedMillis(it) >= GIVE_UP_MILLIS);
    if (isStalled && !hasWarned) {
      LOG.log(
          Level.WARNING,
          "Saves wait for this node''s witnesses, {0}. Start one, even on an empty disk, or retire both",
          lost());
    }
    hasWarned = isStalled;
  }

  /// No fellow home can stand in here, since the list is for shards that this node has yet to join.
  private void finishChange() {
    List<WitnessList> old = lists.subList(0, lists.size() - 1);
    if (old.isEmpty() || changesBeingWritten > 0) {
      return;
    }
    if (old.stream().allMatch(list -> isWitnessedBy(list, changedAt))) {
      old.clear();
      commit.add(toDisk());
    } else {
      old.forEach(list -> list.names().forEach(this::sendNoteIfBehind));
    }
  }

  private void runWitnessed() {
    var due = new ArrayList<Runnable>();
    waits.forEach((fellows, queue) -> {
      while (!queue.isEmpty() && isWitnessed(queue.element().progress(), fellows)) {
        due.add(queue.remove().task());
      }
    });
    waits.values().removeIf(Queue::isEmpty);
    due.forEach(Runnable::run);
  }

  boolean isWitnessed(DiskProgress progress, List<String> fellows) {
    // With a rack down the list is empty, and each keystroke asks.
    return (lists.size() == 1 && present().isEmpty())
        || lists.stream().allMatch(list -> isWitnessedBy(list, progress))
        || fellows.stream().allMatch(home -> hasNoted(home, progress));
  }

  private boolean isWitnessedBy(WitnessList list, DiskProgress progress) {
    return !list.couldClear(pair -> !isNotedBy(pair, progress));
  }

  private boolean isNotedBy(List<String> pair, DiskProgress progress) {
    return pair.stream().anyMatch(witness -> hasNoted(witness, progress)) || !canClear(pair);
  }

  /// A pair whose nodes have both been retired clears nobody.
  private boolean canClear(List<String> pair) {
    return pair.stream().anyMatch(cluster.peers()::isMember);
  }

  private long countReadyOutside(List<String> fellows) {
    return present().goesByMajority()
        ? present().pairs().stream().mapToLong(this::countVouching).min().orElse(0)
        : present().outside(fellows).stream().mapToLong(this::countVouching).max().orElse(0);
  }

  private long countVouching(List<String> pair) {
    return pair.stream().filter(this::vouches).count();
  }

  private boolean isLost(WitnessList list) {
    return list.couldClear(this::isSilent);
  }

  private boolean isSilent(List<String> pair) {
    return canClear(pair) && pair.stream().noneMatch(this::isAnswering);
  }

  private boolean isAnswering(String node) {
    return cluster.peer(node).isAnswering();
  }

  private boolean hasNoted(String node, DiskProgress progress) {
    return notesOf(node).noted.compareTo(progress) >= 0;
  }

  /// A note follows the greeting, in which this node compared its disk with the witness's memory.
  private boolean vouches(String witness) {
    Notes theirs = notesOf(witness);
    return theirs.hasWholeRecord && theirs.noted.incarnation() == commit.incarnation();
  }

  private void ask(List<String> fellows) {
    boolean isLate = waitedMillis(fellows) >= LATE_MILLIS;
    for (WitnessList list : lists) {
      boolean needsAll = isLate || list.pairs().stream().anyMatch(this::isSilent);
      (needsAll ? list.names() : list.firstToAsk()).forEach(this::sendNoteIfBehind);
    }
    if (isLate || !lost().isEmpty()) {
      fellows.forEach(this::sendNoteIfBehind);
    }
  }

  /// A witness hears of each incarnation, so that it can clear it, and again once that is verified.
  private void introduce(String witness) {
    Notes theirs = notesOf(witness);
    if (theirs.sent.incarnation() != commit.progress().incarnation()
        || (!theirs.wasSentAsVerified && isVerified())) {
      sendNote(witness, isVerified());
    }
  }

  private void sendNoteIfBehind(String node) {
    if (notesOf(node).sent.compareTo(commit.progress()) < 0) {
      sendNote(node, false);
    }
  }

  /// Peers must keep their memory of a rolled-back disk until it has durably recorded the rollback.
  private void sendNote(String node, boolean isVerified) {
    Peer peer = cluster.peer(node);
    if (peer.isConnected() && !cluster.shards().isRecordingRollback()) {
      Notes theirs = notesOf(node);
      theirs.sent = peer.tellProgress();
      theirs.wasSentAsVerified |= isVerified;
      peer.send(new ClusterRequest.Note(theirs.sent, isVerified));
    }
  }

  private boolean isVerified() {
    return cluster.shards().all().stream().noneMatch(Shard::awaitsClearing);
  }

  private long waitedMillis(List<String> fellows) {
    Queue<Wait> queue = waits.get(fellows);
    return queue == null ? 0 : context.clock().nowMillis() - queue.element().sinceMillis();
  }

  private Notes notesOf(String node) {
    return notes.computeIfAbsent(node, _ -> new Notes());
  }
}
