package org.quillhouse.node.signoff.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Every story but "flash" has as many sign-offs as a heap of 64 MB allows.
class HeavySignOffsTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  private static final String RELEASE =
      new SignOffRecord(
              1,
              "live",
              "ana",
              NOON,
              SignOffKind.RELEASE,
              null,
              null,
              1,
              new SignedText("AA", 0, 1, "00"),
              new TreeMap<>(Map.of("byline", "x".repeat(50_000))),
              "",
              null,
              null)
          .encode();

  private static final class Store implements SignOffStore {
    @Override
    public List<Edit.SignOff> read(String story) {
      return IntStream.range(0, story.endsWith("flash") ? 4 : 40)
          .mapToObj(i -> new Edit.SignOff(new Author("(sign-off)", 1), i, null, RELEASE))
          .toList();
    }

    @Override
    public void enter(String story, String statement) {}

    @Override
    public void announce(String story) {}
  }

  private final Feed feed = new Feed(new Store(), 64 << 20);

  @Test
  void whileOneFullStoryIsInUseASecondWaitsAndALighterOneDoesNot() throws Exception {
    long weight =
        feed.serve(() -> {
          SignOffs inUse = feed.read("first");
          assertThatThrownBy(() -> readMeanwhile("second"))
              .isInstanceOf(ExecutionException.class)
              .hasCauseInstanceOf(HttpProblem.class);
          assertThat(meanwhile("flash")).succeedsWithin(Duration.ofMinutes(1));
          return inUse.weight();
        });

    assertThat(readMeanwhile("second")).isEqualTo(weight);
  }

  @Test
  void aKillDoesNotWaitForThoseWhoReadItsFullStory() throws Exception {
    var kill = new FutureTask<>(() -> feed.serve(true, () -> feed.read("first").weight()));

    feed.serve(() -> {
      feed.read("first");
      Thread.startVirtualThread(kill);
      return assertThat(kill).succeedsWithin(Duration.ofMinutes(1));
    });
  }

  @Test
  void onlyOneFullStoryStaysDecoded() throws InterruptedException, CoreBusyException {
    SignOffs first = feed.read("first");
    assertThat(feed.read("first")).isSameAs(first);

    feed.read("second");

    assertThat(feed.read("first")).isNotSameAs(first);
  }

  private long readMeanwhile(String story) throws InterruptedException, ExecutionException {
    return meanwhile(story).get();
  }

  private Future<Long> meanwhile(String story) {
    var request = new FutureTask<>(() -> feed.serve(() -> feed.read(story).weight()));
    Thread.startVirtualThread(request);
    return request;
  }
}
