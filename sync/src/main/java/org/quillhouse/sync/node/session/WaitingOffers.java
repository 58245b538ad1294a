package org.quillhouse.sync.node.session;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.cluster.NewsRequests;
import org.quillhouse.sync.node.serving.LaptopSubscriber;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.quota.Limit;

/// One laptop's offers that wait, in order, until the node knows that their user was not revoked
/// when they came (R9). An edit that is taken cannot be taken back. Each waits for another rack's
/// answer to a question that is newer than it, since a suspension can stop all of a machine's
/// clocks. The peer's clock, which comes with the answer, also shows whether the node's word of the
/// story's access list is as recent as it seems (R20).
///
/// Meanwhile a home sends the first one's keys ahead to the other two, which can see for themselves
/// whether they have news for it. So the wait usually costs a save nothing.
///
/// They are not refused, since a node that is only slow or was paused would then refuse honest
/// users, and one on a slow link would never take an edit. They count as [Limit#KEPT_BYTES], so
/// that held edits cannot keep out the one that they wait for, and go with their connection. For
/// the node's thread.
final class WaitingOffers implements NewsRequests.Waiter {
  private static final int ENTRY_BYTES = 100;

  /// So much may wait on any connection uncounted, so that a keystroke touches no quota.
  private static final int UNCOUNTED_BYTES = 1 << 10;

  /// The offers are linked, since a queue would be two more reads of cold memory.
  private static final class Entry {
    final LaptopSubscriber subscriber;
    final Request.OnSubscription request;
    final int bytes;
    final long ticket;
    @Nullable Entry next;

    Entry(LaptopSubscriber subscriber, Request.OnSubscription request, int bytes, long ticket) {
      this.subscriber = subscriber;
      this.request = request;
      this.bytes = bytes;
      this.ticket = ticket;
    }
  }

  private enum State {
    EMPTY,
    AWAITING_NEWS,
    AWAITING_TURN
  }

  private final LaptopSubscriber.LaptopCaller session;
  private final Clock clock;
  private final NewsRequests news;
  private final Runnable onOverdue;
  private State state = State.EMPTY;
  private @Nullable Entry first;
  private @Nullable Entry last;
  private long waitingBytes;

  /// @param onOverdue runs in each tick in which the news is late
  WaitingOffers(
      LaptopSubscriber.LaptopCaller session, Clock clock, NewsRequests news, Runnable onOverdue) {
    this.session = session;
    this.clock = clock;
    this.news = news;
    this.onOverdue = onOverdue;
  }

  /// Passes `request` on once there is news.
  void add(LaptopSubscriber subscriber, Request.OnSubscription request, int bytes) {
    if (!tryCount(waitingBytes + ENTRY_BYTES + bytes)) {
      subscriber.decline(Limit.KEPT_BYTES);
      return;
    }
    var entry = new Entry(subscriber, request, bytes, news.takeTicket());
    if (last == null) {
      first = entry;
    } else {
      last.next = entry;
    }
    last = entry;
    if (state == State.EMPTY) {
      awaitNext();
    }
  }

  /// Lets one go in each turn of the loop, so that a long queue holds up nobody else.
  @Override
  public void onNews() {
    state = State.AWAITING_TURN;
    Entry next = first;
    if (next != null && news.isGood(next.ticket)) {
      first = next.next;
      last = first == null ? null : last;
      tryCount(waitingBytes - ENTRY_BYTES - next.bytes);
      session.guard(() -> next.subscriber.onRequest(next.request, next.bytes));
    }
    awaitNext();
  }

  @Override
  public void onNewsOverdue() {
    onOverdue.run();
  }

  /// The open subscriptions that have an offer here.
  List<LaptopSubscriber> subscribers() {
    return Stream.iterate(first, Objects::nonNull, entry -> entry.next)
        .map(entry -> entry.subscriber)
        .distinct()
        .filter(LaptopSubscriber::isOpen)
        .toList();
  }

  boolean isEmpty() {
    return first == null;
  }

  void clear() {
    if (state == State.AWAITING_NEWS) {
      news.cancel(this);
    }
    state = State.EMPTY;
    first = null;
    last = null;
    tryCount(0);
  }

  private void awaitNext() {
    if (first == null) {
      state = State.EMPTY;
    } else if (news.isGood(first.ticket)) {
      state = State.AWAITING_TURN;
      clock.schedule(0, this::onNews);
    } else {
      state = State.AWAITING_NEWS;
      news.await(this);
    }
  }

  /// Makes `bytes` the size of the queue. Only a larger size can be refused.
  private boolean tryCount(long bytes) {
    long more = Math.max(bytes, UNCOUNTED_BYTES) - Math.max(waitingBytes, UNCOUNTED_BYTES);
    if (more > 0 && !session.tryKeep(more)) {
      return false;
    } else if (more < 0) {
      session.release(-more);
    }
    waitingBytes = bytes;
    return true;
  }
}
