package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;

/// One feed that pastes into many stories, when neither processors nor network are short. Its rate
/// limit allows 8.4 MB at once, and then 1 MB a second.
class BulkUploadTest {
  private final UncheckedCluster cluster = new UncheckedCluster(9, 512 << 20);

  @Test
  void aFeedWhoseRateLimitNeedsUnderThreeSecondsIsSavedWithinFive() {
    assertSavedWithinFiveSeconds(32, 22, () -> "Held ".repeat(3_000));
  }

  /// A message also counts by its bytes, even if it is refused. These do not compress well.
  @Test
  void offersThatAreRefusedDoNotUseUpTheRateThatTheyWaitFor() {
    var random = new SplittableRandom(1);

    assertSavedWithinFiveSeconds(
        43, 16, () -> new String(random.ints(15_000, 'a', 'z').toArray(), 0, 15_000));
  }

  /// The rate limit needs under seven seconds for these 15 MB.
  @Test
  void theRetriesOfHundredsOfRefusedStoriesDoNotUseUpTheRate() {
    var random = new SplittableRandom(1);

    assertSavedWithin(
        20_000, 1_000, 1, () -> new String(random.ints(15_000, 'a', 'z').toArray(), 0, 15_000));
  }

  /// The rate limit needs 22 s for these 30 MB.
  @Test
  void anUploadOfAThousandStoriesDoesNotStall() {
    var random = new SplittableRandom(1);

    assertSavedWithin(
        60_000, 1_000, 2, () -> new String(random.ints(15_000, 'a', 'z').toArray(), 0, 15_000));
  }

  /// The rate limit needs 15 s for these 24 MB. Each paste takes several offers.
  @Test
  void hundredsOfLargePastesAreSavedInTwiceTheTimeThatTheirRateNeeds() {
    var random = new SplittableRandom(1);

    assertSavedWithin(
        30_000, 400, 1, () -> new String(random.ints(60_000, 'a', 'z').toArray(), 0, 60_000));
  }

  private void assertSavedWithinFiveSeconds(int storyCount, int pastes, Supplier<String> paste) {
    assertSavedWithin(4_999, storyCount, pastes, paste);
  }

  private void assertSavedWithin(int millis, int storyCount, int pastes, Supplier<String> paste) {
    Laptop feed = cluster.laptop("feed", cluster.servers.getFirst(), true);
    List<OpenStory> stories =
        IntStream.range(0, storyCount).mapToObj(i -> feed.open("s" + i)).toList();
    feed.machine.offline();
    for (int i = 0; i < pastes; i++) {
      stories.forEach(story -> story.insert(story.replica().length(), paste.get()));
    }
    cluster.pass(10_000);

    feed.machine.online();
    cluster.pass(millis);

    assertThat(stories.stream().filter(story -> story.unsaved() > 0).count())
        .as("the stories that are not saved")
        .isZero();
  }
}
