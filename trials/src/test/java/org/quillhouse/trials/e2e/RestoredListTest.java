package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

@Timeout(300)
class RestoredListTest {
  private static final long DAY_SECONDS = 86_400;

  @Test
  void aStoryFromALaptopWithASlowClockKeepsItsTimeInTheList(@TempDir Path scratch)
      throws Exception {
    String file = scratch.resolve("desk.backup").toString();
    Instant now;
    try (LocalCluster old = LocalCluster.brief(3).initOptions("--shards", "16").start();
        var ana = RawSocket.reading(old.node("n1"), old.token("ana", "reporter"), "flash")) {
      now = Instant.now();
      var stamp = new CausalStamp(now.getEpochSecond() - DAY_SECONDS, List.of());
      var edit = new Edit.Insert(new Author("ana", 1), 0, stamp, null, Side.RIGHT, "Earthquake");
      var offer = new Request.Offer(RawSocket.SUBSCRIPTION_ID, true, Batch.encode(List.of(edit)));
      ana.send(offer);
      assertThat(ana.awaitSavedOrForked("flash", offer)).isTrue();
      Launcher.run("backup", file, "--dir", old.dir().toString()).orThrow();
      assertThat(listedAtMillis(old)).isCloseTo(now.toEpochMilli(), within(300_000L));
    }

    try (LocalCluster fresh = LocalCluster.brief(3).initOptions("--shards", "16").init()) {
      fresh.restore(Path.of(file)).orThrow();
      fresh.nodes().forEach(fresh::start);
      fresh.awaitReady();

      assertThat(listedAtMillis(fresh)).isCloseTo(now.toEpochMilli(), within(300_000L));
    }
  }

  private static long listedAtMillis(LocalCluster cluster) {
    String token = cluster.token("ed", "editor");
    var millis = new AtomicLong();
    eventually(() -> {
      var answer = cluster.send(cluster.request(cluster.node("n2"), "/api/stories"), token).join();
      assertThat(answer.body()).contains("changedAtMillis");
      millis.set(Json.MAPPER.readTree(answer.body()).findValue("changedAtMillis").asLong());
    });
    return millis.get();
  }
}
