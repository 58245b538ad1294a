package org.quillhouse.trials.simulator.actors;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.cluster.WitnessList;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeListener;
import org.quillhouse.sync.node.env.NodePorts;
import org.quillhouse.sync.node.env.NodeSettings;
import org.quillhouse.sync.node.env.PlacementStore;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.oracle.DiskContents;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.oracle.MessageTap;
import org.quillhouse.trials.simulator.oracle.Oracle;
import org.quillhouse.trials.simulator.oracle.VoteTap;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimProcess;
import org.quillhouse.trials.simulator.world.SimSocket;
import org.quillhouse.trials.simulator.world.Violation;

/// One simulated server: its disk, and the shipped [Node] that runs on it, which is built anew at
/// each start. It checks every read that it answers, and the node's memory bounds.
public final class SimServer {
  private static final long HELD_BYTES_PER_LAPTOP = 4L << 20;
  private static final long HELD_BYTES_FOR_ALL_LAPTOPS = 32L << 20;

  /// More memory than all the honest users of a run can take up together.
  private static final long HONEST_BYTES = 8L << 20;

  private record Running(SimProcess process, Node node, SimDisk disk) {}

  public final Member member;
  public final SimHost host;

  /// The shards that it has joined, and has never had a complete copy of since.
  public final Set<Integer> neverComplete = new HashSet<>();

  /// The shards that it founded without a completion record, and has never had a complete copy of.
  public final Set<Integer> foundedIncomplete = new HashSet<>();

  /// The shards in which it was replaced while the newcomer could not reach it.
  public final Set<Integer> givenUp = new HashSet<>();

  /// The shards that it has not finished copying since it last started in a folder that may be old.
  public final Set<Integer> rebootedWhileCopying = new HashSet<>();

  /// Whether the next fsync fails, though the disk is sound after that.
  public boolean failsNextWrite;

  public boolean diskIsStuck;
  public boolean readsHang;
  public boolean diskIsFull;
  public boolean diskIsCorrupt;
  public int slowDiskMicros;

  /// How many connections have flooded it with edits that must be held.
  int floods;

  private final World world;
  private final SeededRandom random;
  private final NodeSettings settings;

  /// The shards that it has asked to join and not yet been given.
  private final Set<Integer> askedFor = new HashSet<>();

  /// By shard, the number of the placement by which it last joined.
  private final Map<Integer, Integer> joinedBy = new HashMap<>();

  private DurableState durableState = new DurableState();
  private @Nullable Running running;
  private @Nullable Runnable afterNextWrite;
  private AccessPolicy.Archivings archivings = AccessPolicy.Archivings.NONE;
  private boolean gone;
  private boolean hasStopped;
  private boolean hasLostPower;

  SimServer(World world, NodeSettings settings) {
    this.world = world;
    this.settings = settings;
    random = world.random.fork();
    member = settings.self();
    host = new SimHost(member.name(), false, random.scaled(25, world.shape.nodeMicros()), 100_000);
    int errorMillis = world.cluster.machines().clockErrorMillis();
    if (errorMillis > 0) {
      host.clockErrorMillis = random.nextInt(-errorMillis, errorMillis);
    }
    world.network.add(member.url(), host);
    world.oracle.addDisk(durableState);
  }

  public String name() {
    return member.name();
  }

  public DurableState durableState() {
    return durableState;
  }

  public boolean isGone() {
    return gone;
  }

  /// What its disk says of the node and the cluster.
  public NodeMetadata facts() {
    return NodeMetadata.read(durableState.read(DiskLayout.factsPrefix()).iterator());
  }

  /// The names of its witnesses (R18), as its disk has them.
  public List<String> witnesses() {
    List<List<String>> lists = facts().witnessLists();
    return lists.isEmpty() ? List.of() : lists.getLast();
  }

  /// Every list that its writes wait for, which includes those that have yet to witness a change.
  public List<WitnessList> witnessLists() {
    return facts().witnessLists().stream().map(WitnessList::of).toList();
  }

  /// The node, if it is ready and not paused.
  public Optional<Node> node() {
    return Optional.ofNullable(running)
        .filter(now -> now.process().isRunning() && now.node().isReady())
        .map(Running::node);
  }

  public Optional<SimProcess> process() {
    return Optional.ofNullable(running).map(Running::process);
  }

  public void start() {
    if (running != null || gone) {
      return;
    }
    world.time.note(() -> this + " starts");
    if (doubtsItsFolder()) {
      world.coverage.count("disk: doubted after a reboot");
      durableState.markedAsRebooted();
      rebootedWhileCopying.addAll(neverComplete);
      rebootedWhileCopying.addAll(askedFor);
    }
    hasLostPower = false;
    var process = new SimProcess(host, world.time, random);
    var nodeProcess = new NodeProcess(process);
    var disk =
        new SimDisk(this, process, world, reason -> nodeProcess.node().onDiskFailure(reason));
    PlacementStore placementStore = world.cluster.placementStore.clientFor(process, this::onJoined);
    var node =
        new Node(
            settings,
            new NodePorts(
                process,
                random.fork(),
                disk,
                world.network.networkOf(process),
                world.cluster,
                (expected, next, holds) -> {
                  onProposed(next, nodeProcess.node());
                  placementStore.compareAndSet(expected, next, holds);
                },
                nodeProcess));
    running = new Running(process, node, disk);
    host.powered = true;
    host.listener = nodeProcess;
    if (world.cluster.machines().isMemoryShort()) {
      var _ = new OtherStories(node.heapBudget(), SimCluster.HEAP_BYTES / 6);
    }
    node.start();
    if (archivings != AccessPolicy.Archivings.NONE) {
      node.setArchived(archivings);
    }
    new SimMembership(world, member, process, node).start();
  }

  /// Has other stories take all but `freeBytes` of what stories may fill, and returns what undoes
  /// that.
  public Runnable fillMemory(long freeBytes) {
    if (running == null) {
      return () -> {};
    }
    long totalBytes = SimCluster.HEAP_BYTES / 2 - freeBytes;
    return new OtherStories(running.node().heapBudget(), totalBytes)::leave;
  }

  private boolean doubtsItsFolder() {
    return switch (world.cluster.machines().doubt()) {
      case NEVER -> false;
      case AFTER_A_REBOOT -> hasLostPower;
      case AT_EVERY_START -> hasStopped;
    };
  }

  /// After a power cut, the next start follows a reboot.
  public void crash(boolean powerCut) {
    hasStopped = true;
    hasLostPower |= powerCut;
    Running was = running;
    if (was != null) {
      world.time.note(() -> this + (powerCut ? " loses power" : " is killed"));
      countMeters();
      running = null;
      was.process().end();
      was.disk().interrupt();
      world.afterDiskWrite.accept(this);
      host.onDeath(powerCut);
    }
  }

  /// Replaces the disk. The server must be down.
  public void replaceDisk(DurableState other) {
    world.oracle.onDiskLost(durableState);
    durableState = other;
    diskIsCorrupt = false;
    world.oracle.addDisk(other);
  }

  public void leaveForGood(boolean powerCut) {
    crash(powerCut);
    gone = true;
  }

  /// Starts a new machine, with an empty disk, under the name of one that had left for good.
  public void reinstallIfGone() {
    if (gone) {
      gone = false;
      replaceDisk(new DurableState());
      start();
    }
  }

  /// It keeps them over restarts, and with another disk.
  public void hearOf(AccessPolicy.Archivings orders) {
    archivings = orders;
    Running now = running;
    if (now != null) {
      now.process().run(() -> now.node().setArchived(orders));
    }
  }

  public void afterNextWrite(Runnable task) {
    afterNextWrite = task;
  }

  /// A node that rejoins still has its old completion record until it hears of that, which does not
  /// count.
  void noteCompleteShards() {
    Predicate<Integer> isComplete = shard -> durableState.has(DiskLayout.completionKey(shard));
    foundedIncomplete.removeIf(isComplete);
    if (neverComplete.stream().anyMatch(isComplete)) {
      NodeMetadata facts = facts();
      neverComplete.removeIf(shard ->
          isComplete.test(shard)
              && facts.placement(shard).map(Placement::number).orElse(1)
                  >= joinedBy.getOrDefault(shard, 1));
    }
  }

  void onWritten(List<Disk.Change> changes) {
    world.afterDiskWrite.accept(this);
    Runnable task = afterNextWrite;
    afterNextWrite = null;
    if (task != null) {
      world.time.after(random.scaled(1, 4 * world.shape.diskMicros()), task);
    }
    if (changes.stream().anyMatch(Disk.DeleteRange.class::isInstance)) {
      world.coverage.count("disk: a shard is deleted");
    }
  }

  /// Asks for the saved text, and checks the answer before passing it on.
  public void read(String story, Consumer<ReadResult<List<byte[]>>> then) {
    Oracle.Due due = world.oracle.due(story);
    node()
        .ifPresent(node ->
            node.read(
                story,
                result -> {
                  world.time.note(() ->
                      this
                          + " answers a read of "
                          + story
                          + ": "
                          + result.getClass().getSimpleName());
                  String what = "a read of " + story + " on " + this;
                  switch (result) {
                    case ReadResult.Found(var batches) -> {
                      batches.forEach(batch ->
                          world.oracle.onPublished(
                              story, Batch.decode(batch, Integer.MAX_VALUE), name()));
                      DiskContents.of(batches).checkWhole(world.oracle.reference(story), what);
                      Replica replica = Replica.load(batches);
                      world.oracle.checkCurrent(replica.history().version(), due, what);
                      world.oracle.reference(story).check(replica, what);
                    }
                    case ReadResult.NoSuchStory<List<byte[]>> _ ->
                        world.oracle.checkCurrent(Version.EMPTY, due, what);
                    case ReadResult.NotNow<List<byte[]>> _ -> world.coverage.count("sent: not now");
                  }
                  then.accept(result);
                }));
  }

  /// Checks this node's own copy, unsaved edits and all.
  public void readLocal(String story) {
    node()
        .ifPresent(node ->
            node.reads()
                .readLocal(
                    story,
                    result -> {
                      if (result instanceof ReadResult.Found(var batches)) {
                        DiskContents.of(batches)
                            .checkWhole(world.oracle.reference(story), this + "'s copy");
                      }
                    }));
  }

  public void checkBounds() {
    node()
        .ifPresent(node -> {
          long flooded = Math.min(floods * HELD_BYTES_PER_LAPTOP, HELD_BYTES_FOR_ALL_LAPTOPS);
          checkBound(node, Meter.HELD_BYTES, flooded + HONEST_BYTES);
          checkBound(node, Meter.UNSAVED_BYTES, HONEST_BYTES);
          checkBound(node, Meter.UNWRITTEN_BYTES, HONEST_BYTES);
          node.checkInvariants();
        });
  }

  public void countMeters() {
    if (running != null) {
      for (Meter meter : Meter.values()) {
        if (meter.name().endsWith("TOTAL")) {
          world.coverage.add(
              "meter: " + meter.name().toLowerCase(Locale.ROOT), running.node().meter(meter));
        }
      }
      // No simulated client sends malformed bytes, so a bad message is a bug in the protocol.
      checkBound(running.node(), Meter.BAD_MESSAGES_TOTAL, 0);
    }
  }

  @Override
  public String toString() {
    return name();
  }

  private void onProposed(Placement placement, Node node) {
    askedFor.add(placement.shard());
    rebootedWhileCopying.remove(placement.shard());
    String replaced = Objects.requireNonNull(placement.replaced());
    if (!node.isReachable(replaced)) {
      world.cluster.server(replaced).givenUp.add(placement.shard());
    }
  }

  private void onJoined(Placement placement) {
    neverComplete.add(placement.shard());
    givenUp.remove(placement.shard());
    askedFor.remove(placement.shard());
    joinedBy.put(placement.shard(), placement.number());
    world.cluster.onGranted(placement);
  }

  private void checkBound(Node node, Meter meter, long most) {
    long value = node.meter(meter);
    Violation.unless(0 <= value && value <= most, () -> this + " has " + meter + " at " + value);
  }

  /// Connects one incarnation of the node to the simulated network, and handles its failure.
  private final class NodeProcess implements SimHost.Listener, NodeListener {
    private final SimProcess process;

    NodeProcess(SimProcess process) {
      this.process = process;
    }

    Node node() {
      return Objects.requireNonNull(running).node();
    }

    @Override
    public SimProcess process() {
      return process;
    }

    @Override
    public Receiver accept(SimSocket socket) {
      if (!socket.remote().isLaptop) {
        if (world.checksVotes) {
          socket.observe(new VoteTap(durableState(), world.coverage, name()));
        }
        return node().acceptNode(socket);
      }
      socket.observe(
          new MessageTap(world.oracle, world.coverage, name(), node()::members, this::copyOf));
      return node().acceptLaptop(socket);
    }

    private List<byte[]> copyOf(String story) {
      var copy = new ArrayList<byte[]>();
      node()
          .reads()
          .readLocal(
              story,
              result -> {
                if (result instanceof ReadResult.Found(var batches)) {
                  copy.addAll(batches);
                }
              });
      return copy;
    }

    @Override
    public void onSaved(long waitedMillis) {}

    @Override
    public void onFailure(String reason) {
      world.time.note(() -> SimServer.this + " stops: " + reason);
      Violation.unless(
          diskIsStuck || readsHang || Objects.requireNonNull(running).disk().hasFailed(),
          () -> SimServer.this + " gives up on a good disk: " + reason);
      world.coverage.count("disk: a node stops for its disk");
      process.after(
          random.scaled(100, 200_000),
          () -> {
            crash(false);
            if (!diskIsFull && !diskIsCorrupt && !diskIsStuck) {
              start();
            }
          });
    }
  }
}
