package org.quillhouse.sync.node.session;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.cluster.Peers;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.serving.LaptopSubscriber;
import org.quillhouse.sync.node.serving.Subscriber;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.quota.Limit;

/// One laptop's offers that wait, in order, until the node knows that their user was not revoked
/// when they came (R9). An edit that is taken cannot be taken back. One to a restricted story also
/// waits for a peer's clock, which shows a suspension that this machine's clocks have both missed
/// (R20).
///
/// They are not refused, since a node that is only slow or was paused would then refuse honest
/// users, and one on a slow link would never take an edit. They count as held edits, and go with
/// their connection (R7). For the node's thread.
final class WaitingOffers {
  private static final int ENTRY_BYTES = 100;
  private static final int FIRST_LOOK_MILLIS = 2;

  private record Entry(
      LaptopSubscriber subscriber,
      Request.OnSubscription request,
      int bytes,
      long newsAsOfMillis,
      long checkedUntilMillis) {}

  private final Subscriber.Caller session;
  private final LongPredicate hasNewsAsOf;
  private final NodeContext context;
  private final Peers peers;
  private final CoalescingTimer releasing;
  private final Deque<Entry> entries = new ArrayDeque<>(0);

  /// @param hasNewsAsOf whether the node has heard of every revocation up to a time
  WaitingOffers(
      Subscriber.Caller session, LongPredicate hasNewsAsOf, NodeContext context, Peers peers) {
    this.context = context;
    this.peers = peers;
    releasing = new CoalescingTimer(context.clock(), this::release);
    this.session = session;
    this.hasNewsAsOf = hasNewsAsOf;
  }

  /// Passes `request` on, now or later.
  void add(LaptopSubscriber subscriber, Request.OnSubscription request, int bytes) {
    long newsAsOfMillis = context.freshness().since(Authenticator.MAX_NEWS_AGE_MILLIS);
    boolean needsClocks = subscriber.isRestricted() && context.hasAccessLease();
    if (entries.isEmpty() && !needsClocks && hasNewsAsOf.test(newsAsOfMillis)) {
      subscriber.onRequest(request, bytes);
    } else if (session.holdBudget().tryTake(ENTRY_BYTES + bytes)) {
      // The present millisecond may have begun before the suspension.
      long untilMillis = needsClocks ? context.clock().nowMillis() + 1 : Long.MIN_VALUE;
      entries.add(new Entry(subscriber, request, bytes, newsAsOfMillis, untilMillis));
      if (needsClocks) {
        checkClocksUntil(untilMillis);
      }
    } else {
      subscriber.decline(Limit.HELD_BYTES);
    }
  }

  /// Passes on those that have waited long enough.
  void release() {
    while (!entries.isEmpty() && hasNewsAsOf.test(entries.getFirst().newsAsOfMillis())) {
      if (!context.freshness().isCheckedUntil(entries.getFirst().checkedUntilMillis())) {
        checkClocksUntil(entries.getFirst().checkedUntilMillis());
        return;
      }
      Entry next = entries.removeFirst();
      session.holdBudget().giveBack(ENTRY_BYTES + next.bytes());
      session.guard(() -> next.subscriber().onRequest(next.request(), next.bytes()));
    }
  }

  private void checkClocksUntil(long millis) {
    peers.checkClocks();
    releasing.runWithin(
        Math.clamp(
            context.clock().nowMillis() - millis, FIRST_LOOK_MILLIS, NodeContext.TICK_MILLIS));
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
