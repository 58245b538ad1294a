package org.quillhouse.trials.simulator.world;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;

/// One end of a connection, which behaves as TCP does when things go wrong.
///
/// What cannot get through is tried again at ever longer intervals, so a connection stays silent
/// long after a cut has healed. An end whose machine lost power leaves the other half open, until
/// that sends something and is reset.
public final class SimSocket implements Connection {
  /// Sees each message at the node's end of a connection.
  public interface Observer {
    void onRequest(byte[] message);

    void onReply(byte[] message);
  }

  private static final long FIRST_RETRY_MICROS = 200 * EventQueue.MILLI;
  private static final long LONGEST_RETRY_MICROS = 30 * EventQueue.SECOND;
  private static final long BRIEF_TRY_MICROS = EventQueue.SECOND;
  private static final int PART_BYTES = 16 << 10;

  private sealed interface Packet {}

  private record Dial() implements Packet {}

  private record Part() implements Packet {}

  private record Message(byte[] bytes) implements Packet {}

  private record Finish() implements Packet {}

  private record Flight(Packet packet, int bytes, long sentMicros, long dueMicros) {}

  private final SimNetwork network;
  private final EventQueue time;
  private final SimProcess process;
  private final SimHost remote;
  private final Deque<Flight> outgoing = new ArrayDeque<>();
  private final ArrayDeque<byte[]> deferred = new ArrayDeque<>();
  private @Nullable SimSocket other;
  private @Nullable Receiver receiver;
  private @Nullable Observer observer;
  private long outgoingBytes;
  private long deferredBytes;
  private long lineFreeMicros;
  private long retryMicros = FIRST_RETRY_MICROS;
  private long giveUpMicros = Long.MAX_VALUE;
  private boolean accepted;
  private boolean pickedUp;
  private boolean sending;
  private boolean closed;

  /// Reset, though a paused process may not have heard yet. What it sends now goes nowhere.
  private boolean broken;

  private SimSocket(SimNetwork network, SimProcess process, SimHost remote) {
    this.network = network;
    this.time = network.time;
    this.process = process;
    this.remote = remote;
    process.host.sockets.add(this);
  }

  static SimSocket dial(SimNetwork network, SimProcess process, SimHost remote, Receiver receiver) {
    var socket = new SimSocket(network, process, remote);
    socket.receiver = receiver;
    socket.queue(new Dial(), 0);
    socket.lineFreeMicros += 2 * network.delayMicros(process.host, remote);
    return socket;
  }

  public SimHost remote() {
    return remote;
  }

  public void observe(Observer listener) {
    observer = listener;
  }

  @Override
  public void send(byte[] message) {
    sendWaiting();
    transmit(message);
  }

  @Override
  public void sendDeferred(byte[] message) {
    if (deferred.isEmpty()) {
      time.after(
          network.random.nextLong(MAX_DEFERRAL_MILLIS * EventQueue.MILLI),
          () -> process.run(this::sendWaiting));
    }
    deferred.add(message);
    deferredBytes += message.length;
  }

  @Override
  public boolean isFromThisNode() {
    return remote.isPartOfNode;
  }

  @Override
  public long queuedBytes() {
    return Math.max(0, outgoingBytes - network.bufferBytes) + deferredBytes + remote.clogBytes;
  }

  @Override
  public void close() {
    if (!closed) {
      sendWaiting();
      queue(new Finish(), 0);
      giveUpMicros = time.nowMicros() + BRIEF_TRY_MICROS;
      shut();
    }
  }

  /// The process has died, and the last things that it sent may never have left.
  void abandon(boolean powerCut) {
    deferred.clear();
    for (int lost = network.random.nextInt(outgoing.size() + 1); lost > 0; lost--) {
      outgoingBytes -= outgoing.removeLast().bytes();
    }
    if (powerCut) {
      giveUpMicros = time.nowMicros() + BRIEF_TRY_MICROS;
      shut();
    } else {
      close();
    }
  }

  /// Something on the way has ended the connection. Only this end is told.
  public void reset() {
    broken = true;
    outgoing.clear();
    if (!closed) {
      time.note(() -> process.host + " is hung up on by " + remote);
      process.run(() -> {
        if (!closed) {
          shut();
          Objects.requireNonNull(receiver).onClosed();
        }
      });
    }
  }

  private void shut() {
    closed = true;
    process.host.sockets.remove(this);
  }

  private void sendWaiting() {
    while (!deferred.isEmpty()) {
      transmit(deferred.remove());
    }
    deferredBytes = 0;
  }

  private void transmit(byte[] message) {
    network.messagesSent++;
    if (closed) {
      return;
    }
    time.witness(Arrays.hashCode(message));
    if (observer != null) {
      observer.onReply(message);
    }
    int rest = message.length;
    for (; rest > PART_BYTES; rest -= PART_BYTES) {
      queue(new Part(), PART_BYTES);
    }
    queue(new Message(message), rest);
  }

  private void queue(Packet packet, int bytes) {
    if (broken) {
      return;
    }
    long now = time.nowMicros();
    int bytesPerMilli = Math.min(process.host.bytesPerMilli, remote.bytesPerMilli);
    if (!remote.isLaptop) {
      bytesPerMilli = Math.min(bytesPerMilli, process.host.bytesPerMilliToNodes);
    }
    lineFreeMicros = Math.max(lineFreeMicros, now) + bytes * EventQueue.MILLI / bytesPerMilli;
    // What is sent in one turn mostly travels together.
    Flight last = outgoing.peekLast();
    boolean together =
        last != null
            && last.sentMicros() == now
            && last.dueMicros() > lineFreeMicros
            && !network.random.oneIn(4);
    long dueMicros =
        last != null && together
            ? last.dueMicros()
            : lineFreeMicros + network.delayMicros(process.host, remote);
    outgoing.add(new Flight(packet, bytes, now, dueMicros));
    outgoingBytes += bytes;
    if (!sending) {
      sending = true;
      time.after(dueMicros - now, this::deliver);
    }
  }

  private void deliver() {
    while (!outgoing.isEmpty()) {
      Flight next = outgoing.getFirst();
      if (next.dueMicros() > time.nowMicros()) {
        time.after(next.dueMicros() - time.nowMicros(), this::deliver);
        return;
      }
      if (!network.carries(process.host, remote)
          || (!remote.isLaptop && next.bytes() > process.host.largestPacketToNodes)
          || (other == null && !network.carries(remote, process.host))) {
        retryLater();
        return;
      }
      if (next.packet() instanceof Dial && remote.listener != null) {
        pickUp();
      }
      SimProcess reader =
          other != null
              ? other.process
              : remote.listener != null ? remote.listener.process() : null;
      if (reader != null && !reader.isRunning() && !reader.isDead()) {
        reader.run(this::deliver);
        return;
      }
      retryMicros = FIRST_RETRY_MICROS;
      outgoingBytes -= outgoing.removeFirst().bytes();
      arrive(next.packet());
    }
    sending = false;
  }

  /// The kernel does this, also for a process that is paused.
  private void pickUp() {
    if (!pickedUp) {
      pickedUp = true;
      process.run(() -> {
        if (!closed) {
          Objects.requireNonNull(receiver).onPickedUp();
        }
      });
    }
  }

  private void retryLater() {
    if (time.nowMicros() < giveUpMicros) {
      time.after(retryMicros, this::deliver);
      retryMicros = Math.min(2 * retryMicros, LONGEST_RETRY_MICROS);
    }
  }

  private void arrive(Packet packet) {
    SimSocket end = other;
    if (end == null && remote.listener != null && packet instanceof Dial) {
      other = new SimSocket(network, remote.listener.process(), process.host);
      other.other = this;
      other.accepted = true;
      other.receiver = remote.listener.accept(other);
    } else if (end == null || end.closed) {
      bounce();
    } else if (packet instanceof Message(byte[] bytes)) {
      end.receive(bytes);
    } else if (packet instanceof Part) {
      Objects.requireNonNull(end.receiver).onPartOfMessage();
    } else {
      end.reset();
    }
  }

  /// Answers a packet for a closed or missing socket with a reset, which arrives after whatever
  /// that end still has to send.
  private void bounce() {
    if (!closed && network.carries(remote, process.host)) {
      if (other != null
          && other.sending
          && !other.outgoing.isEmpty()
          && other.retryMicros == FIRST_RETRY_MICROS) {
        other.queue(new Finish(), 0);
      } else {
        time.after(network.delayMicros(remote, process.host), this::reset);
      }
    }
  }

  private void receive(byte[] message) {
    if (time.isTraced()) {
      MessageFormatter.note(time, remote, process.host, message, accepted);
    }
    if (observer != null) {
      observer.onRequest(message);
    }
    Objects.requireNonNull(receiver).onMessage(message);
  }
}
