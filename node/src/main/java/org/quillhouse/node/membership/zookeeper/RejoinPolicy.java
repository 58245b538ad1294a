package org.quillhouse.node.membership.zookeeper;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.quillhouse.node.membership.zookeeper.ZxidReport.Part;

/// Decides whether a member of ZooKeeper that has just started may take part in elections.
///
/// ZooKeeper trusts its disks: an empty or old member and one that merely lags would elect one of
/// themselves, and forget what the third has. So a member stays out until whoever it could help to
/// elect has everything. It then copies that leader before it counts for a write or takes a client.
///
/// Answers are stale by the time they are read, so the rules must not depend on timing. Of two
/// members that are behind, the one with the higher zxid goes first. An empty member waits for any
/// member that lags, whatever state that one reports.
///
/// While ZooKeeper is being written to, one of two serving members always seems to lag. So one that
/// serves is far enough once it has passed `earlierZxid`. Whatever came after that was written
/// without the member that asks, and so needed both of the others.
///
/// @param hosts the names of the nodes that should run a member
/// @param answers by name, from the nodes that answered, the one that asks included
/// @param earlierZxid the newest that any member held when all had answered once before, since the
///   one that asks stopped; or [#NOT_HEARD_YET]
record RejoinPolicy(List<String> hosts, Map<String, ZxidReport> answers, long earlierZxid) {
  static final long NOT_HEARD_YET = Long.MAX_VALUE;

  /// With the first round of answers.
  RejoinPolicy(List<String> hosts, Map<String, ZxidReport> answers) {
    this(hosts, answers, NOT_HEARD_YET);
  }

  /// The same wait, with the next round of answers.
  RejoinPolicy then(Map<String, ZxidReport> later) {
    boolean isFirstWhole = earlierZxid == NOT_HEARD_YET && isWhole();
    return new RejoinPolicy(hosts, later, isFirstWhole ? newestZxid() : earlierZxid);
  }

  boolean isWhole() {
    return members().size() == hosts.size();
  }

  /// Whether a host was asked and gave no answer. One that is merely starting its member does.
  boolean hasSilentHost() {
    return !answers.isEmpty() && !answers.keySet().containsAll(hosts);
  }

  boolean admits(String self) {
    Map<String, ZxidReport> members = members();
    long newestZxid = newestZxid();
    if (!isWhole() && !canDoWithoutTheRest(members, newestZxid)) {
      return false;
    }
    long ownZxid = Objects.requireNonNull(members.remove(self)).heldZxid();
    // Two that are behind would be a majority, so only one at a time may be in.
    return ownZxid == newestZxid
        || members.entrySet().stream()
            .filter(other -> other.getValue().heldZxid() < newestZxid)
            .filter(other -> !servesFarEnough(other.getValue()))
            .allMatch(other -> waitsFor(other.getKey(), other.getValue(), self, ownZxid));
  }

  private long newestZxid() {
    return members().values().stream().mapToLong(ZxidReport::heldZxid).max().orElse(0);
  }

  private boolean servesFarEnough(ZxidReport other) {
    return other.part() == Part.SERVING && other.heldZxid() >= earlierZxid;
  }

  /// Whether the members that answered are enough. A majority has every write, unless one of its
  /// disks was lost or rolled back. Any write that matters then shows as a node that has seen a
  /// higher zxid than these members hold.
  private boolean canDoWithoutTheRest(Map<String, ZxidReport> members, long newestZxid) {
    long intact = members.values().stream().filter(ZxidReport::isIntact).count();
    return 2 * members.size() > hosts.size()
        && (intact == members.size() || (intact > 0 && mayRelyOnOtherNodes()))
        && answers.values().stream().noneMatch(it -> it.toldZxid() > newestZxid);
  }

  /// Where a disk is known to be empty or a copy, the hosts' own memory is too little. So a node
  /// that is no host must remember ZooKeeper, and the missing host must not merely be starting.
  private boolean mayRelyOnOtherNodes() {
    return hasSilentHost()
        && answers.entrySet().stream()
            .anyMatch(it -> !hosts.contains(it.getKey()) && it.getValue().toldZxid() > 0);
  }

  private static boolean waitsFor(String name, ZxidReport other, String self, long ownZxid) {
    return other.part() == Part.WAITING
        && (other.heldZxid() == ownZxid ? name.compareTo(self) > 0 : other.heldZxid() < ownZxid);
  }

  private Map<String, ZxidReport> members() {
    var members = new TreeMap<>(answers);
    members.keySet().retainAll(hosts);
    members.values().removeIf(it -> it.part() == Part.NONE);
    return members;
  }
}
