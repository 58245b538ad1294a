package org.quillhouse.trials.simulator;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Receiver;

/// A machine on the network. It outlasts the processes that run on it.
final class Host {
  /// A process that takes connections.
  interface Listener {
    Life life();

    Receiver accept(Socket socket);
  }

  final String name;
  final boolean isLaptop;

  /// One way, to the nodes' switch.
  final int latencyMicros;

  final int bytesPerMilli;
  final Set<Socket> sockets = new LinkedHashSet<>();

  @Nullable Listener listener;
  long clockErrorMillis;

  /// Without power, a machine does not even say that it knows nothing of a connection.
  boolean powered = true;

  /// How much seems to be queued ahead on each connection to this machine.
  long clogBytes;

  Host(String name, boolean isLaptop, int latencyMicros, int bytesPerMilli) {
    this.name = name;
    this.isLaptop = isLaptop;
    this.latencyMicros = latencyMicros;
    this.bytesPerMilli = bytesPerMilli;
  }

  /// The process has died. The system closes its connections, unless the power went too.
  void onDeath(boolean powerCut) {
    listener = null;
    powered = !powerCut;
    List.copyOf(sockets).forEach(socket -> socket.abandon(powerCut));
  }

  @Override
  public String toString() {
    return name;
  }
}
