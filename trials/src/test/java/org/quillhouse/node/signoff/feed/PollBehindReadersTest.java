package org.quillhouse.node.signoff.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.KnownBug;

/// Two stories have as many sign-offs as a heap of 64 MB allows, and somebody is being served.
class PollBehindReadersTest {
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
      int count =
          Map.of(
                  SignOffs.storedAs("live"),
                  40,
                  SignOffs.storedAs("other"),
                  40,
                  FeedLog.PREFIX + 0,
                  1)
              .getOrDefault(story, 0);
      return IntStream.range(0, count)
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
  void aPollDoesNotWaitForThoseWhoReadAFullStory() throws InterruptedException, CoreBusyException {
    assertThat(feed.after(Feed.beginning(NOON), NOON).items()).hasSize(1);

    Feed.Page page =
        feed.serve(() -> {
          feed.read("live");
          return feed.after(Feed.beginning(NOON), NOON);
        });

    assertThat(page.delayed()).as("delayed items").isZero();
  }

  @Test
  @KnownBug("delayed items")
  void norForAPollOfAnotherFullStory() throws InterruptedException, CoreBusyException {
    Feed.Page page =
        feed.servePoll(() -> {
          feed.read("other");
          return feed.after(Feed.beginning(NOON), NOON);
        });

    assertThat(page.delayed()).as("delayed items").isZero();
  }
}
