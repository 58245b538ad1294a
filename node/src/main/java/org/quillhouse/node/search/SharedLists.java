package org.quillhouse.node.search;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.access.AuditLog;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.ClockCheck;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.orders.NewsOfOrders;
import org.quillhouse.node.search.index.Labels;
import org.quillhouse.node.search.index.ListOrder;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.feature.ClusterView;
import org.quillhouse.sync.quota.Quota;

/// Gathers lists of stories from the homes. All users share the answer about the open stories, and
/// only those who may read a restricted match ask a second question. For any thread.
final class SharedLists {
  static final String PART_PATH = "/api/desk/part";
  private static final int MAX_SEARCHES = 64;

  /// @param open the part that all users share
  /// @param json of `listing`, or null if that has yet to be made
  record Answer(SearchResult open, StoryListing listing, @Nullable ApiResponse json) {
    ApiResponse response() {
      return json == null ? ApiResponse.json(listing) : json;
    }
  }

  /// @param news see [#newsFor]
  /// @param owner see [SearchLane#ownerOf]
  private record Question(ListRequest list, int news, String owner) {}

  private record Reach(List<Member> inReach, List<ShardStatus> shards) {}

  private final Member self;
  private final CoreLoop core;
  private final ClusterView node;
  private final LocalSearch localSearch;
  private final NodeClient others;
  private final ArchivedStories archived;
  private final Quota searches = new Quota(MAX_SEARCHES);
  private final QueryCoalescer<Question, Answer> shared;
  private final AuditLog audit;
  private volatile SearchResult allDesks = SearchResult.NOTHING;

  SharedLists(
      Member self,
      CoreLoop core,
      ClusterView node,
      LocalSearch localSearch,
      NodeClient others,
      AuditLog audit,
      ArchivedStories archived) {

    this.audit = audit;
    this.archived = archived;
    this.self = self;
    this.core = core;
    this.node = node;
    this.localSearch = localSearch;
    this.others = others;
    shared = new QueryCoalescer<>(core, node.freshness());
  }

  int underWay() {
    return (int) searches.used();
  }

  /// Counts the open stories that are ready. No user may be given the result.
  SearchResult lookAtAllDesks(ListRequest asked, String user) throws InterruptedException {
    SearchResult latest = sharedAnswer(asked, 0, user).open();
    allDesks = latest;
    return latest;
  }

  /// Changes when this node learns that the caller has other ready stories on `desk`. No answer
  /// from before then is shared with them, or a page that hears of a hand-in could fetch a list
  /// without it.
  int newsFor(ApiRequest request, String desk) {
    SearchResult known = allDesks;
    List<String> labels =
        known.readers().isEmpty()
            ? List.of()
            : Labels.ofReader(Objects.requireNonNull(request.pass()));
    return known.digestOf(desk) + 31 * known.restrictedDigestOf(labels);
  }

  private Answer sharedAnswer(ListRequest asked, int news, String user)
      throws InterruptedException {
    return await(
        shared.get(
            new Question(asked, news, SearchLane.ownerOf(user, searches)),
            () -> begin(asked, user)));
  }

  Answer answerTo(ListRequest asked, ApiRequest request, int news)
      throws InterruptedException, CoreBusyException {
    ClockCheck.await(core, node);
    // An index answers without any other node, and a request may have waited long for a change.
    NewsOfOrders.await(core, node);
    String user = request.user();
    Answer answer = sharedAnswer(asked, news, user);
    SearchResult open = answer.open();
    Authenticator.Pass pass = Objects.requireNonNull(request.pass());
    SearchResult result =
        RestrictedMatches.addTo(open, asked, pass, own -> sharedAnswer(own, news, user).open())
            // Last, since an answer may be from before an archiving. The router checks the token.
            .keeping(it -> request.may(UserAction.FIND, it.id()));
    if (result.equals(open)) {
      return answer;
    }
    StoryListing listing = listingOf(asked, result);
    for (StorySummary row : listing.stories()) {
      if (row.routing().restricted()) {
        audit.recordRead(user, row.id(), "excerpt", true);
      }
    }
    return new Answer(open, listing, null);
  }

  private static StoryListing listingOf(ListRequest asked, SearchResult result) {
    ListOrder order = asked.query().order();
    List<StorySummary> page = order.first(result.stories(), asked.pageSize());
    return new StoryListing(
        page,
        result.partial(),
        result.stories().size() > asked.pageSize()
            ? new ListCursor(order, order.positionOf(page.getLast()), result.sources()).encode()
            : null,
        asked.query().counts()
            ? result.counts().values().stream().mapToLong(StoryCount::count).sum()
            : null,
        asked.query().state() == StoryState.READY ? result.counts() : Map.of());
  }

  private CompletableFuture<Answer> begin(ListRequest query, String user) {
    if (!searches.tryTake(user, 1)) {
      throw HttpProblem.notNow("This node, or this user, has too many searches under way.");
    }
    return CompletableFuture.supplyAsync(
            () -> scatterGather(query, user), Thread::startVirtualThread)
        .thenApply(result -> {
          StoryListing listing = listingOf(query, result);
          return new Answer(result, listing, ApiResponse.json(listing));
        })
        .whenComplete((_, _) -> searches.giveBack(user, 1));
  }

  private SearchResult scatterGather(ListRequest query, String user) {
    try {
      Reach clusterView = core.ask(this::clusterView);
      List<ShardStatus> shards = clusterView.shards();
      if (shards.isEmpty()) {
        throw HttpProblem.notNow("This node is starting.");
      }
      var placements = shards.stream().map(ShardStatus::placement).toList();
      return new ScatterGather(
              query, self, clusterView.inReach(), placements, (home, part) -> ask(home, part, user))
          .run(underWay());
    } catch (CoreBusyException | InterruptedException _) {
      throw HttpProblem.notNow("This node is too busy to answer.");
    }
  }

  private Reach clusterView() {
    return new Reach(
        node.members().stream().filter(it -> node.isReachable(it.name())).toList(), node.shards());
  }

  private CompletableFuture<PartialResult> ask(
      Member home, PartialResult.Request request, String user) {
    return home.name().equals(self.name())
        ? localSearch.ask(request, user)
        : others
            .post(
                home,
                PART_PATH + "?for=" + URLEncoder.encode(user, StandardCharsets.UTF_8),
                request,
                PartialResult.class)
            .thenApply(part -> part.map(this::withoutArchived).orElse(PartialResult.NOTHING));
  }

  /// A home that has not yet heard of an archiving has let that story use up some of the limit.
  private PartialResult withoutArchived(PartialResult part) {
    List<StorySummary> stories =
        part.stories().stream().filter(it -> archived.find(it.id()).isEmpty()).toList();
    return stories.size() == part.stories().size()
        ? part
        : new PartialResult(stories, List.of(), List.of(), part.readers(), Map.of(), part.access());
  }

  static <T> T await(CompletableFuture<T> answer) throws InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof HttpProblem problem ? problem : new CompletionException(e);
    }
  }
}
