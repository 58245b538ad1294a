package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.ReadResult;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.actors.SimCluster;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.SimUser;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.Violation;

/// The checks that run once every fault is healed and nobody types: convergence within five
/// seconds, shards in their places, and every story readable.
final class FinalChecks {
  private static final long CONVERGE_MICROS = 5 * EventQueue.SECOND;
  private static final long MOVE_MICROS = 60 * EventQueue.SECOND;

  /// A laptop that vanished is hung up on after two minutes, and its stories then linger a little.
  private static final long IDLE_MICROS = 150 * EventQueue.SECOND;

  private static final List<Meter> IDLE_METERS =
      List.of(
          Meter.LAPTOPS,
          Meter.STORIES_LOADED,
          Meter.HELD_BYTES,
          Meter.UNSAVED_BYTES,
          Meter.UNWRITTEN_BYTES,
          Meter.READS_WAITING,
          Meter.REPAIRS_WAITING);

  private final World world;
  private final EventQueue time;
  private final SimCluster cluster;
  private final SeededRandom random;
  private final List<SimUser> users;
  private final DiskLosses losses;

  FinalChecks(World world, List<SimUser> users, DiskLosses losses) {
    this.losses = losses;
    this.world = world;
    this.users = users;
    time = world.time;
    cluster = world.cluster;
    random = world.random.fork();
  }

  /// Five seconds from now, with nobody reading or typing, every copy is the same and complete.
  void allCopiesMatch() {
    var numbers = new HashMap<String, Integer>();
    do {
      world
          .oracle
          .stories()
          .forEach(story -> numbers.put(story, cluster.placementOf(story).number()));
      time.runFor(CONVERGE_MICROS);
    } while (losses.callOperatorIfNeeded());
    time.note(() -> "FIVE SECONDS HAVE PASSED");
    for (SimUser person : present()) {
      Violation.unless(
          !person.awaitsSaving(), () -> person.host + " has unsaved edits after five seconds");
    }
    var copies = new LinkedHashMap<String, Map<String, Version>>();
    world
        .oracle
        .stories()
        .forEach(story -> copies.put(story, copiesOf(story, numbers.getOrDefault(story, 0))));
    copies.forEach((story, versions) -> {
      Violation.unless(
          Set.copyOf(versions.values()).size() == 1,
          () -> "after five seconds the copies of " + story + " differ: " + differences(versions));
      Version published = Version.of(world.oracle.reference(story).published);
      Violation.unless(
          versions.values().iterator().next().covers(published),
          () -> "saved edits of " + story + " are lost: " + versions + " of " + published);
    });
  }

  /// Each shard gets to where it is assigned, with three homes in sync, and is deleted elsewhere.
  void shardsSettle() {
    do {
      time.runUntil(() -> cluster.unsettledReason().isEmpty(), MOVE_MICROS);
    } while (losses.callOperatorIfNeeded());
    cluster
        .unsettledReason()
        .ifPresent(unsettledReason -> {
          throw new Violation("the shards do not settle: " + unsettledReason);
        });
    world.oracle.onAllRecovered();
  }

  /// Stories that were closed have had their edits sent too, and everything opens and reads.
  void everythingOpens() {
    var before = new HashMap<String, Version>();
    world
        .oracle
        .stories()
        .forEach(story -> before.put(story, ask(random.pick(cluster.servers()), story)));
    present().forEach(SimUser::openAll);
    boolean opened =
        time.runUntil(() -> present().stream().allMatch(SimUser::hasCaughtUp), CONVERGE_MICROS);
    Violation.unless(opened, () -> "a laptop cannot catch up with a healthy cluster");
    for (SimUser person : present()) {
      for (OpenStory story : person.openStories()) {
        person.check(story);
        Version version = story.replica().history().version();
        Version had = Objects.requireNonNull(before.get(story.id()));
        Violation.unless(
            version.equals(had),
            () ->
                person.host
                    + " has "
                    + version
                    + " of "
                    + story.id()
                    + ", and the cluster had "
                    + had);
      }
    }
    if (world.shape.hasEquivocators()) {
      allCopiesMatch();
    }
  }

  /// With everyone gone, nothing stays in memory, and only homes have a story on disk.
  void nodesFallIdle() {
    world.coverage.count("checked: nodes fall idle");
    time.runUntil(() -> busyMeters().isEmpty(), IDLE_MICROS);
    Violation.unless(busyMeters().isEmpty(), () -> "idle nodes still have " + busyMeters());
    for (String story : world.oracle.stories()) {
      for (SimServer server : cluster.servers()) {
        Violation.unless(
            cluster.placementOf(story).hasHome(server.name()) || onDisk(server, story).isEmpty(),
            () -> server + " keeps " + story + " without being its home");
      }
    }
  }

  /// With two of a story's disks wiped, reads are refused until an operator runs `cluster recover`.
  /// After that the story has all that the third disk had.
  void twoLostDisksNeedTheOperator() {
    world.coverage.count("checked: two lost disks");
    String story = random.pick(world.shape.stories());
    var homes = new ArrayList<>(cluster.placementOf(story).names());
    Collections.shuffle(homes, random);
    Version whole = onDisk(cluster.server(homes.getFirst()), story);
    if (whole.isEmpty()) {
      return;
    }
    world.oracle.onTwoDisksLost();
    homes.forEach(home -> cluster.server(home).crash(false));
    for (String home : homes.subList(1, homes.size())) {
      cluster.server(home).replaceDisk(new DurableState());
      cluster.server(home).start();
    }
    time.after(random.scaled(1, 4_000) * EventQueue.MILLI, cluster.server(homes.getFirst())::start);
    for (int i = 0; i < 8; i++) {
      time.runFor(500 * EventQueue.MILLI);
      random
          .pick(cluster.servers())
          .read(
              story,
              result ->
                  Violation.unless(
                      result instanceof ReadResult.NotNow,
                      () -> "with two disks lost, a read gives " + result));
    }
    time.runFor(3 * EventQueue.SECOND);
    for (SimServer server : cluster.servers()) {
      server
          .node()
          .ifPresent(node -> IntStream.range(0, cluster.shards.count()).forEach(node::recover));
    }
    shardsSettle();
    Violation.unless(
        ask(random.pick(cluster.servers()), story).covers(whole),
        () -> story + " is not whole after recovery");
  }

  /// A home that joined after the healing may still be copying, and a former one is left to go
  /// stale.
  private Map<String, Version> copiesOf(String story, int placementWhenHealed) {
    var versions = new LinkedHashMap<String, Version>();
    Placement placement = cluster.placementOf(story);
    for (SimServer server : cluster.servers()) {
      Node node = server.node().orElseThrow(() -> new Violation(server + " is not running"));
      ShardStatus shard = node.shards().get(placement.shard());
      int since = placement.since(server.name());
      if (since > 0 && (since <= placementWhenHealed || shard.fit())) {
        versions.put(server + "'s disk", onDisk(server, story));
      }
      boolean changing = placement.number() > placementWhenHealed && !shard.fit();
      if (!changing && (since > 0 || !shard.stored())) {
        // Only a copy in memory is given at once.
        node.readLocal(
            story,
            result -> {
              if (result instanceof ReadResult.Found(var batches)) {
                versions.put(server + "'s memory", Replica.load(batches).history().version());
              }
            });
      }
    }
    for (SimUser person : present()) {
      for (OpenStory open : person.openStories()) {
        if (open.id().equals(story)) {
          person.check(open);
          versions.put(person.host.name, open.replica().history().version());
        }
      }
    }
    return versions;
  }

  /// For each author on whom the copies disagree, who has how much.
  private static List<String> differences(Map<String, Version> versions) {
    var differences = new ArrayList<String>();
    for (Author author :
        versions.values().stream().reduce(Version.EMPTY, Version::union).counts().keySet()) {
      var byCount = new TreeMap<Integer, List<String>>();
      versions.forEach((copy, version) ->
          byCount.computeIfAbsent(version.count(author), _ -> new ArrayList<>()).add(copy));
      if (byCount.size() > 1) {
        differences.add(author + " " + byCount);
      }
    }
    return differences;
  }

  private Version ask(SimServer server, String story) {
    var answers = new ArrayList<ReadResult<List<byte[]>>>();
    server.read(story, answers::add);
    time.runUntil(() -> !answers.isEmpty(), CONVERGE_MICROS);
    Violation.unless(
        answers.size() == 1 && !(answers.getFirst() instanceof ReadResult.NotNow),
        () -> server + " of a healthy cluster answers a read of " + story + " with " + answers);
    return answers.getFirst() instanceof ReadResult.Found(var batches)
        ? Replica.load(batches).history().version()
        : Version.EMPTY;
  }

  private Version onDisk(SimServer server, String story) {
    return server.durableState().contentsOf(DiskLayout.storyPrefix(story)).version();
  }

  private List<String> busyMeters() {
    var busy = new ArrayList<String>();
    for (SimServer server : cluster.servers()) {
      Node node = server.node().orElseThrow();
      IDLE_METERS.stream()
          .filter(meter -> node.meter(meter) != 0)
          .findFirst()
          .ifPresent(meter -> busy.add(server + " " + meter + " " + node.meter(meter)));
    }
    return busy;
  }

  private List<SimUser> present() {
    return users.stream().filter(person -> !person.isGone()).toList();
  }
}
