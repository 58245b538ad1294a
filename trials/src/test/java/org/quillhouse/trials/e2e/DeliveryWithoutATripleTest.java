package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// The triple that has the customers' records dies, and another node restarts.
@Timeout(300)
final class DeliveryWithoutATripleTest {
  @Test
  void killsAreListedAndPushedMeanwhileAndWordsFollowOnceItIsBack() throws IOException {
    Set<String> pushed = ConcurrentHashMap.newKeySet();
    HttpServer receiver =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                pushed.add(exchange.getRequestHeaders().getFirst("webhook-id"));
                exchange.sendResponseHeaders(204, -1);
              }
            });
    receiver.start();
    var deliverers = new ArrayList<Process>();
    try (var cluster = LocalCluster.brief(6).start()) {
      List<Node> harmed = AfterRecoverTest.homesOf(cluster, "_settings.customers");
      Node node =
          cluster.nodes().stream().filter(it -> !harmed.contains(it)).findFirst().orElseThrow();
      String story = AfterRecoverTest.storiesOn(cluster, node).findFirst().orElseThrow();
      var eve = new ApiUser(cluster, node, cluster.token("eve", "editor"));
      var times = new ApiUser(cluster, node, cluster.token("times", "wire"));
      ApiUser.command(
          cluster,
          "customer",
          "set",
          "times",
          "--push",
          "http://127.0.0.1:" + receiver.getAddress().getPort());
      eve.json("PUT", "/stories/" + story + "/text", "Nine dead.");
      String first = eve.sign(story, "release", null);
      eventually(() -> assertThat(listedTo(times)).contains(first));

      cluster.kill(harmed);
      cluster.kill(node);
      cluster.start(node);
      String words = eve.sign(story, "release", null);
      String kill = eve.sign(story, "kill", first);
      deliverers.add(DeliveryTest.delivererOf(cluster));

      eventually(() -> assertThat(listedTo(times)).containsOnly(kill));
      eventually(() -> assertThat(pushed).containsOnly(kill));

      harmed.forEach(cluster::start);
      cluster.awaitReady();
      eventually(() -> assertThat(listedTo(times)).contains(words));
      eventually(() -> assertThat(pushed).containsOnly(kill, words));
    } finally {
      deliverers.forEach(Launcher::kill);
      receiver.stop(0);
    }
  }

  private static List<String> listedTo(ApiUser customer) {
    return customer.json("/wire").get("items").findValuesAsString("id");
  }
}
