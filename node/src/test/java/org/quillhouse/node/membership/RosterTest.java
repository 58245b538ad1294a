package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.membership.Roster.Standing;
import org.quillhouse.sync.Member;

class RosterTest {
  private static final Member OLD = new Member("old", "a", "http://127.0.0.1:7400");
  private static final Member HEIR = new Member("heir", "a", "http://127.0.0.1:7410");
  private static final Member LAST = new Member("last", "a", "http://127.0.0.1:7420");
  private static final Member NEXT = new Member("next", "a", "http://127.0.0.1:7430");
  private static final Roster BACKUP = new Roster(List.of()).withZooKeeperHost(OLD);

  @Test
  void aBackupCannotBringARetiredNodeBack() {
    Roster now = BACKUP.withZooKeeperHost(HEIR).with(OLD, Standing.RETIRED);

    assertThat(BACKUP.merge(now)).isEqualTo(now.merge(BACKUP)).isEqualTo(now);
    assertThat(now.members()).containsExactly(HEIR);
  }

  @Test
  void aRetiringNodeGivesUpZooKeeperAtOnceAndItsPlaceOnlyLater() {
    Roster now = BACKUP.withZooKeeperHost(HEIR).with(OLD, Standing.RETIRING);

    assertThat(now.zooKeeperHosts()).containsExactly(HEIR);
    assertThat(now.members()).containsExactly(HEIR, OLD);
  }

  @Test
  void changesMadeOnTwoSidesOfACutAreBothKept() {
    Roster merged = BACKUP.with(HEIR, Standing.SERVING).merge(BACKUP.with(OLD, Standing.RETIRING));

    assertThat(merged.staying()).containsExactly(HEIR);
    assertThat(merged.is("old", Standing.RETIRING)).isTrue();
  }

  @Test
  void aRackWhoseHostAndHeirBothRetireLeavesZooKeeperToItsFirstRunningNode() {
    Roster before =
        BACKUP
            .with(HEIR, Standing.SERVING)
            .with(LAST, Standing.SERVING)
            .with(NEXT, Standing.SERVING);
    Roster merged =
        before
            .withZooKeeperHost(HEIR)
            .with(OLD, Standing.RETIRING)
            .merge(before.with(HEIR, Standing.RETIRING));
    Set<String> all = Set.of("old", "heir", "last", "next");

    assertThat(before.members()).noneMatch(node -> before.leavesZooKeeperTo(node, all));
    assertThat(merged.members())
        .filteredOn(node -> merged.leavesZooKeeperTo(node, all))
        .containsExactly(LAST);
    assertThat(merged.leavesZooKeeperTo(NEXT, Set.of("old", "heir"))).isTrue();
  }

  @Test
  void aRackThatNeverHadZooKeeperGetsNone() {
    var fourth = new Member("fourth", "d", "http://127.0.0.1:7440");

    assertThat(BACKUP.with(fourth, Standing.SERVING).leavesZooKeeperTo(fourth, Set.of())).isFalse();
  }

  @Test
  void twoHeirsChosenAtOnceMakeOneHost() {
    Roster left = BACKUP.with(OLD, Standing.RETIRING);

    assertThat(left.withZooKeeperHost(NEXT).merge(left.withZooKeeperHost(HEIR)).zooKeeperHosts())
        .containsExactly(HEIR);
  }

  @Test
  void aFileWithAFlippedBitCountsAsMissing(@TempDir Path dir) throws IOException {
    NodeConfig config = TestConfigs.found(dir, false).getFirst();
    Path file = Files.createDirectories(config.data()).resolve("roster.json");
    Roster configured = new RosterFile(config).get();
    Roster written = new RosterFile(config).merge(BACKUP);
    assertThat(new RosterFile(config).get()).isEqualTo(written);

    byte[] bytes = Files.readAllBytes(file);
    // The host, the port, the triple and the checksum, and the name of the checksum's field.
    String text = Files.readString(file);
    for (int at :
        List.of(
            text.indexOf("1:7400"),
            text.indexOf("7400"),
            text.lastIndexOf(": 0") + 2,
            text.lastIndexOf('"') - 1,
            text.indexOf("crc32c"))) {
      bytes[at] ^= 1;
      Files.write(file, bytes);
      assertThat(new RosterFile(config).get()).as("at byte " + at).isEqualTo(configured);
      bytes[at] ^= 1;
    }
  }

  @Test
  void theFormatOnDiskAndInZooKeeperStaysAsItIs() {
    String spelled =
        """
        {"entries":[{"member":{"name":"old","rack":"a","url":"http://127.0.0.1:7400"},\
        "standing":"SERVING","keeper":true,"triple":0}]}\
        """;

    assertThat(Json.MAPPER.writeValueAsString(BACKUP)).isEqualTo(spelled);
    assertThat(Json.MAPPER.readValue(spelled, Roster.class)).isEqualTo(BACKUP);
  }
}
