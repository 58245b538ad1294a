package org.quillhouse.trials.simulator;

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
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Charter;
import org.quillhouse.sync.node.Doorman;
import org.quillhouse.sync.node.Layout;
import org.quillhouse.sync.node.ShardStatus;
import org.quillhouse.sync.quota.Limit;

/// The servers, and what Helix and the operator would know of them: who is a member, and where each
/// shard should be.
final class Cluster {
  static final List<String> RACKS = List.of("a", "b", "c");

  final Registry registry;

  /// Users whose tokens are turned down for the time being.
  final Set<String> revoked = new HashSet<>();

  private final World world;
  private final long checksumKey;
  private final List<Member> founders;
  private final Map<String, Server> servers = new LinkedHashMap<>();

  /// The members that are given shards. One that is retiring or known to be dead is not.
  private final List<Member> serving = new ArrayList<>();

  private final Map<Integer, List<Member>> assignments = new HashMap<>();
  private final List<Placement> firstPlacements;

  /// By shard, all that the register has ever granted.
  private final Map<Integer, List<Placement>> granted = new HashMap<>();

  private final Map<Integer, Consumer<Placement>> onNextGrant = new HashMap<>();
  private List<Member> members;
  private int revision;

  Cluster(World world) {
    this.world = world;
    registry = new Registry(world.time, world.dice.fork());
    checksumKey = world.dice.nextLong();
    founders =
        IntStream.range(0, world.mix.nodes()).mapToObj(i -> member(i, RACKS.get(i % 3))).toList();
    firstPlacements = Placement.first(founders);
    members = founders;
    serving.addAll(founders);
  }

  /// @param marked whether `init` has put the first marks on the disks
  void found(boolean marked) {
    for (Member founder : founders) {
      Server server = build(founder);
      if (marked) {
        server.platter().apply(Layout.firstMarks(founder.name(), founders));
      }
    }
    servers().forEach(Server::start);
  }

  Server server(String name) {
    return Objects.requireNonNull(servers.get(name), name);
  }

  /// Those that have not left for good.
  List<Server> servers() {
    return servers.values().stream().filter(server -> !server.isGone()).toList();
  }

  List<Member> members() {
    return members;
  }

  boolean isServing(Server server) {
    return serving.contains(server.member);
  }

  List<Member> servingIn(String rack) {
    return serving.stream().filter(member -> member.rack().equals(rack)).toList();
  }

  /// How often the assignment has changed.
  int revision() {
    return revision;
  }

  List<Member> assignment(int shard) {
    return assignments.computeIfAbsent(shard, _ -> Placement.preferred(shard, serving));
  }

  /// The newest placement that any running node knows, or else the first.
  Placement placementOf(String story) {
    return servers().stream()
        .flatMap(server -> server.node().stream())
        .map(node -> node.placementOf(story))
        .max(Comparator.comparingInt(Placement::number))
        .orElseGet(() -> firstPlacements.get(Shards.of(story)));
  }

  void onGranted(Placement placement) {
    granted.computeIfAbsent(placement.shard(), _ -> new ArrayList<>()).add(placement);
    Consumer<Placement> task = onNextGrant.remove(placement.shard());
    if (task != null) {
      task.accept(placement);
    }
  }

  /// Runs `task` when the register next lets a node join the shard, before any node has heard so.
  void onNextGrant(int shard, Consumer<Placement> task) {
    onNextGrant.put(shard, task);
  }

  int highestGranted(int shard) {
    return everyPlacement(shard).mapToInt(Placement::number).max().orElseThrow();
  }

  boolean hasEverBeenHome(Server server, int shard) {
    return everyPlacement(shard).anyMatch(placement -> placement.hasHome(server.name()));
  }

  boolean hasDeadHome(String story) {
    return placementOf(story).names().stream().map(this::server).anyMatch(Server::isGone);
  }

  boolean hasThreeVouchingHomes(String story) {
    return placementOf(story).names().stream()
        .map(name -> server(name).node())
        .allMatch(node -> node.isPresent() && node.get().shards().get(Shards.of(story)).vouches());
  }

  Server add(String rack) {
    Member member = member(servers.size(), rack);
    members = Stream.concat(members.stream(), Stream.of(member)).toList();
    serving.add(member);
    reassign();
    Server server = build(member);
    server.start();
    return server;
  }

  /// Moves its shards to others in its rack, of which there must be one.
  void evacuate(Server server) {
    serving.remove(server.member);
    reassign();
  }

  void assign(int shard, Member member) {
    revision++;
    assignments.put(
        shard,
        assignment(shard).stream().map(m -> m.rack().equals(member.rack()) ? member : m).toList());
  }

  /// What keeps the shards from being where they should be, with three homes that agree and vouch.
  Optional<String> unrest() {
    var views = new LinkedHashMap<String, List<ShardStatus>>();
    servers()
        .forEach(
            server -> server.node().ifPresent(node -> views.put(server.name(), node.shards())));
    if (views.size() < servers().size()) {
      return Optional.of("a node is not running");
    }
    List<ShardStatus> first = views.values().iterator().next();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      Placement placement = first.get(shard).placement();
      if (revision > 0
          && !assignment(shard).stream().allMatch(member -> placement.hasHome(member.name()))) {
        return Optional.of(placement + " should be on " + assignment(shard));
      }
      for (var view : views.entrySet()) {
        ShardStatus status = view.getValue().get(shard);
        boolean home = placement.hasHome(view.getKey());
        if (!status.placement().equals(placement)
            || status.vouches() != home
            || status.stored() != home) {
          return Optional.of(view.getKey() + " has " + status + ", and another " + placement);
        }
      }
    }
    return Optional.empty();
  }

  /// A token is its user's name.
  Doorman.Verdict checkToken(String token) {
    return revoked.contains(token)
        ? new Doorman.TurnedDown("revoked")
        : new Doorman.Pass(token, Role.EDITOR, Long.MAX_VALUE);
  }

  private Stream<Placement> everyPlacement(int shard) {
    return Stream.concat(
        Stream.of(firstPlacements.get(shard)), granted.getOrDefault(shard, List.of()).stream());
  }

  private void reassign() {
    revision++;
    assignments.clear();
  }

  private Server build(Member member) {
    var server =
        new Server(
            world,
            new Charter(
                member,
                founders,
                members,
                checksumKey,
                512L << 20,
                Map.of(Limit.AUTHORS_PER_STORY, (long) world.mix.authorsPerStory())));
    servers.put(member.name(), server);
    return server;
  }

  private static Member member(int index, String rack) {
    String name = "n" + index + rack;
    return new Member(name, rack, "http://" + name);
  }
}
