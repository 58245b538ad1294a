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

/// Two `cluster retire` commands reach different nodes, and those cannot hear each other. Each
/// needs a majority, so they have one node in common. Only that node's roster is real here, and
/// [TwoRetirementsTest] has the command that reaches no majority, and [LateCommandsTest] the one
/// that was held up.
class RetirementsAcrossACutTest {
  private static final Member N1 = new Member("n1", "r1", "http://127.0.0.1:7400");
  private static final Member N2 = new Member("n2", "r2", "http://127.0.0.2:7400");
  private static final Member N3 = new Member("n3", "r3", "http://127.0.0.3:7400");
  private static final Member N4 = new Member("n4", "r1", "http://127.0.0.4:7400");

  @Test
  void aRackKeepsItsLastNode(@TempDir Path dir) throws IOException {
    RosterFile common = rosterOf(found(dir), N2);
    Roster first = common.get().withZooKeeperHost(N4).with(N1, Standing.RETIRING);
    Roster second = common.get().with(N4, Standing.RETIRING);

    assertThat(common.reserve(first, 0)).isTrue();
    assertThat(common.reserve(second, 1)).as("before the first is handed out").isFalse();
    common.merge(first);
    assertThat(common.reserve(second, RosterFile.RESERVATION_MILLIS)).as("and after").isFalse();

    assertThat(common.get().staying().stream().map(Member::rack)).contains("r1", "r2", "r3");
  }

  @Test
  void aCommandThatWasKilledHoldsUpTheNextOnlyForAWhile(@TempDir Path dir) throws IOException {
    RosterFile common = rosterOf(found(dir), N2);
    Roster second = common.get().with(N4, Standing.RETIRING);

    assertThat(common.reserve(common.get().with(N1, Standing.RETIRING), 0)).isTrue();

    assertThat(common.reserve(second, RosterFile.RESERVATION_MILLIS)).isTrue();
    assertThat(common.get().staying()).contains(N1);
  }

  @Test
  void aReservationOutlastsARestart(@TempDir Path dir) throws IOException {
    ClusterFolder folder = found(dir);
    RosterFile common = rosterOf(folder, N2);
    assertThat(common.reserve(common.get().with(N1, Standing.RETIRING), 0)).isTrue();

    RosterFile restarted = rosterOf(folder, N2);

    assertThat(restarted.reserve(restarted.get().with(N4, Standing.RETIRING), 1))
        .as("the second command has a reservation too")
        .isFalse();
    assertThat(
            restarted.reserve(
                restarted.get().with(N4, Standing.RETIRING), 1 + RosterFile.RESERVATION_MILLIS))
        .as("if the first was killed")
        .isTrue();
  }

  @Test
  void anAbandonedReservationHoldsNobodyUpAMinuteAfterARestart(@TempDir Path dir)
      throws IOException {
    ClusterFolder folder = found(dir);
    RosterFile common = rosterOf(folder, N2);
    Roster second = common.get().with(N4, Standing.RETIRING);
    assertThat(common.reserve(common.get().with(N1, Standing.RETIRING), 0)).isTrue();

    RosterFile restarted = rosterOf(folder, N2);
    restarted.onStart(1_000);

    assertThat(restarted.reserve(second, 60_999)).as("within the minute").isFalse();
    RosterFile unasked = rosterOf(folder, N2);
    unasked.onStart(1_000);
    assertThat(unasked.reserve(second, 61_000)).as("at the first asking").isTrue();
  }

  @Test
  void aReservationThatCannotBeSavedIsNotGranted(@TempDir Path dir) throws IOException {
    ClusterFolder folder = found(dir);
    RosterFile common = rosterOf(folder, N2);
    Path obstacle = configOf(folder, N2).data().resolve("reserved-roster.json");
    Files.createDirectory(obstacle);

    assertThat(common.reserve(common.get().with(N1, Standing.RETIRING), 0)).isFalse();

    Files.delete(obstacle);
    assertThat(common.reserve(common.get().with(N4, Standing.RETIRING), 1))
        .as("another, once the disk works")
        .isTrue();
  }

  @Test
  void aReservationIsRememberedAfterAnotherHasTakenItsPlace(@TempDir Path dir) throws IOException {
    ClusterFolder folder = found(dir);
    RosterFile common = rosterOf(folder, N2);
    Roster second = common.get().with(N3, Standing.RETIRING);
    assertThat(common.reserve(common.get().with(N1, Standing.RETIRING), 0)).isTrue();
    assertThat(common.reserve(second, RosterFile.RESERVATION_MILLIS)).isTrue();

    assertThat(common.everReserved().staying()).containsExactly(N2, N4);
    assertThat(rosterOf(folder, N2).everReserved().staying()).containsExactly(N2, N4);
  }

  private static ClusterFolder found(Path dir) {
    var folder = new ClusterFolder(dir);
    folder.found(
        List.of(N1, N2, N3, N4),
        Shards.DEFAULT,
        Duration.ofMinutes(1),
        SnapshotRestores.OFFLINE,
        _ -> {});
    return folder;
  }

  private static RosterFile rosterOf(ClusterFolder folder, Member member) throws IOException {
    NodeConfig config = configOf(folder, member);
    Files.createDirectories(config.data());
    return new RosterFile(config);
  }

  private static NodeConfig configOf(ClusterFolder folder, Member member) {
    return folder.clusterFile().nodes().stream()
        .filter(node -> node.name().equals(member.name()))
        .map(node -> NodeConfig.read(Path.of(node.config())))
        .findAny()
        .orElseThrow();
  }
}
