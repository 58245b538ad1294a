package org.quillhouse.trials.simulator.world;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.quillhouse.sync.Network;

/// The network: who can reach whom, and how long a packet takes.
///
/// The machines talk over ordered streams. So loss, delay and reordering of packets show as stalls
/// within a [SimSocket], and as reordering between sockets. Repeats come from senders that redial.
public final class SimNetwork {
  /// A one-way partition: it silently drops all that goes from any of `from` to any of `to`.
  public record Cut(List<SimHost> from, List<SimHost> to) {}

  private static final int MAX_STALL_MILLIS = 1_500;

  /// The least time after which Linux sends a lost packet again.
  private static final int RESEND_MILLIS = 200;

  final EventQueue time;
  final SeededRandom random;

  /// The kernel's send buffer. Only bytes beyond it count as queued.
  public int bufferBytes;

  private final Map<String, SimHost> hosts = new HashMap<>();
  private final List<Cut> cuts = new ArrayList<>();
  private int stallOneIn;
  private long serverDelayMicros;
  long messagesSent;

  public SimNetwork(EventQueue time, SeededRandom random) {
    this.time = time;
    this.random = random;
    bufferBytes = random.scaled(4 << 10, 1 << 20);
  }

  public void add(String url, SimHost host) {
    hosts.put(url, host);
  }

  public Network networkOf(SimProcess process) {
    return (url, receiver) ->
        SimSocket.dial(this, process, Objects.requireNonNull(hosts.get(url), url), receiver);
  }

  public long messagesSent() {
    return messagesSent;
  }

  public void cut(Cut cut) {
    cuts.add(cut);
  }

  public void mend(Cut cut) {
    cuts.remove(cut);
  }

  /// Loses one packet in `oneIn`, or none if that is 0.
  public void lose(int oneIn) {
    stallOneIn = oneIn;
  }

  /// Adds this to the time that every packet takes from one server to another.
  public void delayBetweenServers(int millis) {
    serverDelayMicros = millis * EventQueue.MILLI;
  }

  boolean carries(SimHost from, SimHost to) {
    for (Cut cut : cuts) {
      if (cut.from().contains(from) && cut.to().contains(to)) {
        return false;
      }
    }
    return to.powered;
  }

  long delayMicros(SimHost from, SimHost to) {
    int usual = from.latencyMicros + to.latencyMicros;
    boolean lost = stallOneIn > 0 && random.oneIn(stallOneIn);
    int losesOneIn = Math.max(from.losesOneIn, to.losesOneIn);
    return usual
        + Math.abs(from.siteMicros - to.siteMicros)
        + (losesOneIn > 0 && random.oneIn(losesOneIn) ? RESEND_MILLIS * EventQueue.MILLI : 0)
        + (from.isLaptop || to.isLaptop ? 0 : serverDelayMicros + to.unreadMicros)
        + random.nextInt(usual)
        + (lost ? random.scaled(5, MAX_STALL_MILLIS) * EventQueue.MILLI : 0);
  }
}
