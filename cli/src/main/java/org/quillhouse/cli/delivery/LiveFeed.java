package org.quillhouse.cli.delivery;

import java.time.Instant;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.quillhouse.node.signoff.FeedRoutes;
import org.quillhouse.node.signoff.customer.FeedPlace;

/// Follows the end of the feed once, for all the customers that have caught up. It keeps only its
/// last few pages, so a customer that falls behind costs no memory, and reads the feed by itself.
/// For any thread.
final class LiveFeed {
  private static final int KEPT_PAGES = 256;

  private final DeliverySource source;
  private final NavigableMap<Long, FeedRoutes.Pushes> pages = new TreeMap<>();
  private long nextNumber;

  LiveFeed(DeliverySource source) {
    this.source = source;
  }

  void followForEver() throws InterruptedException {
    var place = new FeedPlace("recent", Instant.now());
    while (true) {
      FeedRoutes.Pushes page = source.after(place, !place.cursor().equals("recent"));
      place = page.place();
      add(page);
    }
  }

  /// The number of the next page. A customer that reads the feed to its end after this call has had
  /// all that comes before that page.
  synchronized long next() throws InterruptedException {
    while (nextNumber == 0) {
      wait();
    }
    return nextNumber;
  }

  /// The number of the first page that is still kept.
  synchronized long oldest() {
    return Math.max(0, nextNumber - KEPT_PAGES);
  }

  /// Waits for a page. Empty if it is no longer kept.
  synchronized Optional<FeedRoutes.Pushes> page(long number) throws InterruptedException {
    while (number >= nextNumber) {
      wait();
    }
    return Optional.ofNullable(pages.get(number));
  }

  private synchronized void add(FeedRoutes.Pushes page) {
    pages.put(nextNumber++, page);
    pages.headMap(nextNumber - KEPT_PAGES).clear();
    notifyAll();
  }
}
