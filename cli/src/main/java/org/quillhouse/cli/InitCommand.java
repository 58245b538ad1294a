package org.quillhouse.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.quillhouse.cli.common.DurationConverter;
import org.quillhouse.cli.common.NodeSpec;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.SnapshotRestores;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.node.membership.zookeeper.ZooKeeperFolder;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Writes a new cluster's keys and each node's configuration.")
final class InitCommand implements Runnable {
  static final Duration REPLACE_AFTER = Duration.ofMinutes(2);

  @Spec CommandSpec spec;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "A new folder.")
  Path dir;

  @Option(
      names = "--node",
      required = true,
      arity = "1..*",
      paramLabel = NodeSpec.LABEL,
      converter = NodeSpec.Converter.class,
      description = "A node, which may use PORT to PORT+9. They must fill at least three racks.")
  List<NodeSpec> nodes;

  /// Saves the handshakes: on six busy cores a restarted rack was ready in 15 s, and with TLS in 18
  /// to 22 s (two rounds each, journal/decisions/restarting.md). It is off because tokens and
  /// stories would cross the network in the clear. Turn it on only for a test network that nobody
  /// else can reach.
  @Option(names = "--plaintext", description = "No TLS, although some host is not loopback.")
  boolean plaintext;

  /// Lets one machine try a cluster as it will run in production. It is off because loopback
  /// traffic never leaves the machine, and browsers would have to trust the cluster's authority.
  /// Turn it on to rehearse a deployment, or if the machine has users whom you do not trust. The
  /// gain is not a measured one; journal/decisions/restarting.md has what TLS costs a restart.
  @Option(names = "--tls", description = "TLS, although every host is loopback.")
  boolean tls;

  @Option(
      names = "--replace-after",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long a node may be dead before others take its shards (2m).")
  Duration replaceAfter = REPLACE_AFTER;

  @Option(
      names = "--restores-snapshots",
      paramLabel = "WHEN",
      arity = "0..1",
      fallbackValue = "live",
      description =
          "When a disk may be put back from a snapshot: never, offline (the default) or live. A"
              + " node then waits for both other homes of each shard: never, after a reboot or a"
              + " new mount, or at every start.")
  SnapshotRestores restoresSnapshots = SnapshotRestores.OFFLINE;

  @Option(
      names = "--shards",
      paramLabel = "COUNT",
      description =
          "Into how many shards the stories are divided, for good: a power of two, and at least three for each node that there will ever be (1024).")
  int shards = Shards.DEFAULT.count();

  @Override
  public void run() {
    check();
    boolean secure =
        tls || (!plaintext && !nodes.stream().allMatch(node -> node.address().isLoopback()));
    var folder = new ClusterFolder(dir);
    List<Member> founders = nodes.stream().map(node -> node.member(secure)).toList();
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).rackWarning(founders.subList(0, i)).ifPresent(System.err::println);
    }
    found(folder, founders, checkShards(), replaceAfter, restoresSnapshots);
    System.err.printf(
        "Wrote %s, for %d nodes %s TLS. Copy each folder under %s to its machine, and there run:"
            + " quillhouse node FOLDER/node.json%n",
        folder.path().resolve(ClusterFile.NAME),
        nodes.size(),
        secure ? "with" : "without",
        folder.path().resolve("nodes"));
  }

  static void found(
      ClusterFolder folder,
      List<Member> founders,
      Shards shards,
      Duration replaceAfter,
      SnapshotRestores restoresSnapshots) {
    // The disks are made side by side, and SLF4J complains if it is set up in the middle of that.
    LoggerFactory.getILoggerFactory();
    folder.found(
        founders,
        shards,
        replaceAfter,
        restoresSnapshots,
        config -> {
          DataFolder.prepare(
              config, DiskLayout.firstCompletions(config.self().name(), shards, founders));
          ZooKeeperFolder.prepare(config);
        });
  }

  private void check() {
    if (tls && plaintext) {
      throw wrong("--tls and --plaintext contradict each other");
    }
    if (nodes.stream().map(NodeSpec::rack).distinct().count() < Placement.HOMES) {
      throw wrong("each story has a home in three racks, so the nodes must be in at least three");
    }
    for (int i = 0; i < nodes.size(); i++) {
      NodeSpec node = nodes.get(i);
      for (NodeSpec earlier : nodes.subList(0, i)) {
        // Each has a folder, and some file systems ignore case.
        if (earlier.name().equalsIgnoreCase(node.name())) {
          throw wrong("two nodes are called " + node.name());
        }
        if (earlier.sharesPortsWith(node.address())) {
          throw wrong(earlier.name() + " and " + node.name() + " must be ten ports apart");
        }
      }
    }
  }

  private Shards checkShards() {
    try {
      return new Shards(shards);
    } catch (IllegalArgumentException e) {
      throw wrong(String.valueOf(e.getMessage()));
    }
  }

  private ParameterException wrong(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
