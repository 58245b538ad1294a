package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.util.ArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;

@Timeout(300)
class GreedySearcherTest {
  private static final String REFUSAL = "too many searches";

  @Test
  void oneUsersRefusalIsNotGivenToAnotherWhoWaitsForTheSameList() {
    var isOver = new AtomicBoolean();
    var asked = new AtomicInteger();
    var refusals = new AtomicInteger();
    var answers = new ArrayList<String>();
    try (var cluster = LocalCluster.brief(3).initOptions("--shards", "16").start();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Node node = cluster.node("n1");
      String greedy = cluster.token("greedy", "reader");
      var ana = new ApiUser(cluster, node, cluster.token("ana", "editor"));
      for (int i = 0; i < 40; i++) {
        ana.json("PUT", "/stories/s" + i + "/text", "The minister said. ".repeat(400));
      }
      String ready = "/api/ready?unlike=" + ana.json("/ready").get("digest");
      for (int i = 0; i < 68; i++) {
        boolean waits = i < 8;
        threads.execute(() -> {
          while (!isOver.get()) {
            String path = waits ? ready : "/api/stories?q=minister+-x" + asked.incrementAndGet();
            String body = cluster.send(cluster.request(node, path), greedy).join().body();
            refusals.addAndGet(body.contains(REFUSAL) ? 1 : 0);
          }
        });
      }
      Runnable ask =
          () -> answers.add(cluster.send(cluster.request(node, ready), ana.token()).join().body());
      try {
        eventually(() -> {
          ask.run();
          assertThat(refusals).hasPositiveValue();
        });
        long endNanos = System.nanoTime() + 9_000_000_000L;
        while (System.nanoTime() - endNanos < 0) {
          ask.run();
        }
      } finally {
        isOver.set(true);
      }
    }

    assertThat(answers).noneMatch(it -> it.contains(REFUSAL));
  }
}
