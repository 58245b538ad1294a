package org.quillhouse.sync.laptop.connection;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;

/// The connections that no node has welcomed yet, and how soon another may be dialled.
///
/// A dial may hang for ever, so a slow one is raced by another, as in Happy Eyeballs. One that
/// fails is repeated with exponential backoff. Either way, the next may follow within a second.
final class Dials {
  static final long TIMEOUT_MILLIS = 10_000;

  private static final long LONGEST_GAP_MILLIS = 1_000;

  /// How long a dial has before a second is raced against it. The wait doubles with each.
  private static final long RACE_MILLIS = 200;

  /// After many failures, Chromium holds each dial back for up to five seconds. With fewer places,
  /// most would be hung up on before they had begun.
  private static final int MAX_RACING = 8;

  private final Clock clock;
  private final RandomGenerator random;
  private final NodeChooser nodeChooser;
  private final RoundTripEstimator roundTrip;
  private final Function<String, NodeConnection> connect;
  private final List<NodeConnection> racing = new ArrayList<>();

  private int failures;
  private long nextAtMillis;

  Dials(
      Clock clock,
      RandomGenerator random,
      NodeChooser nodeChooser,
      RoundTripEstimator roundTrip,
      Function<String, NodeConnection> connect) {
    this.clock = clock;
    this.random = random;
    this.nodeChooser = nodeChooser;
    this.roundTrip = roundTrip;
    this.connect = connect;
  }

  boolean isRacing() {
    return !racing.isEmpty();
  }

  boolean isDialling(String node) {
    return racing.stream().anyMatch(dial -> nodeChooser.leadsTo(dial.url(), node));
  }

  long nextAtMillis() {
    return nextAtMillis;
  }

  void startOver() {
    hangUp();
    failures = 0;
    nextAtMillis = clock.nowMillis();
  }

  /// The first server is the user's choice, so it gets the longest start.
  void dialFirst() {
    startOver();
    add(nodeChooser.first(clock.nowMillis()));
    nextAtMillis += LONGEST_GAP_MILLIS;
  }

  /// Races a dial to `url` against the others. With no URL, it only waits for the next turn.
  void race(@Nullable String url) {
    long now = clock.nowMillis();
    if (isRacing() && now - racing.getFirst().dialledAtMillis() >= TIMEOUT_MILLIS) {
      racing.removeFirst().close();
    } else if (racing.size() == MAX_RACING) {
      // The oldest is spared: on a slow line it is the nearest to being done.
      racing.remove(1).close();
    }
    long gap = LONGEST_GAP_MILLIS;
    if (url != null) {
      if (roundTrip.isKnown()) {
        gap = Math.min(gap, Math.max(RACE_MILLIS, 4 * roundTrip.usualMillis()) << racing.size());
      }
      add(url);
    }
    nextAtMillis = now + gap - (long) (random.nextDouble() * gap / 4);
  }

  /// When a partition heals, every dial that it held up connects, for every laptop at once. So the
  /// first to connect cancels the others, and gets a second to finish its handshakes.
  void onPickedUp(NodeConnection connection) {
    List<NodeConnection> connecting = racing.stream().filter(dial -> !dial.isPickedUp()).toList();
    if (racing.contains(connection) && !connecting.isEmpty()) {
      connecting.forEach(NodeConnection::close);
      racing.removeAll(connecting);
      nextAtMillis = clock.nowMillis() + LONGEST_GAP_MILLIS;
    }
  }

  /// @param isStandby the next dial then waits, since this standby may be no good either
  void onWelcomed(NodeConnection connection, boolean isStandby) {
    racing.remove(connection);
    hangUp();
    nextAtMillis = clock.nowMillis() + (isStandby ? LONGEST_GAP_MILLIS : 0);
  }

  /// @param isUrgent whether the laptop needs another node now
  void onFailed(NodeConnection connection, boolean isUrgent) {
    racing.remove(connection);
    if (isUrgent) {
      failures++;
      backOff();
    }
  }

  /// The laptop's only connection has ended. If that was soon after its welcome, it is a failure.
  void onLost(NodeConnection connection) {
    boolean wasBrief = clock.nowMillis() - connection.welcomedAtMillis() < LONGEST_GAP_MILLIS;
    failures = wasBrief ? failures + 1 : 0;
    if (!isRacing()) {
      backOff();
    }
  }

  void hangUp() {
    racing.forEach(NodeConnection::close);
    racing.clear();
  }

  private void backOff() {
    long most = Math.min(LONGEST_GAP_MILLIS, 2L << Math.min(failures, 9));
    long atMillis = clock.nowMillis() + most - (long) (random.nextDouble() * most / 2);
    nextAtMillis = isRacing() ? Math.min(nextAtMillis, atMillis) : atMillis;
  }

  private void add(String url) {
    nodeChooser.doubt(url, clock.nowMillis());
    racing.add(connect.apply(url));
  }
}
