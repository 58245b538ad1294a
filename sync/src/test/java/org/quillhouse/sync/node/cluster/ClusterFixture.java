package org.quillhouse.sync.node.cluster;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Founding;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.quillhouse.sync.node.replica.ChangeDating;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapReservation;
import org.quillhouse.sync.node.replica.LoadedReplica;
import org.quillhouse.sync.node.replica.StoryLog;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.sync.node.storage.StoryForm;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.DiskProgress;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.edit.Edit;

/// Node `a`'s real [Cluster], in a cluster of three. The test plays the other two nodes, and
/// decides when time passes, when the disk finishes a write, and when a story has been copied.
final class ClusterFixture implements Clock, Disk, Cluster.Owner {
  static final String STORY = "verdict";
  static final Shards SHARDS = new Shards(256);
  static final int SHARD = SHARDS.of(STORY);
  static final long INCARNATION = 100;

  private static final List<Member> FOUNDERS =
      List.of(new Member("a", "1", "a"), new Member("b", "2", "b"), new Member("c", "3", "c"));

  record CopyOrder(List<String> stories, String peer, Consumer<Boolean> done) {}

  private record Task(long atMillis, long order, Runnable work) {}

  final ScriptedPeer b = new ScriptedPeer();
  final ScriptedPeer c = new ScriptedPeer();
  final List<CopyOrder> copyOrders = new ArrayList<>();

  /// What the node finds on its disk when it starts.
  private final List<Put> facts = new ArrayList<>();

  private final NodeContext context =
      new NodeContext(
          FOUNDERS.getFirst(),
          ClusterIdentity.NONE,
          SHARDS,
          /* hasAccessLease= */ true,
          List.of(ReceiptKey.seeded(0, 7)),
          this,
          new SplittableRandom(1),
          this);
  private final GroupCommit commit = new GroupCommit(context, _ -> {});
  private final Cluster cluster = new Cluster(context, commit, this::dial, (_, _, _) -> {}, this);
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(comparingLong(Task::atMillis).thenComparingLong(Task::order));
  private final List<Runnable> stalledWrites = new ArrayList<>();
  private final List<Entry> storyDigests = new ArrayList<>();
  private boolean diskStalls;
  private long nowMillis;
  private long pauseMillis;
  private long scheduled;

  /// One of the other homes, which answers only when the test says so.
  final class ScriptedPeer implements Connection {
    final List<Request> requests = new ArrayList<>();
    private @Nullable Receiver receiver;
    private boolean connected;

    /// Answers the dial, and says that it has the node's present incarnation on its disk.
    void connect() {
      connect(DiskProgress.NONE);
      reply(new ClusterReply.Started("a", commit.incarnation()));
    }

    /// @param remembered how far it believes that the node's disk has got
    void connect(DiskProgress remembered) {
      connected = true;
      reply(new ClusterReply.Greeted(1, 1, remembered, List.of()));
      reply(new ClusterReply.Heartbeat(new DiskProgress(1, 0), 0, 0, 0, false));
    }

    /// Its machine takes the dial, and nothing more comes.
    void pickUp() {
      Objects.requireNonNull(receiver).onPickedUp();
    }

    void disconnect() {
      Objects.requireNonNull(receiver).onClosed();
      close();
    }

    /// Says that its copy of [#SHARD] equals the node's.
    void matches(Completeness completeness) {
      summarize(completeness, List.of());
    }

    void summarize(Completeness completeness, List<Long> buckets) {
      var summary =
          new ClusterReply.Summary(SHARD, shard().fingerprint(), completeness, buckets, 0);
      reply(new ClusterReply.Summaries(List.of(summary)));
    }

    void reply(Reply reply) {
      Objects.requireNonNull(receiver).onMessage(ReplyCodec.encode(reply));
      assertThat(context.meters().get(Meter.BAD_MESSAGES_TOTAL))
          .as("%s is out of turn", reply)
          .isZero();
      runDue();
    }

    @Override
    public void send(byte[] message) {
      requests.add(RequestCodec.decode(message));
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      connected = false;
    }
  }

  /// Starts on a disk that an earlier incarnation left with a whole copy of [#SHARD].
  void restart() {
    facts.add(DiskLayout.complete(SHARD, 0));
    restartIncomplete();
  }

  void restartCompletedIn(long incarnation) {
    // Whatever is from before a disk's first incarnation counts as a part of its past.
    var earlier = List.of(new DiskProgress(1, 0));
    facts.add(
        DiskLayout.put(
            DiskLayout.fact(DiskLayout.Fact.EARLIER_INCARNATIONS),
            out -> ValueCodecs.writeList(out, earlier, ValueCodecs::writeProgress)));
    facts.add(DiskLayout.complete(SHARD, incarnation));
    restartIncomplete();
  }

  void restartIncomplete() {
    var progress = new DiskProgress(INCARNATION - 1, 5);
    facts.add(
        DiskLayout.put(
            DiskLayout.fact(DiskLayout.Fact.PROGRESS),
            out -> ValueCodecs.writeProgress(out, progress)));
    start();
  }

  void rebootCompletedIn(long incarnation) {
    facts.add(DiskLayout.unverifiedFolder());
    restartCompletedIn(incarnation);
  }

  void restartInCopiedFolder() {
    facts.add(DiskLayout.copiedFolder());
    restart();
  }

  void start() {
    var metadata =
        NodeMetadata.read(facts.stream().map(put -> new Entry(put.key(), put.value())).iterator());
    commit.beginIncarnation(INCARNATION, context::markReady);
    cluster
        .shards()
        .restore(
            Placement.first(SHARDS, FOUNDERS),
            new Founding(Instant.ofEpochMilli(context.clock().epochMillis())),
            metadata,
            ShardDigests.sum(SHARDS, Collections.emptyIterator()));
    cluster.revertDetector().restore(metadata, true);
    cluster.peers().restore(FOUNDERS, metadata);
    pass(NodeContext.TICK_MILLIS);
  }

  Cluster cluster() {
    return cluster;
  }

  Shard shard() {
    return cluster.shard(SHARD);
  }

  /// Ticks as a node does. Peers that are connected keep up their heartbeats.
  void pass(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; ) {
      runDue();
      nowMillis += NodeContext.TICK_MILLIS;
      cluster.shards().tick();
      cluster.peers().tick(NodeContext.TICK_MILLIS);
      for (ScriptedPeer peer : List.of(b, c)) {
        if (peer.connected) {
          peer.reply(new ClusterReply.Heartbeat(new DiskProgress(1, 0), 0, 0, 0, false));
        }
      }
    }
    runDue();
  }

  /// Gives [#STORY] a real log with this edit, and returns the story's digest. Reads see the write
  /// at once, even if the node is not told of it.
  long log(Edit edit) {
    var reservation = new HeapReservation(new HeapBudget(1 << 30));
    LoadedReplica loaded =
        LoadedReplica.read(Collections.emptyIterator(), context.checksum(), reservation, 0)
            .orElseThrow();
    var dating = new ChangeDating(loaded, () -> 0, () -> 0);
    var log = new StoryLog(STORY, loaded, shard().digests(), dating, context, commit, (_, _) -> {});
    loaded.replica().addUnsaved(edit, 0, false);
    log.append(loaded.replica().measure(List.of(edit)));
    runDue();
    Put digest =
        new Put(
            DiskLayout.digestKey(SHARDS, STORY),
            DiskLayout.digestValue(loaded.replica().digest(), StoryForm.LOGGED));
    storyDigests.add(new Entry(digest.key(), digest.value()));
    return loaded.replica().digest();
  }

  void stallDisk() {
    diskStalls = true;
  }

  void resumeDisk() {
    diskStalls = false;
    stalledWrites.forEach(done -> schedule(0, done));
    stalledWrites.clear();
    runDue();
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long machineMillis() {
    nowMillis += pauseMillis;
    pauseMillis = 0;
    return nowMillis;
  }

  /// The process stops for this long, just before it next reads its machine's clock.
  void pauseAtNextReading(long millis) {
    pauseMillis = millis;
  }

  @Override
  public long epochMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    tasks.add(new Task(nowMillis + delayMillis, scheduled++, task));
  }

  @Override
  public void write(List<Change> changes, Runnable whenDurable) {
    if (diskStalls) {
      stalledWrites.add(whenDurable);
    } else {
      schedule(0, whenDurable);
    }
  }

  /// The node has no stories of its own, but for that of [#log].
  @Override
  public <T> void read(byte[] prefix, Function<Iterator<Entry>, T> decode, Consumer<T> then) {
    schedule(0, () -> then.accept(decode.apply(storyDigests.iterator())));
  }

  @Override
  public void loadAndCopy(
      List<String> stories, String peer, BooleanSupplier isWanted, Consumer<Boolean> done) {
    copyOrders.add(new CopyOrder(stories, peer, done));
  }

  @Override
  public void copyShard(
      Shard shard, Peer source, int stories, BooleanSupplier isWanted, Consumer<Boolean> done) {
    done.accept(true);
  }

  @Override
  public void fetch(
      Shard shard,
      Peer source,
      List<String> stories,
      BooleanSupplier isWanted,
      Consumer<Cluster.Fetched> done) {
    done.accept(new Cluster.Fetched(true, stories));
  }

  @Override
  public <T> void read(Function<View, T> work, Consumer<T> then) {
    readInBulk(work, then);
  }

  @Override
  public <T> void readInBulk(Function<View, T> work, Consumer<T> then) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isLoadingBehind() {
    return false;
  }

  @Override
  public void tellNodes(Predicate<String> whom, Reply reply) {}

  @Override
  public void recordSaved(List<String> stories, Consumer<Boolean> done) {
    done.accept(true);
  }

  @Override
  public void tellLaptops(Reply reply) {}

  @Override
  public void closeNodes() {}

  private Connection dial(String url, Receiver receiver) {
    ScriptedPeer peer = Objects.requireNonNull(Map.of("b", b, "c", c).get(url));
    peer.receiver = receiver;
    return peer;
  }

  private void runDue() {
    while (!tasks.isEmpty() && tasks.element().atMillis() <= nowMillis) {
      tasks.remove().work().run();
    }
  }
}
