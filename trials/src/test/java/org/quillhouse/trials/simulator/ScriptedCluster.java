package org.quillhouse.trials.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.FormerHomes;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.protocol.NewcomerStage;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.oracle.ReferenceText;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimNetwork;

/// A small cluster in which nothing goes wrong by chance, for a test that stages its own faults.
/// The `Oracle` watches as in any run, and throws at the first wrong answer.
final class ScriptedCluster {
  static final String STORY = "verdict";
  static final String NOT_NOW = "(not now)";

  private static final int STEP_MICROS = 20;

  /// A scene that isolates nodes should run in each of these ways. The first is what users get, but
  /// a wait for a witness (R18) or for the access lease (R20) can hide the lack of another rule.
  enum Rules {
    ALL,
    /// What users get with `restoresSnapshots: never`.
    NO_WITNESSES,
    NO_LEASE,
    NO_LEASE_OR_WITNESSES;

    boolean hasLease() {
      return this == ALL || this == NO_WITNESSES;
    }

    /// For a scene in which two homes save while they reach no other node. They can if their rack
    /// has no more, if another rack has been gone for some seconds, or with `restoresSnapshots:
    /// never`.
    Rules withoutWitnesses() {
      return hasLease() ? NO_WITNESSES : NO_LEASE_OR_WITNESSES;
    }
  }

  private static final class NotStaged extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  final World world;

  /// The story's three homes.
  final SimServer a;

  final SimServer b;
  final SimServer c;

  private final HostileClient hostileClient;
  private final List<SimNetwork.Cut> cuts = new ArrayList<>();
  private int authors;

  /// @param nodes 3, or a multiple for spare nodes in each rack
  ScriptedCluster(int nodes, int seed) {
    this(nodes, seed, Rules.ALL);
  }

  ScriptedCluster(int nodes, int seed, Rules rules) {
    Simulation.silenceLogs();
    var shape =
        new RunShape(
            nodes,
            ScriptedWorld.SHARDS,
            1,
            List.of(STORY),
            0,
            10,
            5,
            List.of(),
            0,
            0,
            200,
            1_000,
            500);
    world = new World(shape, new SeededRandom(seed), new EventQueue(null));
    hostileClient = new HostileClient(world);
    world.cluster.restoresSnapshots = rules == Rules.ALL || rules == Rules.NO_LEASE;
    world.cluster.hasAccessLease = rules.hasLease();
    world.cluster.found(true);
    List<String> homes = world.cluster.placementOf(STORY).names();
    a = world.cluster.server(homes.get(0));
    b = world.cluster.server(homes.get(1));
    c = world.cluster.server(homes.get(2));
    pass(2_000);
  }

  /// Runs `test` with each of the first `seeds` seeds, and each of the [Rules]. Chance may keep it
  /// from staging its faults in some ([#stagedIf]), but each of the rules needs one.
  static void inEachThatCanBeStaged(int nodes, int seeds, Consumer<ScriptedCluster> test) {
    assertThat(rulesThatStage(nodes, seeds, test)).containsExactly(Rules.values());
  }

  /// The same for a scene that leaves no witness in reach, and so ends early if nodes need one.
  static void inEachThatNeedsNoWitness(int nodes, int seeds, Consumer<ScriptedCluster> test) {
    assertThat(rulesThatStage(nodes, seeds, test))
        .contains(Rules.NO_WITNESSES, Rules.NO_LEASE_OR_WITNESSES);
  }

  private static Set<Rules> rulesThatStage(int nodes, int seeds, Consumer<ScriptedCluster> test) {
    var staged = EnumSet.noneOf(Rules.class);
    for (int seed = 1; seed <= seeds; seed++) {
      for (Rules rules : Rules.values()) {
        try {
          test.accept(new ScriptedCluster(nodes, seed, rules));
          staged.add(rules);
        } catch (NotStaged _) {
          // Another seed will do.
        }
      }
    }
    return staged;
  }

  /// Ends the scene unless its faults have had the effect that it needs.
  void stagedIf(boolean condition) {
    if (!condition) {
      throw new NotStaged();
    }
  }

  /// Returns just as `condition` holds, or ends the scene after five seconds.
  void passUntil(BooleanSupplier condition) {
    for (long micros = 0; !condition.getAsBoolean(); micros += STEP_MICROS) {
      stagedIf(micros < 5 * EventQueue.SECOND);
      world.time.runFor(STEP_MICROS);
    }
  }

  SimServer spareBeside(SimServer home, SimServer... taken) {
    return world.cluster.servers().stream()
        .filter(it -> it != home && it.member.rack().equals(home.member.rack()))
        .filter(it -> !List.of(taken).contains(it))
        .findFirst()
        .orElseThrow();
  }

  static Node nodeOf(SimServer server) {
    return server.node().orElseThrow();
  }

  void pass(int millis) {
    world.time.runFor(millis * EventQueue.MILLI);
  }

  /// A new author offers these words to `server` once, and never again.
  Author offer(SimServer server, String words) {
    var author = new Author("forger", ++authors);
    hostileClient.equivocate(STORY, server, author, words);
    return author;
  }

  /// Closes the connections of all those authors.
  void hangUp() {
    hostileClient.leave();
  }

  /// Whether any node has called the author's words saved.
  boolean isSaved(Author author) {
    return world.oracle.reference(STORY).published.containsKey(author);
  }

  boolean isOnDisk(SimServer server, Author author) {
    return server.durableState().contentsOf(DiskLayout.storyPrefix(STORY)).count(author) > 0;
  }

  /// What the disk of `home` says of the newest home of the story's shard.
  NewcomerStage recordedStage(SimServer home) {
    return NodeMetadata.read(home.durableState().read(DiskLayout.factsPrefix()).iterator())
        .newcomerStage(ScriptedWorld.SHARDS.of(STORY));
  }

  String read(SimServer server) {
    var answers = new ArrayList<ReadResult<List<byte[]>>>();
    server.read(STORY, answers::add);
    world.time.runUntil(() -> !answers.isEmpty(), 5 * EventQueue.SECOND);
    return switch (answers.getFirst()) {
      case ReadResult.Found(var batches) -> Replica.load(batches).text();
      case ReadResult.NoSuchStory<List<byte[]>> _ -> "";
      case ReadResult.NotNow<List<byte[]>> _ -> NOT_NOW;
    };
  }

  /// Returns whether `home` is in sync for the story's shard within this time.
  boolean awaitInSync(SimServer home, int millis) {
    return world.time.runUntil(
        () ->
            home.node()
                .filter(it -> it.shards().get(ScriptedWorld.SHARDS.of(STORY)).vouches())
                .isPresent(),
        millis * EventQueue.MILLI);
  }

  /// Has `newcomer` ask for the place of `leaving`, and returns just as ZooKeeper grants it. Only
  /// the newcomer will be told.
  void join(SimServer newcomer, SimServer leaving) {
    ScriptedWorld.join(world, STORY, newcomer, leaving);
  }

  /// The story's newest placement, of which no node need have heard.
  Placement granted() {
    return requireNonNull(
        world.cluster.placementStore.entries().get(ScriptedWorld.SHARDS.of(STORY)));
  }

  /// Tells `homes` to rebuild the story's shard, as `cluster recover --without` does.
  void recover(List<SimServer> homes, SimServer... givenUp) {
    int shard = ScriptedWorld.SHARDS.of(STORY);
    List<String> formerHomes =
        FormerHomes.of(
            world.cluster.placementOf(STORY),
            world.cluster.servers().stream()
                .filter(it -> !List.of(givenUp).contains(it))
                .map(SimServer::name)
                .toList(),
            name -> world.cluster.server(name).node().map(it -> it.shards().get(shard)));
    homes.forEach(home -> nodeOf(home).recover(shard, formerHomes));
  }

  /// Starts a laptop that can reach only `home`. All that are started so have the same author.
  ClonedLaptop startCloneAt(SimServer home) {
    var laptop = new ClonedLaptop(world, STORY, ReferenceText.EQUIVOCATOR + "-clone");
    world.cluster.servers().stream()
        .filter(other -> other != home)
        .map(other -> new SimNetwork.Cut(List.of(laptop.host), List.of(other.host)))
        .forEach(world.network::cut);
    laptop.start(7, true);
    pass(1_000);
    laptop.online();
    return laptop;
  }

  /// Cuts the power, so that no connection is closed, and starts the server with another disk.
  void restartWith(SimServer server, DurableState disk) {
    server.crash(true);
    server.replaceDisk(disk);
    server.start();
  }

  /// Cuts the power of all of them, and starts each as after a reboot.
  void reboot(List<SimServer> servers) {
    servers.forEach(server -> server.crash(true));
    servers.forEach(server -> server.durableState().markedAsRebooted());
    servers.forEach(SimServer::start);
  }

  /// Mends every cut, and then lets each of these groups reach no other node.
  @SafeVarargs
  final void partition(List<SimServer>... groups) {
    cuts.forEach(world.network::mend);
    cuts.clear();
    for (List<SimServer> group : groups) {
      for (SimServer other : world.cluster.servers()) {
        if (!group.contains(other)) {
          group.forEach(server -> cut(server, other));
        }
      }
    }
  }

  void cut(SimServer one, SimServer other) {
    mute(one, other);
    mute(other, one);
  }

  /// Holds up what `from` sends to `to`.
  void mute(SimServer from, SimServer to) {
    cuts.add(new SimNetwork.Cut(List.of(from.host), List.of(to.host)));
    world.network.cut(cuts.getLast());
  }

  /// Mends what [#cut] or [#mute] did between these two.
  void mend(SimServer one, SimServer other) {
    var pair = List.of(one.host, other.host);
    cuts.stream()
        .filter(cut -> pair.containsAll(cut.from()) && pair.containsAll(cut.to()))
        .forEach(world.network::mend);
  }
}
