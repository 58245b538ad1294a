package org.quillhouse.sync.node.session;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.cluster.NewsCheck;
import org.quillhouse.sync.node.serving.LaptopSubscriber;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.quota.Limit;

/// One laptop's offers that wait, in order, until the node knows that their user was not revoked
/// when they came (R9). An edit that is taken cannot be taken back.
///
/// They are not refused, since a node that is only slow or was paused would then refuse honest
/// users, and one on a slow link would never take an edit. They count as [Limit#KEPT_BYTES], and go
/// with their connection. For the node's thread.
final class WaitingOffers {
  private static final int ENTRY_BYTES = 100;

  private record Entry(
      LaptopSubscriber subscriber, Request.OnSubscription request, int bytes, long ticket) {}

  private final LaptopSubscriber.LaptopCaller session;
  private final NewsCheck news;
  private final Deque<Entry> entries = new ArrayDeque<>(0);
  private final CoalescingTimer releasing;
  private final Runnable release;

  WaitingOffers(LaptopSubscriber.LaptopCaller session, NewsCheck news, Clock clock) {
    this.session = session;
    this.news = news;
    releasing = new CoalescingTimer(clock, this::releaseOne);
    release = () -> releasing.runWithin(0);
  }

  void add(
      LaptopSubscriber subscriber, Request.OnSubscription request, int bytes, long arrivalTicket) {
    long ticket = arrivalTicket == 0 ? news.ask() : arrivalTicket;
    if (entries.isEmpty() && news.isProven(ticket)) {
      subscriber.onRequest(request, bytes);
    } else if (session.tryKeep(ENTRY_BYTES + bytes)) {
      entries.add(new Entry(subscriber, request, bytes, ticket));
      news.onNextProof(release);
    } else {
      subscriber.decline(Limit.KEPT_BYTES);
    }
  }

  /// One in each turn, so that a long queue holds up nobody else.
  private void releaseOne() {
    if (!entries.isEmpty() && news.isProven(entries.getFirst().ticket())) {
      Entry next = entries.removeFirst();
      session.release(ENTRY_BYTES + next.bytes());
      session.guard(() -> next.subscriber().onRequest(next.request(), next.bytes()));
      release.run();
    } else if (!entries.isEmpty()) {
      news.onNextProof(release);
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
    entries.forEach(entry -> session.release(ENTRY_BYTES + entry.bytes()));
    entries.clear();
    news.cancel(release);
  }
}
