package org.quillhouse.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.common.Plurals;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.membership.Roster;
import org.quillhouse.node.membership.Roster.Standing;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `quillhouse cluster retire`, which is also how a dead member of ZooKeeper is replaced.
@Command(
    name = "retire",
    description = {
      "Takes a node, running or dead, out of the cluster for good.",
      "Its shards, and its member of ZooKeeper if it has one, move to others in its rack."
          + " When they have, the node stops by itself."
    })
final class RetireCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin FolderOption dir;

  @Parameters(paramLabel = "NAME", description = "The node.")
  String name;

  @Override
  public Integer call() throws InterruptedException {
    var folder = dir.folder();
    var progress = new ProgressPrinter(spec.commandLine().getErr());
    try (var nodes = new RunningNodes(folder)) {
      ClusterSnapshot snapshot = nodes.snapshot();
      Member member = find(snapshot.roster(), folder.clusterFile());
      Roster retiring = handOver(member, snapshot);
      folder.noteHasRun(name);
      while (true) {
        Optional<Member> behind = awaitedZooKeeperHost(member, snapshot, nodes);
        if (behind.isEmpty() && nodes.propose(retiring, snapshot)) {
          break;
        }
        progress.sayAndPause(
            behind
                .map(host -> "Waiting for %s's member of ZooKeeper to serve".formatted(host.name()))
                .orElse(
                    "The cluster has changed meanwhile, or a node's log says that it cannot write. Looking again"));
        snapshot = nodes.snapshot();
        retiring = handOver(member, snapshot);
      }
      boolean hostsZooKeeper = snapshot.roster().zooKeeperHosts().contains(member);
      Optional<Member> heir =
          retiring.zooKeeperHosts().stream()
              .filter(host -> hostsZooKeeper && host.rack().equals(member.rack()))
              .findAny();
      heir.ifPresent(host -> progress.say(name + "'s member of ZooKeeper moves to " + host.name()));
      awaitMoves(nodes, member, retiring, progress);
      // Until then, ZooKeeper would not survive the loss of another host.
      while (heir.filter(nodes::isZooKeeperBehindOn).isPresent()) {
        progress.sayAndPause("Waiting for the new member of ZooKeeper to catch up");
      }
      while (!nodes.tell(retiring.with(member, Standing.RETIRED), nodes.snapshot())) {
        progress.sayAndPause("Telling the others that " + name + " has left");
      }
    }
    folder.exclusively(() -> {
      ClusterFile cluster = folder.clusterFile();
      var others = cluster.nodes().stream().filter(entry -> !entry.name().equals(name)).toList();
      folder.write(new ClusterFile(others, cluster.ca()));
      return others;
    });
    spec.commandLine().getOut().println(name + " is retired. Its folder may be deleted.");
    return 0;
  }

  /// A node that was added and never started is in `cluster.json` alone.
  private Member find(Roster roster, ClusterFile cluster) {
    return roster
        .find(name)
        .map(Roster.Entry::member)
        .or(() ->
            cluster.nodes().stream()
                .filter(entry -> entry.name().equals(name))
                .map(ClusterFile.Entry::member)
                .findAny())
        .orElseThrow(() -> new SetupException("the cluster has no node called " + name));
  }

  /// The roster in which `member` is retiring. Checks that another node in the rack can take over.
  /// If `member` hosts ZooKeeper, that node becomes the next host.
  private static Roster handOver(Member member, ClusterSnapshot snapshot) {
    Roster roster = snapshot.roster();
    Roster retiring = roster.with(member, Standing.RETIRING);
    if (!roster.staying().contains(member)) {
      return retiring;
    }
    List<Member> others =
        roster.staying().stream()
            .filter(other -> other.rack().equals(member.rack()) && !other.equals(member))
            .filter(other -> snapshot.answers(other.name()))
            .toList();
    if (others.isEmpty()) {
      throw new SetupException(
          "%s is the last node of rack %s that could serve; add or start another first"
              .formatted(member.name(), member.rack()));
    }
    requireMajority(snapshot);
    Member successor =
        others.stream()
            .filter(snapshot.surelyStaying()::contains)
            .findFirst()
            .orElseThrow(() ->
                new SetupException(
                    "another command began to retire %s, and may have told a node that does not answer; start every node, or add one to rack %s"
                        .formatted(others.getFirst().name(), member.rack())));
    return roster.zooKeeperHosts().contains(member)
        ? retiring.withZooKeeperHost(successor)
        : retiring;
  }

  /// Another host of ZooKeeper that runs, and must serve before `member` stops its own member. The
  /// heir begins empty, so the quorum rests on the other two. A member that is dead already takes
  /// nothing away.
  private static Optional<Member> awaitedZooKeeperHost(
      Member member, ClusterSnapshot snapshot, RunningNodes nodes) {
    var others = new ArrayList<>(snapshot.roster().zooKeeperHosts());
    if (!others.remove(member)) {
      return Optional.empty();
    }
    List<Member> out =
        others.stream()
            .filter(it -> !snapshot.answers(it.name()) || !nodes.servesZooKeeper(it))
            .toList();
    // If another host serves, it has a quorum, and a silent `member` may be part of that.
    if (!snapshot.answers(member.name()) && out.equals(others)) {
      return Optional.empty();
    }
    if (others.size() < 2) {
      throw new SetupException(
          "ZooKeeper would stop without %s; first add or start a node in the rack that it has left"
              .formatted(member.name()));
    }
    for (Member host : out) {
      if (!snapshot.answers(host.name())) {
        throw new SetupException(
            "ZooKeeper would stop without %s, since its host %s does not answer; start or retire that one first"
                .formatted(member.name(), host.name()));
      }
    }
    return out.stream().findFirst();
  }

  /// Otherwise a command on the other side of a cut might be retiring the successor.
  private static void requireMajority(ClusterSnapshot snapshot) {
    List<Member> staying = snapshot.roster().staying();
    long answering = staying.stream().filter(it -> snapshot.answers(it.name())).count();
    if (2 * answering <= staying.size()) {
      throw new SetupException(
          "only %d of %d nodes answer, and retiring takes more than half; start or add others first"
              .formatted(answering, staying.size()));
    }
  }

  private void awaitMoves(
      RunningNodes nodes, Member member, Roster retiring, ProgressPrinter progress)
      throws InterruptedException {
    while (true) {
      ClusterSnapshot snapshot = nodes.snapshot();
      nodes.tell(retiring, snapshot);
      List<Placement> moving =
          snapshot.placements().stream()
              .filter(it ->
                  it.hasHome(name)
                      || (name.equals(it.replaced()) && !snapshot.partialHomes(it).isEmpty()))
              .toList();
      long stored = snapshot.shardsStoredBy(name);
      if (!moving.isEmpty()) {
        // Only if another command's reservation was lost with a disk.
        boolean rackIsEmpty =
            snapshot.roster().staying().stream().noneMatch(it -> it.rack().equals(member.rack()));
        String obstacle =
            rackIsEmpty
                ? "; add a node to rack " + member.rack() + ", which has none that stays"
                : snapshot.obstacle(moving, name);
        progress.sayAndPause(
            "%s has %s to hand over%s".formatted(name, Plurals.shards(moving.size()), obstacle));
      } else if (stored > 0) {
        progress.sayAndPause(
            "%s keeps %s until the new homes confirm that they have everything"
                .formatted(name, Plurals.shards(stored)));
      } else {
        return;
      }
    }
  }
}
