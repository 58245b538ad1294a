package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.LaptopMachine;
import org.quillhouse.sync.laptop.LaptopSettings;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.laptop.store.Storage;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Founding;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeListener;
import org.quillhouse.sync.node.env.NodePorts;
import org.quillhouse.sync.node.env.NodeSettings;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimNetwork;
import org.quillhouse.trials.simulator.world.SimProcess;
import org.quillhouse.trials.simulator.world.SimSocket;

/// Nodes and laptops on the simulator's clock and network, with no `Oracle`, which would be too
/// slow for megabytes of stories. Work takes no time here, so a test sees the waits that timers and
/// queues cause, the same on any machine.
final class UncheckedCluster {
  static final Shards SHARDS = new Shards(16);

  final List<Server> servers = new ArrayList<>();

  /// How long each read or write of a node's disk takes.
  int diskMillis = 2;

  /// How much longer a read in bulk takes.
  int bulkReadMillis;

  /// For each server that starts from now on.
  long heapBytes;

  /// The same.
  Map<Limit, Long> limits = Map.of();

  /// For each laptop that starts from now on: its way to the nodes, and the most that an offer
  /// weighs.
  int laptopLatencyMillis = 1;

  int offerWeight = Protocol.OFFER_WEIGHT;

  final Set<String> revoked = new HashSet<>();

  /// Stands for a cut in the instant after a node has had the news that an edit waited for (R9).
  boolean loneNodesTakeEdits;

  /// When a user's token expires, in epoch milliseconds. Others' never do.
  final Map<String, Long> expiries = new HashMap<>();

  /// Whoever is not named here is an editor.
  final Map<String, UserRole> roles = new HashMap<>();

  private final Map<SimSocket, String> accepted = new WeakHashMap<>();
  private @Nullable BiFunction<String, String, SimSocket.Observer> observers;

  final EventQueue time = new EventQueue(null);
  final SeededRandom random;
  final SimNetwork network;
  private final Shards shards;
  private final List<Member> members;
  private final Map<Integer, Long> lastRebuilds = new HashMap<>();

  /// The present cluster's is first.
  private final List<ReceiptKey> receiptKeys = new ArrayList<>(List.of(ReceiptKey.seeded(1, 1)));

  UncheckedCluster(int nodes, long heapBytes) {
    this(nodes, heapBytes, 1);
  }

  UncheckedCluster(int nodes, long heapBytes, long seed) {
    this(nodes, heapBytes, seed, SHARDS);
  }

  UncheckedCluster(int nodes, long heapBytes, long seed, Shards shards) {
    this.shards = shards;
    random = new SeededRandom(seed);
    network = new SimNetwork(time, random.fork());
    Simulation.silenceLogs();
    this.heapBytes = heapBytes;
    members =
        IntStream.range(0, nodes)
            .mapToObj(i -> new Member("n" + i, "rack" + i % 3, "http://n" + i))
            .toList();
    for (Member member : members) {
      var disk = new DurableState();
      disk.apply(DiskLayout.firstCompletions(member.name(), shards, members));
      servers.add(new Server(member, disk));
    }
    pass(2_000);
  }

  void pass(int millis) {
    time.runFor(millis * EventQueue.MILLI);
  }

  /// How long it takes until `isDone`, to the next 10 ms. The test fails after five minutes.
  int millisUntil(BooleanSupplier isDone) {
    int millis = 0;
    for (; !isDone.getAsBoolean(); millis += 10) {
      assertThat(millis).as("the wait for what may never happen").isLessThan(300_000);
      pass(10);
    }
    return millis;
  }

  /// Kills the server, and starts it again with an empty disk.
  Server wipe(Server server) {
    return restart(server, new DurableState());
  }

  /// Kills the server, and starts it again with its disk.
  Server restart(Server server) {
    return restart(server, server.disk);
  }

  Server restart(Server server, DurableState disk) {
    server.process.end();
    server.host.onDeath(false);
    var fresh = new Server(server.member, disk);
    servers.set(servers.indexOf(server), fresh);
    return fresh;
  }

  /// What a backup would hold of the story.
  List<byte[]> savedBatches(String story) {
    var answers = new ArrayList<ReadResult<List<byte[]>>>();
    servers.getFirst().node.read(story, answers::add);
    millisUntil(() -> !answers.isEmpty());
    pass(10);
    return switch (answers.getFirst()) {
      case ReadResult.Found(var batches) -> batches;
      case ReadResult.NoSuchStory<?> _ -> List.of();
      case ReadResult.NotNow<?> _ -> savedBatches(story);
    };
  }

  /// Kills every server, and starts a new cluster of the same desk that has only these batches.
  void restore(String story, List<byte[]> batches, boolean hasEarlierKeys) {
    restore(Map.of(story, batches), hasEarlierKeys);
  }

  /// The same for the batches of several stories.
  void restore(Map<String, List<byte[]>> stories, boolean hasEarlierKeys) {
    lastRebuilds.clear();
    var key = ReceiptKey.seeded(receiptKeys.getFirst().issuer() + 1, random.nextLong());
    if (!hasEarlierKeys) {
      receiptKeys.clear();
    }
    receiptKeys.addFirst(key);
    rollBack(stories);
  }

  /// As after `cluster recover`, if the surviving disks have only these stories' batches.
  void rebuild(Map<String, List<byte[]>> stories) {
    stories.keySet().forEach(it -> lastRebuilds.merge(shards.of(it), 1L, Long::sum));
    rollBack(stories);
  }

  /// Every disk goes back to having only `batches`, and no node notices.
  void rollBack(String story, List<byte[]> batches) {
    rollBack(Map.of(story, batches));
  }

  private void rollBack(Map<String, List<byte[]>> stories) {
    ReceiptKey key = receiptKeys.getFirst();
    for (Server server : List.copyOf(servers)) {
      var disk = new DurableState();
      disk.apply(DiskLayout.firstCompletions(server.member.name(), shards, members));
      stories.forEach((story, batches) -> {
        if (!batches.isEmpty() && server.isHomeOf(story)) {
          disk.apply(Backups.entriesOf(shards, story, batches, key.checksumKey()));
        }
      });
      restart(server, disk);
    }
  }

  /// Cuts the server off from the others, but not from laptops.
  ///
  /// @return what mends the cut
  Runnable cutOff(Server server) {
    List<SimHost> alone = List.of(server.host);
    List<SimHost> others = servers.stream().filter(it -> it != server).map(it -> it.host).toList();
    var cuts = List.of(new SimNetwork.Cut(alone, others), new SimNetwork.Cut(others, alone));
    cuts.forEach(network::cut);
    return () -> cuts.forEach(network::mend);
  }

  /// Holds up what `from` sends to `to`, and returns what mends that.
  Runnable mute(Server from, Server to) {
    var cut = new SimNetwork.Cut(List.of(from.host), List.of(to.host));
    network.cut(cut);
    return () -> network.mend(cut);
  }

  /// Gives each connection, open now or later, an observer for the names of its caller and its
  /// node.
  void observe(BiFunction<String, String, SimSocket.Observer> each) {
    observers = each;
    accepted.forEach((socket, node) -> socket.observe(each.apply(socket.remote().name, node)));
  }

  void delayBetweenServers(int millis) {
    network.delayBetweenServers(millis);
  }

  /// A laptop that knows `server` first.
  ///
  /// @param only whether it may use no other
  Laptop laptop(String user, Server server, boolean only) {
    return new Laptop(user, server, only);
  }

  /// A laptop that stands for `server`'s own code, which lands a script's write.
  Laptop script(String user, Server server) {
    Laptop script = laptop(user, server, true);
    script.host.isPartOfNode = true;
    return script;
  }

  final class Laptop implements LaptopListener {
    final LaptopMachine machine;
    final SimHost host;
    final List<String> refusals = new ArrayList<>();
    final List<String> delays = new ArrayList<>();
    final Map<String, String> lastRefusals = new HashMap<>();
    final Set<String> savedStories = new HashSet<>();

    /// The nodes that have carried its stories, in order.
    final List<String> links = new ArrayList<>();

    private Laptop(String user, Server server, boolean only) {
      host = new SimHost(user, true, 1_000 * laptopLatencyMillis, 50_000);
      var process = new SimProcess(host, time, random);
      var urls = List.of(server.member.url());
      var settings = new LaptopSettings(user, user, urls, only, false, 1 << 30, offerWeight);
      machine =
          new LaptopMachine(
              settings, process, random.fork(), network.networkOf(process), new NoStorage(), this);
      machine.start(() -> {}, UncheckedCluster::fail);
      pass(1);
    }

    OpenStory open(String story) {
      var opened = new ArrayList<OpenStory>();
      machine.open(story, opened::add, UncheckedCluster::fail);
      millisUntil(() -> !opened.isEmpty());
      return opened.getFirst();
    }

    @Override
    public void onSaved(String story, long edit) {
      savedStories.add(story);
    }

    @Override
    public void onRefused(String story, boolean retryable, String reason) {
      refusals.add(reason);
      lastRefusals.put(story, reason);
    }

    @Override
    public void onDelayed(String story, String reason) {
      delays.add(reason);
    }

    @Override
    public void onLink(@Nullable String node) {
      if (node != null) {
        links.add(node);
      }
    }
  }

  final class Server implements SimHost.Listener, NodeListener, Disk {
    final Member member;
    final Node node;
    int diskReads;
    boolean isYielding;
    int largestValueWritten;
    private long stalledUntilMillis;
    final SimHost host;
    private final SimProcess process;
    final DurableState disk;

    private Server(Member member, DurableState disk) {
      this.member = member;
      this.disk = disk;
      host = new SimHost(member.name(), false, 100, 100_000);
      network.add(member.url(), host);
      process = new SimProcess(host, time, random);
      node =
          new Node(
              new NodeSettings(
                  member,
                  shards,
                  members,
                  new Founding(Instant.ofEpochMilli(SimProcess.EPOCH_MILLIS)),
                  members,
                  List.copyOf(receiptKeys),
                  heapBytes,
                  limits,
                  NodeSettings.LARGE_AUDIENCE,
                  new ClusterIdentity(receiptKeys.getFirst().issuer(), 1),
                  true,
                  /* hasAccessLease= */ true),
              new NodePorts(
                  process,
                  random.fork(),
                  this,
                  network.networkOf(process),
                  new NameIsTheToken(process),
                  (_, _, _) -> {},
                  this));
      host.listener = this;
      node.setLastRebuilds(lastRebuilds);
      node.start();
    }

    /// From now on the node's thread is taken up for this long by each edit that it saves.
    void chargeForEachEdit(int micros) {
      chargeForEach(Meter.EDITS_SAVED_TOTAL, micros);
    }

    /// The same for each thing that `meter` counts.
    void chargeForEach(Meter meter, int micros) {
      long before = node.meter(meter);
      process.after(
          100,
          () -> {
            long workMicros = micros * (node.meter(meter) - before);
            chargeForEach(meter, micros);
            if (workMicros > 0) {
              process.pause();
              time.after(workMicros, process::resume);
            }
          });
    }

    void stallWritesFor(int millis) {
      stalledUntilMillis = process.nowMillis() + millis;
    }

    /// Whether it is still paying for edits that it has saved.
    boolean isWorking() {
      return !process.isRunning();
    }

    boolean isHomeOf(String story) {
      return node.placementOf(story).hasHome(member.name());
    }

    @Override
    public SimProcess process() {
      return process;
    }

    @Override
    public Receiver accept(SimSocket socket) {
      if (observers == null) {
        accepted.put(socket, member.name());
      } else {
        socket.observe(observers.apply(socket.remote().name, member.name()));
      }
      return socket.remote().isLaptop ? node.acceptLaptop(socket) : node.acceptNode(socket);
    }

    @Override
    public void write(List<Change> changes, Runnable whenDurable) {
      for (Change change : changes) {
        if (change instanceof Put put) {
          largestValueWritten = Math.max(largestValueWritten, put.value().length);
        }
      }
      disk.apply(changes);
      process.schedule(Math.max(diskMillis, stalledUntilMillis - process.nowMillis()), whenDurable);
    }

    @Override
    public <T> void read(Function<View, T> work, Consumer<T> then) {
      diskReads++;
      process.schedule(diskMillis, () -> then.accept(work.apply(disk)));
    }

    @Override
    public <T> void readInBulk(Function<View, T> work, Consumer<T> then) {
      T result = work.apply(disk);
      process.schedule(diskMillis + bulkReadMillis, () -> then.accept(result));
    }

    @Override
    public void onSaved(long waitedMillis) {}

    @Override
    public void onYielding(boolean yielding) {
      isYielding = yielding;
    }

    @Override
    public void onFailure(String reason) {
      throw new AssertionError(reason);
    }
  }

  private final class NameIsTheToken implements Authenticator {
    private final SimProcess process;

    NameIsTheToken(SimProcess process) {
      this.process = process;
    }

    @Override
    public Verdict check(String user) {
      long expiry = expiries.getOrDefault(user, Long.MAX_VALUE);
      if (process.epochMillis() >= expiry) {
        return new TurnedDown("expired");
      }
      return revoked.contains(user)
          ? new TurnedDown("revoked")
          : new Pass(user, roles.getOrDefault(user, UserRole.EDITOR), expiry);
    }

    @Override
    public boolean learnsFromPeers() {
      return !loneNodesTakeEdits;
    }
  }

  private static void fail(RuntimeException failure) {
    throw failure;
  }

  /// These laptops never restart, and never reopen a story that they have closed.
  private final class NoStorage implements Storage {
    @Override
    public void list(Consumer<List<String>> done) {
      time.after(0, () -> done.accept(List.of()));
    }

    @Override
    public void read(String file, Consumer<byte[]> done) {
      time.after(0, () -> done.accept(new byte[0]));
    }

    @Override
    public void write(String file, int offset, byte[] bytes) {}

    @Override
    public void sync(String file, Runnable done) {
      time.after(0, done);
    }

    @Override
    public void rename(String from, String to) {}

    @Override
    public void delete(String file) {}
  }
}
