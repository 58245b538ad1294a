package org.quillhouse.sync.node.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.protocol.Completeness;

/// Whom a replica must catch up with before it is in sync, and what it may claim as a source for
/// others (R11, R15, R16, R18, R19). Every answer follows from the components, and changes nothing.
///
/// @param hasCoverRecord whether the [RefillCover] is on disk
/// @param isMoveUnused whether an [UnusedMove] is shown
/// @param seenWhole the number of the last placement under which it saw three complete homes
/// @param namedFormerHomes the [FormerHomes] that the operator last named, which count only while
///   the replica is recovering
/// @param isKnownToBeCleared for a newcomer: whether an old home, or the newcomer itself, has
///   rebooted and been cleared
record SourceRule(
    Homes homes,
    ReplicaState state,
    JoinRequest request,
    boolean hasCoverRecord,
    boolean isMoveUnused,
    int seenWhole,
    List<String> namedFormerHomes,
    Predicate<String> isKnownToBeCleared,
    Evidence evidence) {

  /// How long a cleared home tries for a third or former home, whose story may never load.
  private static final int OTHER_SOURCES_MILLIS = 1_000;

  /// What this node has learned from the other nodes since it started.
  interface Evidence {
    boolean isMember(String node);

    /// Whether it has said how far it remembers this node's disk.
    boolean hasGreeted(String node);

    /// Whether it has not answered for a second.
    boolean isSilent(String node);

    /// Whether it has fsynced this node's incarnation, and passed it on to the other nodes (R15).
    boolean knowsThisIncarnation(String node);

    /// Whether every member has answered, and none remembers this node on another disk.
    boolean showsFirstDisk();

    /// Whether all its [Witnesses] have seen this disk, and remember no write that it lacks.
    boolean isClearedByWitnesses();

    long millisSinceCleared();
  }

  /// Whom to catch up with: the other homes, the [#formerHome] and the [#awaitedFormerHomes].
  List<String> sources() {
    var sources = new ArrayList<>(homes.others());
    formerHome().ifPresent(sources::add);
    awaitedFormerHomes().stream().filter(name -> !sources.contains(name)).forEach(sources::add);
    return sources;
  }

  /// Whether a source that claims this counts as one of the two that have lost nothing.
  boolean mayCopyFrom(Completeness source) {
    return isRecovering()
        || switch (source) {
          case COMPLETE, FRESH -> true;
          // Two homes that know that they are copies have in all likelihood lost two disks.
          case RESTORED -> state == ReplicaState.UNVERIFIED;
          case UNVERIFIED -> state.mayBeOld() || isCleanNewcomer() || isCovered();
          case OWN_VOTES -> state == ReplicaState.RETURNING;
          case PARTIAL -> false;
        };
  }

  /// Whether having caught up with these nodes, on the shard or on one story, puts this home in
  /// sync.
  boolean isEnoughToBeInSync(Map<String, Completeness> caughtUpWith) {
    boolean hasTriedTheRest = isCleared() && evidence.millisSinceCleared() >= OTHER_SOURCES_MILLIS;
    if (awaitsFormerHome(caughtUpWith) && !hasTriedTheRest) {
      return false;
    }
    if (state == ReplicaState.CATCHING_UP || hasCaughtUp()) {
      var missing =
          homes.others().stream().filter(home -> !caughtUpWith.containsKey(home)).toList();
      return missing.isEmpty()
          || (missing.size() == 1
              && evidence.isSilent(missing.getFirst())
              && (hasCaughtUp() || hasMetAnotherHome(caughtUpWith)));
    }
    // This disk replaces another. Its sources must have recorded this incarnation first, so that
    // nobody counts the other disk's votes any more, and so that it is detected if it returns
    // (R15).
    Map<String, Completeness> counted = new HashMap<>(caughtUpWith);
    counted.keySet().removeIf(name -> !evidence.knowsThisIncarnation(name));
    counted.values().removeIf(claim -> !mayCopyFrom(claim));
    if (isMoveUnused
        && homes.placement().namesBefore().stream()
            .allMatch(name -> name.equals(homes.self()) || counted.containsKey(name))) {
      return true;
    }
    counted.keySet().retainAll(state.mayBeOld() || isRecovering() ? homes.others() : sources());
    if (isCovered() && counted.keySet().containsAll(homes.others())) {
      return true;
    }
    if (isCleared() && counted.entrySet().stream().anyMatch(this::mayBeTheOnlySource)) {
      return hasTriedTheRest
          || homes.others().stream()
              .allMatch(home -> caughtUpWith.containsKey(home) || evidence.isSilent(home));
    }
    if (isCleanNewcomer() && counted.size() < Placement.HOMES) {
      // With all three, it does not matter which one of the four disks may be a snapshot. Nor does
      // it
      // for one that is cleared, since what plain votes have saved is on all the old homes.
      counted
          .entrySet()
          .removeIf(it ->
              it.getValue() == Completeness.UNVERIFIED && !isKnownToBeCleared.test(it.getKey()));
      if (!request.isSure() && !isKnownToBeCleared.test(homes.self())) {
        counted.keySet().retainAll(homes.others());
      }
    }
    // Whatever was ever saved is on two of the three, so it is on one of any two that have lost
    // nothing. Of three folders that may be old only one can be, or two disks have been lost.
    return counted.size() >= 2;
  }

  /// How complete this node may claim its replica to be. Only peers can detect that its disk was
  /// rolled back, so it claims `PARTIAL` until each has connected or been silent for a second.
  Completeness claim(Map<String, Completeness> caughtUpWith) {
    if (mayYetBeFoundOld()) {
      return Completeness.PARTIAL;
    }
    if (state == ReplicaState.RESTORED) {
      return Completeness.RESTORED;
    }
    if (state.isComplete() || wasReplacedWhileCopying()) {
      for (String home : hasCaughtUp() ? homes.others() : sources()) {
        if (!evidence.hasGreeted(home) && !evidence.isSilent(home)) {
          return Completeness.PARTIAL;
        }
      }
      if (!hasCaughtUp() && !hasMetAnotherHome(caughtUpWith)) {
        return Completeness.PARTIAL;
      }
      if (state == ReplicaState.UNVERIFIED) {
        return Completeness.UNVERIFIED;
      }
      return state.isComplete() ? Completeness.COMPLETE : Completeness.OWN_VOTES;
    }
    if (!haveBothGreeted()) {
      return Completeness.PARTIAL;
    }
    if (homes.placement().since(homes.self()) == 1 && evidence.showsFirstDisk()) {
      return Completeness.FRESH;
    }
    return isCovered() ? Completeness.RESTORED : Completeness.PARTIAL;
  }

  /// How many intact sources a home that is copying must have before it takes anything unsaved
  /// (R5).
  ///
  /// A clean newcomer needs two. Until then one could lose its disk and be refilled under the old
  /// placement. There it could cast a third vote, or go without its pledge.
  ///
  /// So does a disk that may be old. Its one source may have been replaced since, and what it took
  /// from there would pass for its own vote (R16). If it is cleared, it has forgotten no move.
  int sourcesNeededForUnsaved() {
    if (isCleared()) {
      return 1;
    }
    return joinedEmpty() || state.mayBeOld() || isCovered() ? 2 : 0;
  }

  /// Whether this home is still copying, and both others have all that its slot helped to save. It
  /// is then no worse than a restored folder, and is treated as one (R19).
  boolean isCovered() {
    return hasCoverRecord && mayBeCovered();
  }

  /// Both other homes must know of this start first, or they could still add to the lost disk's
  /// votes after they have compared (R15).
  boolean mayAskForCover() {
    return mayBeCovered() && homes.others().stream().allMatch(evidence::knowsThisIncarnation);
  }

  /// Whether this home must adopt what `peer` has pledged. That is so for the other homes and for
  /// the home that it replaces, or for all former homes if the shard is being recovered. In an
  /// [UnusedMove] it is so for the former home too. Any other node's pledges may be stale.
  boolean isBoundBy(String peer) {
    return homes.slotOf(peer) >= 0
        || awaitedFormerHomes().contains(peer)
        || (isRecovering() || isMoveUnused ? formerHome() : predecessor())
            .filter(peer::equals)
            .isPresent();
  }

  /// The nodes without which this home may not be rebuilt, however long they are silent. Only the
  /// operator can give one up, by naming it no longer or by retiring it.
  List<String> awaitedFormerHomes() {
    if (!isRecovering()) {
      return List.of();
    }
    return namedFormerHomes.stream()
        .filter(name -> !name.equals(homes.self()) && evidence.isMember(name))
        .filter(name -> homes.slotOf(name) < 0)
        .toList();
  }

  /// The home whose place this node has taken, while this node is still copying the shard.
  Optional<String> predecessor() {
    return !state.isComplete() && isNewcomer()
        ? Optional.ofNullable(homes.placement().replaced())
        : Optional.empty();
  }

  /// Whether this node is the newest home, and still has the disk with which it asked to join. On
  /// another disk it may have lost votes, which the home that it replaced knows nothing of.
  boolean isNewcomer() {
    return request.certainty() != JoinRequest.Certainty.IN_DOUBT && askedForThisPlace();
  }

  /// Whether this is a newcomer that has nothing of the shard from before it joined.
  boolean isCleanNewcomer() {
    return joinedEmpty() && predecessor().isPresent();
  }

  /// The same, or it will be one again if its disk turns out not to be too old.
  boolean joinedEmpty() {
    return request.wasEmpty() && !isRecovering() && !state.isComplete() && askedForThisPlace();
  }

  /// Whether this is a newcomer that still has something of the shard from before it joined.
  boolean isUncleanNewcomer() {
    return !request.wasEmpty() && !isRecovering() && predecessor().isPresent();
  }

  /// Whether the disk may have been away from the shard, or another may have run in its place.
  boolean mayHaveBeenAway() {
    boolean joinedEmpty = request.wasEmpty() && (isNewcomer() || wasReplacedWhileCopying());
    return !state.isComplete() && !isRecovering() && !joinedEmpty && !isCovered();
  }

  /// Whether this folder may be old (R16), and belongs to a home, to the home that was last
  /// replaced, which is no source until it is trusted, or to a newcomer, which may need that
  /// source.
  boolean awaitsTrust() {
    return (state.mayBeOld() && (homes.isHome() || homes.wasLastReplaced()))
        || (!request.isSure() && !state.isComplete() && askedForThisPlace());
  }

  private boolean isRecovering() {
    return state == ReplicaState.RECOVERING;
  }

  private boolean hasCaughtUp() {
    return state == ReplicaState.IN_SYNC;
  }

  private boolean haveBothGreeted() {
    return homes.others().stream().allMatch(evidence::hasGreeted);
  }

  /// An unclean newcomer must bind nobody with its pledges until it is complete.
  private boolean mayBeCovered() {
    return homes.isHome() && state == ReplicaState.PARTIAL && !isUncleanNewcomer();
  }

  /// Whether this home has rebooted, and can have lost nothing but plain votes. Whatever those
  /// helped to save is on both other homes, so one source is enough (R18).
  boolean isCleared() {
    return state == ReplicaState.UNVERIFIED && evidence.isClearedByWitnesses();
  }

  /// Whether one equal digest is enough (R12). After a move it is not: a pledge that this disk has
  /// lost may have been witnessed by the old homes alone.
  boolean mayRelyOnlyOn(String home, Completeness claim) {
    return isCleared()
        && seenWhole == homes.placement().number()
        && mayBeTheOnlySource(Map.entry(home, claim));
  }

  /// Another disk may have run in this one's place, unknown to this one's witnesses. It could not
  /// have done so without a home that this disk had already seen complete. If the newest home is
  /// not one, the home that it replaced may be.
  private boolean mayBeTheOnlySource(Map.Entry<String, Completeness> source) {
    Placement placement = homes.placement();
    int known = Math.max(seenWhole, placement.since(homes.self()));
    boolean hasMetFormerHome =
        placement.newest().since() == known + 1
            && formerHome().filter(evidence::hasGreeted).isPresent();
    return source.getValue() != Completeness.RESTORED
        && placement.since(source.getKey()) <= (hasMetFormerHome ? known + 1 : known);
  }

  private boolean askedForThisPlace() {
    int since = homes.placement().since(homes.self());
    return homes.isHome()
        && since == request.number()
        && since == homes.placement().newest().since();
  }

  /// Whether this very disk joined by one placement, and was replaced by the next before it was
  /// complete.
  private boolean wasReplacedWhileCopying() {
    return !state.isComplete()
        && request.isSure()
        && homes.wasLastReplaced()
        && request.number() == homes.placement().newest().since() - 1;
  }

  /// The home that was last replaced, for a newcomer, a home that is being recovered, and a
  /// complete home that has just started. If a disk has been lost, or rolled back unnoticed, that
  /// one alone may have a saved edit.
  private Optional<String> formerHome() {
    if (!isRecovering() && (!homes.isHome() || !state.isComplete() || hasCaughtUp())) {
      return predecessor();
    }
    return Optional.ofNullable(homes.placement().replaced()).filter(evidence::isMember);
  }

  /// Whether this node must still catch up with a former home. It need not once the newest home is
  /// complete, since that then has all that was saved before it joined.
  private boolean awaitsFormerHome(Map<String, Completeness> caughtUpWith) {
    if ((state.isComplete() && homes.isNewest())
        || caughtUpWith.get(homes.newest()) == Completeness.COMPLETE) {
      return false;
    }
    // Once another home has been rebuilt, that has all that they had, and no command names them.
    boolean hasTwoCopies =
        homes.others().stream().allMatch(home -> caughtUpWith.get(home) == Completeness.COMPLETE);
    return !(hasTwoCopies || caughtUpWith.keySet().containsAll(awaitedFormerHomes()))
        || formerHome()
            .filter(name -> !caughtUpWith.containsKey(name) && !evidence.isSilent(name))
            .isPresent();
  }

  /// Whether this folder may be old, and a home that could say so has not been heard. Another such
  /// folder would otherwise rely on it, though two disks are lost (R16).
  private boolean mayYetBeFoundOld() {
    return homes.isHome() && state.mayBeOld() && !haveBothGreeted() && !isCleared();
  }

  /// Whether a home has connected that would know if another disk had been used in this one's place
  /// (R15). The newest home may have joined without ever hearing of that disk. So it counts only
  /// once it is complete or together with the home that it replaced, and never for that home.
  private boolean hasMetAnotherHome(Map<String, Completeness> caughtUpWith) {
    String former = homes.placement().replaced();
    String newest = homes.newest();
    boolean newestCounts =
        homes.isHome()
            && (former == null
                || caughtUpWith.get(newest) == Completeness.COMPLETE
                || evidence.hasGreeted(former));
    return homes.others().stream()
        .filter(home -> newestCounts || !home.equals(newest))
        .anyMatch(evidence::hasGreeted);
  }
}
