package org.quillhouse.trials.bench.harness;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/// A distributed barrier for a benchmark whose laptops run in several processes, called *parts*. It
/// also collects their measurements and compares their clocks.
///
/// Every part runs the same program, and so makes the same calls here in the same order. Part 1
/// leads, and the others each have a connection to it. Only numbers and measurements travel. For
/// one thread.
public final class Barrier implements AutoCloseable {
  private static final int JOIN_MILLIS = 120_000;
  private static final int SILENCE_MILLIS = 3_600_000;
  private static final int CLOCK_SAMPLES = 50;
  private static final int MAX_MESSAGE_BYTES = 1 << 30;

  /// At `ownNanos` the leader's clock was `aheadNanos` ahead, give or take `errorNanos`.
  public record Offset(long ownNanos, long aheadNanos, long errorNanos) {}

  private record Peer(Socket socket, DataInputStream in, DataOutputStream out) {
    static Peer of(Socket socket) throws IOException {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(SILENCE_MILLIS);
      return new Peer(
          socket,
          new DataInputStream(new BufferedInputStream(socket.getInputStream())),
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream())));
    }

    void send(long number) throws IOException {
      out.writeLong(number);
      out.flush();
    }

    void sendValue(Object value) throws IOException {
      byte[] bytes = JsonMapper.shared().writeValueAsBytes(value);
      out.writeInt(bytes.length);
      out.write(bytes);
      out.flush();
    }

    <T> T readValue(Class<T> type) throws IOException {
      int length = Math.clamp(in.readInt(), 0, MAX_MESSAGE_BYTES);
      return JsonMapper.shared().readValue(in.readNBytes(length), type);
    }
  }

  record Counts(Map<String, Long> byName) {}

  private interface Exchange<T> {
    T run() throws IOException;
  }

  private final int index;
  private final int parts;
  private final List<Peer> peers = new ArrayList<>();

  /// @param part `I/N`
  public Barrier(String part, @Nullable String address) {
    if (!part.matches("[1-9]\\d{0,3}/[1-9]\\d{0,3}")) {
      throw new BenchFailure("--part is I/N, such as 1/4");
    }
    index = Integer.parseInt(part.substring(0, part.indexOf('/'))) - 1;
    parts = Integer.parseInt(part.substring(part.indexOf('/') + 1));
    if (index >= parts || (parts > 1 && address == null)) {
      throw new BenchFailure("--part I/N needs I at most N, and --meet");
    }
    if (parts > 1) {
      var uri = URI.create("tcp://" + address);
      var at = new InetSocketAddress(uri.getHost(), uri.getPort());
      exchange(() -> isLeader() ? listen(at) : join(at));
    }
  }

  public boolean isLeader() {
    return index == 0;
  }

  int index() {
    return index;
  }

  public int parts() {
    return parts;
  }

  /// Whether this part runs the laptop with this number.
  public boolean owns(int number) {
    return number % parts == index;
  }

  /// Waits for every part, and returns the leader's `number`.
  public long agree(long number) {
    return exchange(() -> {
      if (!isLeader()) {
        peers.getFirst().send(0);
        return peers.getFirst().in().readLong();
      }
      for (Peer peer : peers) {
        peer.in().readLong();
      }
      for (Peer peer : peers) {
        peer.send(number);
      }
      return number;
    });
  }

  /// Returns the leader's `value`.
  public <T> T share(T value, Class<T> type) {
    return exchange(() -> {
      if (!isLeader()) {
        return peers.getFirst().readValue(type);
      }
      for (Peer peer : peers) {
        peer.sendValue(value);
      }
      return value;
    });
  }

  public void awaitOthers() {
    agree(0);
  }

  /// Gives the leader every part's `measurement`, and the others only their own.
  public <T> List<T> gather(T measurement, Class<T> type) {
    return exchange(() -> {
      var all = new ArrayList<>(List.of(measurement));
      for (Peer peer : peers) {
        if (isLeader()) {
          all.add(peer.readValue(type));
        } else {
          peer.sendValue(measurement);
        }
      }
      return all;
    });
  }

  /// Gives every part the sum of all their `counts`.
  public Map<String, Long> sum(Map<String, Long> counts) {
    var sum = new HashMap<String, Long>();
    gather(new Counts(counts), Counts.class)
        .forEach(part -> part.byName().forEach((name, count) -> sum.merge(name, count, Long::sum)));
    return exchange(() -> {
      if (!isLeader()) {
        return peers.getFirst().readValue(Counts.class).byName();
      }
      for (Peer peer : peers) {
        peer.sendValue(new Counts(sum));
      }
      return sum;
    });
  }

  /// Reads the leader's clock many times, and trusts the reading with the shortest round trip.
  public Offset compareClocks() {
    awaitOthers();
    return exchange(() -> {
      var best = new Offset(System.nanoTime(), 0, isLeader() ? 0 : Long.MAX_VALUE);
      for (Peer peer : peers) {
        for (int i = 0; i < CLOCK_SAMPLES; i++) {
          if (isLeader()) {
            peer.in().readLong();
            peer.send(System.nanoTime());
          } else {
            long asked = System.nanoTime();
            peer.send(0);
            long leaders = peer.in().readLong();
            long half = (System.nanoTime() - asked) / 2;
            if (half < best.errorNanos()) {
              best = new Offset(asked + half, leaders - asked - half, half);
            }
          }
        }
      }
      return best;
    });
  }

  @Override
  public void close() throws IOException {
    for (Peer peer : peers) {
      peer.socket().close();
    }
  }

  private boolean listen(InetSocketAddress at) throws IOException {
    try (var server = new ServerSocket()) {
      server.setReuseAddress(true);
      server.bind(at, parts);
      server.setSoTimeout(JOIN_MILLIS);
      var present = new boolean[parts];
      while (peers.size() < parts - 1) {
        Peer peer = Peer.of(server.accept());
        long theirs = peer.in().readLong();
        if (peer.in().readLong() != parts
            || theirs < 1
            || theirs >= parts
            || present[(int) theirs]) {
          throw new BenchFailure("the parts do not agree on their numbers");
        }
        present[(int) theirs] = true;
        peers.add(peer);
      }
    }
    return true;
  }

  private boolean join(InetSocketAddress at) throws IOException {
    long deadline = System.currentTimeMillis() + JOIN_MILLIS;
    while (peers.isEmpty()) {
      try {
        peers.add(Peer.of(new Socket(at.getAddress(), at.getPort())));
      } catch (IOException e) {
        if (System.currentTimeMillis() > deadline) {
          throw e;
        }
        BoundedWaits.sleepMillis(200);
      }
    }
    peers.getFirst().send(index);
    peers.getFirst().send(parts);
    return true;
  }

  private static <T> T exchange(Exchange<T> exchange) {
    try {
      return exchange.run();
    } catch (IOException e) {
      throw new UncheckedIOException("lost touch with the other parts", e);
    }
  }
}
