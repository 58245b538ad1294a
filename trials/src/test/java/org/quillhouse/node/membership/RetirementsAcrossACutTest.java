package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.ClusterFolder;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SnapshotRestores;
import org.quillhouse.node.membership.Roster.Standing;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.KnownBug;

/// Two `cluster retire` commands each propose their roster to another node, and those cannot hear
/// each other. Only the nodes' rosters are real: no node or command runs, and no port is opened.
class RetirementsAcrossACutTest {
  private static final String STAYING = "the racks that have a node that stays";
  private static final Member N1 = new Member("n1", "r1", "http://127.0.0.1:7400");
  private static final Member N2 = new Member("n2", "r2", "http://127.0.0.2:7400");
  private static final Member N3 = new Member("n3", "r3", "http://127.0.0.3:7400");
  private static final Member N4 = new Member("n4", "r1", "http://127.0.0.4:7400");

  @Test
  @KnownBug(STAYING)
  void aRackKeepsItsLastNode(@TempDir Path dir) throws IOException {
    var folder = new ClusterFolder(dir);
    folder.found(
        List.of(N1, N2, N3, N4),
        Shards.DEFAULT,
        Duration.ofMinutes(1),
        SnapshotRestores.OFFLINE,
        _ -> {});
    RosterFile left = rosterOf(folder, N2);
    RosterFile right = rosterOf(folder, N3);

    left.advanceTo(left.get().withZooKeeperHost(N4).with(N1, Standing.RETIRING));
    right.advanceTo(right.get().with(N4, Standing.RETIRING));
    assertThat(left.get().staying()).contains(N4);
    assertThat(right.get().staying()).contains(N1);

    Roster healed = left.merge(right.get());

    assertThat(healed.staying().stream().map(Member::rack)).as(STAYING).contains("r1", "r2", "r3");
  }

  private static RosterFile rosterOf(ClusterFolder folder, Member member) throws IOException {
    NodeConfig config =
        folder.clusterFile().nodes().stream()
            .filter(node -> node.name().equals(member.name()))
            .map(node -> NodeConfig.read(Path.of(node.config())))
            .findAny()
            .orElseThrow();
    Files.createDirectories(config.data());
    return new RosterFile(config);
  }
}
