package org.quillhouse.node.search;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.quillhouse.node.access.AuditLog;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.orders.NewsOfOrders;
import org.quillhouse.node.search.index.Labels;
import org.quillhouse.node.search.index.ListOrder;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.node.topics.MediaTopics;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.feature.ClusterView;
import org.quillhouse.sync.quota.Quota;

/// `GET /api/stories`, and the request by which nodes ask each other for their parts of it.
final class SearchRoutes {
  private static final String PART_PATH = "/api/desk/part";
  private static final int MAX_SEARCHES = 64;

  private record Answer(SearchResult result, ApiResponse json) {}

  private record Reach(List<Member> inReach, List<ShardStatus> shards) {}

  private final Member self;
  private final CoreLoop core;
  private final ClusterView node;
  private final LocalSearch localSearch;
  private final NodeClient others;
  private final ArchivedStories archived;
  private final Quota searches = new Quota(MAX_SEARCHES);
  private final QueryCoalescer<ListRequest, Answer> shared;
  private final MediaTopics topics;
  private final AuditLog audit;

  SearchRoutes(
      Member self,
      CoreLoop core,
      ClusterView node,
      LocalSearch localSearch,
      NodeClient others,
      MediaTopics topics,
      AuditLog audit,
      ArchivedStories archived) {
    this.topics = topics;
    this.audit = audit;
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
    ListRequest asked = ListRequest.of(request, topics, node.sharding().count());
    ClockCheck.await(core, node);
    // An index answers without any other node.
    NewsOfOrders.await(core, node);
    // Refused here, or others who ask the same would be given this user's refusal.
    String user = request.user();
    if (searches.heldBy(user) > 0 && !searches.hasRoom(user, 1)) {
      throw HttpProblem.notNow("This user has too many searches under way.");
    }
    Answer answer = await(shared.get(asked, () -> begin(asked, user)));
    SearchResult open = answer.result();
    var stories = new ArrayList<>(open.stories());
    boolean partial = open.partial();
    var counts = new TreeMap<>(open.counts());
    Authenticator.Pass pass = Objects.requireNonNull(request.pass());
    boolean mayReadMore =
        !open.readers().isEmpty() && !Collections.disjoint(open.readers(), Labels.ofReader(pass));
    if (mayReadMore) {
      var own = new ListRequest(asked.query().restrictedTo(pass), open.slots());
      SearchResult restricted = await(shared.get(own, () -> begin(own, user))).result();
      stories.addAll(restricted.stories());
      partial |= restricted.partial();
      restricted.counts().forEach((desk, count) -> counts.merge(desk, count, StoryCount::plus));
    }
    // Last, since an answer may be shared from before an archiving. The router checks the token.
    boolean hadArchived = stories.removeIf(it -> !request.may(UserAction.FIND, it.id()));
    if (!mayReadMore && !hadArchived) {
      return answer.json();
    }
    StoryListing listing =
        listingOf(
            asked,
            new SearchResult(stories, partial || hadArchived, counts, Set.of(), open.slots()));
    for (StorySummary row : listing.stories()) {
      if (row.routing().restricted()) {
        audit.recordRead(user, row.id(), "excerpt", true);
      }
    }
    return ApiResponse.json(listing);
  }

  private static StoryListing listingOf(ListRequest asked, SearchResult result) {
    ListOrder order = asked.query().order();
    List<StorySummary> page = order.first(result.stories(), asked.pageSize());
    return new StoryListing(
        page,
        result.partial(),
        result.stories().size() > asked.pageSize()
            ? new ListCursor(order, order.positionOf(page.getLast()), result.slots()).encode()
            : null,
        asked.query().counts()
            ? result.counts().values().stream().mapToLong(StoryCount::count).sum()
            : null,
        asked.query().state() == StoryState.READY ? result.counts() : Map.of());
  }

  private ApiResponse part(ApiRequest request) throws InterruptedException {
    PartialResult.Request asked = request.json(PartialResult.Request.class);
    ClockCheck.await(core, node);
    return ApiResponse.json(await(localSearch.ask(asked)));
  }

  private CompletableFuture<Answer> begin(ListRequest query, String user) {
    if (!searches.tryTake(user, 1)) {
      return CompletableFuture.failedFuture(HttpProblem.notNow("This node has too many searches."));
    }
    return CompletableFuture.supplyAsync(() -> scatterGather(query), Thread::startVirtualThread)
        .thenApply(result -> new Answer(result, ApiResponse.json(listingOf(query, result))))
        .whenComplete((_, _) -> searches.giveBack(user, 1));
  }

  private SearchResult scatterGather(ListRequest query) {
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
    return stories.size() == part.stories().size()
        ? part
        : new PartialResult(stories, List.of(), List.of(), part.readers());
  }

  private static <T> T await(CompletableFuture<T> answer) throws InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof HttpProblem problem ? problem : new CompletionException(e);
    }
  }
}
