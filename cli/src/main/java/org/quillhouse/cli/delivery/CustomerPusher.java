package org.quillhouse.cli.delivery;

import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.quillhouse.node.signoff.FeedRoutes;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.signoff.item.SignOffKind;

/// Pushes one customer's items, one at a time, on a thread of its own, so that it delays no other.
/// An item is posted until it is taken. Other threads may ask how far it has got.
final class CustomerPusher {
  private static final Duration FIRST_RETRY = Duration.ofMillis(100);
  private static final Duration LONGEST_RETRY = Duration.ofSeconds(5);
  private static final int REMEMBERED_ITEMS = 2_000;

  private record Sent(String id, int revision) {}

  private final DeliverySource source;
  private final LiveFeed live;
  private final Webhooks webhooks;
  private final Runnable onProgress;
  private final String name;

  /// The last that was taken of each recent item, by its `uri`.
  private final SequencedMap<String, Sent> sent = new LinkedHashMap<>();

  private volatile Customer customer;
  private volatile FeedPlace place;

  /// @param onProgress runs when [#place] has passed some items
  CustomerPusher(
      Customer customer,
      FeedPlace place,
      DeliverySource source,
      LiveFeed live,
      Webhooks webhooks,
      Runnable onProgress) {
    this.customer = customer;
    this.place = place;
    this.source = source;
    this.live = live;
    this.webhooks = webhooks;
    this.onProgress = onProgress;
    name = customer.terms().name();
  }

  /// It has taken everything before this.
  FeedPlace place() {
    return place;
  }

  /// The next post goes by this record.
  void update(Customer latest) {
    customer = latest;
  }

  void pushForEver() throws InterruptedException {
    while (true) {
      long number = live.next();
      FeedRoutes.Pushes own = readAlone(false);
      push(own);
      while (!own.isEnd()) {
        number = live.next();
        own = readAlone(true);
        push(own);
      }
      // A page from a node that had not heard of this customer says nothing about it.
      for (Optional<FeedRoutes.Pushes> page = live.page(number);
          page.isPresent() && page.get().customers().contains(name);
          page = live.page(++number)) {
        push(page.get());
      }
    }
  }

  private FeedRoutes.Pushes readAlone(boolean waits) throws InterruptedException {
    FeedRoutes.Pushes page = source.after(place, waits);
    while (!page.customers().contains(name)) {
      Thread.sleep(FIRST_RETRY);
      page = source.after(place, waits);
    }
    return page;
  }

  private void push(FeedRoutes.Pushes page) throws InterruptedException {
    for (FeedRoutes.Push item : page.items()) {
      if (item.customers().contains(name) && isNews(item)) {
        postUntilTaken(item);
      }
    }
    place = page.isEnd() ? page.place() : new FeedPlace(page.place().cursor(), place().at());
    if (!page.items().isEmpty()) {
      onProgress.run();
    }
  }

  /// A node gives no revision ahead of an earlier one, so a lower one is a repeat. After a loss of
  /// disks it may be another branch's, which matters only if it is a kill.
  private boolean isNews(FeedRoutes.Push item) {
    Sent last = sent.get(item.uri());
    return last == null
        || (!last.id.equals(item.id())
            && (item.revision() >= last.revision || item.kind() == SignOffKind.KILL));
  }

  /// Or until its words are killed.
  private void postUntilTaken(FeedRoutes.Push item) throws InterruptedException {
    for (Duration pause = FIRST_RETRY;
        ;
        pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_RETRY))) {
      Customer to = customer;
      Optional<byte[]> body = source.item(item, to.terms().format());
      if (!source.hasTurn()) {
        // This process may have been paused, while another sent later revisions.
        Thread.sleep(FIRST_RETRY);
        continue;
      }
      Optional<String> failure =
          body.isEmpty() ? Optional.empty() : webhooks.post(to, item.id(), body.get());
      if (failure.isEmpty()) {
        break;
      } else if (pause.equals(FIRST_RETRY)) {
        System.err.println(
            name
                + " did not take "
                + item.id()
                + ", and will be asked until it does: "
                + failure.get());
      }
      Thread.sleep(pause);
    }
    sent.putLast(item.uri(), new Sent(item.id(), item.revision()));
    if (sent.size() > REMEMBERED_ITEMS) {
      sent.pollFirstEntry();
    }
  }
}
