package org.quillhouse.trials.cost;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Member;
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
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.trials.simulator.oracle.DurableState;

/// Real [Node]s on the caller's thread, with disks in memory and a network that takes no time.
///
/// Unlike the simulator it breaks nothing and checks nothing, so nearly all the time and memory
/// that the thread uses are the nodes' own. A token is its user's name, and one that starts with
/// `editor` has that role.
final class InProcessCluster implements Clock, NodeListener {
  private static final long HEAP_BYTES = 512L << 20;
  private static final int TIMEOUT_MILLIS = 20_000;

  private record Event(long dueMillis, long order, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueMillis).thenComparingLong(Event::order));
  private final Map<String, Node> nodesByUrl = new LinkedHashMap<>();
  private final Map<Node, String> names = new LinkedHashMap<>();
  private long nowMillis;
  private long planned;
  private long sentBytes;

  InProcessCluster(int size, Map<Limit, Long> limits) {
    this(size, limits, HEAP_BYTES);
  }

  InProcessCluster(int size, Map<Limit, Long> limits, long heapBytes) {
    List<Member> members =
        IntStream.range(0, size)
            .mapToObj(i -> new Member("n" + i, "rack" + i % 3, "http://n" + i))
            .toList();
    for (Member member : members) {
      var disk = new MemoryDisk();
      disk.entries.apply(DiskLayout.firstCompletions(member.name(), Shards.DEFAULT, members));
      var node =
          new Node(
              new NodeSettings(
                  member,
                  Shards.DEFAULT,
                  members,
                  new Founding(Instant.EPOCH),
                  members,
                  List.of(ReceiptKey.seeded(0, 1)),
                  heapBytes,
                  limits,
                  NodeSettings.LARGE_AUDIENCE,
                  ClusterIdentity.NONE,
                  true,
                  /* hasAccessLease= */ true),
              new NodePorts(
                  this,
                  new SplittableRandom(names.size()),
                  disk,
                  this::dialNode,
                  InProcessCluster::checkToken,
                  (_, _, _) -> {},
                  this));
      nodesByUrl.put(member.url(), node);
      names.put(node, member.name());
    }
    names.keySet().forEach(Node::start);
    runFor(2_000);
  }

  List<Node> homesOf(String story) {
    return nodes(story, true);
  }

  List<Node> guestsOf(String story) {
    return nodes(story, false);
  }

  Connection connectLaptop(Node node, Receiver receiver) {
    return connect(receiver, node::acceptLaptop);
  }

  /// What `node` answers to a read of the story, which must exist.
  TextSnapshot read(Node node, String story) {
    var answers = new ArrayList<ReadResult<TextSnapshot>>();
    node.reads().readText(story, answers::add);
    runUntil(() -> !answers.isEmpty());
    if (answers.getFirst() instanceof ReadResult.Found(TextSnapshot snapshot)) {
      return snapshot;
    }
    throw new IllegalStateException("a read of " + story + " gives " + answers);
  }

  /// How many messages, timers and disk operations there have been.
  long events() {
    return planned;
  }

  long sentBytes() {
    return sentBytes;
  }

  void runFor(long millis) {
    long endMillis = nowMillis + millis;
    runUntil(() -> events.element().dueMillis() > endMillis);
    nowMillis = endMillis;
  }

  /// @throws IllegalStateException if that takes twenty seconds of the nodes' time
  void runUntil(BooleanSupplier isDone) {
    for (long endMillis = nowMillis + TIMEOUT_MILLIS; !isDone.getAsBoolean(); ) {
      Event event = events.remove();
      nowMillis = event.dueMillis();
      if (nowMillis > endMillis) {
        throw new IllegalStateException("the cluster does not answer");
      }
      event.task().run();
    }
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    events.add(new Event(nowMillis + delayMillis, planned++, task));
  }

  @Override
  public void onSaved(long waitedMillis) {}

  @Override
  public void onFailure(String reason) {
    throw new IllegalStateException(reason);
  }

  private List<Node> nodes(String story, boolean areHomes) {
    return names.keySet().stream()
        .filter(node -> node.placementOf(story).hasHome(nameOf(node)) == areHomes)
        .toList();
  }

  private String nameOf(Node node) {
    return Objects.requireNonNull(names.get(node));
  }

  private static Authenticator.Verdict checkToken(String token) {
    UserRole role = token.startsWith("editor") ? UserRole.EDITOR : UserRole.REPORTER;
    return new Authenticator.Pass(token, role, Long.MAX_VALUE);
  }

  private Connection dialNode(String url, Receiver receiver) {
    return connect(receiver, Objects.requireNonNull(nodesByUrl.get(url))::acceptNode);
  }

  private Connection connect(Receiver caller, Function<Connection, Receiver> accept) {
    var near = new End();
    var far = new End();
    near.other = far;
    far.other = near;
    near.receiver = caller;
    schedule(0, () -> far.receiver = accept.apply(far));
    return near;
  }

  private final class End implements Connection {
    private End other = this;
    private @Nullable Receiver receiver;

    @Override
    public void send(byte[] message) {
      sentBytes += message.length;
      if (receiver != null || other.receiver != null) {
        schedule(0, () -> other.tell(to -> to.onMessage(message)));
      }
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      receiver = null;
      schedule(
          0,
          () -> {
            other.tell(Receiver::onClosed);
            other.receiver = null;
          });
    }

    private void tell(Consumer<Receiver> news) {
      if (receiver != null) {
        news.accept(receiver);
      }
    }
  }

  private final class MemoryDisk implements Disk {
    private final DurableState entries = new DurableState();

    @Override
    public void write(List<Change> changes, Runnable whenDurable) {
      entries.apply(changes);
      schedule(1, whenDurable);
    }

    @Override
    public <T> void read(Function<View, T> work, Consumer<T> then) {
      readInBulk(work, then);
    }

    @Override
    public <T> void readInBulk(Function<View, T> work, Consumer<T> then) {
      schedule(0, () -> then.accept(work.apply(entries)));
    }
  }
}
