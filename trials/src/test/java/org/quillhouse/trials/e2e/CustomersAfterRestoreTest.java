package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.cli.common.CustomerNotes;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.disk.FileTrees;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.sync.Placement;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

/// What was set and sent after the backup from which a cluster is restored.
@Timeout(300)
final class CustomersAfterRestoreTest {
  @Test
  void aLaterRecordIsRepeatedAndALaterItemCanBeKilled(@TempDir Path dir) {
    String backup = dir.resolve("desk.backup").toString();
    try (var old = LocalCluster.brief(3).start();
        var fresh = LocalCluster.brief(3).init()) {
      ApiUser.command(old, "backup", backup);
      var eve = new ApiUser(old, old.node("n1"), old.token("eve", "editor"));
      eve.json("PUT", "/stories/libel/text", "Untrue.");
      eve.sign("libel", "release", null);
      String uri = eve.json("/wire").at("/items/0/uri").asString();
      String record = ApiUser.command(old, "customer", "set", "times", "--desk", "sport");
      old.kill(old.nodes());

      fresh.restore(Path.of(backup)).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();

      assertThat(ApiUser.command(fresh, "customer", "list")).isEqualTo(record);
      new ApiUser(fresh, fresh.node("n1"), fresh.token("eve", "editor")).sign("libel", "kill", uri);
      var times = new ApiUser(fresh, fresh.node("n2"), fresh.token("times", "wire"));
      String kill = times.json("/wire").at("/items/0/id").asString();
      assertThat(times.json("/stories/libel/sign-offs/" + kill + "/ninjs").toString())
          .contains(uri, "canceled");
    }
  }

  @Test
  void noCommandOvertakesOneThatHasYetToNoteTheSameCustomer() throws IOException {
    try (var cluster = small().start()) {
      String record = ApiUser.command(cluster, "customer", "set", "times", "--desk", "sport");

      try (var _ = new CustomerNotes(cluster.dir()).takeTurn("times")) {
        Launcher.Result rival =
            Launcher.run("customer", "set", "times", "--dir", cluster.dir().toString());

        assertThat(rival.stderr()).contains("another `customer set` of times is under way");
        assertThat(rival.status()).isEqualTo(1);
        assertThat(ApiUser.command(cluster, "customer", "list")).isEqualTo(record);
        assertThat(ApiUser.command(cluster, "customer", "set", "post")).contains("post");
      }
      assertThat(ApiUser.command(cluster, "customer", "set", "times", "--desk", "arts"))
          .contains("arts");
    }
  }

  @Test
  void anEditorWhoIsNotOnTheListStopsAnItemByItsUriBeforeAndAfter(@TempDir Path dir) {
    Path backup = dir.resolve("desk.backup");
    try (var old = small().start();
        var fresh = small().init()) {
      var eve = new ApiUser(old, old.node("n1"), old.token("eve", "editor"));
      eve.json("PUT", "/stories/libel/text", "Untrue.");
      eve.share("libel", "{'users':{'eve':'manage'}}");
      ApiUser.command(old, "backup", backup.toString());
      eve.sign("libel", "release", null);
      String uri = eve.json("/wire").at("/items/0/uri").asString();

      new ApiUser(old, old.node("n1"), old.token("otto", "editor")).sign("libel", "hold", uri);

      old.kill(old.nodes());
      fresh.restore(backup).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      var otto = new ApiUser(fresh, fresh.node("n1"), fresh.token("otto", "editor"));
      otto.sign("libel", "kill", uri);
      assertThat(otto.json("/wire").at("/items/0/uri").asString()).isEqualTo(uri);
    }
  }

  @Test
  void anOutsidersKillOfAMadeUpItemSetsNoStateOfTheStory(@TempDir Path dir) {
    Path backup = dir.resolve("desk.backup");
    try (var old = small().start()) {
      var eve = new ApiUser(old, old.node("n1"), old.token("eve", "editor"));
      eve.json("PUT", "/stories/libel/text", "Untrue.");
      eve.share("libel", "{'users':{'eve':'manage'}}");
      ApiUser.command(old, "backup", backup.toString());
    }
    try (var fresh = small().init()) {
      fresh.restore(backup).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();
      var otto = new ApiUser(fresh, fresh.node("n1"), fresh.token("otto", "editor"));
      var kill =
          SignOffFixture.request("kill").put("follows", "urn:quillhouse:libel:" + "0".repeat(32));

      otto.json("POST", "/stories/libel/sign-offs", kill.toString());

      fresh.confirm();
      var eve = new ApiUser(fresh, fresh.node("n1"), fresh.token("eve", "editor"));
      eventually(() -> assertThat(eve.json("/stories").toString()).contains("libel"));
      assertThat(eve.json("/stories").toString()).doesNotContain("killed");
      assertThat(eve.json("/stories/libel/sign-offs").toString()).contains("otto", "killed");
    }
  }

  @Test
  void aSecondRestoreKeepsTheRecordsOfTheFirst(@TempDir Path dir) throws IOException {
    Path backup = dir.resolve("desk.backup");
    try (var first = small().init();
        var second = small().init()) {
      try (var old = small().start()) {
        ApiUser.command(old, "backup", backup.toString());
        ApiUser.command(old, "customer", "set", "times", "--desk", "sport");
        first.restore(backup).orThrow();
        FileTrees.delete(old.dir().resolve("customers"));
      }
      first.nodes().forEach(first::start);
      first.awaitReady();
      ApiUser.command(first, "customer", "set", "herald", "--desk", "arts");
      first.kill(first.nodes());

      assertThat(second.restore(backup).stderr()).contains("herald", "--old-dir");
      second.restore(backup, "--old-dir=" + first.dir()).orThrow();

      second.nodes().forEach(second::start);
      second.awaitReady();
      assertThat(ApiUser.command(second, "customer", "list")).contains("times", "herald");
    }
  }

  @Test
  void aCustomerWhoseRecordARebuildHasLostGetsNoWords() {
    try (var cluster = LocalCluster.brief(4).initOptions("--shards", "16").start()) {
      var eve = new ApiUser(cluster, cluster.node("n3"), cluster.token("eve", "editor"));
      NodeConfig config = NodeConfig.read(cluster.node("n3").config());
      var homes =
          Placement.first(config.shards(), config.founders())
              .get(config.shards().of(Customers.STORED_AS))
              .names()
              .stream()
              .map(cluster::node)
              .toList();
      cluster.kill(homes.getFirst());
      ApiUser.command(cluster, "customer", "set", "post", "--desk", "arts");
      cluster.start(homes.getFirst());
      cluster.awaitReady();
      cluster.kill(homes.getLast());
      ApiUser.command(cluster, "customer", "set", "times", "--desk", "sport");
      cluster.kill(homes.subList(0, 2));
      homes.subList(0, 2).forEach(cluster::wipe);
      homes.forEach(cluster::start);
      homes.forEach(cluster::awaitReady);
      ApiUser.command(cluster, "cluster", "recover", "--keep-tokens");

      eve.json("PUT", "/stories/toll/text", "Forty dead.");
      eve.sign("toll", "release", null);

      var times = new ApiUser(cluster, cluster.node("n3"), cluster.token("times", "wire"));
      assertThat(times.json("/wire").get("items")).isEmpty();
    }
  }

  @Test
  void afterARebuildPushesAreEndedOrResumedAsTheOperatorLastLeftThem() {
    try (var cluster = small().start()) {
      Consumer<String> set =
          name ->
              ApiUser.command(cluster, "customer", "set", name, "--push", "http://127.0.0.1:9/");
      for (String name : List.of("back", "gone", "late")) {
        ApiUser.command(cluster, "token", "--user", name, "--role", "wire");
        set.accept(name);
      }
      ApiUser.command(cluster, "revoke", "back");
      loseWithTwoDisks(
          cluster,
          () -> {
            set.accept("back");
            ApiUser.command(cluster, "revoke", "late");
            return ApiUser.command(cluster, "revoke", "gone");
          });
      set.accept("late");

      String shown = cluster.confirm();

      assertThat(ApiUser.command(cluster, "customer", "list").lines())
          .hasSize(4)
          .filteredOn(it -> it.contains("\"revoked\":true"))
          .singleElement()
          .asString()
          .contains("gone");
      assertThat(shown)
          .containsOnlyOnce("It is revoked")
          .containsPattern("gone: .*\n +It is revoked");
    }
  }

  @Test
  void aCustomerWhoseRecordWasLostWithEveryDiskThatKnewOfItGetsNoUnboughtWords() {
    try (var cluster = small().start()) {
      String record =
          loseWithTwoDisks(
              cluster,
              () -> ApiUser.command(cluster, "customer", "set", "times", "--desk", "sport"));

      var eve = new ApiUser(cluster, cluster.node("n3"), cluster.token("eve", "editor"));
      eve.json("PUT", "/stories/toll/text", "Forty dead.");
      eve.sign("toll", "release", null);

      var times = new ApiUser(cluster, cluster.node("n3"), cluster.token("times", "wire"));
      assertThat(times.json("/wire").get("items")).as("the unbought items").isEmpty();

      assertThat(cluster.confirm()).contains("times: desks sport", "put back");

      assertThat(ApiUser.command(cluster, "customer", "list")).contains(record);
      assertThat(times.json("/wire").get("items")).isEmpty();
      var plain = new ApiUser(cluster, cluster.node("n3"), cluster.token("plain", "wire"));
      assertThat(plain.json("/wire").get("items")).hasSize(1);
    }
  }

  @Test
  void theTagOfALostRecordNamesNoLaterOne() {
    try (var cluster = small().start()) {
      var root = new ApiUser(cluster, cluster.node("n1"), cluster.token("root", "admin"));
      UnaryOperator<String> tagAfterBuying =
          desk -> {
            ApiUser.command(cluster, "customer", "set", "times", "--desk", desk);
            return root.json("/customers").findValuesAsString("tag").getLast();
          };

      String lost = loseWithTwoDisks(cluster, () -> tagAfterBuying.apply("sport"));

      assertThat(tagAfterBuying.apply("world")).isNotEqualTo(lost);
    }
  }

  /// Makes a change while one of three nodes is down, and rebuilds from that node. It has one
  /// customer's record.
  private static String loseWithTwoDisks(LocalCluster cluster, Supplier<String> change) {
    cluster.kill(cluster.node("n1"));
    ApiUser.command(cluster, "customer", "set", "post", "--desk", "arts");
    cluster.start(cluster.node("n1"));
    cluster.awaitReady();
    cluster.kill(cluster.node("n3"));
    String result = change.get();
    var lost = cluster.nodes().subList(0, 2);
    cluster.kill(lost);
    lost.forEach(cluster::wipe);
    cluster.nodes().forEach(cluster::start);
    cluster.nodes().forEach(cluster::awaitReady);
    ApiUser.command(cluster, "cluster", "recover", "--keep-tokens");
    return result;
  }

  private static LocalCluster.Options small() {
    return LocalCluster.brief(3).initOptions("--shards", "16");
  }

  /// A restore is the one way to stage, with no race, a record whose node died while changing it.
  @Test
  void aPurchaseThatWasLeftOpenIsEnded(@TempDir Path dir) throws IOException {
    Path backup = dir.resolve("desk.backup");
    try (var old = LocalCluster.brief(3).start();
        var fresh = LocalCluster.brief(3).init()) {
      ApiUser.command(old, "backup", backup.toString());
      old.kill(old.nodes());
      Instant open = Instant.parse("9999-01-01T00:00:00Z");
      var terms =
          new Customer.Terms(
              "times", new Customer.Purchase(List.of("arts"), List.of(), List.of()), "", "ninjs");
      var dropped = new Customer.Past(Customer.Purchase.EVERYTHING, open);
      new CustomerNotes(old.dir()).save(new Customer(terms, "", null, List.of(dropped)), 0, open);

      fresh.restore(backup).orThrow();
      Instant started = Instant.now();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();

      var admin = new ApiUser(fresh, fresh.node("n1"), fresh.adminToken());
      eventually(() ->
          assertThat(Instant.parse(admin.json("/customers").at("/0/earlier/0/until").asString()))
              .isBetween(started, Instant.now()));
    }
  }
}
