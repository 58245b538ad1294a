package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.quillhouse.sync.Network;

/// The network: who can reach whom, and how long a packet takes.
///
/// The machines talk over ordered streams. So loss, delay and reordering of packets show as stalls
/// within a [Socket], and as reordering between sockets. Repeats come from senders that redial.
final class Wires {
  /// Drops, without a word, all that goes from any of `from` to any of `to`.
  record Cut(List<Host> from, List<Host> to) {}

  private static final int MAX_STALL_MILLIS = 1_500;

  final Timeline time;
  final Dice dice;

  /// How much the system takes from a sender before its queue starts to grow.
  final int bufferBytes;

  private final Map<String, Host> hosts = new HashMap<>();
  private final List<Cut> cuts = new ArrayList<>();
  private int stallOneIn;

  Wires(Timeline time, Dice dice) {
    this.time = time;
    this.dice = dice;
    bufferBytes = dice.scaled(4 << 10, 1 << 20);
  }

  void add(String url, Host host) {
    hosts.put(url, host);
  }

  Network networkOf(Life life) {
    return (url, receiver) ->
        Socket.dial(this, life, Objects.requireNonNull(hosts.get(url), url), receiver);
  }

  void cut(Cut cut) {
    cuts.add(cut);
  }

  void mend(Cut cut) {
    cuts.remove(cut);
  }

  /// Loses one packet in `oneIn`, or none if that is 0.
  void lose(int oneIn) {
    stallOneIn = oneIn;
  }

  boolean carries(Host from, Host to) {
    for (Cut cut : cuts) {
      if (cut.from().contains(from) && cut.to().contains(to)) {
        return false;
      }
    }
    return to.powered;
  }

  long delayMicros(Host from, Host to) {
    int usual = from.latencyMicros + to.latencyMicros;
    boolean lost = stallOneIn > 0 && dice.oneIn(stallOneIn);
    return usual
        + dice.nextInt(usual)
        + (lost ? dice.scaled(5, MAX_STALL_MILLIS) * Timeline.MILLI : 0);
  }
}
