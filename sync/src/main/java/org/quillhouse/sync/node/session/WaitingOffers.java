package org.quillhouse.sync.node.session;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.Freshness;
import org.quillhouse.sync.node.serving.LaptopSubscriber;
import org.quillhouse.sync.node.serving.Subscriber;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.quota.Limit;

/// One laptop's offers that wait, in order, until the node knows that their user was not revoked
/// when they came (R9). An edit that is taken cannot be taken back.
///
/// They are not refused, since a node that is only slow or was paused would then refuse honest
/// users, and one on a slow link would never take an edit. They count as held edits, and go with
/// their connection (R7). For the node's thread.
final class WaitingOffers {
  private static final int ENTRY_BYTES = 100;

  private record Entry(
      LaptopSubscriber subscriber,
      Request.OnSubscription request,
      int bytes,
      long newsAsOfMillis) {}

  private final Subscriber.Caller session;
  private final LongPredicate hasNewsAsOf;
  private final Deque<Entry> entries = new ArrayDeque<>(0);

  /// @param hasNewsAsOf whether the node has heard of every revocation up to a time
  WaitingOffers(Subscriber.Caller session, LongPredicate hasNewsAsOf) {
    this.session = session;
    this.hasNewsAsOf = hasNewsAsOf;
  }

  /// Passes `request` on, now or later.
  void add(
      LaptopSubscriber subscriber, Request.OnSubscription request, int bytes, Freshness freshness) {
    long newsAsOfMillis = freshness.since(Authenticator.MAX_NEWS_AGE_MILLIS);
    if (entries.isEmpty() && hasNewsAsOf.test(newsAsOfMillis)) {
      subscriber.onRequest(request, bytes);
    } else if (session.holdBudget().tryTake(ENTRY_BYTES + bytes)) {
      entries.add(new Entry(subscriber, request, bytes, newsAsOfMillis));
    } else {
      subscriber.decline(Limit.HELD_BYTES);
    }
  }

  /// Passes on those that have waited long enough.
  void release() {
    while (!entries.isEmpty() && hasNewsAsOf.test(entries.getFirst().newsAsOfMillis())) {
      Entry next = entries.removeFirst();
      session.holdBudget().giveBack(ENTRY_BYTES + next.bytes());
      session.guard(() -> next.subscriber().onRequest(next.request(), next.bytes()));
    }
  }

  /// The open subscriptions that have an offer here.
  List<LaptopSubscriber> subscribers() {
    return entries.stream()
        .map(Entry::subscriber)
        .distinct()
        .filter(LaptopSubscriber::isOpen)
        .toList();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  void clear() {
    entries.forEach(entry -> session.holdBudget().giveBack(ENTRY_BYTES + entry.bytes()));
    entries.clear();
  }
}
