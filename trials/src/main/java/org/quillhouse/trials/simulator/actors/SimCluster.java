package org.quillhouse.trials.simulator.actors;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.Triples;
import org.quillhouse.sync.UserRole;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.Founding;
import org.quillhouse.sync.node.env.NodeSettings;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimProcess;

/// The servers, and what Helix and the operator would know of them: who is a member, and where each
/// shard should be.
public final class SimCluster implements Authenticator {
  public static final List<String> RACKS = List.of("a", "b", "c");

  public record Unsettled(int shard, String why) {}

  static final long HEAP_BYTES = 512L << 20;

  public final Shards shards;
  public final SimPlacementStore placementStore;

  /// Users whose tokens are turned down for the time being.
  public final Set<String> revoked = new HashSet<>();

  /// A real node takes an edit only if another rack has answered since it came (R9), so it is left
  /// alone with one only by a cut in the next instant. Scripted scenes, and a quarter of the random
  /// runs, need not hit that instant.
  public boolean loneNodesTakeEdits = true;

  /// If false, nodes take no witnesses (R18), and do not look for missed time (R16).
  public boolean restoresSnapshots = true;

  /// See [NodeSettings#hasAccessLease].
  public boolean hasAccessLease = true;

  private final World world;
  private final long checksumKey;
  private final List<Member> founders;
  private final Map<String, SimServer> servers = new LinkedHashMap<>();

  /// The members that are assigned shards: all but those that are retiring or known to be dead.
  private final List<Member> serving = new ArrayList<>();

  private final List<Placement> firstPlacements;

  /// By shard, all that the placement store has ever granted.
  private final Map<Integer, List<Placement>> granted = new HashMap<>();

  private final Set<Placement> grantedToALostDisk = new HashSet<>();

  private final Map<Integer, Consumer<Placement>> onNextGrant = new HashMap<>();
  private List<Member> members;
  private Triples triples;
  private List<List<Member>> assignments;
  private int revision;
  private SimMachines machines = SimMachines.PLAIN;

  SimCluster(World world) {
    this.world = world;
    shards = world.shape.shards();
    placementStore = new SimPlacementStore(world.time, world.random.fork());
    checksumKey = world.random.nextLong();
    founders =
        IntStream.range(0, world.shape.nodes()).mapToObj(i -> member(i, RACKS.get(i % 3))).toList();
    firstPlacements = Placement.first(shards, founders);
    triples = Triples.of(founders);
    members = founders;
    serving.addAll(founders);
    assignments = new ArrayList<>(triples.homes(shards));
  }

  /// @param marked whether `init` has put the first completion records on the disks
  public void found(boolean marked) {
    found(marked, SimMachines.PLAIN, Map.of());
  }

  /// The same with some [QuietStories] on the disks, if they are marked.
  public void found(boolean marked, SimMachines machines) {
    found(
        marked,
        machines,
        marked ? QuietStories.draw(world.shape, new SeededRandom(checksumKey)) : Map.of());
  }

  private void found(boolean marked, SimMachines machines, Map<String, Edit> quietStories) {
    this.machines = machines;
    for (Member founder : founders) {
      SimServer server = build(founder);
      if (marked) {
        server.durableState().apply(DiskLayout.firstCompletions(founder.name(), shards, founders));
      } else {
        firstPlacements.stream()
            .filter(first -> first.hasHome(founder.name()))
            .forEach(first -> server.foundedIncomplete.add(first.shard()));
      }
    }
    quietStories.forEach((story, edit) -> {
      var entries =
          Backups.entriesOf(shards, story, List.of(Batch.encode(List.of(edit))), checksumKey);
      placementOf(story).names().forEach(home -> server(home).durableState().apply(entries));
      world.oracle.onRestored(story, edit);
    });
    servers().forEach(SimServer::start);
  }

  public SimMachines machines() {
    return machines;
  }

  public SimServer server(String name) {
    return Objects.requireNonNull(servers.get(name), name);
  }

  /// Those that have not left for good.
  public List<SimServer> servers() {
    return servers.values().stream().filter(server -> !server.isGone()).toList();
  }

  List<Member> members() {
    return members;
  }

  boolean isServing(SimServer server) {
    return serving.contains(server.member);
  }

  public List<Member> servingIn(String rack) {
    return serving.stream().filter(member -> member.rack().equals(rack)).toList();
  }

  /// How often the assignment has changed.
  int revision() {
    return revision;
  }

  public List<Member> assignment(int shard) {
    return assignments.get(shard);
  }

  /// The newest placement that any running node knows, or else the first.
  public Placement placementOf(String story) {
    return servers().stream()
        .flatMap(server -> server.node().stream())
        .map(node -> node.placementOf(story))
        .max(Comparator.comparingInt(Placement::number))
        .orElseGet(() -> firstPlacements.get(shards.of(story)));
  }

  public Placement placementOf(int shard) {
    return servers().stream()
        .flatMap(server -> server.node().stream())
        .map(node -> node.shards().get(shard).placement())
        .max(Comparator.comparingInt(Placement::number))
        .orElseThrow();
  }

  /// Whether the newcomer had left for good, or its disk was corrupt, when it was given its slot.
  public boolean wasGrantedToALostDisk(Placement placement) {
    return grantedToALostDisk.contains(placement);
  }

  void onGranted(Placement placement) {
    SimServer newcomer = server(placement.newest().name());
    if (newcomer.isGone() || newcomer.diskIsCorrupt) {
      grantedToALostDisk.add(placement);
    }
    granted.computeIfAbsent(placement.shard(), _ -> new ArrayList<>()).add(placement);
    Consumer<Placement> task = onNextGrant.remove(placement.shard());
    if (task != null) {
      task.accept(placement);
    }
  }

  /// Runs `task` when the placement store next lets a node join the shard, before any node has
  /// heard so.
  public void onNextGrant(int shard, Consumer<Placement> task) {
    onNextGrant.put(shard, task);
  }

  public int highestGranted(int shard) {
    return everyPlacement(shard).mapToInt(Placement::number).max().orElseThrow();
  }

  public boolean hasEverBeenHome(SimServer server, int shard) {
    return everyPlacement(shard).anyMatch(placement -> placement.hasHome(server.name()));
  }

  /// Whether the newest home was a home under an earlier placement, too.
  public boolean hasRejoined(Placement placement) {
    Placement.Home newest = placement.newest();
    return everyPlacement(placement.shard())
        .anyMatch(earlier -> earlier.number() < newest.since() && earlier.hasHome(newest.name()));
  }

  public boolean hasDeadHome(String story) {
    return placementOf(story).names().stream().map(this::server).anyMatch(SimServer::isGone);
  }

  public boolean hasThreeHomesInSync(String story) {
    return placementOf(story).names().stream()
        .map(name -> server(name).node())
        .allMatch(node -> node.isPresent() && node.get().shards().get(shards.of(story)).vouches());
  }

  public SimServer add(String rack) {
    Member member = member(servers.size(), rack);
    members = Stream.concat(members.stream(), Stream.of(member)).toList();
    triples = triples.among(serving).with(member);
    serving.add(member);
    reassign();
    SimServer server = build(member);
    server.start();
    return server;
  }

  /// Moves its shards to others in its rack, of which there must be one.
  public void evacuate(SimServer server) {
    serving.remove(server.member);
    reassign();
  }

  /// Takes a node that has been evacuated off the list of members.
  public void forget(SimServer server) {
    members = members.stream().filter(it -> !it.equals(server.member)).toList();
  }

  public void assign(int shard, Member member) {
    revision++;
    assignments.set(
        shard,
        assignment(shard).stream().map(m -> m.rack().equals(member.rack()) ? member : m).toList());
  }

  /// Why the cluster has not settled, if it has not. It has settled when each shard is stored only
  /// where it is assigned, on three homes that are in sync and agree on the placement.
  public Optional<Unsettled> unsettledReason() {
    var views = new LinkedHashMap<String, List<ShardStatus>>();
    servers()
        .forEach(
            server -> server.node().ifPresent(node -> views.put(server.name(), node.shards())));
    if (views.size() < servers().size()) {
      return Optional.of(new Unsettled(0, "a node is not running"));
    }
    List<ShardStatus> first = views.values().iterator().next();
    for (int shard = 0; shard < shards.count(); shard++) {
      Placement placement = first.get(shard).placement();
      if (revision > 0
          && !assignment(shard).stream().allMatch(member -> placement.hasHome(member.name()))) {
        return Optional.of(new Unsettled(shard, placement + " should be on " + assignment(shard)));
      }
      for (var view : views.entrySet()) {
        ShardStatus status = view.getValue().get(shard);
        boolean home = placement.hasHome(view.getKey());
        if (!status.placement().equals(placement)
            || status.vouches() != home
            || status.stored() != home) {
          return Optional.of(
              new Unsettled(
                  shard, view.getKey() + " has " + status + ", and another " + placement));
        }
      }
    }
    return Optional.empty();
  }

  /// A token is its user's name.
  @Override
  public Verdict check(String token) {
    return revoked.contains(token)
        ? new Authenticator.TurnedDown("revoked")
        : new Authenticator.Pass(token, UserRole.EDITOR, Long.MAX_VALUE);
  }

  @Override
  public boolean learnsFromPeers() {
    return !loneNodesTakeEdits;
  }

  private Stream<Placement> everyPlacement(int shard) {
    return Stream.concat(
        Stream.of(firstPlacements.get(shard)), granted.getOrDefault(shard, List.of()).stream());
  }

  private void reassign() {
    revision++;
    assignments = new ArrayList<>(triples.among(serving).homes(shards));
  }

  private SimServer build(Member member) {
    var server =
        new SimServer(
            world,
            new NodeSettings(
                member,
                shards,
                founders,
                new Founding(Instant.ofEpochMilli(SimProcess.EPOCH_MILLIS)),
                members,
                List.of(ReceiptKey.seeded(0, checksumKey)),
                HEAP_BYTES,
                Map.of(Limit.AUTHORS_PER_STORY, (long) world.shape.authorsPerStory()),
                // Most runs have too few laptops for any batching, so a quarter of them batch
                // sooner.
                checksumKey % 4 == 0 ? 2 : NodeSettings.LARGE_AUDIENCE,
                ClusterIdentity.NONE,
                restoresSnapshots,
                hasAccessLease));
    servers.put(member.name(), server);
    return server;
  }

  private static Member member(int index, String rack) {
    String name = "n" + index + rack;
    return new Member(name, rack, "http://" + name);
  }
}
