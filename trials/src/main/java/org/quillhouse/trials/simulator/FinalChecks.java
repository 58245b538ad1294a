package org.quillhouse.trials.simulator;

import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.ShardStatus;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.actors.SimCluster;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.SimUser;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimNetwork;
import org.quillhouse.trials.simulator.world.Violation;

/// The checks that run once every fault is healed and nobody types: convergence within five
/// seconds, shards in their places, and every story readable.
final class FinalChecks {
  private static final long CONVERGE_MICROS = 5 * EventQueue.SECOND;
  private static final long MOVE_MICROS = 60 * EventQueue.SECOND;

  /// A witness that nobody can replace is given up after 5 s, and a node looks twice a second.
  private static final long NEW_WITNESS_MICROS = 6 * EventQueue.SECOND;

  /// Trusting one folder may be what shows that the next command is needed.
  private static final int MOST_CALLS = 5;

  private static final long LOOK_MICROS = 10 * EventQueue.SECOND;

  /// Before the five seconds are up, so that no clone starts to rebase just as copies are compared.
  private static final long CLONE_WAIT_MICROS = 3 * EventQueue.SECOND;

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
  private final Operator operator;

  /// The stories that had a dead home when all else was healed.
  private final List<String> lackedAHome = new ArrayList<>();

  /// The clones that are kept offline until their story has three homes.
  private final List<ClonedLaptop> waiting = new ArrayList<>();

  FinalChecks(World world, List<SimUser> users, DiskLosses losses) {
    operator = new Operator(world, losses);
    this.world = world;
    this.users = users;
    time = world.time;
    cluster = world.cluster;
    random = world.random.fork();
  }

  /// Keeps one rack cut off when all else has been healed. After five seconds, each story whose
  /// other two homes are complete and not in doubt (R16) must answer a read.
  void twoRacksAnswer() {
    String rack = random.pick(SimCluster.RACKS);
    var hosts =
        cluster.servers().stream()
            .collect(
                partitioningBy(
                    it -> it.member.rack().equals(rack), mapping(it -> it.host, toList())));
    List<SimHost> inside = Objects.requireNonNull(hosts.get(true));
    List<SimHost> outside = Objects.requireNonNull(hosts.get(false));
    var cuts = List.of(new SimNetwork.Cut(inside, outside), new SimNetwork.Cut(outside, inside));
    if (cluster.servers().stream().anyMatch(it -> wouldLoseBothWitnesses(it, rack))) {
      // Open bug: `DeadWitnessTest`. The cut comes once a dead witness must have been replaced.
      world.coverage.count("open bug: a rack is cut off just after a witness died");
      time.runFor(NEW_WITNESS_MICROS);
    }
    time.note(() -> "RACK " + rack + " STAYS CUT OFF");
    cuts.forEach(world.network::cut);
    time.runFor(CONVERGE_MICROS);
    for (String story : world.oracle.stories()) {
      Placement placement = cluster.placementOf(story);
      List<SimServer> sound =
          placement.names().stream()
              .map(cluster::server)
              .filter(home -> outside.contains(home.host) && isSound(home, placement))
              .toList();
      if (sound.size() == 2 && sound.stream().noneMatch(this::hasOnlyDeadWitnesses)) {
        world.coverage.count("checked: two racks answer without the third");
        ask(random.pick(sound), story);
      }
    }
    cuts.forEach(world.network::mend);
  }

  private boolean wouldLoseBothWitnesses(SimServer server, String rack) {
    return !server.member.rack().equals(rack)
        && world.oracle.stories().stream()
            .anyMatch(story -> cluster.placementOf(story).hasHome(server.name()))
        && lacksWitnessesWithout(server, it -> it.isGone() || it.member.rack().equals(rack));
  }

  /// Such a node needs all three homes, or the [Operator].
  private boolean hasOnlyDeadWitnesses(SimServer server) {
    return lacksWitnessesWithout(server, SimServer::isGone);
  }

  private boolean lacksWitnessesWithout(SimServer server, Predicate<SimServer> isOut) {
    return server.witnessLists().stream()
        .anyMatch(list -> list.isLostWithout(name -> isOut.test(cluster.server(name))));
  }

  private static boolean isSound(SimServer home, Placement placement) {
    return home.node()
        .map(node -> node.shards().get(placement.shard()))
        .filter(it -> it.placement().equals(placement) && it.fit() && !it.copied())
        .isPresent();
  }

  /// The copies match, and the shards get to their places.
  void clusterSettles() {
    world.oracle.stories().stream().filter(cluster::hasDeadHome).forEach(lackedAHome::add);
    allCopiesMatch();
    shardsSettle();
    if (!lackedAHome.isEmpty()) {
      // The first comparison left out a new home that was still copying.
      waiting.forEach(ClonedLaptop::online);
      waiting.clear();
      lackedAHome.clear();
      allCopiesMatch();
      shardsSettle();
    }
    for (String story : world.oracle.stories()) {
      for (String home : cluster.placementOf(story).names()) {
        world.oracle.checkContents(story, cluster.server(home).durableState(), home + "'s disk");
      }
    }
  }

  /// Five seconds from now, with nobody reading or typing, every copy is the same and complete.
  /// Only for a shard that needs the [Operator] do the five seconds count from its command.
  private void allCopiesMatch() {
    List<String> due = world.oracle.stories();
    for (int calls = 0; !due.isEmpty(); calls++) {
      Violation.unless(calls <= MOST_CALLS, () -> "the operator's commands do not help");
      var numbers = new HashMap<String, Integer>();
      due.forEach(story -> numbers.put(story, cluster.placementOf(story).number()));
      time.after(CLONE_WAIT_MICROS, this::holdBackClonesInDispute);
      time.runFor(CONVERGE_MICROS);
      time.note(() -> "FIVE SECONDS HAVE PASSED");
      var failures = new LinkedHashMap<String, Violation>();
      for (String story : due) {
        try {
          checkCopies(story, numbers.getOrDefault(story, 0));
        } catch (Violation failure) {
          failures.put(
              story,
              new Violation(
                  failure.getMessage() + "; " + operator.describe(cluster.shards.of(story))));
        }
      }
      BitSet helped;
      try {
        helped = operator.attend();
      } catch (Operator.BeyondRepair end) {
        throwUnlessHelped(failures, end.shards);
        throw end;
      }
      throwUnlessHelped(failures, helped);
      due = due.stream().filter(story -> helped.get(cluster.shards.of(story))).toList();
    }
  }

  private void throwUnlessHelped(Map<String, Violation> failures, BitSet helped) {
    failures.forEach((story, failure) -> {
      if (!helped.get(cluster.shards.of(story))) {
        throw failure;
      }
    });
  }

  /// Open bug: `StalledShardTest.clonesInDisputeAreSavedWhileOneHomeIsDown`. Only three homes can
  /// tell a clone that its steps will never be saved (R8). So for one whose ids are in dispute, the
  /// fault is over only when its story's dead home has been replaced.
  private void holdBackClonesInDispute() {
    for (ClonedLaptop clone : world.clones) {
      if (!waiting.contains(clone)
          && lackedAHome.contains(clone.storyId())
          && clone.isInDispute()
          && !cluster.hasThreeHomesInSync(clone.storyId())) {
        world.coverage.count("waited: a clone in dispute, for a third home");
        clone.offline();
        waiting.add(clone);
      }
    }
  }

  private void checkCopies(String story, int placementWhenHealed) {
    for (SimUser person : present()) {
      Violation.unless(
          !person.awaitsSaving(story),
          () -> person.host + " has unsaved edits of " + story + " after five seconds");
    }
    Map<String, Version> versions = copiesOf(story, placementWhenHealed);
    Violation.unless(
        Set.copyOf(versions.values()).size() == 1,
        () -> "after five seconds the copies of " + story + " differ: " + differences(versions));
    Version published = Version.of(world.oracle.reference(story).published);
    Violation.unless(
        versions.values().iterator().next().covers(published),
        () -> "saved edits of " + story + " are lost: " + versions + " of " + published);
    world.clones.stream()
        .filter(clone -> clone.storyId().equals(story) && !waiting.contains(clone))
        .forEach(ClonedLaptop::checkSettled);
  }

  /// Founders without completion records need no operator if nothing goes wrong (R11).
  void foundersSettle() {
    Violation.unless(
        time.runUntil(() -> cluster.unsettledReason().isEmpty(), MOVE_MICROS),
        () -> "with no fault, the founders do not settle: " + cluster.unsettledReason());
    world.oracle.onAllRecovered();
  }

  /// Each shard gets to where it is assigned, with three homes in sync, and is deleted elsewhere.
  void shardsSettle() {
    long endMicros = time.nowMicros() + MOVE_MICROS;
    for (int calls = 0; !time.runUntil(() -> cluster.unsettledReason().isEmpty(), LOOK_MICROS); ) {
      if (calls < MOST_CALLS && !operator.attend().isEmpty()) {
        calls++;
        endMicros = time.nowMicros() + MOVE_MICROS;
      } else if (time.nowMicros() >= endMicros) {
        cluster
            .unsettledReason()
            .ifPresent(reason -> {
              throw new Violation(
                  "the shards do not settle: "
                      + reason.why()
                      + "; "
                      + operator.describe(reason.shard()));
            });
      }
    }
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

  /// Every machine of a healthy cluster reboots, and one home of a story stays down. If each rack
  /// has two nodes, the other two homes must answer after five seconds (R18).
  void aPowerCutMayCostOneMachine() {
    String story = random.pick(world.shape.stories());
    var homes = new ArrayList<>(cluster.placementOf(story).names());
    SimServer dead = cluster.server(homes.remove(random.nextInt(homes.size())));
    if (!SimCluster.RACKS.stream().allMatch(this::hasTwoNodes)) {
      return;
    }
    world.coverage.count("checked: a power cut may cost one machine");
    time.runFor(CONVERGE_MICROS);
    time.note(() -> "THE POWER IS CUT, AND " + dead + " STAYS DOWN");
    cluster.servers().forEach(server -> server.crash(true));
    cluster.servers().forEach(server -> server.durableState().markedAsRebooted());
    cluster.servers().stream().filter(server -> server != dead).forEach(SimServer::start);
    time.runFor(CONVERGE_MICROS);
    ask(cluster.server(random.pick(homes)), story);
    dead.start();
    shardsSettle();
  }

  private boolean hasTwoNodes(String rack) {
    return cluster.servers().stream().filter(it -> it.member.rack().equals(rack)).count() >= 2;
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
          .ifPresent(node ->
              IntStream.range(0, cluster.shards.count())
                  .forEach(shard -> node.recover(shard, List.of())));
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
        node.reads()
            .readLocal(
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
        () ->
            server
                + " of a healthy cluster answers a read of "
                + story
                + " with "
                + answers
                + "; "
                + operator.describe(cluster.shards.of(story)));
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
