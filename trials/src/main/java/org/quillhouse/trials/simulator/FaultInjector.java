package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.laptop.LaptopMachine;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.WitnessStatus;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.actors.HostileClient;
import org.quillhouse.trials.simulator.actors.SimCluster;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.SimUser;
import org.quillhouse.trials.simulator.actors.World;
import org.quillhouse.trials.simulator.oracle.DurableState;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.FaultKind;
import org.quillhouse.trials.simulator.world.RunShape;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimNetwork;
import org.quillhouse.trials.simulator.world.SimProcess;
import org.quillhouse.trials.simulator.world.SimSocket;

/// Injects the faults that the `RunShape` allows, any number at once, and in the end heals them
/// all. It aims mostly at the homes of the stories that people are working on.
final class FaultInjector {
  private static final int MAX_NODES = 30;
  private static final int MAX_ADDED_NODES = 3;
  private static final int MAX_CLONES = 12;

  private static final int SOON_MILLIS = 2_500;

  private final World world;
  private final EventQueue time;
  private final SimCluster cluster;
  private final SeededRandom random;
  private final List<SimUser> users;
  private final HostileClient hostileClient;
  private final DiskLosses losses;
  private final OverlappingFailures failures;

  /// Each with the failure that it belongs to, if it does.
  private final Map<Runnable, Optional<Object>> repairs = new LinkedHashMap<>();

  /// The failure that is being caused or repaired just now.
  private Optional<Object> failure = Optional.empty();

  private final boolean readsAfterRepairs;
  private int addedNodes;
  private boolean over;

  FaultInjector(World world, List<SimUser> users, HostileClient hostileClient, DiskLosses losses) {
    this.world = world;
    this.users = users;
    this.hostileClient = hostileClient;
    this.losses = losses;
    failures = losses.failures;
    time = world.time;
    cluster = world.cluster;
    random = world.random.fork();
    readsAfterRepairs = world.shape.pasteCharacters() < 1_000 && random.nextBoolean();
  }

  void start() {
    // A third of faults come within 50 ms of the last, while that one is still being handled.
    int mostMicros = random.oneIn(3) ? 50_000 : world.shape.faultGapMillis() * 3_000;
    time.after(
        random.nextInt(mostMicros),
        () -> {
          if (!over) {
            if (repairs.isEmpty() || !world.shape.isAimed()) {
              causeIfAllowed(random.pick(world.shape.faults()));
            }
            start();
          }
        });
  }

  /// Injects no more faults, and leaves those that are under way until [#heal].
  void stopInjecting() {
    over = true;
  }

  void heal() {
    time.note(() -> "ALL IS HEALED");
    over = true;
    List.copyOf(repairs.keySet()).forEach(this::repair);
  }

  private void causeIfAllowed(FaultKind fault) {
    int count = OverlappingFailures.failuresIn(fault);
    if (count == 0) {
      cause(fault);
    } else if (!world.hasOneFailureAtATime || failures.areAllOver()) {
      fail(count, () -> cause(fault));
    }
  }

  private void fail(int count, Runnable cause) {
    failures.add(count);
    asPartOf(Optional.of(new Object()), cause);
  }

  private void asPartOf(Optional<Object> whole, Runnable step) {
    Optional<Object> before = failure;
    failure = whole;
    step.run();
    failure = before;
  }

  private void cause(FaultKind fault) {
    String story = random.pick(world.shape.stories());
    SimServer server = aimAt(story);
    SimUser person = random.pick(users);
    SimHost laptop = person.host;
    String rack = server.member.rack();
    time.note(() -> "FAULT " + fault + ", with " + story + ", " + server + " or " + laptop);
    world.coverage.count("trouble: " + fault.name().toLowerCase(Locale.ROOT));
    switch (fault) {
      case PACKET_LOSS -> {
        world.network.lose(random.scaled(3, 200));
        later(() -> world.network.lose(0));
      }
      case RESET ->
          List.copyOf(server.host.sockets).stream()
              .filter(_ -> random.nextBoolean())
              .forEach(SimSocket::reset);
      case ISOLATED_NODE ->
          separate(List.of(server.host), random.nextBoolean() ? nodes() : everyone());
      case ISOLATED_RACK -> {
        var inside =
            cluster.servers().stream()
                .filter(s -> s.member.rack().equals(rack))
                .map(s -> s.host)
                .toList();
        separate(inside, nodes().stream().filter(host -> !inside.contains(host)).toList());
      }
      case PARTIAL_CUT -> separate(List.of(server.host), List.of(aimAt(story).host));
      case ONE_WAY_CUT -> {
        List<SimHost> one = List.of(server.host);
        List<SimHost> others = random.nextBoolean() ? everyone() : List.of(aimAt(story).host);
        cut(
            random.nextBoolean()
                ? new SimNetwork.Cut(one, others)
                : new SimNetwork.Cut(others, one));
      }
      case FLAPPING_CUT ->
          flap(new SimNetwork.Cut(List.of(server.host), nodes()), random.nextInt(2, 10));
      case CLOGGED_LINE -> {
        SimHost host = random.nextBoolean() ? laptop : server.host;
        host.clogBytes = random.scaled(1 << 20, host.isLaptop ? 6 << 20 : 80 << 20);
        later(() -> host.clogBytes = 0);
      }
      case NODE_CRASH -> crash(server);
      case CRASH_AFTER_WRITE -> server.afterNextWrite(() -> fail(1, () -> crash(server)));
      case BLACKOUT ->
          cluster.servers().stream().filter(_ -> !random.oneIn(5)).forEach(this::crash);
      case NODE_PAUSE -> server.process().ifPresent(this::pause);
      case BUSY_NODE -> keepBusy(server, random.scaled(30, 300), random.scaled(3, 100));
      case FULL_MEMORY -> later(server.fillMemory(random.scaled(1, 100 << 20)));
      case CLOCK_JUMP ->
          (random.oneIn(4) ? laptop : server.host).clockErrorMillis +=
              (random.nextBoolean() ? 1L : -1L) * random.scaled(100, 1_000_000_000);
      case SLOW_DISK -> {
        server.slowDiskMicros = random.scaled(20_000, 700_000);
        later(() -> server.slowDiskMicros = 0);
      }
      case STUCK_DISK -> {
        server.diskIsStuck = true;
        later(() -> {
          server.diskIsStuck = false;
          server.start();
        });
      }
      case FULL_DISK -> {
        server.diskIsFull = true;
        later(() -> {
          server.diskIsFull = false;
          server.start();
        });
      }
      case FAILED_FSYNC -> {
        server.failsNextWrite = true;
        later(() -> server.failsNextWrite = false);
      }
      case CORRUPT_DISK -> {
        if (losses.claim(server)) {
          server.diskIsCorrupt = true;
          later(() -> {
            // Another fault may have replaced the disk meanwhile.
            if (server.diskIsCorrupt) {
              losses.wipe(server);
              server.start();
            }
          });
        }
      }
      case WIPED_DISK -> {
        if (losses.claim(server)) {
          losses.wipe(server);
          later(server::start);
        }
      }
      case OLD_DISK -> {
        DurableState backup = server.durableState().copy();
        later(() -> {
          if (!over && losses.claim(server)) {
            losses.rollBack(server, backup);
            later(server::start);
          }
        });
      }
      case ORIGINAL_DISK_RETURNS -> {
        DurableState original = server.durableState();
        if (loseDisk(server, original.copy())) {
          later(() -> {
            if (!over && losses.claim(server)) {
              losses.putBack(server, original);
              server.start();
            }
          });
        }
      }
      case LOSS_UNSEEN -> {
        // Somebody keeps a half-open connection to the lost disk, and hears the others late.
        separate(List.of(random.pick(cluster.servers()).host), nodes());
        DurableState backup = server.durableState().copy();
        soon(() -> loseDisk(server, backup));
      }
      case LOSS_DURING_MOVE -> {
        // A newcomer finishes copying from one source alone only if that has nothing unsaved.
        String moved =
            world.shape.stories().stream()
                .filter(this::isClosed)
                .findFirst()
                .orElse(random.oneIn(3) ? story : RunShape.UNOPENED_STORY);
        cluster.onNextGrant(
            cluster.shards.of(moved), placement -> fail(2, () -> forgetMove(moved, placement)));
        move(moved, rack);
      }
      case LONE_WITNESS -> leaveOneWitness(story);
      case TWO_DISKS_LOST -> {
        // It ends the saving of these shards, so most runs should get further first.
        if (random.oneIn(3)) {
          loseTwoDisks(server, aimAt(story));
        }
      }
      case COSTLY_POWER_CUT -> {
        DurableState backup = server.durableState().copy();
        soon(() -> cutPowerAndLose(server, story, backup));
      }
      case REBOOT_DURING_REFILL -> rebootDuringRefill(server, story);
      case DEAD_NODE -> {
        if (losses.claim(server)) {
          losses.destroy(server);
          later(() -> evacuate(server));
        }
      }
      case NEW_NODE -> {
        if (addedNodes < MAX_ADDED_NODES && cluster.servers().size() < MAX_NODES) {
          add(rack);
        }
      }
      case RETIRED_NODE -> {
        if (addedNodes < MAX_ADDED_NODES) {
          evacuate(server);
        }
      }
      case MOVED_SHARD ->
          (random.oneIn(3) ? SimCluster.RACKS : List.of(rack)).forEach(each -> move(story, each));
      case REGISTER_DOWN -> {
        cluster.placementStore.setDown(true);
        later(() -> cluster.placementStore.setDown(false));
      }
      case REGISTER_WIPED -> {
        cluster.placementStore.setForgetful(true);
        later(() -> cluster.placementStore.setForgetful(false));
      }
      case REGISTER_OLD -> {
        var backup = new TreeMap<>(cluster.placementStore.entries());
        later(() -> cluster.placementStore.restore(backup));
      }
      case LAPTOP_CRASH -> crash(person);
      case LAPTOP_CRASH_AFTER_SAVE -> person.afterNextSave(() -> crash(person));
      case LAPTOP_RESTART -> person.restart();
      case LAPTOP_PAUSE -> person.process().ifPresent(this::pause);
      case LAPTOP_CUT -> separate(List.of(laptop), nodes());
      case LAPTOP_OFFLINE -> {
        person.tell(LaptopMachine::offline);
        later(() -> person.tell(LaptopMachine::online));
      }
      case LAPTOP_LOST -> {
        if (users.stream().filter(each -> !each.isGone()).count() > 1) {
          person.leaveForGood();
        }
      }
      case LAPTOP_RESTORED -> {
        SimUser.Backup backup = person.backUp();
        later(() -> {
          person.restore(backup);
          person.start();
        });
      }
      case TOKEN_REVOKED -> revoke(person.user);
      case FORGERY -> {
        if (random.oneIn(4)) {
          hostileClient.equivocateInTransaction(story, equivocationTargets(story));
        } else {
          hostileClient.equivocate(story, equivocationTargets(story));
        }
      }
      case SPLIT_VOTE -> splitVote(story);
      case CLONED_LAPTOP -> {
        if (world.clones.size() < MAX_CLONES) {
          ClonedLaptop.startCopies(world, story, random);
        }
      }
      case SIGN_OFF -> {
        world.signOffs.signOff(story, server);
        world.signOffs.check(story, aimAt(story), () -> {});
        world.ledgers.race(story, random);
      }
      case FLOOD -> hostileClient.flood(story, server);
      case COSTLY_EDITS ->
          hostileClient.offerCostlyEdits(
              story, List.of(server, aimAt(story), random.pick(cluster.servers())));
      case DEAF_READER -> hostileClient.neverRead(story, server);
    }
  }

  private boolean isClosed(String story) {
    return users.stream()
        .flatMap(it -> it.openStories().stream())
        .noneMatch(it -> it.id().equals(story));
  }

  private SimServer aimAt(String story) {
    SimServer home = cluster.server(random.pick(cluster.placementOf(story).names()));
    return home.isGone() || random.oneIn(4) ? random.pick(cluster.servers()) : home;
  }

  private List<SimServer> equivocationTargets(String story) {
    return random.nextBoolean()
        ? cluster.placementOf(story).names().stream().map(cluster::server).toList()
        : Stream.generate(() -> aimAt(story)).limit(random.nextInt(2, 5)).toList();
  }

  /// Gives one id one content on a home that is cut off, and another on the other two. Then one of
  /// those two crashes and forgets that it was saved, and the other loses its disk or its slot.
  private void splitVote(String story) {
    var homes =
        new ArrayList<>(cluster.placementOf(story).names().stream().map(cluster::server).toList());
    Collections.shuffle(homes, random);
    SimServer dissenter = homes.get(0);
    SimServer supporter = homes.get(1);
    SimServer decider = homes.get(2);
    DurableState backup = decider.durableState().copy();
    List<SimHost> one = List.of(dissenter.host);
    List<SimHost> others = List.of(supporter.host, decider.host);
    var cuts = List.of(new SimNetwork.Cut(one, others), new SimNetwork.Cut(others, one));
    cuts.forEach(world.network::cut);
    hostileClient.equivocate(story, List.of(decider, dissenter));
    after(
        100 + random.scaled(10, 600),
        () -> {
          cuts.forEach(world.network::mend);
          if (!over && !decider.isGone()) {
            crash(supporter);
            silence(decider, story, backup);
          }
        });
  }

  private void silence(SimServer decider, String story, DurableState backup) {
    if (random.oneIn(3) || !losses.claim(decider)) {
      separate(List.of(decider.host), nodes());
      move(story, decider.member.rack());
    } else if (world.shape.allows(FaultKind.DEAD_NODE)) {
      losses.destroy(decider);
      later(() -> evacuate(decider));
    } else {
      if (random.oneIn(3)) {
        losses.rollBack(decider, backup);
      } else {
        losses.wipe(decider);
      }
      later(decider::start);
    }
  }

  /// The newcomer and the home that it replaces hear of a move, and nobody else. That home loses
  /// its disk, and is refilled under the old placement. Then the newcomer meets one other home.
  private void forgetMove(String story, Placement placement) {
    SimServer newcomer = cluster.server(placement.newest().name());
    SimServer leaving = cluster.server(Objects.requireNonNull(placement.replaced()));
    var staying = new ArrayList<>(placement.names().stream().map(cluster::server).toList());
    staying.remove(newcomer);
    SimServer met = staying.remove(random.nextInt(staying.size()));
    DurableState backup = leaving.durableState().copy();
    cluster.placementStore.setDown(true);
    // Mostly brisk, or the run ends or another fault spoils the scene before its last step.
    int longestStepMillis = random.oneIn(4) ? SOON_MILLIS : 600;
    inTurn(
        longestStepMillis,
        List.of(
            () -> split(List.of(newcomer, leaving)),
            () -> {
              // Otherwise the news of the move is often still on its way to the homes that stay.
              if (!random.oneIn(4)) {
                List.copyOf(leaving.host.sockets).forEach(SimSocket::reset);
              }
              loseDisk(leaving, backup);
              return split(List.of(newcomer));
            },
            () -> {
              // With one content only, so that something is saved whoever else is typing.
              hostileClient.equivocate(story, staying);
              return split(List.of(newcomer), List.of(met));
            },
            () -> {
              readNowAndThen(story, List.of(newcomer, met));
              // This read waits, and so is answered the moment that the newcomer feels sure.
              newcomer.read(story, _ -> {});
              return split(List.of(newcomer, met));
            }),
        () -> cluster.placementStore.setDown(false));
  }

  /// Two homes save edits that nobody else hears of, but for one node that may be their witness
  /// (R18). One of the two goes back to an earlier disk, and meets the third home while the other
  /// and that node are out of reach.
  private void leaveOneWitness(String story) {
    var homes =
        new ArrayList<>(cluster.placementOf(story).names().stream().map(cluster::server).toList());
    Collections.shuffle(homes, random);
    SimServer forgetful = homes.get(0);
    var informed = new ArrayList<>(List.of(homes.get(1)));
    if (!random.oneIn(3)) {
      cluster.servers().stream()
          .filter(it -> !homes.contains(it) && forgetful.witnesses().contains(it.name()))
          .filter(it -> homes.get(1).witnesses().contains(it.name()))
          .findFirst()
          .ifPresent(informed::add);
    }
    DurableState backup = forgetful.durableState().copy();
    List<SimServer> savers = Stream.concat(Stream.of(forgetful), informed.stream()).toList();
    if (!forgetful.witnesses().isEmpty() && !random.oneIn(4)) {
      Runnable mend = split(savers);
      // With one content only, so that something is saved whoever else is typing.
      hostileClient.equivocate(story, List.of(forgetful));
      after(
          random.nextInt(200, 1_000),
          () -> {
            mend.run();
            restoreSnapshotUnseen(forgetful, backup, informed, story);
          });
      return;
    }
    inTurn(
        SOON_MILLIS,
        List.of(
            () -> split(savers),
            () -> {
              loseDisk(forgetful, backup);
              readNowAndThen(story, homes);
              return split(informed);
            }),
        () -> {});
  }

  private void cutPowerAndLose(SimServer victim, String story, DurableState backup) {
    // A smaller cluster has no witnesses, and other faults show that it then needs the operator.
    if (over || cluster.servers().size() < 2 * Placement.HOMES || !losses.claim(victim)) {
      return;
    }
    // Without witnesses no protocol can tell the others from snapshots, so the loss counts by
    // itself.
    failures.add(cluster.servers().stream().anyMatch(this::lacksWitnesses) ? 1 : 0);
    for (SimServer server : cluster.servers()) {
      server.crash(true);
      soon(server::start);
    }
    switch (random.nextInt(world.shape.allows(FaultKind.DEAD_NODE) ? 3 : 2)) {
      case 0 -> losses.wipe(victim);
      case 1 -> losses.rollBack(victim, backup);
      default -> {
        losses.destroy(victim);
        later(() -> evacuate(victim));
      }
    }
    soon(() -> readNowAndThen(story, cluster.servers()));
  }

  private boolean lacksWitnesses(SimServer server) {
    return server.node().filter(it -> it.witnessStatus() != WitnessStatus.READY).isPresent();
  }

  private void restoreSnapshotUnseen(
      SimServer server, DurableState snapshot, List<SimServer> informed, String story) {
    if (!over && losses.claim(server)) {
      // Otherwise its heartbeats, which the cut held up, would still arrive.
      List.copyOf(server.host.sockets).forEach(SimSocket::reset);
      losses.restoreSnapshot(server, snapshot);
      server.start();
      after(SOON_MILLIS, split(informed));
      readNowAndThen(story, List.of(server));
    }
  }

  /// A disk that answers no read stands for a large shard, since the few stories here are copied at
  /// once. Only a restart ends that.
  private void rebootDuringRefill(SimServer refilled, String story) {
    if (!loseDisk(refilled, refilled.durableState().copy())) {
      return;
    }
    refilled.afterNextWrite(() -> fail(1, () -> hangAndRestart(refilled, story)));
  }

  private void hangAndRestart(SimServer refilled, String story) {
    refilled.readsHang = !over;
    // A refill asks for its cover after 3 s.
    after(
        random.nextInt(3_200, 4_500),
        () -> {
          if (refilled.facts().isCovered(cluster.shards.of(story))) {
            world.coverage.count("disk: a crash during a covered refill");
            crash(aimAt(story));
          }
          refilled.readsHang = false;
          refilled.crash(false);
          refilled.start();
        });
  }

  private void loseTwoDisks(SimServer one, SimServer other) {
    DurableState backupOfOne = one.durableState().copy();
    DurableState backupOfOther = other.durableState().copy();
    later(() -> {
      if (!over && losses.loseTwo(one, backupOfOne, other, backupOfOther)) {
        later(one::start);
        later(other::start);
      }
    });
  }

  /// If the limit allows, restarts the server at once with an empty disk or with `backup`.
  private boolean loseDisk(SimServer server, DurableState backup) {
    if (over || !losses.claim(server)) {
      return false;
    }
    if (random.nextBoolean()) {
      losses.wipe(server);
    } else {
      losses.rollBack(server, backup);
    }
    server.start();
    return true;
  }

  /// Runs the steps one at a time. Each returns its own undo, which runs before the next begins.
  private void inTurn(int longestStepMillis, List<Supplier<Runnable>> steps, Runnable atTheEnd) {
    if (steps.isEmpty() || over) {
      atTheEnd.run();
      return;
    }
    Runnable undo = steps.getFirst().get();
    after(
        random.scaled(200, longestStepMillis),
        () -> {
          undo.run();
          inTurn(longestStepMillis, steps.subList(1, steps.size()), atTheEnd);
        });
  }

  /// Cuts each group off from all other nodes, and returns what mends that.
  @SafeVarargs
  private Runnable split(List<SimServer>... groups) {
    var cuts = new ArrayList<SimNetwork.Cut>();
    for (List<SimServer> group : groups) {
      List<SimHost> inside = group.stream().map(server -> server.host).toList();
      List<SimHost> outside = nodes().stream().filter(host -> !inside.contains(host)).toList();
      cuts.addAll(
          List.of(new SimNetwork.Cut(inside, outside), new SimNetwork.Cut(outside, inside)));
    }
    cuts.forEach(world.network::cut);
    return () -> cuts.forEach(world.network::mend);
  }

  private void readNowAndThen(String story, List<SimServer> servers) {
    for (int i = 0; i < 4; i++) {
      soon(() -> {
        if (!over) {
          random.pick(servers).read(story, _ -> {});
        }
      });
    }
  }

  private void crash(SimServer server) {
    if (!over) {
      server.crash(random.nextBoolean());
      later(server::start);
    }
  }

  private void crash(SimUser person) {
    if (!over) {
      person.crash(!random.oneIn(3));
      later(person::start);
    }
  }

  private void pause(SimProcess process) {
    process.pause();
    later(process::resume);
  }

  private void add(String rack) {
    addedNodes++;
    cluster.add(rack);
  }

  private void move(String story, String rack) {
    if (cluster.servingIn(rack).size() < 2 && addedNodes < MAX_ADDED_NODES) {
      add(rack);
    }
    var others = new ArrayList<>(cluster.servingIn(rack));
    others.removeAll(cluster.assignment(cluster.shards.of(story)));
    if (!others.isEmpty()) {
      cluster.assign(cluster.shards.of(story), random.pick(others));
    }
  }

  /// A wrong answer is likeliest just after something has come back.
  private void readSoon() {
    String story = random.pick(world.shape.stories());
    time.after(
        random.scaled(5, 2_000) * EventQueue.MILLI,
        () -> {
          if (!over) {
            aimAt(story).read(story, _ -> {});
            aimAt(story).readLocal(story);
          }
        });
  }

  private void evacuate(SimServer server) {
    if (cluster.servingIn(server.member.rack()).equals(List.of(server.member))) {
      add(server.member.rack());
    }
    cluster.evacuate(server);
  }

  private void revoke(String user) {
    cluster.revoked.add(user);
    cluster.servers().forEach(server -> server.node().ifPresent(Node::recheckTokens));
    later(() -> {
      cluster.revoked.remove(user);
      users.stream().filter(each -> each.user.equals(user)).forEach(SimUser::renewToken);
    });
  }

  private void separate(List<SimHost> one, List<SimHost> other) {
    var there = new SimNetwork.Cut(one, other);
    var back = new SimNetwork.Cut(other, one);
    world.network.cut(there);
    world.network.cut(back);
    later(() -> {
      world.network.mend(there);
      world.network.mend(back);
    });
  }

  private void cut(SimNetwork.Cut cut) {
    world.network.cut(cut);
    later(() -> world.network.mend(cut));
  }

  /// Work takes no time here, so the node is only told that its laptops' messages have waited.
  private void keepBusy(SimServer server, int delayMillis, int samples) {
    if (samples > 0 && !over) {
      server.node().ifPresent(node -> node.onQueueingDelay(delayMillis));
      time.after(50_000, () -> keepBusy(server, delayMillis, samples - 1));
    }
  }

  private void flap(SimNetwork.Cut cut, int times) {
    if (times > 0 && !over) {
      world.network.cut(cut);
      after(
          random.scaled(50, 1_500),
          () -> {
            world.network.mend(cut);
            time.after(random.scaled(20, 1_000) * EventQueue.MILLI, () -> flap(cut, times - 1));
          });
    }
  }

  private List<SimHost> nodes() {
    return cluster.servers().stream().map(server -> server.host).toList();
  }

  private List<SimHost> everyone() {
    return Stream.concat(nodes().stream(), users.stream().map(person -> person.host)).toList();
  }

  private void later(Runnable repair) {
    int longest = world.shape.longestFaultMillis();
    after(random.oneIn(3) ? random.scaled(1, longest) : random.nextInt(longest), repair);
  }

  /// About as long as nodes take to give up on each other: sometimes less, sometimes more.
  private void soon(Runnable repair) {
    after(random.scaled(200, SOON_MILLIS), repair);
  }

  private void after(int millis, Runnable repair) {
    if (repairs.putIfAbsent(repair, failure) == null) {
      failure.ifPresent(failures::onRepairDue);
    }
    time.after(
        millis * EventQueue.MILLI,
        () -> {
          if (!over) {
            repair(repair);
          }
        });
  }

  private void repair(Runnable repair) {
    Optional<Object> whole = repairs.remove(repair);
    if (whole != null) {
      asPartOf(whole, repair);
      whole.ifPresent(failures::onRepaired);
      if (readsAfterRepairs) {
        IntStream.range(0, 3).forEach(_ -> readSoon());
      }
    }
  }
}
