package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.SignOffFixture.release;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.Launcher;
import org.quillhouse.trials.cluster.LocalCluster;

final class SignedWordsFirstTest {
  private static final String PROOF = "/api/stories/minutes/proof";

  @Test
  void signedWordsDoNotWaitInLineBehindReadersOfDrafts(@TempDir Path dir) throws Exception {
    try (var cluster =
            LocalCluster.of(3).jvmOptions(Launcher.QUICK_START, HeldThread.JVM_OPTION).start();
        var desk = new SignOffFixture(cluster, dir)) {
      var node = cluster.nodes().getFirst();
      desk.write("minutes", "The sitting goes on. ".repeat(150_000), Map.of());
      String id = desk.sign(node, "cut", release(desk.write("cut", "Rates cut.", Map.of())));
      assertThat(desk.fetch(node, "cut", id, "text").status()).isEqualTo(200);
      assertThat(desk.get(node, PROOF, cluster.token("rival", "reader")).status()).isEqualTo(200);
      var proof = cluster.request(node, PROOF).HEAD();

      try (var _ = new HeldThread(cluster.process(node), "text-long")) {
        var crowd =
            IntStream.range(0, 150)
                .mapToObj(i -> cluster.send(proof.copy(), cluster.token("rival-" + i, "reader")))
                .toList();
        // The first to be turned away shows that every place is taken.
        CompletableFuture.anyOf(crowd.toArray(CompletableFuture[]::new)).join();

        assertThat(desk.fetch(node, "cut", id, "text").body()).isEqualTo("Rates cut.");

        assertThat(crowd).noneMatch(it -> it.isDone() && it.join().status() == 200);
        assertThat(cluster.metric(node, "quillhouse_wire_requests")).isGreaterThanOrEqualTo(4);
      }
    }
  }
}
