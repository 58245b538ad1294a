package org.quillhouse.trials.attacks;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import javax.net.SocketFactory;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// A hostile user's client for one node, which an [Attack] drives. It keeps every connection open
/// until it is closed, and counts the node's refusals. One thread calls it, and any may close it.
public final class Attacker implements AutoCloseable {
  static final int SUBSCRIPTION_ID = 1;

  final String user;

  /// A story that honest people have open. No attack writes in it.
  final String busyStory;

  private final ClusterDirectory cluster;
  private final Node node;
  private final String token;
  private final long endNanos;
  private final Queue<AttackSocket> sockets = new ConcurrentLinkedQueue<>();
  private final Map<String, Integer> refusals = new ConcurrentHashMap<>();
  private final Map<Long, Integer> savedByNonce = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /// @param time after which an attack ends, whether or not it has done all that it meant to
  public Attacker(
      ClusterDirectory cluster, Node node, String user, String busyStory, Duration time) {
    this.cluster = cluster;
    this.node = node;
    this.user = user;
    this.busyStory = busyStory;
    token = cluster.token(user, "reporter");
    endNanos = System.nanoTime() + time.toNanos();
  }

  /// The number of refusals, by reason.
  public Map<String, Integer> refusals() {
    return new TreeMap<>(refusals);
  }

  boolean hasTime() {
    return !closed && System.nanoTime() - endNanos < 0;
  }

  boolean wasRefused() {
    return !refusals.isEmpty();
  }

  void pause(long millis) {
    LockSupport.parkNanos(Duration.ofMillis(millis).toNanos());
  }

  void await(BooleanSupplier done) {
    while (hasTime() && !done.getAsBoolean()) {
      pause(2);
    }
  }

  String newStory() {
    return "attack-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  Author newAuthor() {
    return new Author(user, ThreadLocalRandom.current().nextLong());
  }

  /// A WebSocket that has shown no token.
  Optional<AttackSocket> connect() {
    SocketFactory factory =
        cluster.ca() == null
            ? SocketFactory.getDefault()
            : cluster.http().sslContext().getSocketFactory();
    try {
      var socket = new AttackSocket(factory, URI.create(node.url()));
      sockets.add(socket);
      return Optional.of(socket);
    } catch (IOException e) {
      count("no WebSocket: " + e.getMessage());
      return Optional.empty();
    }
  }

  /// A signed-in connection that reads nothing after the welcome.
  Optional<AttackSocket> signInWithoutReading() {
    return connect()
        .filter(socket -> {
          try {
            socket.send(new Request.Hello(Formats.PROTOCOL, token));
            Reply reply = socket.read();
            onReply(reply);
            if (reply instanceof Reply.Welcome) {
              return true;
            }
          } catch (IOException _) {
            count("hung up on");
          }
          socket.close();
          return false;
        });
  }

  /// A signed-in connection. It reads all that comes, and never asks for more of a download.
  Optional<AttackSocket> signIn() {
    Optional<AttackSocket> socket = signInWithoutReading();
    socket.ifPresent(it -> it.listen(this::onReply));
    return socket;
  }

  /// The same, with `story` open as [#SUBSCRIPTION_ID].
  Optional<AttackSocket> open(String story) {
    Optional<AttackSocket> socket = signIn();
    socket.ifPresent(it -> it.send(new Request.Open(SUBSCRIPTION_ID, story, Version.EMPTY)));
    return socket;
  }

  static void offer(AttackSocket socket, List<Edit> edits) {
    socket.send(new Request.Offer(SUBSCRIPTION_ID, true, Batch.pack(edits)));
  }

  /// Offers until the last edit is saved, and waits 500 ms after each refusal.
  void save(AttackSocket socket, List<Edit> edits) {
    Edit last = edits.getLast();
    BooleanSupplier saved = () -> savedByNonce.getOrDefault(last.author().nonce(), 0) >= last.end();
    while (hasTime() && socket.isOpen() && !saved.getAsBoolean()) {
      int before = timesRefused();
      offer(socket, edits);
      await(() -> saved.getAsBoolean() || timesRefused() > before || !socket.isOpen());
      pause(timesRefused() > before ? 500 : 0);
    }
  }

  int timesRefused() {
    return refusals.values().stream().mapToInt(Integer::intValue).sum();
  }

  /// Asks for `path` again as soon as it is answered, until the time is up.
  void keepAsking(String path) {
    if (hasTime()) {
      var request = cluster.request(node, path).HEAD();
      cluster
          .send(request, token)
          .thenAcceptAsync(
              answer -> {
                if (answer.status() != 200) {
                  count("HTTP " + answer.status());
                }
                keepAsking(path);
              },
              CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS));
    }
  }

  @Override
  public void close() {
    closed = true;
    sockets.forEach(AttackSocket::close);
  }

  private void onReply(Reply reply) {
    if (reply instanceof Reply.Refused refused) {
      count(refused.reason());
    } else if (reply instanceof Reply.Rejected rejected) {
      count(rejected.reason());
    } else if (reply instanceof Reply.Saved saved) {
      saved.acks().forEach(ack -> savedByNonce.merge(ack.nonce(), ack.count(), Math::max));
    }
  }

  private void count(String reason) {
    refusals.merge(reason.replaceAll("step \\d+ of \\S+", "a step"), 1, Integer::sum);
  }
}
