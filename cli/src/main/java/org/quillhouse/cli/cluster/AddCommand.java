package org.quillhouse.cli.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.quillhouse.cli.common.FolderOption;
import org.quillhouse.cli.common.NodeSpec;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.ConfigFile;
import org.quillhouse.node.config.NodeAddress;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.membership.Roster;
import org.quillhouse.node.membership.Roster.Standing;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Triples;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `quillhouse cluster add`. It only writes files: the cluster hears of the node from the node
/// itself, so one that is never started is never given anything.
@Command(
    name = "add",
    description = {
      "Writes a new node's folder, and prints the path of its configuration.",
      "Then follows the node, once you start it, until it has copied its share."
    })
final class AddCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin FolderOption dir;

  @Option(
      names = "--node",
      required = true,
      paramLabel = NodeSpec.LABEL,
      converter = NodeSpec.Converter.class,
      description = "The new node.")
  NodeSpec node;

  /// Returns at once, so that one script can add a node and then start it. It is off because an
  /// exit with 0 then says nothing of whether the node joined. Turn it on in scripts that check
  /// `status` afterwards. The time saved was not measured, and it has no journal entry.
  @Option(names = "--no-wait", description = "Only writes the folder.")
  boolean noWait;

  @Override
  public Integer call() throws InterruptedException {
    var folder = dir.folder();
    Member member = node.member(folder.clusterFile().ca() != null);
    var progress = new ProgressPrinter(spec.commandLine().getErr());
    try (var nodes = new RunningNodes(folder)) {
      Roster roster = nodes.snapshot().roster();
      String config = folder.exclusively(() -> enrol(folder, member, roster)).config();
      spec.commandLine().getOut().println(config);
      spec.commandLine().getOut().flush();
      for (Path file : ClusterFolder.tlsFilesToProvide(Path.of(config))) {
        progress.say("The cluster uses your own certificates, so first provide " + file);
      }
      progress.say("Start it on its machine with: quillhouse node " + config);
      if (!noWait) {
        follow(member, nodes, progress);
      }
    }
    return 0;
  }

  private ClusterFile.Entry enrol(ClusterFolder folder, Member member, Roster roster) {
    String name = member.name();
    if (roster.is(name, Standing.RETIRING) || roster.is(name, Standing.RETIRED)) {
      throw new SetupException(name + " was retired, and a name is never used twice");
    }
    ClusterFile cluster = folder.clusterFile();
    Optional<ClusterFile.Entry> earlier =
        cluster.nodes().stream().filter(entry -> entry.member().equals(member)).findAny();
    if (earlier.isPresent()) {
      return earlier.get();
    }
    roster.members().forEach(this::requireApartFrom);
    cluster.nodes().forEach(other -> requireApartFrom(other.member()));
    node.rackWarning(roster.members()).ifPresent(spec.commandLine().getErr()::println);

    ConfigFile model = anyConfig(cluster);
    var members = new ArrayList<>(roster.members());
    members.add(member);
    var triples = new TreeMap<>(triplesOf(roster, cluster).with(member).byName());
    roster.entries().forEach(entry -> triples.put(entry.member().name(), entry.triple()));
    var config =
        new ConfigFile(
            model.cluster(),
            name,
            model.shards(),
            model.data(),
            model.secret(),
            model.tls(),
            model.replaceAfterSeconds(),
            model.restoresSnapshots(),
            model.limits(),
            roster.zooKeeperHosts(),
            members,
            triples,
            model.founders(),
            model.foundedAt());
    ClusterFile.Entry entry = folder.writeNode(member, config);
    var entries = new ArrayList<>(cluster.nodes());
    entries.add(entry);
    folder.write(new ClusterFile(entries, cluster.ca()));
    return entry;
  }

  /// With the nodes that have been added and not yet started, which the roster does not know.
  private static Triples triplesOf(Roster roster, ClusterFile cluster) {
    var numbers = new HashMap<>(roster.triples().numbers());
    for (ClusterFile.Entry entry : cluster.nodes()) {
      Path config = Path.of(entry.config());
      if (roster.find(entry.name()).isEmpty() && Files.exists(config)) {
        numbers.put(
            entry.member(), ConfigFile.read(config).triples().getOrDefault(entry.name(), 0));
      }
    }
    return new Triples(numbers);
  }

  private void requireApartFrom(Member other) {
    // Each has a folder, and some file systems ignore case.
    if (node.name().equalsIgnoreCase(other.name())) {
      throw new SetupException("the cluster already has a node called " + other.name());
    }
    if (node.sharesPortsWith(NodeAddress.of(other.url()))) {
      throw new SetupException(other.name() + " and " + node.name() + " must be ten ports apart");
    }
  }

  private static ConfigFile anyConfig(ClusterFile cluster) {
    return cluster.nodes().stream()
        .map(entry -> Path.of(entry.config()))
        .filter(Files::exists)
        .findFirst()
        .map(ConfigFile::read)
        .orElseThrow(() -> new SetupException("no node's configuration is left to copy from"));
  }

  private static void follow(Member member, RunningNodes nodes, ProgressPrinter progress)
      throws InterruptedException {
    String name = member.name();
    while (true) {
      ClusterSnapshot snapshot = nodes.snapshot();
      if (!snapshot.answers(name)) {
        progress.sayAndPause("Waiting for " + name + " to start");
        continue;
      }
      List<List<Member>> belongsOn = snapshot.roster().triples().homes(snapshot.shards());
      List<Placement> share =
          snapshot.placements().stream()
              .filter(it -> belongsOn.get(it.shard()).contains(member))
              .toList();
      List<Placement> left = share.stream().filter(it -> !snapshot.isComplete(name, it)).toList();
      String line =
          "%s has copied %d of its %d shards"
              .formatted(name, share.size() - left.size(), share.size());
      if (left.isEmpty()) {
        progress.say(line);
        return;
      }
      progress.sayAndPause(line + snapshot.obstacle(left, name));
    }
  }
}
