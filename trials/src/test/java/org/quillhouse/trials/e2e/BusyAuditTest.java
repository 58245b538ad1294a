package org.quillhouse.trials.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("timed")
@Timeout(400)
final class BusyAuditTest {
  /// The manual's 30 s, and time for the last writes on a busy machine.
  private static final Duration AT_RISK = Duration.ofSeconds(35);

  @Test
  void aLostDiskTakesNoOlderReadHoweverManyStoriesWereRead() throws InterruptedException {
    try (var site = LostSiteTest.small().start()) {
      var ana = new ApiUser(site, site.node("n2"), site.token("ana", "reporter"));
      var rui = new ApiUser(site, site.node("n1"), site.token("rui", "reader"));
      var root = new ApiUser(site, site.node("n2"), site.token("root", "admin"));
      List<String> stories = IntStream.range(0, 400).mapToObj(it -> "/stories/" + it).toList();
      stories.forEach(it -> ana.json("PUT", it + "/text", "Words."));
      stories.forEach(it -> assertThat(rui.status(it + "/text")).isEqualTo(200));

      Thread.sleep(AT_RISK);
      site.kill(rui.node());
      site.wipe(rui.node());
      site.start(rui.node());
      site.awaitReady();

      assertThat(stories)
          .filteredOn(it -> !root.json(it + "/audit").findValuesAsString("user").contains("rui"))
          .isEmpty();
    }
  }
}
