package org.quillhouse.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.search.index.SearchQuery;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.env.Authenticator;

/// Eve may read one story. Each test stages the two answers that are to count it for her.
final class RestrictedMatchesTest {
  private static final Authenticator.Pass EVE = new Authenticator.Pass("eve", UserRole.EDITOR, 0);
  private static final SearchQuery QUERY = new SearchQuery("", "", null, 0, 10);
  private static final Map<String, Integer> NAMES_EVE = Map.of("user eve", 1);
  private static final AccessSeen BEFORE = new AccessSeen(Map.of(7, 1L), Set.of());
  private static final AccessSeen AFTER = new AccessSeen(Map.of(7, 2L), Set.of());
  private static final AccessSeen WITHHELD = new AccessSeen(BEFORE.digests(), NAMES_EVE.keySet());

  private final List<SearchQuery> asked = new ArrayList<>();

  @Test
  void aStoryThatIsRestrictedBetweenTheAnswersIsCountedOnce() throws InterruptedException {
    assertThat(count(answer(1, NAMES_EVE, BEFORE), answer(1, NAMES_EVE, AFTER))).isOne();
  }

  @Test
  void aStoryThatIsOpenedBetweenTheAnswersIsCounted() throws InterruptedException {
    assertThat(count(answer(0, NAMES_EVE, BEFORE), answer(0, Map.of(), AFTER))).isOne();
  }

  @Test
  void aStoryWhoseListTheIndexLacksIsCounted() throws InterruptedException {
    assertThat(count(answer(0, Map.of(), WITHHELD), answer(0, Map.of(), BEFORE))).isOne();
    assertThat(count(answer(0, NAMES_EVE, BEFORE), answer(0, NAMES_EVE, WITHHELD))).isOne();
  }

  @Test
  void whileNoListChangesTheOpenStoriesAreNotSearchedAgain() throws InterruptedException {
    assertThat(count(answer(0, NAMES_EVE, BEFORE), answer(1, NAMES_EVE, BEFORE))).isOne();
    assertThat(asked).containsExactly(QUERY.restrictedTo(EVE));
  }

  @Test
  void anOutsiderAsksNothingMore() throws InterruptedException {
    var forAna = new AccessSeen(AFTER.digests(), Set.of("user ana"));

    assertThat(count(answer(0, Map.of("user ana", 1), forAna), SearchResult.NOTHING)).isZero();
    assertThat(asked).isEmpty();
  }

  private int count(SearchResult open, SearchResult restricted) throws InterruptedException {
    SearchResult result =
        RestrictedMatches.addTo(
            open,
            new ListRequest(QUERY, ListSources.ANY),
            EVE,
            request -> {
              asked.add(request.query());
              return request.query().withOpen() ? answer(1, Map.of(), AFTER) : restricted;
            });
    assertThat(result.partial()).isFalse();
    return result.counts().values().stream().mapToInt(StoryCount::count).sum();
  }

  private static SearchResult answer(int count, Map<String, Integer> readers, AccessSeen access) {
    return new SearchResult(
        List.of(), false, Map.of("", new StoryCount(count, 0)), readers, ListSources.ANY, access);
  }
}
