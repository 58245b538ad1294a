package org.quillhouse.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Member;

final class ClusterStatusTest {
  private static final List<String> HOMES = List.of("a", "b", "c");
  private static final List<Member> MEMBERS =
      HOMES.stream().map(name -> new Member(name, name, "http://" + name + ":7400")).toList();

  @Test
  void aNodeThatCannotReadZooKeepersDataStopsAnUpgradeThoughItHasItsCopies() {
    var views = new HashMap<String, NodeStatus>();
    HOMES.forEach(name -> views.put(name, inSync(name, "")));
    assertThat(ClusterStatus.of(MEMBERS, views).isHealthy()).isTrue();

    views.put("c", inSync("c", "it is in format 9"));

    ClusterStatus status = ClusterStatus.of(MEMBERS, views);
    assertThat(status.isHealthy()).isFalse();
    assertThat(status.table()).contains("it is in format 9", "CANNOT READ ZOOKEEPER'S DATA");
  }

  private static NodeStatus inSync(String name, String zooKeeperMismatch) {
    var shard = new NodeStatus.Shard(0, 1, HOMES, true, false, true, true);
    return new NodeStatus(
        name,
        "0.1.0",
        Formats.PROTOCOL,
        true,
        0,
        0,
        MEMBERS,
        List.of(),
        List.of(),
        zooKeeperMismatch,
        "",
        List.of(shard),
        List.of());
  }
}
