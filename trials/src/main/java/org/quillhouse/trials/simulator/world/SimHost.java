package org.quillhouse.trials.simulator.world;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Receiver;

/// A machine on the network. It outlasts the processes that run on it.
public final class SimHost {
  /// A process that takes connections.
  public interface Listener {
    SimProcess process();

    Receiver accept(SimSocket socket);
  }

  public final String name;
  public final boolean isLaptop;

  /// How much longer work on another thread takes here.
  public long backgroundMicros;

  /// One way, to the nodes' switch.
  final int latencyMicros;

  final int bytesPerMilli;
  public final Set<SimSocket> sockets = new LinkedHashSet<>();

  public @Nullable Listener listener;
  public long clockErrorMillis;

  /// How much time the machine has missed, by being suspended or reverted with its memory.
  public long stoodStillMillis;

  /// Changes when the node is moved to another machine, whose clock has nothing to do with this
  /// one.
  public long boot;

  /// A machine without power drops packets silently, and sends no reset.
  public boolean powered = true;

  /// Sites lie on a line, and a packet takes the difference between two machines' places.
  public int siteMicros;

  /// How long other nodes' messages lie unread here, as on a node that has fallen behind.
  public long unreadMicros;

  /// Its link loses one packet in so many, or none if this is 0.
  public int losesOneIn;

  /// A larger packet from here to another node is lost, and holds up its connection.
  public int largestPacketToNodes = Integer.MAX_VALUE;

  /// The most that each of its connections carries to another node.
  public int bytesPerMilliToNodes = Integer.MAX_VALUE;

  /// Whether it stands for the code of the node that it dials, which lands a script's write.
  public boolean isPartOfNode;

  /// How much seems to be queued ahead on each connection to this machine.
  public long clogBytes;

  public SimHost(String name, boolean isLaptop, int latencyMicros, int bytesPerMilli) {
    this.name = name;
    this.isLaptop = isLaptop;
    this.latencyMicros = latencyMicros;
    this.bytesPerMilli = bytesPerMilli;
  }

  /// The process has died. The system closes its connections, unless the power went too.
  public void onDeath(boolean powerCut) {
    listener = null;
    powered = !powerCut;
    List.copyOf(sockets).forEach(socket -> socket.abandon(powerCut));
  }

  @Override
  public String toString() {
    return name;
  }
}
