package org.quillhouse.trials.bench;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/// A TCP proxy to one node that behaves like a train's line: 300 ms there and back, 1 Mbit/s each
/// way, and 2% of the packets lost.
///
/// A lost packet comes a round trip and 200 ms late, and holds up all behind it, as in TCP. The
/// slowing that TCP adds after a loss is not imitated. Any thread may call it.
public final class ThinLine implements AutoCloseable {
  private static final long ONE_WAY_NANOS = 150_000_000;
  private static final long RESEND_NANOS = 2 * ONE_WAY_NANOS + 200_000_000;
  private static final long NANOS_A_BYTE = 8_000;
  private static final double LOSS = 0.02;
  private static final int PACKET_BYTES = 1_448;
  private static final int HEADER_BYTES = 52;
  private static final int WINDOW_PACKETS = 64;

  /// With no bytes, the end.
  private record Packet(byte[] bytes, long arrivesNanos) {}

  private interface Pump {
    void run() throws IOException, InterruptedException;
  }

  private final URI node;
  private final RandomGenerator random;
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private final Direction up = new Direction();
  private final Direction down = new Direction();

  public ThinLine(String nodeUrl, RandomGenerator random) throws IOException {
    node = URI.create(nodeUrl);
    this.random = random;
    start(this::acceptAll);
  }

  public String url() {
    return "http://localhost:" + server.getLocalPort();
  }

  /// The bytes of the protocol's messages that have reached the node.
  public long payloadUp() {
    return up.payload.get();
  }

  long payloadDown() {
    return down.payload.get();
  }

  /// Loses all that is sent to the node once [#payloadUp] has reached `bytes`, which it passes by
  /// less than one packet. The connections stay open.
  public void blockUpAt(long bytes) {
    up.blockedAtBytes = bytes;
  }

  /// Only for new connections: any that has lost packets stays blocked.
  public void unblockUp() {
    up.blockedAtBytes = Long.MAX_VALUE;
  }

  /// Ends every connection, and loses what was on the way.
  public void drop() {
    sockets.forEach(this::close);
  }

  @Override
  public void close() throws IOException {
    server.close();
    drop();
    threads.forEach(Thread::interrupt);
  }

  private void acceptAll() throws IOException {
    while (!server.isClosed()) {
      Socket laptop = server.accept();
      sockets.add(laptop);
      start(() -> {
        // TCP's own handshake.
        Waits.sleepUntil(System.nanoTime() + 2 * ONE_WAY_NANOS);
        var toNode = new Socket(node.getHost(), node.getPort());
        sockets.add(toNode);
        up.carry(laptop, toNode);
        down.carry(toNode, laptop);
      });
    }
  }

  private void start(Pump pump) {
    Thread.startVirtualThread(() -> {
      threads.add(Thread.currentThread());
      try {
        pump.run();
      } catch (IOException | InterruptedException _) {
        // The line was dropped or closed, which the other end finds out for itself.
      } finally {
        threads.remove(Thread.currentThread());
      }
    });
  }

  private void close(Socket socket) {
    try (socket) {
      sockets.remove(socket);
    } catch (IOException _) {
      // It is as closed as it will ever be.
    }
  }

  private synchronized boolean isLost() {
    return random.nextDouble() < LOSS;
  }

  /// One way of the line, which all its connections share.
  private final class Direction {
    private final AtomicLong payload = new AtomicLong();
    private volatile long blockedAtBytes = Long.MAX_VALUE;
    private long freeAtNanos = System.nanoTime();

    void carry(Socket from, Socket to) throws IOException {
      to.setTcpNoDelay(true);
      BlockingQueue<Packet> onTheWay = new ArrayBlockingQueue<>(WINDOW_PACKETS);
      start(() -> send(from, onTheWay));
      start(() -> deliver(onTheWay, from, to));
    }

    private void send(Socket from, BlockingQueue<Packet> onTheWay)
        throws IOException, InterruptedException {
      var buffer = new byte[PACKET_BYTES];
      try {
        for (int read; (read = from.getInputStream().read(buffer)) > 0; ) {
          onTheWay.put(new Packet(Arrays.copyOf(buffer, read), arrival(read)));
        }
      } finally {
        onTheWay.put(new Packet(new byte[0], arrival(0)));
      }
    }

    private void deliver(BlockingQueue<Packet> onTheWay, Socket from, Socket to)
        throws IOException, InterruptedException {
      var counter = new PayloadCounter();
      boolean blocked = false;
      try {
        for (Packet packet = onTheWay.take(); packet.bytes().length > 0; packet = onTheWay.take()) {
          Waits.sleepUntil(packet.arrivesNanos());
          blocked |= payload.get() >= blockedAtBytes;
          if (!blocked) {
            to.getOutputStream().write(packet.bytes());
            payload.addAndGet(counter.count(packet.bytes()));
          }
        }
      } finally {
        close(from);
        close(to);
      }
    }

    private synchronized long arrival(int bytes) {
      long now = System.nanoTime();
      freeAtNanos = now + Math.max(0, freeAtNanos - now) + (bytes + HEADER_BYTES) * NANOS_A_BYTE;
      return freeAtNanos + ONE_WAY_NANOS + (isLost() ? RESEND_NANOS : 0);
    }
  }
}
