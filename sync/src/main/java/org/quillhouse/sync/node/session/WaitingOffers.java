package org.quillhouse.sync.node.session;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.cluster.NewsRequests;
import org.quillhouse.sync.node.cluster.Peers;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.serving.LaptopSubscriber;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.quota.Limit;

/// One laptop's offers that wait, in order, until the node knows that their user was not revoked
/// when they came (R9). An edit that is taken cannot be taken back. Each waits for another rack's
/// answer to a ping that is newer than it, since a suspension can stop all of a machine's clocks.
/// The peer's clock, which comes with the answer, also shows whether the node's word of the story's
/// access list is as recent as it seems (R20).
///
/// They are not refused, since a node that is only slow or was paused would then refuse honest
/// users, and one on a slow link would never take an edit. They count as [Limit#KEPT_BYTES], so
/// that held edits cannot keep out the one that they wait for, and go with their connection. For
/// the node's thread.
final class WaitingOffers {
  private static final int ENTRY_BYTES = 100;

  private record Entry(
      LaptopSubscriber subscriber,
      Request.OnSubscription request,
      int bytes,
      long newsAsOfMillis) {}

  private final LaptopSubscriber.LaptopCaller session;
  private final Peers peers;
  private final NodeContext context;
  private final NewsRequests news;
  private final Runnable releaseOne = this::releaseOne;
  private final CoalescingTimer nextTurn;
  private final Deque<Entry> entries = new ArrayDeque<>(0);

  WaitingOffers(LaptopSubscriber.LaptopCaller session, NodeContext context, Peers peers) {
    this.session = session;
    this.context = context;
    this.peers = peers;
    news = peers.news();
    nextTurn = new CoalescingTimer(context.clock(), releaseOne);
  }

  /// Passes `request` on once there is news.
  void add(LaptopSubscriber subscriber, Request.OnSubscription request, int bytes) {
    if (session.tryKeep(ENTRY_BYTES + bytes)) {
      entries.add(new Entry(subscriber, request, bytes, news.ask()));
      news.afterNextAnswer(releaseOne);
    } else {
      subscriber.decline(Limit.KEPT_BYTES);
    }
  }

  /// Asks again, since the nodes that were asked may have stopped or lost their connections.
  void tick() {
    if (!entries.isEmpty()) {
      releaseOne();
      news.ask();
    }
  }

  /// One in each turn of the loop, so that a long queue holds up nobody else.
  private void releaseOne() {
    if (isFirstReady()) {
      Entry next = entries.removeFirst();
      session.release(ENTRY_BYTES + next.bytes());
      session.guard(() -> next.subscriber().onRequest(next.request(), next.bytes()));
    }
    if (isFirstReady()) {
      nextTurn.runSoon();
    } else if (!entries.isEmpty()) {
      news.afterNextAnswer(releaseOne);
    }
  }

  private boolean isFirstReady() {
    Entry first = entries.peekFirst();
    return first != null
        && peers.hasNewsOfAnotherRackAsOf(first.newsAsOfMillis())
        && context.freshness().isCheckedUntil(first.newsAsOfMillis());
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
    news.cancel(releaseOne);
  }
}
