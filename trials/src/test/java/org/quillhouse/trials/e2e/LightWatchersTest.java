package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.e2e.Eventually.eventually;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.trials.cluster.LaptopsDriver;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Sha256;

class LightWatchersTest {
  @Test
  void eachReportsOnlyWhatItWasSentItselfAndGoesOnAfterAKill(@TempDir Path dir) {
    try (var cluster = LocalCluster.brief(3).start();
        var real = new LaptopsDriver(cluster, dir.resolve("real"))) {
      open(cluster, real, "ana");
      try (var light = LaptopsDriver.ofWatchers(dir.resolve("light"), List.of(), _ -> {})) {
        open(cluster, light, "ben");
        open(cluster, light, "cy");
        real.call("ana", "type", "story", "verdict", "text", "guilty");
        awaitText(light, "cy", "guilty");
        light.call("cy", "offline");

        real.call("ana", "type", "story", "verdict", "text", "Not ", "at", 0);

        awaitText(light, "ben", "Not guilty");
        assertThat(digest(light, "cy", "sha256")).isNotEqualTo(Sha256.of("Not guilty"));
        Instant back = Instant.ofEpochMilli(System.currentTimeMillis());
        light.call("cy", "online");
        awaitText(light, "cy", "Not guilty");
        assertThat(Instant.parse(digest(light, "cy", "unchangedSince"))).isAfterOrEqualTo(back);
        light.kill();
      }
      real.call("ana", "backspace", "story", "verdict", "count", 1, "at", -1);
      try (var light = LaptopsDriver.ofWatchers(dir.resolve("light"), List.of(), _ -> {})) {
        open(cluster, light, "ben");
        awaitText(light, "ben", "Not guilt");
      }
    }
  }

  private static void open(LocalCluster cluster, LaptopsDriver laptops, String name) {
    laptops.call(
        name, "start", "token", cluster.token(name, "reporter"), "servers", cluster.urls());
    laptops.call(name, "open", "story", "verdict");
  }

  private static void awaitText(LaptopsDriver laptops, String name, String text) {
    eventually(() -> assertThat(digest(laptops, name, "sha256")).isEqualTo(Sha256.of(text)));
  }

  private static String digest(LaptopsDriver laptops, String name, String field) {
    return laptops.call(name, "digest", "story", "verdict").get(field).asString();
  }
}
