package org.quillhouse.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.search.index.Routing;
import org.quillhouse.node.search.index.SearchQuery;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.StoryState;

final class ScatterGatherTest {
  private static final List<Member> HOMES =
      Stream.of("a", "b", "c").map(name -> new Member(name, name, "http://" + name)).toList();
  private static final List<Integer> SHARDS = IntStream.range(0, Shards.MIN_COUNT).boxed().toList();
  private static final StorySummary VERDICT =
      new StorySummary(
          "verdict",
          "",
          "",
          "",
          "",
          StoryState.DRAFT,
          "Guilty",
          1,
          List.of(),
          0,
          List.of(),
          "",
          false,
          Routing.NONE,
          List.of(),
          "");
  private static final PartialResult BEHIND =
      new PartialResult(
          List.of(VERDICT), List.of(), List.of(), Map.of(), Map.of(), AccessSeen.NONE);

  @Test
  void aWholeAnswerHasNothingFromAHomeThatIsBehind() throws InterruptedException {
    var upToDate =
        new PartialResult(List.of(), SHARDS, List.of(), Map.of(), Map.of(), AccessSeen.NONE);

    assertThat(search(home -> home.equals("a") ? BEHIND : upToDate))
        .returns(List.of(), SearchResult::stories)
        .returns(false, SearchResult::partial);
  }

  @Test
  void aPartialAnswerHasWhateverWasFound() throws InterruptedException {
    assertThat(search(_ -> BEHIND))
        .returns(List.of(VERDICT), SearchResult::stories)
        .returns(true, SearchResult::partial);
  }

  private static SearchResult search(Function<String, PartialResult> answers)
      throws InterruptedException {
    var homes = HOMES.stream().map(home -> new Placement.Home(home.name(), 1)).toList();
    return new ScatterGather(
            new ListRequest(new SearchQuery("guilty", "", null, 0, 10), ListSources.ANY),
            HOMES.getFirst(),
            HOMES,
            SHARDS.stream().map(shard -> new Placement(shard, 1, homes, null)).toList(),
            (home, _) -> CompletableFuture.completedFuture(answers.apply(home.name())))
        .run(1);
  }
}
