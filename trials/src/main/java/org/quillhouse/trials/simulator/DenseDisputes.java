package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimCluster;
import org.quillhouse.trials.simulator.actors.SimMachines;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.oracle.ReferenceText;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.FaultKind;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimNetwork;

/// A run in which one story has only forgers and clones, and every fault is aimed at its homes.
///
/// The rules for disputes (R5) fail only after several faults in a set order, which a [Simulation]
/// with its honest load and fifty kinds of fault hardly ever reaches. The checks are the same.
final class DenseDisputes {
  private static final String STORY = "disputed";

  /// They agree, differ at once, or differ after a beginning that they share.
  private static final List<String> CONTENTS = List.of("aa", "aa", "bb", "aacc", "aadd");

  private enum Act {
    CUT(6),
    FORGE(4),
    TYPE_ON_CLONES(3),
    CRASH(3),
    MOVE(3),
    READ(3),
    LOSE_DISK(2),
    BLACKOUT(1),
    CRASH_AFTER_WRITE(2),
    BACK_UP(2),
    STICK_DISK(1),
    REST(1),
    SAVE_UNKNOWN_TO_HOMES(3);

    final int weight;

    Act(int weight) {
      this.weight = weight;
    }
  }

  private final World world;
  private final SimCluster cluster;
  private final SeededRandom random;
  private final HostileClient forger;
  private final DiskLosses losses;
  private final int shard;
  private final List<SimNetwork.Cut> cuts = new ArrayList<>();
  private final List<SimNetwork.Cut> laptopCuts = new ArrayList<>();
  private final List<Author> authors = new ArrayList<>();
  private final Map<SimServer, DurableState> backups = new HashMap<>();
  private boolean over;

  DenseDisputes(World world) {
    this.world = world;
    cluster = world.cluster;
    random = world.random.fork();
    forger = new HostileClient(world);
    losses = new DiskLosses(world);
    shard = cluster.shards.of(STORY);
  }

  static RunShape drawShape(SeededRandom random) {
    return new RunShape(
        random.pick(List.of(4, 5, 6, 6, 9)),
        new Shards(16),
        1,
        List.of(STORY),
        0,
        10,
        5,
        List.of(FaultKind.FORGERY),
        0,
        0,
        random.scaled(100, 20_000),
        1_000,
        random.scaled(300, 40_000));
  }

  void play() {
    cluster.found(true, SimMachines.draw(random));
    world.time.note(cluster.machines()::toString);
    pass(1_500);
    cluster.servers().forEach(this::backUp);
    startClones(random.nextInt(4));
    List<Act> acts = drawActs();
    for (int left = random.nextInt(20, 90); left > 0; left--) {
      perform(random.pick(acts), aim());
      pass(random.scaled(2, 3_000));
      if (random.oneIn(6)) {
        trustCurrentFolders();
      }
      world.oracle.checkDisks();
      losses.checkWholeShards();
    }
    heal();
    var finalChecks = new FinalChecks(world, List.of(), losses);
    if (random.oneIn(4)) {
      finalChecks.twoRacksAnswer();
    }
    finalChecks.clusterSettles();
    finalChecks.everythingOpens();
    cluster.servers().forEach(SimServer::countMeters);
  }

  /// Each run has its own mix, and leaves some acts out.
  private List<Act> drawActs() {
    var acts = new ArrayList<Act>();
    for (Act act : Act.values()) {
      int least = act == Act.CUT || act == Act.FORGE ? 1 : 0;
      Stream.generate(() -> act)
          .limit((long) act.weight * random.nextInt(least, 4))
          .forEach(acts::add);
    }
    return acts;
  }

  /// Each clone of a pair can reach only one node, and mostly not its twin's.
  private void startClones(int pairs) {
    for (int i = 0; i < 2 * pairs; i++) {
      int pair = i / 2;
      SimServer only =
          random.oneIn(4) ? random.pick(cluster.servers()) : homes().get((pair + i % 2) % 3);
      var clone = new ClonedLaptop(world, STORY, ReferenceText.EQUIVOCATOR + "-clone" + pair);
      var others = cluster.servers().stream().filter(it -> it != only).map(it -> it.host).toList();
      laptopCuts.add(new SimNetwork.Cut(List.of(clone.host), others));
      world.network.cut(laptopCuts.getLast());
      clone.start(pair, true);
    }
    pass(1_000);
    world.clones.forEach(ClonedLaptop::online);
    pass(pairs > 0 ? 2_000 : 0);
  }

  private void perform(Act act, SimServer server) {
    world.time.note(() -> "ACT " + act + ", with " + server);
    losses.failures.add(
        act == Act.CUT || act == Act.CRASH || act == Act.BLACKOUT || act == Act.STICK_DISK ? 1 : 0);
    switch (act) {
      case CUT -> changeNetwork(server);
      case FORGE -> forge();
      case TYPE_ON_CLONES -> {
        int first = 2 * random.nextInt(Math.max(1, world.clones.size() / 2));
        world.clones.stream()
            .skip(first)
            .limit(2)
            .filter(_ -> !random.oneIn(5))
            .forEach(ClonedLaptop::typeSomething);
      }
      case CRASH -> crash(server, 5_000);
      case MOVE -> move();
      case READ -> List.of(server, aim()).forEach(it -> it.read(STORY, _ -> {}));
      case LOSE_DISK -> {
        loseDisk(server, backups.getOrDefault(server, new DurableState()).copy());
        server.start();
      }
      case BLACKOUT ->
          cluster.servers().stream().filter(_ -> !random.oneIn(5)).forEach(it -> crash(it, 500));
      case CRASH_AFTER_WRITE ->
          server.afterNextWrite(() -> {
            losses.failures.add(1);
            crash(server, 3_000);
          });
      case BACK_UP -> homes().stream().filter(_ -> random.nextBoolean()).forEach(this::backUp);
      case STICK_DISK -> {
        server.diskIsStuck = true;
        after(
            random.scaled(10, 2_000),
            () -> {
              server.diskIsStuck = false;
              server.start();
            });
      }
      case REST -> {
        mend();
        // Sometimes for long enough that the story leaves memory.
        pass(random.oneIn(6) ? 24_000 : 2_000);
      }
      case SAVE_UNKNOWN_TO_HOMES -> saveUnknownToHomes();
    }
  }

  private void changeNetwork(SimServer server) {
    if (!random.oneIn(3)) {
      mend();
    }
    switch (random.nextInt(5)) {
      case 0 -> isolate(List.of(server));
      case 1 -> isolate(List.of(server, aim()));
      case 2 -> random.ints(random.nextInt(1, 5)).forEach(_ -> mute(aim(), aim()));
      case 3 -> cut(server, aim());
      default -> {}
    }
  }

  private void forge() {
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      Author author =
          authors.isEmpty() || random.nextBoolean() ? newAuthor() : random.pick(authors);
      for (int offers = random.nextInt(1, 3); offers > 0; offers--) {
        forger.equivocate(STORY, aim(), author, random.pick(CONTENTS));
      }
    }
    if (random.oneIn(3)) {
      after(100, forger::leave);
    }
  }

  /// The newest home is often the one to leave, so that slots go back and forth.
  private void move() {
    Placement present = placement();
    SimServer leaving =
        random.nextBoolean() ? cluster.server(present.newest().name()) : random.pick(homes());
    List<SimServer> spares =
        cluster.servers().stream()
            .filter(it -> it != leaving && it.member.rack().equals(leaving.member.rack()))
            .toList();
    if (spares.isEmpty()) {
      return;
    }
    SimServer newcomer = random.pick(spares);
    if (random.nextBoolean()) {
      mend();
    }
    if (random.oneIn(3)) {
      isolate(List.of(leaving));
    }
    cluster.assign(shard, newcomer.member);
    for (int millis = 0; millis < 1_500 && placement().equals(present); millis++) {
      if (millis % 20 == 0) {
        newcomer.node().ifPresent(node -> node.proposeJoin(shard, leaving.name(), 0));
      }
      pass(1);
    }
    if (!placement().equals(present)) {
      world.coverage.count("disputes: a move");
      random.ints(random.nextInt(3)).forEach(_ -> cut(newcomer, aim()));
    }
  }

  /// A guest counts three votes while the homes cannot hear each other, so none of them knows that
  /// the steps are saved. Then rivals come, the nodes restart, and one has an older disk.
  private void saveUnknownToHomes() {
    List<SimServer> homes = homes();
    List<SimServer> guests = cluster.servers().stream().filter(it -> !homes.contains(it)).toList();
    mend();
    pass(random.scaled(200, 3_000));
    guests.forEach(guest -> guest.read(STORY, _ -> {}));
    pass(300);
    homes.forEach(
        from -> homes.stream().filter(_ -> !random.oneIn(12)).forEach(to -> mute(from, to)));
    SimServer victim = random.pick(homes);
    DurableState earlier = victim.durableState().copy();
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      Author author = newAuthor();
      if (random.oneIn(4)) {
        forger.equivocate(STORY, random.pick(homes), author, "bb");
      }
      forger.equivocate(STORY, random.pick(guests), author, "aa");
      pass(random.scaled(50, 300));
      if (random.oneIn(5)) {
        earlier = victim.durableState().copy();
      }
      SimServer target = random.pick(random.oneIn(3) ? homes : guests);
      for (int rivals = random.nextInt(4); rivals > 0; rivals--) {
        forger.equivocate(STORY, target, author, random.pick(CONTENTS.subList(2, CONTENTS.size())));
        pass(random.scaled(50, 200));
      }
    }
    forger.leave();
    losses.failures.add(1);
    boolean isBlackout = random.nextBoolean();
    cluster.servers().stream()
        .filter(it -> isBlackout || it == victim || random.nextBoolean())
        .forEach(it -> it.crash(isBlackout || random.nextBoolean()));
    if (!random.oneIn(5)) {
      loseDisk(victim, earlier);
    }
    mend();
    random.ints(random.nextInt(3)).forEach(_ -> cut(aim(), aim()));
    SimServer slow = random.nextBoolean() ? victim : aim();
    slow.slowDiskMicros = random.scaled(20_000, 900_000);
    after(4_000, () -> slow.slowDiskMicros = 0);
    cluster.servers().forEach(SimServer::start);
    pass(random.scaled(100, 2_000));
  }

  /// A reboot and a lost disk stop the shard (R16), and would waste the rest of the run.
  private void trustCurrentFolders() {
    if (!losses.lostBy(shard).isEmpty()) {
      cluster.servers().stream()
          .filter(server -> !losses.hasLostAny(server))
          .forEach(server -> server.node().ifPresent(Node::trustCopy));
    }
  }

  private void heal() {
    world.time.note(() -> "ALL IS HEALED");
    over = true;
    forger.stopEquivocating();
    mend();
    laptopCuts.forEach(world.network::mend);
    for (SimServer server : cluster.servers()) {
      server.diskIsStuck = false;
      server.slowDiskMicros = 0;
      server.start();
    }
    // Damage is found only by loading the story.
    after(
        500,
        () ->
            cluster.servers().stream()
                .filter(losses::isDamaged)
                .forEach(it -> it.read(STORY, _ -> {})));
  }

  private void loseDisk(SimServer server, DurableState backup) {
    losses.failures.add(1);
    if (losses.claim(server)) {
      boolean hasStory = !server.durableState().read(DiskLayout.storyPrefix(STORY)).isEmpty();
      if (hasStory && random.oneIn(6)) {
        losses.damage(server, STORY);
      } else if (random.oneIn(3)) {
        losses.wipe(server);
      } else {
        losses.rollBack(server, backup);
      }
    }
  }

  private void crash(SimServer server, int longestMillis) {
    if (!over) {
      server.crash(random.nextBoolean());
      after(random.scaled(1, longestMillis), server::start);
    }
  }

  private void backUp(SimServer server) {
    if (!losses.isDamaged(server)) {
      backups.put(server, server.durableState().copy());
    }
  }

  private Author newAuthor() {
    authors.add(new Author(ReferenceText.EQUIVOCATOR + authors.size() % 4, authors.size() + 1));
    return authors.getLast();
  }

  /// The newest that has been granted, of which no node need have heard.
  private Placement placement() {
    Placement granted = cluster.placementStore.entries().get(shard);
    return granted != null ? granted : cluster.placementOf(STORY);
  }

  private List<SimServer> homes() {
    return placement().names().stream().map(cluster::server).toList();
  }

  /// Mostly a home or the former home.
  private SimServer aim() {
    var names = new ArrayList<>(placement().names());
    Stream.ofNullable(placement().replaced()).forEach(names::add);
    return random.oneIn(8) ? random.pick(cluster.servers()) : cluster.server(random.pick(names));
  }

  private void isolate(List<SimServer> group) {
    cluster.servers().stream()
        .filter(other -> !group.contains(other))
        .forEach(other -> group.forEach(server -> cut(server, other)));
  }

  private void cut(SimServer one, SimServer other) {
    mute(one, other);
    mute(other, one);
  }

  private void mute(SimServer from, SimServer to) {
    if (from != to) {
      cuts.add(new SimNetwork.Cut(List.of(from.host), List.of(to.host)));
      world.network.cut(cuts.getLast());
    }
  }

  private void mend() {
    cuts.forEach(world.network::mend);
    cuts.clear();
  }

  private void after(int millis, Runnable task) {
    world.time.after(millis * EventQueue.MILLI, task);
  }

  private void pass(int millis) {
    world.time.runFor(millis * EventQueue.MILLI);
  }
}
