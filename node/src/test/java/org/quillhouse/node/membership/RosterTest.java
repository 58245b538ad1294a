package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.membership.Roster.Standing;
import org.quillhouse.sync.Member;

class RosterTest {
  private static final Member OLD = new Member("old", "a", "http://127.0.0.1:7400");
  private static final Member HEIR = new Member("heir", "a", "http://127.0.0.1:7410");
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
