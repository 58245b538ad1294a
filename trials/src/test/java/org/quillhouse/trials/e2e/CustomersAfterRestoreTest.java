package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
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
}
