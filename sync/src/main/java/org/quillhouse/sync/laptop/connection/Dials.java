package org.quillhouse.sync.laptop.connection;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;

/// The connections that no node has welcomed yet, and when the next one is due.
///
/// A dial may hang for ever, so a slow one is raced by another, as in Happy Eyeballs. One that
/// fails is repeated with exponential backoff. Either way, a dial is due at least once a second.
final class Dials {
  static final long LONGEST_GAP_MILLIS = 1_000;

  /// How long a dial has before a second is raced against it. The wait doubles with each.
  private static final long RACE_MILLIS = 200;

  private static final long TIMEOUT_MILLIS = 10_000;
  private static final int MAX_RACING = 4;

  private final Clock clock;
  private final RandomGenerator random;
  private final NodeChooser nodeChooser;
  private final RoundTripEstimator roundTrip;
  private final Function<String, NodeConnection> connect;
  private final List<NodeConnection> racing = new ArrayList<>();

  /// A dial made on a node's advice. It is tried once, and nothing waits for it.
  private @Nullable NodeConnection advised;

  private int failures;
  private long lastAtMillis;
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

  boolean isAdvised(NodeConnection connection) {
    return connection == advised;
  }

  boolean hasAdvised() {
    return advised != null;
  }

  long nextAtMillis() {
    return nextAtMillis;
  }

  void dialNextIn(long millis) {
    nextAtMillis = clock.nowMillis() + millis;
  }

  /// However long the next try for a standby was to wait, a connection is needed now.
  void hurry() {
    nextAtMillis = Math.min(nextAtMillis, lastAtMillis + LONGEST_GAP_MILLIS);
  }

  /// The first server is the user's choice, so it gets the longest start.
  void dialFirst() {
    failures = 0;
    add(nodeChooser.first(clock.nowMillis()));
    dialNextIn(LONGEST_GAP_MILLIS);
  }

  /// Races a dial to `url` against the others. With no URL, it only waits for the next turn.
  void race(@Nullable String url) {
    lastAtMillis = clock.nowMillis();
    if (isRacing() && lastAtMillis - racing.getFirst().dialledAtMillis() >= TIMEOUT_MILLIS) {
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
    dialNextIn(gap - random.nextLong(gap / 4));
  }

  void dialAdvised(String url) {
    hangUpAdvised();
    NodeConnection connection = connect.apply(url);
    advised = connection;
    clock.schedule(
        TIMEOUT_MILLIS,
        () -> {
          if (advised == connection) {
            hangUpAdvised();
          }
        });
  }

  /// When a partition heals, every dial that it held up connects, for every laptop at once. So the
  /// first to connect cancels the others, and gets a second to finish its handshakes.
  void onPickedUp(NodeConnection connection) {
    List<NodeConnection> connecting = racing.stream().filter(dial -> !dial.isPickedUp()).toList();
    if (racing.contains(connection) && !connecting.isEmpty()) {
      connecting.forEach(NodeConnection::close);
      racing.removeAll(connecting);
      dialNextIn(LONGEST_GAP_MILLIS);
    }
  }

  /// The dial has been welcomed, or has ended and need not be repeated soon.
  void remove(NodeConnection connection) {
    racing.remove(connection);
    if (connection == advised) {
      advised = null;
    }
  }

  void onFailed(NodeConnection connection) {
    remove(connection);
    failures++;
    long soon = clock.nowMillis() + backoffMillis();
    nextAtMillis = isRacing() ? Math.min(nextAtMillis, soon) : soon;
  }

  /// The laptop's only connection has ended. If that was soon after its welcome, it is a failure.
  void onLost(NodeConnection connection) {
    boolean wasBrief = clock.nowMillis() - connection.welcomedAtMillis() < LONGEST_GAP_MILLIS;
    failures = wasBrief ? failures + 1 : 0;
    if (isRacing()) {
      hurry();
    } else {
      dialNextIn(backoffMillis());
    }
  }

  long backoffMillis() {
    long most = Math.min(LONGEST_GAP_MILLIS, 2L << Math.min(failures, 9));
    return most - random.nextLong(most / 2);
  }

  void hangUpRacing() {
    racing.forEach(NodeConnection::close);
    racing.clear();
  }

  void hangUpAdvised() {
    if (advised != null) {
      advised.close();
      advised = null;
    }
  }

  private void add(String url) {
    nodeChooser.doubt(url, clock.nowMillis());
    racing.add(connect.apply(url));
  }
}
