package org.quillhouse.cli.cluster;

import static java.util.stream.Collectors.groupingBy;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.quillhouse.cli.archive.RecordedArchivings;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.common.Plurals;
import org.quillhouse.cli.confirm.ConfirmCommand;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.membership.ClusterRoutes;
import org.quillhouse.sync.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `quillhouse cluster recover`, by which the operator declares that two lost disks are not coming
/// back, and their shards should be rebuilt from the third.
@Command(
    name = "recover",
    description = {
      "Rebuilds each shard that has lost two of its three disks, from what survives."
          + " A copied data folder counts as lost until it has caught up.",
      "An edit that only those two disks held is lost, unless its laptop sends it again."
          + " All three homes must be running, so first start the lost ones with empty disks."
          + " So must any node that a shard may have left, since that may have the only copy of an edit."
    })
final class RecoverCommand implements Callable<Integer> {
  private static final String WHAT_TO_REPEAT =
      "any revocation or archiving, and any purge, that only the lost disks may have had, unless it was run from this folder.";

  @Spec CommandSpec spec;

  @Mixin FolderOption dir;

  /// Brings back shards that wait for a dead home; the time saved is the rest of that outage, and
  /// was not measured. It is off because no node can tell a current copy from an old one, and an
  /// old one gives old text. Use it only when you know that no snapshot was restored. See
  /// journal/bugs/disks/two-restored-homes-lost-edits-in-silence.md.
  @Option(
      names = "--trust-copy",
      paramLabel = "NODE",
      arity = "1..*",
      description =
          "Instead, gives your word that these nodes' data folders are up to date, after a copy or"
              + " a reboot, so that they do not wait for a home that is down. If one is old, reads may be too.")
  List<String> trusted = List.of();

  /// Lets a shard be rebuilt although a former home does not answer; there is no gain to measure.
  /// It is off because that home may have the last copy of a saved edit. Use it only when its disk
  /// is gone for good. See journal/bugs/replication/recover-went-on-without-a-former-home.md.
  @Option(
      names = "--without",
      paramLabel = "NODE",
      arity = "1..*",
      description =
          "Goes on without these former homes, which are gone for good. An edit that only they"
              + " still held is lost.")
  List<String> givenUp = List.of();

  /// Spares everybody a new token after a rebuild of every shard; there is no gain to measure. It
  /// is off because a revocation that only the lost disks had would be undone. Use it only if
  /// nobody was revoked while a surviving node was down or cut off. See
  /// journal/bugs/access/a-rebuild-forgot-a-revocation.md.
  @Option(
      names = "--keep-tokens",
      description =
          "Gives your word that nobody was revoked while a surviving node was away, so that a rebuild"
              + " of every shard need not void every token.")
  boolean keepsTokens;

  /// For each stranded shard, the other nodes that its homes must copy. It is settled at the start,
  /// so that one which falls silent later is waited for.
  private final Map<Integer, List<String>> formerHomes = new HashMap<>();

  @Override
  public Integer call() throws InterruptedException {
    if (trusted.isEmpty()) {
      rebuildLostShards();
    } else {
      trustCopies();
    }
    return 0;
  }

  private void trustCopies() {
    try (var nodes = new RunningNodes(dir.folder())) {
      ClusterSnapshot snapshot = nodes.snapshot();
      for (String node : trusted) {
        if (!snapshot.answers(node)) {
          throw new SetupException(node + " does not answer");
        }
        nodes.trustCopy(node);
        spec.commandLine()
            .getOut()
            .printf(
                "%s trusts its copy of %s.%n", node, Plurals.shards(snapshot.copiedShardsOf(node)));
      }
    }
  }

  private void rebuildLostShards() throws InterruptedException {
    var progress = new ProgressPrinter(spec.commandLine().getErr());
    try (var nodes = new RunningNodes(dir.folder())) {
      ClusterSnapshot first = nodes.snapshot();
      for (String node : givenUp) {
        if (first.roster().find(node).isEmpty()) {
          throw new SetupException("the cluster has no node called " + node);
        }
      }
      List<Placement> stranded =
          first.placements().stream().filter(it -> first.partialHomes(it).size() > 1).toList();
      for (Placement placement : stranded) {
        formerHomes.put(
            placement.shard(),
            first.formerHomes(placement).stream().filter(it -> !givenUp.contains(it)).toList());
      }
      // A node that is only switched off still has its disk, so nothing is decided without it.
      List<Placement> lost =
          stranded.stream().filter(it -> silentSources(first, List.of(it)).isEmpty()).toList();
      // A revocation is on two homes of every shard, so any shard with two good homes knows of it.
      if (!keepsTokens && !lost.isEmpty() && stranded.size() == first.placements().size()) {
        nodes.voidTokens();
        progress.say(
            "Every shard has lost two disks, and revocations may be lost with them. So every token is now void. Give each wire customer that polls a new one at once, since it hears of no kill until then. Issue new ones to scripts, and have people sign in again.");
      }
      if (!lost.isEmpty()) {
        new RecordedArchivings(dir.folder()).repeatOrders();
      }
      rebuildUnlessStopped(lost, nodes, progress);
      if (!lost.isEmpty()) {
        spec.commandLine().getOut().println("Rebuilt " + Plurals.shards(lost.size()) + ".");
        seeToLostSuccessors(lost, nodes, progress);
        awaitWire(nodes, progress);
        progress.say("Repeat " + WHAT_TO_REPEAT);
        progress.say(ConfirmCommand.adviceFor(dir.folder()));
      }
      if (lost.size() < stranded.size()) {
        throw new SetupException(
            "%s cannot be rebuilt until you start %s"
                .formatted(
                    Plurals.shards(stranded.size() - lost.size()), whatToStart(first, stranded)));
      }
      if (stranded.isEmpty()) {
        spec.commandLine().getOut().println("No shard has lost two disks.");
      }
    }
  }

  /// Every node hears that a story is archived, but only its homes have the new one's text.
  private void seeToLostSuccessors(
      List<Placement> rebuilt, RunningNodes nodes, ProgressPrinter progress)
      throws InterruptedException {
    ClusterSnapshot snapshot = nodes.snapshot();
    String node = snapshot.reports().keySet().iterator().next();
    List<Integer> shards = rebuilt.stream().map(Placement::shard).toList();
    for (Succession lost : nodes.lostSuccessors(node, snapshot.shards(), shards)) {
      progress.say(
          new RecordedArchivings(dir.folder()).tryToRewrite(lost.successor())
              ? "%s was gone, and has its first text again.".formatted(lost.successor())
              : "%s is gone. Repeat `quillhouse archive %s`, with the options that it had."
                  .formatted(lost.successor(), lost.story()));
    }
  }

  /// After a rebuild the nodes repair the feed by themselves, as soon as every shard can be read.
  private static void awaitWire(RunningNodes nodes, ProgressPrinter progress)
      throws InterruptedException {
    ClusterSnapshot snapshot = nodes.snapshot();
    while (snapshot.reports().keySet().stream().noneMatch(nodes::servesSignOffs)) {
      if (snapshot.placements().stream()
          .map(snapshot::partialHomes)
          .anyMatch(it -> it.size() > 1)) {
        progress.say("Sign-offs and the wire feed answer 503 until every shard has two homes.");
        return;
      }
      progress.sayAndPause("checking the sign-offs against the wire feed");
      snapshot = nodes.snapshot();
    }
  }

  /// The homes and former homes of these shards that must answer, and do not.
  private List<String> silentSources(ClusterSnapshot snapshot, List<Placement> placements) {
    return Stream.concat(
            snapshot.silentHomes(placements).stream(),
            awaitedFormerHomes(snapshot, placements).stream())
        .distinct()
        .toList();
  }

  /// A shard needs none if its newest home is complete, since that has all that they had saved.
  private List<String> awaitedFormerHomes(ClusterSnapshot snapshot, List<Placement> placements) {
    return placements.stream()
        .filter(it -> !snapshot.isComplete(it.newest().name(), it))
        .flatMap(it -> formerHomesOf(it.shard()).stream())
        .filter(node -> !snapshot.answers(node))
        .distinct()
        .sorted()
        .toList();
  }

  private List<String> formerHomesOf(int shard) {
    return formerHomes.getOrDefault(shard, List.of());
  }

  private String whatToStart(ClusterSnapshot snapshot, List<Placement> stranded) {
    var parts = new ArrayList<String>();
    List<String> homes = snapshot.silentHomes(stranded);
    if (!homes.isEmpty()) {
      parts.add(String.join(", ", homes) + ", with an empty disk if need be");
    }
    List<String> former = awaitedFormerHomes(snapshot, stranded);
    if (!former.isEmpty()) {
      parts.add(
          "the possible former home %s, which may have the only copy of saved edits; if that disk is gone for good, add --without %s"
              .formatted(String.join(" and ", former), String.join(" ", former)));
    }
    return String.join(", and ", parts);
  }

  /// If the command is killed and cannot tell the nodes, they stop when their leases run out.
  private void rebuildUnlessStopped(
      List<Placement> lost, RunningNodes nodes, ProgressPrinter progress)
      throws InterruptedException {
    var isFinished = new AtomicBoolean();
    Runnable stop =
        () -> {
          if (!isFinished.getAndSet(true)) {
            sayStopped(nodes.stopRecovery());
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "stop-recovery"));
    try {
      rebuild(lost, nodes, progress);
      isFinished.set(true);
    } finally {
      stop.run();
    }
  }

  private void sayStopped(List<String> unconfirmed) {
    PrintWriter err = spec.commandLine().getErr();
    err.println("Stopped. Shards that are rebuilt stay so, and the others wait.");
    err.println(
        "More may be rebuilt than was last shown; see `status`. If any is, repeat "
            + WHAT_TO_REPEAT);
    err.println(ConfirmCommand.adviceFor(dir.folder()));
    if (!unconfirmed.isEmpty()) {
      err.println(
          "May go on rebuilding for up to a minute, or until restarted if of an earlier build: "
              + String.join(", ", unconfirmed));
    }
    err.flush();
  }

  private void rebuild(List<Placement> lost, RunningNodes nodes, ProgressPrinter progress)
      throws InterruptedException {
    while (true) {
      ClusterSnapshot snapshot = nodes.snapshot();
      List<Placement> now = snapshot.placements();
      List<Placement> left =
          lost.stream()
              .map(it -> now.get(it.shard()))
              .filter(it -> !snapshot.partialHomes(it).isEmpty())
              .toList();
      if (left.isEmpty()) {
        return;
      }
      // Sent again in each round, since a node forgets the request after 30 s, or if it restarts.
      var recoveries = new TreeMap<String, List<ClusterRoutes.Recovery>>();
      for (String node : snapshot.reports().keySet()) {
        recoveries.put(
            node,
            left.stream()
                .filter(it -> snapshot.partialHomes(it).contains(node))
                .map(Placement::shard)
                .collect(groupingBy(this::formerHomesOf))
                .entrySet()
                .stream()
                .map(group -> new ClusterRoutes.Recovery(group.getValue(), group.getKey()))
                .toList());
      }
      recoveries.values().removeIf(List::isEmpty);
      nodes.recover(recoveries, givenUp);
      List<String> silent = silentSources(snapshot, left);
      progress.sayAndPause(
          "%d of %d shards rebuilt%s"
              .formatted(
                  lost.size() - left.size(),
                  lost.size(),
                  silent.isEmpty() ? "" : "; no answer from " + String.join(", ", silent)));
    }
  }
}
