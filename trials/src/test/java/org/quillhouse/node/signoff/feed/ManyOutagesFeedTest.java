package org.quillhouse.node.signoff.feed;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.KnownBug;

/// Forty stories, each with other homes, cannot be read. Then the last can.
class ManyOutagesFeedTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");

  private static final class Store implements SignOffStore {
    private final Map<String, List<Edit.SignOff>> stories = new HashMap<>();
    private final Set<String> unreadable = new HashSet<>();

    @Override
    public List<Edit.SignOff> read(String story) {
      if (unreadable.contains(story)) {
        throw HttpProblem.notNow("two homes are down");
      }
      return List.copyOf(stories.getOrDefault(story, List.of()));
    }

    @Override
    public void enter(String story, String statement) {
      List<Edit.SignOff> edits = stories.computeIfAbsent(story, _ -> new ArrayList<>());
      edits.add(new Edit.SignOff(new Author("(sign-off)", 1), edits.size(), null, statement));
    }

    @Override
    public Map<String, Set<String>> homesOf(Set<String> ids) {
      return ids.stream().collect(toMap(it -> it, it -> Set.of("the homes of " + it)));
    }

    @Override
    public void announce(String story) {}
  }

  @Test
  @KnownBug("what the customer got once the last story was back")
  void anItemIsListedOnceItsHomesAreBackHoweverManyOthersAreDown() throws Exception {
    var store = new Store();
    var feed = new Feed(store);
    var words = new SignedText("AA", 0, 1, "00");
    for (int i = 1; i <= 40; i++) {
      String story = "result-" + i;
      feed.publish(
          new SignOffRecord(
              1,
              story,
              "ana",
              NOON,
              SignOffKind.RELEASE,
              null,
              null,
              1,
              words,
              new TreeMap<>(),
              "",
              null,
              null));
      store.unreadable.add(SignOffs.storedAs(story));
    }
    Feed.Page page = feed.after(Feed.beginning(NOON), NOON);
    store.unreadable.remove(SignOffs.storedAs("result-40"));

    var got = new ArrayList<String>();
    for (int polls = 0; polls < 10; polls++) {
      page = feed.after(FeedCursor.parse(page.cursor()), NOON);
      page.items().forEach(item -> got.add(item.story()));
    }

    assertThat(got).as("what the customer got once the last story was back").contains("result-40");
  }
}
