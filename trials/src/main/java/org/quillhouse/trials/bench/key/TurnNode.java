package org.quillhouse.trials.bench.key;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Founding;
import org.quillhouse.sync.node.env.NodeListener;
import org.quillhouse.sync.node.env.NodePorts;
import org.quillhouse.sync.node.env.NodeSettings;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// A node whose loop is turned by hand. A message or a write takes until the next turn. The ports
/// allocate next to nothing, so that what a turn costs is the node's own.
final class TurnNode implements Clock, Disk, Network, Authenticator, NodeListener {
  static final int TURN_MILLIS = 2;

  private static final long EPOCH_MILLIS = 1_800_000_000_000L;
  private static final Shards SHARDS = new Shards(1_024);

  private record Timer(long dueMillis, long order, Runnable task) {}

  final String name;
  final Node node;
  long messagesToNodes;
  long bytesToNodes;

  /// Once this is false, writes are confirmed and thrown away.
  boolean keepsWrites = true;

  private final Function<String, TurnNode> nodeAt;
  private final DurableState disk = new DurableState();
  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueMillis).thenComparingLong(Timer::order));
  private final Queue<Runnable> undelayed = new ArrayDeque<>();
  private final Queue<Receiver> receivers = new ArrayDeque<>();
  private final Queue<byte[]> messages = new ArrayDeque<>();
  private @Nullable Runnable whenDurable;
  private long nowMillis;
  private long timersSet;

  /// @param nodeAt finds a node by its URL
  TurnNode(Member self, List<Member> members, Function<String, TurnNode> nodeAt) {
    this.nodeAt = nodeAt;
    name = self.name();
    disk.apply(DiskLayout.firstCompletions(self.name(), SHARDS, members));
    var settings =
        new NodeSettings(
            self,
            SHARDS,
            members,
            new Founding(Instant.ofEpochMilli(EPOCH_MILLIS)),
            members,
            List.of(ReceiptKey.seeded(1, 1)),
            2L << 30,
            Map.of(),
            NodeSettings.LARGE_AUDIENCE,
            new ClusterIdentity(1, 1),
            /* restoresSnapshots= */ true,
            /* hasAccessLease= */ true);
    var random = new SplittableRandom(members.indexOf(self));
    node = new Node(settings, new NodePorts(this, random, this, this, this, (_, _, _) -> {}, this));
  }

  void deliver(Receiver receiver, byte[] message) {
    receivers.add(receiver);
    messages.add(message);
  }

  /// In the order of a real node's loop.
  void turn() {
    nowMillis += TURN_MILLIS;
    Runnable written = whenDurable;
    whenDurable = null;
    if (written != null) {
      written.run();
    }
    for (int left = messages.size(); left > 0; left--) {
      receivers.remove().onMessage(messages.remove());
    }
    while (!timers.isEmpty() && timers.element().dueMillis() <= nowMillis) {
      timers.remove().task().run();
    }
    for (int left = undelayed.size(); left > 0; left--) {
      undelayed.remove().run();
    }
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return EPOCH_MILLIS + nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    if (delayMillis <= 0) {
      undelayed.add(task);
    } else {
      timers.add(new Timer(nowMillis + delayMillis, timersSet++, task));
    }
  }

  @Override
  public void write(List<Change> changes, Runnable then) {
    if (keepsWrites) {
      disk.apply(changes);
    }
    whenDurable = then;
  }

  @Override
  public <T> void read(Function<View, T> work, Consumer<T> then) {
    schedule(0, () -> then.accept(work.apply(disk)));
  }

  @Override
  public <T> void readInBulk(Function<View, T> work, Consumer<T> then) {
    read(work, then);
  }

  @Override
  public Connection dial(String url, Receiver receiver) {
    TurnNode other = nodeAt.apply(url);
    var replies = new Pipe(other, this, () -> receiver);
    return new Pipe(this, other, () -> other.node.acceptNode(replies));
  }

  @Override
  public Verdict check(String user) {
    return new Pass(user, UserRole.REPORTER, Long.MAX_VALUE);
  }

  @Override
  public boolean learnsFromPeers() {
    return true;
  }

  @Override
  public void onSaved(long waitedMillis) {}

  @Override
  public void onFailure(String reason) {
    throw new IllegalStateException(reason);
  }

  /// One direction of a connection between nodes. It is accepted at its first message.
  private static final class Pipe implements Connection, Receiver {
    private final TurnNode from;
    private final TurnNode to;
    private final Supplier<Receiver> accept;
    private @Nullable Receiver receiver;

    Pipe(TurnNode from, TurnNode to, Supplier<Receiver> accept) {
      this.from = from;
      this.to = to;
      this.accept = accept;
    }

    @Override
    public void send(byte[] message) {
      from.messagesToNodes++;
      from.bytesToNodes += message.length;
      to.deliver(this, message);
    }

    @Override
    public void onMessage(byte[] message) {
      receiver = Objects.requireNonNullElseGet(receiver, accept);
      receiver.onMessage(message);
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {}

    @Override
    public void onClosed() {}
  }
}
