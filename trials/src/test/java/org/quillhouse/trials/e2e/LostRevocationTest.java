package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

/// A rebuild lets nobody back in who was revoked (promise 22).
@Timeout(300)
class LostRevocationTest {
  @Test
  void anEditorAndACustomerStayRevokedThoughARebuildLosesBothRevocations() {
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").start()) {
      Node survivor = cluster.node("n3");
      var mallory = new ApiUser(cluster, survivor, cluster.token("mallory", "editor"));
      var herald = new ApiUser(cluster, survivor, cluster.token("herald", "wire"));
      mallory.json("PUT", "/stories/toll/text", "Forty dead.");
      cluster.kill(survivor);
      var admin = new ApiUser(cluster, cluster.node("n1"), cluster.adminToken());
      admin.json("POST", "/revocations", "{'user':'mallory'}");
      admin.json("POST", "/revocations", "{'user':'herald'}");
      List<Node> lost = cluster.nodes().subList(0, 2);
      cluster.kill(lost);
      lost.forEach(cluster::wipe);
      cluster.nodes().forEach(cluster::start);
      cluster.nodes().forEach(cluster::awaitReady);

      ApiUser.command(cluster, "cluster", "recover");
      cluster.confirm();

      for (Node node : cluster.nodes()) {
        assertThat(new ApiUser(cluster, node, mallory.token()).status("/stories")).isEqualTo(401);
        assertThat(new ApiUser(cluster, node, herald.token()).status("/wire")).isEqualTo(401);
      }
      assertThat(new ApiUser(cluster, survivor, cluster.token("ana", "editor")).status("/stories"))
          .isEqualTo(200);
      assertThat(new ApiUser(cluster, survivor, cluster.token("courier", "wire")).status("/wire"))
          .isEqualTo(200);
    }
  }
}
