package org.quillhouse.sync.node.cluster;

import java.util.LinkedHashSet;
import java.util.Set;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.env.NodeContext;

/// Notices within about 20 ms that one peer has stopped, so that this node can stand in for it.
///
/// It works only on demand. After [#expectSign], a peer that is quiet gets a probe, and is
/// *suspected* if that takes longer than any answer lately has. So a busy peer, whose stalls recur,
/// is seldom suspected, and one that sends steadily is never even probed. A peer that answers here
/// but fails its laptops is suspected on their word, and so is one that loses packets here. A
/// suspicion costs work, and never changes an answer. For the node's thread.
public final class FailureDetector {
  /// A peer is probed after this much quiet for each peer that is being checked, and at least two.
  /// So a node sends at most 250 probes a second, however large the cluster.
  private static final int QUIET_MILLIS_A_PEER = 4;

  /// A probe's wait is counted in steps and not by the clock, so a stall of this node is one step.
  private static final int STEP_MILLIS = 5;

  private static final int LEAST_TIMEOUT_MILLIS = 10;
  private static final int MOST_TIMEOUT_MILLIS = 40;

  /// The more a node must batch its work, the less time it has for a false alarm. So it waits
  /// longer by so many times its [NodeContext#slackMillis].
  private static final int CAUTION_FACTOR = 4;

  private static final int MOST_CAUTION_MILLIS = 100;

  /// A slow answer is remembered for between one and two of these.
  private static final int WINDOW_MILLIS = 2_000;

  private static final int MOST_RECOVERY_MILLIS = 1_000;

  private static final int MOST_WARM_UP_MILLIS = 5_000;

  /// Three unforwarded keys start a suspicion, unless so many others come between each two.
  private static final int KEYS_A_COMPLAINT = 25;

  /// About how long after the failure that happens.
  private static final int COMPLAINTS_MILLIS = 300;

  /// Longer than a pause for the collector, and a little shorter than TCP's wait to send again.
  private static final int RESEND_MILLIS = 150;

  private static final int LEAST_DISTRUST_MILLIS = 2_000;
  private static final int MOST_DISTRUST_MILLIS = 30_000;
  private static final long NEVER = Long.MAX_VALUE;

  /// What all of a node's detectors share.
  static final class Checks {
    private int running;
  }

  /// ```text
  /// IDLE ─> LISTENING <─> PROBING ─> SUSPECTING ─> IDLE
  /// ```
  private enum State {
    IDLE,
    LISTENING,
    PROBING,
    SUSPECTING;

    int checks() {
      return this == LISTENING || this == PROBING ? 1 : 0;
    }
  }

  private final Clock clock;
  private final NodeContext context;
  private final Checks checks;
  private final Runnable probe;
  private final CoalescingTimer timer;
  private final Set<Runnable> listeners = new LinkedHashSet<>();
  private State state = State.IDLE;
  private long heardAtMillis;
  private long quietFromMillis;
  private long expectedAtMillis;
  private long waitedMillis;
  private long failedAtMillis;
  private long recoveredAtMillis = Long.MIN_VALUE;
  private long warmAtMillis = Long.MIN_VALUE;
  private long distrustedUntilMillis = Long.MIN_VALUE;
  private long heldUpUntilMillis = Long.MIN_VALUE;
  private long roundTripMillis = NEVER;
  private int complaints;
  private String lastComplainer = "";
  private long distrustMillis;
  private long window;
  private long slowestMillis;
  private long slowestBeforeMillis;

  FailureDetector(NodeContext context, Checks checks, Runnable probe) {
    this.clock = context.clock();
    this.context = context;
    this.checks = checks;
    this.probe = probe;
    timer = new CoalescingTimer(clock, this::check);
  }

  /// `listener` runs when a suspicion begins. It may only set timers.
  public void listen(Runnable listener) {
    listeners.add(listener);
  }

  public void unlisten(Runnable listener) {
    listeners.remove(listener);
  }

  /// The peer has something to do now, so it should still be heard from a moment later.
  public void expectSign() {
    expectedAtMillis = clock.nowMillis();
    if (state == State.IDLE) {
      quietFromMillis = expectedAtMillis;
      become(State.LISTENING);
      timer.runWithin(quietMillis());
    }
  }

  public boolean isSuspected() {
    return wasSilent() || isDistrusted();
  }

  /// Whether it is worth waiting for, or sending laptops to. After an outage a peer first has
  /// stories to copy, and perhaps code to compile: for as long again, up to five seconds.
  public boolean isPrompt() {
    return !isSuspected() && clock.nowMillis() >= warmAtMillis;
  }

  /// A peer that is back has a backlog, so this stays true for as long again, up to a second.
  public boolean wasSilent() {
    return state == State.SUSPECTING || clock.nowMillis() < recoveredAtMillis;
  }

  /// Whether it is suspected of losing packets.
  private boolean isDistrusted() {
    return clock.nowMillis() < distrustedUntilMillis;
  }

  /// When a peer that is suspected was last known to work.
  public long failedAtMillis() {
    return failedAtMillis;
  }

  /// The shortest on this connection, which shows distance and not load. Huge if unknown.
  public long roundTripMillis() {
    return roundTripMillis;
  }

  /// Any message has come from the peer, on either connection.
  public void onHeard() {
    heardAtMillis = clock.nowMillis();
    quietFromMillis = heardAtMillis;
    if (state == State.PROBING) {
      noteAnswer(waitedMillis + STEP_MILLIS);
      become(State.LISTENING);
    } else if (state == State.SUSPECTING) {
      long silentMillis = heardAtMillis - failedAtMillis;
      // An outage says little about the next stall.
      noteAnswer(Math.min(silentMillis, 2 * timeoutMillis()));
      recoveredAtMillis =
          Math.max(recoveredAtMillis, heardAtMillis + Math.min(silentMillis, MOST_RECOVERY_MILLIS));
      warmAtMillis =
          Math.max(warmAtMillis, heardAtMillis + Math.min(silentMillis, MOST_WARM_UP_MILLIS));
      become(State.IDLE);
    }
  }

  /// An edit has come from a laptop on the peer.
  public void onKey() {
    complaints = Math.max(0, complaints - 1);
  }

  /// A laptop has waited in vain for the peer to pass a key on. If several users do, the peer is
  /// losing their packets, and is suspected for some seconds: twice as long if that soon recurs.
  /// Those seconds begin again for as long as it goes on.
  public void onUnforwardedKey(String user) {
    // If this node is short of time, the peer's delay is probably a queue too.
    if ((wasSilent() && !isDistrusted())
        || context.isShortOfTime()
        || user.equals(lastComplainer)) {
      return;
    }
    lastComplainer = user;
    complaints += KEYS_A_COMPLAINT;
    if (complaints > 2 * KEYS_A_COMPLAINT) {
      complaints = 0;
      distrust();
    }
  }

  private void distrust() {
    long now = clock.nowMillis();
    boolean begins = !isDistrusted();
    if (begins) {
      boolean recurs = now - distrustMillis < distrustedUntilMillis;
      distrustMillis =
          Math.clamp(recurs ? 2 * distrustMillis : 0, LEAST_DISTRUST_MILLIS, MOST_DISTRUST_MILLIS);
      failedAtMillis = now - COMPLAINTS_MILLIS;
    }
    distrustedUntilMillis = now + distrustMillis;
    if (begins) {
      listeners.forEach(Runnable::run);
    }
  }

  /// A peer whose answers are held up again and again probably loses its laptops' packets too, at
  /// other moments. One stall holds up several answers, and counts once.
  void onRoundTrip(long millis) {
    roundTripMillis = Math.min(roundTripMillis, millis);
    long askedAtMillis = clock.nowMillis() - millis;
    if (millis - roundTripMillis >= RESEND_MILLIS && askedAtMillis >= heldUpUntilMillis) {
      boolean recurs = isDistrusted() || askedAtMillis < heldUpUntilMillis + LEAST_DISTRUST_MILLIS;
      heldUpUntilMillis = clock.nowMillis();
      // On a busy node the answers may only have waited for this one.
      if (recurs && !context.isShortOfTime() && !context.isBusy()) {
        distrust();
      }
    }
  }

  void onConnectionLost() {
    roundTripMillis = NEVER;
    suspect();
  }

  private void check() {
    long probeInMillis = quietFromMillis + quietMillis() - clock.nowMillis();
    if (state == State.PROBING) {
      waitedMillis += STEP_MILLIS;
      if (waitedMillis >= timeoutMillis() + cautionMillis()) {
        suspect();
      } else {
        timer.runWithin(STEP_MILLIS);
      }
    } else if (state == State.LISTENING) {
      if (heardAtMillis >= expectedAtMillis + 2 * QUIET_MILLIS_A_PEER) {
        become(State.IDLE);
      } else if (probeInMillis > 0) {
        timer.runWithin(probeInMillis);
      } else {
        waitedMillis = 0;
        become(State.PROBING);
        probe.run();
        timer.runWithin(STEP_MILLIS);
      }
    }
  }

  private void suspect() {
    if (state != State.SUSPECTING) {
      failedAtMillis = quietFromMillis;
      become(State.SUSPECTING);
      listeners.forEach(Runnable::run);
    }
  }

  private void become(State next) {
    checks.running += next.checks() - state.checks();
    state = next;
  }

  private long cautionMillis() {
    return Math.min(CAUTION_FACTOR * context.slackMillis(), MOST_CAUTION_MILLIS);
  }

  private long quietMillis() {
    return (long) QUIET_MILLIS_A_PEER * Math.max(2, checks.running);
  }

  private long timeoutMillis() {
    forgetOldAnswers();
    long distance = roundTripMillis == NEVER ? 0 : roundTripMillis;
    long slowest = Math.max(slowestMillis, slowestBeforeMillis);
    return distance
        + Math.clamp(slowest + STEP_MILLIS - distance, LEAST_TIMEOUT_MILLIS, MOST_TIMEOUT_MILLIS);
  }

  private void noteAnswer(long tookMillis) {
    forgetOldAnswers();
    slowestMillis = Math.max(slowestMillis, tookMillis);
  }

  private void forgetOldAnswers() {
    long present = clock.nowMillis() / WINDOW_MILLIS;
    if (present != window) {
      slowestBeforeMillis = present == window + 1 ? slowestMillis : 0;
      slowestMillis = 0;
      window = present;
    }
  }
}
