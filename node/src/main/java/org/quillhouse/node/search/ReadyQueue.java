package org.quillhouse.node.search;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.search.index.Labels;
import org.quillhouse.node.search.index.ListOrder;
import org.quillhouse.node.search.index.SearchQuery;
import org.quillhouse.node.search.index.StoryCount;
import org.quillhouse.node.search.index.StorySummary;
import org.quillhouse.sync.DeskFields;
import org.quillhouse.sync.StoryState;

/// `GET /api/ready`: a desk's latest hand-ins, for which a caller can wait.
///
/// All who wait look at the same count of all desks, on each half second of the clock, so it is
/// worked out once for a node, and once for a home. A desk's own list is made only when its digest
/// there changes. For any thread.
final class ReadyQueue {
  private static final int TICK_MILLIS = 500;
  private static final int ROWS = 50;

  /// Less than a load balancer usually waits for an answer.
  private static final int WAIT_SECONDS = 15;

  private static final ListRequest ALL_DESKS = listOf("", 1);

  /// @param digest changes whenever the desk's ready stories do
  record Queue(List<StorySummary> stories, boolean partial, long count, int digest) {}

  private final SharedLists lists;

  ReadyQueue(SharedLists lists) {
    this.lists = lists;
  }

  ApiResponse answer(ApiRequest request) throws InterruptedException, CoreBusyException {
    String desk = DeskFields.folded(ListRequest.value(request, "desk"));
    String known = ListRequest.value(request, "unlike");
    if (!known.matches("(-?[0-9]{1,10})?")) {
      throw HttpProblem.badRequest("`unlike` is the digest of an earlier answer.");
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(WAIT_SECONDS);
    while (true) {
      int news = lists.newsFor(request, desk);
      SharedLists.Answer answer = lists.answerTo(listOf(desk, ROWS), request, news);
      StoryListing listing = answer.listing();
      int digest = StoryCount.digestOf(desk, listing.desks());
      if (listing.partial()
          || !known.equals(Integer.toString(digest))
          || isOver(request, deadlineNanos)) {
        long count = Objects.requireNonNull(listing.count());
        return ApiResponse.json(new Queue(listing.stories(), listing.partial(), count, digest));
      }
      SearchResult all;
      do {
        Thread.sleep(TICK_MILLIS - System.currentTimeMillis() % TICK_MILLIS);
        all = lists.lookAtAllDesks(ALL_DESKS, request.user());
      } while (!all.partial()
          && all.digestOf(desk) == answer.open().digestOf(desk)
          && lists.newsFor(request, desk) == news
          && !isOver(request, deadlineNanos));
    }
  }

  private static boolean isOver(ApiRequest request, long deadlineNanos) {
    return request.isAbandoned() || System.nanoTime() - deadlineNanos >= 0;
  }

  private static ListRequest listOf(String desk, int rows) {
    List<List<String>> labels = desk.isEmpty() ? List.of() : List.of(List.of(Labels.desk(desk)));
    return new ListRequest(
        new SearchQuery(
            "",
            "",
            StoryState.READY,
            0,
            rows + 1,
            labels,
            SearchQuery.Span.ALWAYS,
            ListOrder.LATEST,
            null,
            true,
            null),
        ListSources.ANY);
  }
}
