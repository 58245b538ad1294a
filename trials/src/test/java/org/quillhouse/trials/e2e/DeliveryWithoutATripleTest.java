package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;
import tools.jackson.databind.json.JsonMapper;

/// Customers' records and pushes on six nodes, while three of them are down.
@Timeout(300)
final class DeliveryWithoutATripleTest {
  /// The triple that has the records dies, and another node restarts.
  @Test
  void killsAreListedAndPushedMeanwhileAndWordsFollowOnceItIsBack() throws IOException {
    var receiver = PushReceiver.start();
    Set<String> pushed = receiver.ids();
    var deliverers = new ArrayList<Process>();
    try (var cluster = LocalCluster.brief(6).start()) {
      List<Node> harmed = AfterRecoverTest.homesOf(cluster, "_settings.customers");
      Node node =
          cluster.nodes().stream().filter(it -> !harmed.contains(it)).findFirst().orElseThrow();
      String story = AfterRecoverTest.storiesOn(cluster, node).findFirst().orElseThrow();
      var eve = new ApiUser(cluster, node, cluster.token("eve", "editor"));
      var times = new ApiUser(cluster, node, cluster.token("times", "wire"));
      ApiUser.command(cluster, "customer", "set", "times", "--push", receiver.url());
      eve.json("PUT", "/stories/" + story + "/text", "Nine dead.");
      String first = eve.sign(story, "release", null);
      eventually(() -> assertThat(listedTo(times)).contains(first));

      cluster.kill(harmed);
      cluster.kill(node);
      cluster.start(node);
      String words = eve.sign(story, "release", null);
      String kill = eve.sign(story, "kill", first);
      deliverers.add(PushReceiver.delivererOf(cluster));

      eventually(() -> assertThat(listedTo(times)).containsOnly(kill));
      eventually(() -> assertThat(pushed).containsOnly(kill));

      harmed.forEach(cluster::start);
      cluster.awaitReady();
      eventually(() -> assertThat(listedTo(times)).contains(words));
      eventually(() -> assertThat(pushed).containsOnly(kill, words));
    } finally {
      deliverers.forEach(Launcher::kill);
      receiver.close();
    }
  }

  /// A dead triple looks like one beyond a cut, which would go on giving the customer everything.
  @Test
  void theFirstRecordWaitsForEveryTripleAndKeepsTheKillsOfWhatWasHadMeanwhile() {
    try (var cluster = LocalCluster.brief(6).start()) {
      List<Node> alive = AfterRecoverTest.homesOf(cluster, "_settings.customers");
      List<Node> harmed = cluster.nodes().stream().filter(it -> !alive.contains(it)).toList();
      Node node = alive.getFirst();
      String name = userMarkedOn(cluster, harmed.getFirst());
      String other = userMarkedOn(cluster, node);
      String story = AfterRecoverTest.storiesOn(cluster, node).findFirst().orElseThrow();
      var eve = new ApiUser(cluster, node, cluster.token("eve", "editor"));
      var times = new ApiUser(cluster, node, cluster.token(name, "wire"));
      eve.json("PUT", "/stories/" + story + "/text", "Nine dead.");
      cluster.kill(harmed);

      String first = eve.sign(story, "release", null);
      eventually(() -> assertThat(listedTo(times)).contains(first));
      var terms = new Customer.Terms(other, Customer.Purchase.EVERYTHING, "", "ninjs");
      HttpRequest.Builder request =
          cluster
              .request(node, "/api/customers")
              .POST(
                  HttpRequest.BodyPublishers.ofString(
                      JsonMapper.shared().writeValueAsString(terms)));
      assertThat(cluster.send(request, cluster.token("root", "admin")).join().status())
          .isEqualTo(503);

      harmed.forEach(cluster::start);
      cluster.awaitReady();
      eventually(() -> assertThat(eve.json("/wire").get("delayed").asInt()).isZero());
      ApiUser.command(cluster, "customer", "set", name, "--desk", "sport");
      String kill = eve.sign(story, "kill", first);
      eventually(() -> assertThat(listedTo(times)).containsOnly(kill));
    }
  }

  private static String userMarkedOn(LocalCluster cluster, Node home) {
    return IntStream.range(0, 100)
        .mapToObj(it -> "paper" + it)
        .filter(it ->
            AfterRecoverTest.homesOf(cluster, "_polled." + SignedText.sha256Of(it)).contains(home))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> listedTo(ApiUser customer) {
    return customer.json("/wire").get("items").findValuesAsString("id");
  }
}
