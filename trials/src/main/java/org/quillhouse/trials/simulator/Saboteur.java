package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.LaptopMachine;
import org.quillhouse.sync.node.Node;

/// Causes the troubles that the [Mix] allows, any number at once, and in the end undoes them all.
/// It aims mostly at the homes of the stories that people are working on.
final class Saboteur {
  private static final int MAX_NODES = 30;
  private static final int MAX_ADDED_NODES = 3;
  private static final int MAX_CLONES = 12;

  private final World world;
  private final Timeline time;
  private final Cluster cluster;
  private final Dice dice;
  private final List<Journalist> desk;
  private final Intruder intruder;
  private final DiskLosses losses;
  private final Set<Runnable> repairs = new LinkedHashSet<>();
  private final boolean pesters;
  private int addedNodes;
  private boolean over;

  Saboteur(World world, List<Journalist> desk, Intruder intruder) {
    this.world = world;
    this.desk = desk;
    this.intruder = intruder;
    time = world.time;
    cluster = world.cluster;
    dice = world.dice.fork();
    losses = new DiskLosses(world);
    pesters = world.mix.pasteCharacters() < 1_000 && dice.nextBoolean();
  }

  void start() {
    // Troubles come in clusters, since the second is most telling while the first is being handled.
    int mostMicros = dice.oneIn(3) ? 50_000 : world.mix.troubleGapMillis() * 3_000;
    time.after(
        dice.nextInt(mostMicros),
        () -> {
          if (!over) {
            cause(dice.pick(world.mix.troubles()));
            start();
          }
        });
  }

  /// Causes no more, and leaves those that are under way as they are until [#heal].
  void linger() {
    over = true;
  }

  void heal() {
    time.note(() -> "ALL IS HEALED");
    over = true;
    List.copyOf(repairs).forEach(this::repair);
  }

  private void cause(Trouble trouble) {
    String story = dice.pick(world.mix.stories());
    Server server = aimAt(story);
    Journalist person = dice.pick(desk);
    Host laptop = person.host;
    String rack = server.member.rack();
    time.note(() -> "TROUBLE " + trouble + ", with " + story + ", " + server + " or " + laptop);
    world.sightings.count("trouble: " + trouble.name().toLowerCase(Locale.ROOT));
    switch (trouble) {
      case PACKET_LOSS -> {
        world.wires.lose(dice.scaled(3, 200));
        later(() -> world.wires.lose(0));
      }
      case RESET ->
          List.copyOf(server.host.sockets).stream()
              .filter(_ -> dice.nextBoolean())
              .forEach(Socket::reset);
      case ISOLATED_NODE ->
          separate(List.of(server.host), dice.nextBoolean() ? nodes() : everyone());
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
        List<Host> one = List.of(server.host);
        List<Host> others = dice.nextBoolean() ? everyone() : List.of(aimAt(story).host);
        cut(dice.nextBoolean() ? new Wires.Cut(one, others) : new Wires.Cut(others, one));
      }
      case FLAPPING_CUT -> flap(new Wires.Cut(List.of(server.host), nodes()), dice.nextInt(2, 10));
      case CLOGGED_LINE -> {
        Host host = dice.nextBoolean() ? laptop : server.host;
        host.clogBytes = dice.scaled(1 << 20, host.isLaptop ? 6 << 20 : 80 << 20);
        later(() -> host.clogBytes = 0);
      }
      case NODE_CRASH -> crash(server);
      case CRASH_AFTER_WRITE -> server.afterNextWrite(() -> crash(server));
      case BLACKOUT -> cluster.servers().stream().filter(_ -> !dice.oneIn(5)).forEach(this::crash);
      case NODE_PAUSE -> server.life().ifPresent(this::pause);
      case CLOCK_JUMP ->
          (dice.oneIn(4) ? laptop : server.host).clockErrorMillis +=
              (dice.nextBoolean() ? 1L : -1L) * dice.scaled(100, 1_000_000_000);
      case SLOW_DISK -> {
        server.slowDiskMicros = dice.scaled(20_000, 700_000);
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
      case CORRUPT_DISK -> {
        if (losses.claim(server)) {
          server.diskIsCorrupt = true;
          later(() -> {
            // Another trouble may have replaced the disk meanwhile.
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
        Platter backup = server.platter().copy();
        later(() -> {
          if (!over && losses.claim(server)) {
            losses.rollBack(server, backup);
            later(server::start);
          }
        });
      }
      case ORIGINAL_DISK_RETURNS -> {
        Platter original = server.platter();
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
        separate(List.of(dice.pick(cluster.servers()).host), nodes());
        Platter backup = server.platter().copy();
        soon(() -> loseDisk(server, backup));
      }
      case LOSS_DURING_MOVE -> {
        cluster.onNextGrant(Shards.of(story), placement -> forgetMove(story, placement));
        move(story, rack);
      }
      case LONE_WITNESS -> leaveOneWitness(story);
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
          (dice.oneIn(3) ? Cluster.RACKS : List.of(rack)).forEach(each -> move(story, each));
      case REGISTER_DOWN -> {
        cluster.registry.setDown(true);
        later(() -> cluster.registry.setDown(false));
      }
      case REGISTER_WIPED -> {
        cluster.registry.setForgetful(true);
        later(() -> cluster.registry.setForgetful(false));
      }
      case REGISTER_OLD -> {
        var backup = new TreeMap<>(cluster.registry.entries());
        later(() -> cluster.registry.restore(backup));
      }
      case LAPTOP_CRASH -> crash(person);
      case LAPTOP_CRASH_AFTER_SAVE -> person.afterNextSave(() -> crash(person));
      case LAPTOP_RESTART -> person.restart();
      case LAPTOP_PAUSE -> person.life().ifPresent(this::pause);
      case LAPTOP_CUT -> separate(List.of(laptop), nodes());
      case LAPTOP_OFFLINE -> {
        person.tell(LaptopMachine::offline);
        later(() -> person.tell(LaptopMachine::online));
      }
      case LAPTOP_LOST -> {
        if (desk.stream().filter(each -> !each.isGone()).count() > 1) {
          person.leaveForGood();
        }
      }
      case LAPTOP_RESTORED -> {
        Journalist.Backup backup = person.backUp();
        later(() -> {
          person.restore(backup);
          person.start();
        });
      }
      case TOKEN_REVOKED -> revoke(person.user);
      case FORGERY -> {
        if (dice.oneIn(4)) {
          intruder.forgeTransaction(story, forgeryTargets(story));
        } else {
          intruder.forge(story, forgeryTargets(story));
        }
      }
      case SPLIT_VOTE -> splitVote(story);
      case CLONED_LAPTOP -> {
        if (world.clones.size() < MAX_CLONES) {
          ClonedLaptop.startCopies(world, story, dice);
        }
      }
      case SIGN_OFF -> {
        world.signOffs.signOff(story, server);
        world.signOffs.check(story, aimAt(story), () -> {});
      }
      case FLOOD -> intruder.flood(story, server);
      case COSTLY_EDITS ->
          intruder.waste(story, List.of(server, aimAt(story), dice.pick(cluster.servers())));
      case DEAF_READER -> intruder.neverRead(story, server);
    }
  }

  private Server aimAt(String story) {
    Server home = cluster.server(dice.pick(cluster.placementOf(story).names()));
    return home.isGone() || dice.oneIn(4) ? dice.pick(cluster.servers()) : home;
  }

  private List<Server> forgeryTargets(String story) {
    return dice.nextBoolean()
        ? cluster.placementOf(story).names().stream().map(cluster::server).toList()
        : Stream.generate(() -> aimAt(story)).limit(dice.nextInt(2, 5)).toList();
  }

  /// Gives a forgery one content on a home that is cut off, and another on the other two. Then one
  /// of those two forgets that it was saved, and the other loses its disk or its seat.
  private void splitVote(String story) {
    var homes =
        new ArrayList<>(cluster.placementOf(story).names().stream().map(cluster::server).toList());
    Collections.shuffle(homes, dice);
    Server dissenter = homes.get(0);
    Server supporter = homes.get(1);
    Server decider = homes.get(2);
    Platter backup = decider.platter().copy();
    List<Host> one = List.of(dissenter.host);
    List<Host> others = List.of(supporter.host, decider.host);
    var cuts = List.of(new Wires.Cut(one, others), new Wires.Cut(others, one));
    cuts.forEach(world.wires::cut);
    intruder.forge(story, List.of(decider, dissenter));
    after(
        100 + dice.scaled(10, 600),
        () -> {
          cuts.forEach(world.wires::mend);
          if (!over && !decider.isGone()) {
            crash(supporter);
            silence(decider, story, backup);
          }
        });
  }

  private void silence(Server decider, String story, Platter backup) {
    if (dice.oneIn(3) || !losses.claim(decider)) {
      separate(List.of(decider.host), nodes());
      move(story, decider.member.rack());
    } else if (world.mix.allows(Trouble.DEAD_NODE)) {
      losses.destroy(decider);
      later(() -> evacuate(decider));
    } else {
      if (dice.oneIn(3)) {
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
    Server newcomer = cluster.server(placement.newest().name());
    Server leaving = cluster.server(Objects.requireNonNull(placement.replaced()));
    var staying = new ArrayList<>(placement.names().stream().map(cluster::server).toList());
    staying.remove(newcomer);
    Server met = staying.remove(dice.nextInt(staying.size()));
    Platter backup = leaving.platter().copy();
    cluster.registry.setDown(true);
    inTurn(
        List.of(
            () -> split(List.of(newcomer, leaving)),
            () -> {
              loseDisk(leaving, backup);
              return split(List.of(newcomer));
            },
            () -> {
              // With one content only, so that something is saved whoever else is typing.
              intruder.forge(story, staying);
              return split(List.of(newcomer), List.of(met));
            },
            () -> {
              readNowAndThen(story, List.of(newcomer, met));
              return split(List.of(newcomer, met));
            }),
        () -> cluster.registry.setDown(false));
  }

  /// Two homes save edits that nobody else hears of. One of the two goes back to an earlier disk,
  /// and meets the third home while the other is out of reach.
  private void leaveOneWitness(String story) {
    var homes =
        new ArrayList<>(cluster.placementOf(story).names().stream().map(cluster::server).toList());
    Collections.shuffle(homes, dice);
    Server forgetful = homes.get(0);
    Server witness = homes.get(1);
    Platter backup = forgetful.platter().copy();
    inTurn(
        List.of(
            () -> split(List.of(forgetful, witness)),
            () -> {
              loseDisk(forgetful, backup);
              readNowAndThen(story, homes);
              return split(List.of(witness));
            }),
        () -> {});
  }

  /// If the limit allows, restarts the server at once with an empty disk or with `backup`.
  private boolean loseDisk(Server server, Platter backup) {
    if (over || !losses.claim(server)) {
      return false;
    }
    if (dice.nextBoolean()) {
      losses.wipe(server);
    } else {
      losses.rollBack(server, backup);
    }
    server.start();
    return true;
  }

  /// Begins each step when the one before has been undone, by what that returned.
  private void inTurn(List<Supplier<Runnable>> steps, Runnable atTheEnd) {
    if (steps.isEmpty() || over) {
      atTheEnd.run();
      return;
    }
    Runnable undo = steps.getFirst().get();
    soon(() -> {
      undo.run();
      inTurn(steps.subList(1, steps.size()), atTheEnd);
    });
  }

  /// Cuts each group off from all other nodes, and returns what mends that.
  @SafeVarargs
  private Runnable split(List<Server>... groups) {
    var cuts = new ArrayList<Wires.Cut>();
    for (List<Server> group : groups) {
      List<Host> inside = group.stream().map(server -> server.host).toList();
      List<Host> outside = nodes().stream().filter(host -> !inside.contains(host)).toList();
      cuts.addAll(List.of(new Wires.Cut(inside, outside), new Wires.Cut(outside, inside)));
    }
    cuts.forEach(world.wires::cut);
    return () -> cuts.forEach(world.wires::mend);
  }

  private void readNowAndThen(String story, List<Server> servers) {
    for (int i = 0; i < 4; i++) {
      soon(() -> {
        if (!over) {
          dice.pick(servers).read(story, _ -> {});
        }
      });
    }
  }

  private void crash(Server server) {
    if (!over) {
      server.crash(dice.nextBoolean());
      later(server::start);
    }
  }

  private void crash(Journalist person) {
    if (!over) {
      person.crash(!dice.oneIn(3));
      later(person::start);
    }
  }

  private void pause(Life life) {
    life.pause();
    later(life::resume);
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
    others.removeAll(cluster.assignment(Shards.of(story)));
    if (!others.isEmpty()) {
      cluster.assign(Shards.of(story), dice.pick(others));
    }
  }

  /// A wrong answer is likeliest just after something has come back.
  private void pester() {
    String story = dice.pick(world.mix.stories());
    time.after(
        dice.scaled(5, 2_000) * Timeline.MILLI,
        () -> {
          if (!over) {
            aimAt(story).read(story, _ -> {});
            aimAt(story).readLocal(story);
          }
        });
  }

  private void evacuate(Server server) {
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
      desk.stream().filter(each -> each.user.equals(user)).forEach(Journalist::renewToken);
    });
  }

  private void separate(List<Host> one, List<Host> other) {
    var there = new Wires.Cut(one, other);
    var back = new Wires.Cut(other, one);
    world.wires.cut(there);
    world.wires.cut(back);
    later(() -> {
      world.wires.mend(there);
      world.wires.mend(back);
    });
  }

  private void cut(Wires.Cut cut) {
    world.wires.cut(cut);
    later(() -> world.wires.mend(cut));
  }

  private void flap(Wires.Cut cut, int times) {
    if (times > 0 && !over) {
      world.wires.cut(cut);
      after(
          dice.scaled(50, 1_500),
          () -> {
            world.wires.mend(cut);
            time.after(dice.scaled(20, 1_000) * Timeline.MILLI, () -> flap(cut, times - 1));
          });
    }
  }

  private List<Host> nodes() {
    return cluster.servers().stream().map(server -> server.host).toList();
  }

  private List<Host> everyone() {
    return Stream.concat(nodes().stream(), desk.stream().map(person -> person.host)).toList();
  }

  private void later(Runnable repair) {
    int longest = world.mix.longestTroubleMillis();
    after(dice.oneIn(3) ? dice.scaled(1, longest) : dice.nextInt(longest), repair);
  }

  /// About as long as nodes take to give up on each other: sometimes less, sometimes more.
  private void soon(Runnable repair) {
    after(dice.scaled(200, 2_500), repair);
  }

  private void after(int millis, Runnable repair) {
    repairs.add(repair);
    time.after(
        millis * Timeline.MILLI,
        () -> {
          if (!over) {
            repair(repair);
          }
        });
  }

  private void repair(Runnable repair) {
    if (repairs.remove(repair)) {
      repair.run();
      if (pesters) {
        IntStream.range(0, 3).forEach(_ -> pester());
      }
    }
  }
}
