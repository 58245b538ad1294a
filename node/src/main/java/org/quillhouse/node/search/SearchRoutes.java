package org.quillhouse.node.search;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.orders.NewsOfOrders;
import org.quillhouse.node.search.index.SearchQuery;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.feature.ClusterView;
import org.quillhouse.sync.quota.Quota;

/// `GET /api/stories`, and the request by which nodes ask each other for their parts of it.
final class SearchRoutes {
  private static final String PART_PATH = "/api/desk/part";
  private static final int MAX_SEARCHES = 64;
  private static final String DEFAULT_LIMIT = "50";

  private record Answer(SearchResult result, ApiResponse json) {}

  private record Reach(List<Member> inReach, List<ShardStatus> shards) {}

  private final Member self;
  private final CoreLoop core;
  private final ClusterView node;
  private final LocalSearch localSearch;
  private final NodeClient others;
  private final ArchivedStories archived;
  private final Quota searches = new Quota(MAX_SEARCHES);
  private final QueryCoalescer<SearchQuery, Answer> shared;

  SearchRoutes(
      Member self,
      CoreLoop core,
      ClusterView node,
      LocalSearch localSearch,
      NodeClient others,
      ArchivedStories archived) {
    this.archived = archived;
    this.self = self;
    this.core = core;
    this.node = node;
    this.localSearch = localSearch;
    this.others = others;
    shared = new QueryCoalescer<>(core, node.freshness());
  }

  List<Route> routes() {
    return List.of(
        Route.get("/api/stories", UserAction.BROWSE, this::list),
        Route.query(PART_PATH, UserAction.ADMINISTER, this::part));
  }

  int underWay() {
    return (int) searches.used();
  }

  private ApiResponse list(ApiRequest request) throws InterruptedException, CoreBusyException {
    boolean mine = parameter(request, "mine", "false").equals("true");
    SearchQuery query;
    try {
      query =
          new SearchQuery(
              parameter(request, "q", ""),
              mine ? Objects.requireNonNull(request.pass()).user() : "",
              stateNamed(parameter(request, "state", "")),
              Integer.parseInt(parameter(request, "urgency", "0")),
              Integer.parseInt(parameter(request, "limit", DEFAULT_LIMIT)));
    } catch (NumberFormatException _) {
      throw HttpProblem.badRequest("The limit or the urgency is not a number.");
    } catch (IllegalArgumentException e) {
      throw HttpProblem.badRequest(String.valueOf(e.getMessage()));
    }
    // An index answers without any other node.
    NewsOfOrders.await(core, node);
    // Refused here, or others who ask the same would be given this user's refusal.
    String user = request.user();
    if (searches.heldBy(user) > 0 && !searches.hasRoom(user, 1)) {
      throw HttpProblem.notNow("This user has too many searches under way.");
    }
    Answer answer = await(shared.get(query, () -> begin(query, user)));
    // Last, since an answer may be shared from before an archiving. The router checks the token.
    List<StorySummary> stories =
        answer.result().stories().stream()
            .filter(it -> request.may(UserAction.FIND, it.id()))
            .toList();
    return stories.size() == answer.result().stories().size()
        ? answer.json()
        : ApiResponse.json(new SearchResult(stories, true));
  }

  private ApiResponse part(ApiRequest request) throws InterruptedException {
    PartialResult.Request asked = request.json(PartialResult.Request.class);
    return ApiResponse.json(await(localSearch.ask(asked)));
  }

  private CompletableFuture<Answer> begin(SearchQuery query, String user) {
    if (!searches.tryTake(user, 1)) {
      return CompletableFuture.failedFuture(HttpProblem.notNow("This node has too many searches."));
    }
    return CompletableFuture.supplyAsync(() -> scatterGather(query), Thread::startVirtualThread)
        .thenApply(result -> new Answer(result, ApiResponse.json(result)))
        .whenComplete((_, _) -> searches.giveBack(user, 1));
  }

  private SearchResult scatterGather(SearchQuery query) {
    try {
      Reach clusterView = core.ask(this::clusterView);
      List<ShardStatus> shards = clusterView.shards();
      if (shards.isEmpty()) {
        throw HttpProblem.notNow("This node is starting.");
      }
      var placements = shards.stream().map(ShardStatus::placement).toList();
      return new ScatterGather(query, self, clusterView.inReach(), placements, this::ask).run();
    } catch (CoreBusyException | InterruptedException _) {
      throw HttpProblem.notNow("This node is too busy to answer.");
    }
  }

  private Reach clusterView() {
    return new Reach(
        node.members().stream().filter(it -> node.isReachable(it.name())).toList(), node.shards());
  }

  private CompletableFuture<PartialResult> ask(Member home, PartialResult.Request request) {
    return home.name().equals(self.name())
        ? localSearch.ask(request)
        : others
            .post(home, PART_PATH, request, PartialResult.class)
            .thenApply(part -> part.map(this::withoutArchived).orElse(PartialResult.NOTHING));
  }

  /// A home that has not yet heard of an archiving has let that story use up some of the limit.
  private PartialResult withoutArchived(PartialResult part) {
    List<StorySummary> stories =
        part.stories().stream().filter(it -> archived.find(it.id()).isEmpty()).toList();
    return stories.size() == part.stories().size() ? part : new PartialResult(stories, List.of());
  }

  private static <T> T await(CompletableFuture<T> answer) throws InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof HttpProblem problem ? problem : new CompletionException(e);
    }
  }

  private static @Nullable StoryState stateNamed(String name) {
    return switch (name) {
      case "" -> null;
      case "draft" -> StoryState.DRAFT;
      case "ready" -> StoryState.READY;
      case "spiked" -> StoryState.SPIKED;
      default -> throw new IllegalArgumentException("The state is draft, ready or spiked.");
    };
  }

  private static String parameter(ApiRequest request, String name, String otherwise) {
    return request.query().getOrDefault(name, List.of(otherwise)).getFirst();
  }
}
