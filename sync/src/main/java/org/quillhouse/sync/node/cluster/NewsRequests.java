package org.quillhouse.sync.node.cluster;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;

/// Finds out whether this node has missed a revocation, for those who must know before they act
/// (R9).
///
/// Each is given a *ticket*: the number of the next question, which leaves at the end of the turn,
/// in the packet that has the turn's edits. An answer from another rack makes that ticket good, and
/// all earlier ones. So a turn costs one question, however many offers came in it. It goes to the
/// node that last answered first, and to a second only if that one is late. For the node's thread.
public final class NewsRequests {
  /// Has tickets that are not good yet.
  public interface Waiter {
    /// Some ticket has become good. To hear of the next, it must [#await] again.
    void onNews();

    /// No ticket has become good for a whole tick.
    void onNewsOverdue();
  }

  /// What a node that has just stopped adds to a save. An idle one answers in a tenth of that.
  private static final int LATE_MILLIS = 4;

  private final Supplier<List<Peer>> informants;
  private final CoalescingTimer asking;
  private final CoalescingTimer checking;
  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private @Nullable Peer quickest;
  private long asked;
  private long answered;
  private long askedByLastTick;

  /// The question that will be late at the next check, or 0 if none is being timed.
  private long timed;

  /// @param informants gives the nodes that may be asked, the best first
  NewsRequests(Clock clock, Supplier<List<Peer>> informants) {
    this.informants = informants;
    asking = new CoalescingTimer(clock, this::askOne);
    checking = new CoalescingTimer(clock, this::askAllIfLate);
  }

  public long takeTicket() {
    asking.runSoon();
    return asked + 1;
  }

  /// Whether this node has all that some node of another rack knew after `ticket` was taken, and
  /// has noticed any suspension of its own up to then.
  public boolean isGood(long ticket) {
    return ticket <= answered;
  }

  public void await(Waiter waiter) {
    waiting.add(waiter);
  }

  public void cancel(Waiter waiter) {
    waiting.remove(waiter);
  }

  void onAnswer(Peer peer, long ticket) {
    if (ticket > answered) {
      answered = ticket;
      quickest = peer;
      for (int left = waiting.size(); left > 0 && !waiting.isEmpty(); left--) {
        waiting.remove().onNews();
      }
    }
  }

  /// Asks again, since the nodes that were asked may have stopped or lost their connections.
  void tick() {
    if (answered < askedByLastTick && !waiting.isEmpty()) {
      waiting.forEach(Waiter::onNewsOverdue);
      asked++;
      informants.get().forEach(peer -> peer.askForNews(asked));
    }
    askedByLastTick = asked;
  }

  private void askOne() {
    asked++;
    List<Peer> peers = informants.get();
    if (quickest != null && peers.contains(quickest)) {
      quickest.askForNews(asked);
    } else if (!peers.isEmpty()) {
      peers.getFirst().askForNews(asked);
    }
    if (timed == 0) {
      startTiming();
    }
  }

  private void askAllIfLate() {
    boolean isLate = answered < timed;
    timed = 0;
    if (isLate) {
      informants.get().stream()
          .filter(peer -> peer.askedTicket() < asked)
          .forEach(peer -> peer.askForNews(asked));
    } else if (answered < asked) {
      startTiming();
    }
  }

  private void startTiming() {
    timed = asked;
    checking.runWithin(LATE_MILLIS);
  }
}
