package org.quillhouse.trials.simulator;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.laptop.LaptopException;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.LaptopMachine;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.laptop.Settings;
import org.quillhouse.sync.laptop.Storage;
import org.quillhouse.sync.laptop.Watcher;
import org.quillhouse.sync.wire.Presence;
import org.quillhouse.sync.wire.Wire;

/// A person with a laptop, who opens stories, types, pastes, deletes and closes them again.
final class Journalist {
  private static final int MAX_PASTES = 2;

  record Backup(LaptopFolder folder, Map<String, Notebook> notebooks, Acquaintance acquaintance) {}

  private record Running(Life life, LaptopMachine machine) {}

  final String user;
  final Host host;

  private final World world;
  private final Dice dice;
  private final int diskMicros;
  private final List<String> stories;
  private final Map<String, Notebook> notebooks = new LinkedHashMap<>();
  private final Map<String, OpenStory> open = new LinkedHashMap<>();
  private Settings settings;
  private LaptopFolder folder;
  private Acquaintance acquaintance = new Acquaintance();
  private @Nullable Running running;
  private @Nullable Runnable afterNextSave;
  private boolean started;
  private boolean working = true;
  private boolean gone;
  private int pastes;

  Journalist(World world, String name, String user) {
    this.world = world;
    this.user = user;
    dice = world.dice.fork();
    host = world.newLaptop(name);
    folder = new LaptopFolder(dice.fork());
    diskMicros = dice.scaled(200, 300_000);
    var urls = new ArrayList<>(world.cluster.members().stream().map(Member::url).toList());
    Collections.shuffle(urls, dice);
    // One that keeps to a single node would be stranded if that node went for good.
    boolean only = !world.mix.allows(Trouble.DEAD_NODE) && dice.oneIn(4);
    List<String> servers = only ? urls.subList(0, 1) : urls;
    // With small offers, an ordinary paste or delete goes up in parts.
    int offerWeight =
        world.mix.pasteCharacters() < 1_000 && dice.nextBoolean()
            ? dice.scaled(40, 400)
            : Wire.OFFER_WEIGHT;
    settings =
        new Settings(user, user, servers, only, false, dice.scaled(100, 100_000), offerWeight);
    stories = Stream.generate(() -> dice.pick(world.mix.stories())).limit(2).distinct().toList();
    stories.forEach(story -> notebooks.put(story, new Notebook(world.oracle.script(story), name)));
  }

  boolean isGone() {
    return gone;
  }

  Optional<Life> life() {
    return Optional.ofNullable(running).map(Running::life);
  }

  Collection<OpenStory> openStories() {
    return open.values();
  }

  boolean awaitsSaving() {
    return notebooks.values().stream().anyMatch(Notebook::awaitsSaving);
  }

  void start() {
    if (running != null || gone) {
      return;
    }
    world.time.note(() -> host + " starts");
    var life = new Life(host, world.time, dice);
    Storage storage = folder.openFor(life, diskMicros);
    acquaintance = acquaintance.onDisk();
    Network network = acquaintance.overhear(world.wires.networkOf(life), life);
    var machine = new LaptopMachine(settings, life, dice.fork(), network, storage, new Listener());
    running = new Running(life, machine);
    host.powered = true;
    notebooks.values().forEach(Notebook::onRestart);
    machine.start(
        () -> {
          started = true;
          act(life);
        },
        failure -> {
          throw failure;
        });
  }

  void crash(boolean powerCut) {
    if (running != null) {
      world.time.note(() -> host + (powerCut ? " loses power" : " is killed"));
      running.life().end();
      running = null;
      started = false;
      open.clear();
      host.onDeath(powerCut);
      if (powerCut) {
        folder.cutPower();
      }
    }
  }

  void afterNextSave(Runnable task) {
    afterNextSave = task;
  }

  void restart() {
    tell(machine -> {
      started = false;
      open.clear();
      machine.stop(() ->
          world.time.after(
              0,
              () -> {
                crash(dice.nextBoolean());
                start();
              }));
    });
  }

  /// Unlike a laptop that vanishes, this one hangs up.
  void goHome() {
    crash(false);
    gone = true;
  }

  void leaveForGood() {
    crash(dice.nextBoolean());
    gone = true;
  }

  /// A laptop that was away while every node that it knew was replaced has to be given another.
  void askTheWayIfStranded() {
    List<String> living = world.cluster.servers().stream().map(it -> it.member.url()).toList();
    if (!gone && Collections.disjoint(living, settings.servers()) && !acquaintance.hasAny(living)) {
      world.sightings.count("excused: a laptop was away while all its nodes were replaced");
      settings =
          new Settings(
              user, user, living, false, false, settings.looseBytes(), settings.offerWeight());
      crash(false);
      start();
    }
  }

  Backup backUp() {
    var copies = new LinkedHashMap<String, Notebook>();
    notebooks.forEach((story, notebook) -> copies.put(story, notebook.copy()));
    return new Backup(folder.backUp(), copies, acquaintance.onDisk());
  }

  void restore(Backup backup) {
    crash(true);
    folder = backup.folder();
    acquaintance = backup.acquaintance();
    notebooks.putAll(backup.notebooks());
  }

  /// Calls the laptop, once it is not paused, unless it is down.
  void tell(Consumer<LaptopMachine> call) {
    Running now = running;
    if (now != null) {
      now.life()
          .run(() -> {
            if (started) {
              call.accept(now.machine());
            }
          });
    }
  }

  void renewToken() {
    tell(machine -> machine.renew(user));
  }

  boolean hasCaughtUp() {
    return open.size() == stories.size()
        && open.values().stream().allMatch(story -> story.isLive() && story.unsaved() == 0);
  }

  void stopWorking() {
    working = false;
  }

  void openAll() {
    stories.forEach(this::open);
  }

  void type(OpenStory story) {
    notebook(story.id()).type(story, 3, dice);
  }

  void check(OpenStory story) {
    notebook(story.id()).check(story.replica(), user);
  }

  private void act(Life life) {
    if (!working || !started) {
      return;
    }
    // People type in bursts.
    int gapMicros = world.mix.keyGapMillis() * (dice.oneIn(5) ? 8_000 : 500);
    life.after(dice.nextInt(gapMicros), () -> act(life));
    String id = dice.oneIn(4) ? stories.getLast() : stories.getFirst();
    OpenStory story = open.get(id);
    if (story == null) {
      open(id);
    } else {
      work(story, notebook(id));
    }
  }

  private void work(OpenStory story, Notebook notebook) {
    int longest = world.mix.pasteCharacters();
    int choice = dice.nextInt(100);
    world.oracle.script(story.id()).checkWhole(story.replica().history().version(), host.name);
    if (choice < 3) {
      world.time.note(() -> host + " closes " + story.id());
      check(story);
      open.remove(story.id());
      story.close();
    } else if (choice < 7) {
      story.here((user + " " + dice.nextInt(10)).getBytes(StandardCharsets.UTF_8));
    } else if (choice < 9) {
      notebook.retitle(story, dice);
    } else if (choice < 24) {
      notebook.erase(story, dice.oneIn(10) ? longest : 3, dice);
    } else if (choice < 30 && pastes++ < MAX_PASTES) {
      notebook.type(story, dice.nextInt(longest / 2) + 1, dice);
    } else {
      notebook.type(story, dice.scaled(1, 3), dice);
    }
  }

  private void open(String id) {
    tell(machine -> machine.open(id, this::onOpened, this::onNotOpened));
  }

  private void onOpened(OpenStory story) {
    if (started && open.put(story.id(), story) == null) {
      world.time.note(
          () -> host + " has opened " + story.id() + " at " + story.replica().history().version());
      check(story);
      if (dice.nextBoolean()) {
        story.watch(new Screen());
      }
    }
  }

  private void onNotOpened(LaptopException failure) {
    Violation.unless(
        !started || String.valueOf(failure.getMessage()).contains("revoked"),
        () -> host + " cannot open a story: " + failure.getMessage());
  }

  private Notebook notebook(String story) {
    return Objects.requireNonNull(notebooks.get(story));
  }

  /// Watching makes the replica place each edit as it comes, which is another path to the text.
  private final class Screen implements Watcher {
    @Override
    public void changed(int at, int deleted, String inserted) {}

    @Override
    public void onCompany(List<Presence> presences) {
      for (Presence presence : presences) {
        var said = new String(presence.whereabouts(), StandardCharsets.UTF_8);
        Violation.unless(
            said.isEmpty() || said.startsWith(presence.user() + " "),
            () -> host + " sees " + presence.user() + " at another's caret");
      }
    }
  }

  private final class Listener implements LaptopListener {
    @Override
    public void onSaved(String story, long edit) {
      world.time.note(() -> host + " reports edit " + edit + " of " + story + " saved");
      notebook(story).onSaved(edit);
      if (afterNextSave != null) {
        world.time.after(0, afterNextSave);
        afterNextSave = null;
      }
    }

    @Override
    public void onRefused(String story, boolean retryable, String reason) {
      Violation.unless(
          retryable || reason.contains("revoked"), () -> host + " is refused for good: " + reason);
    }
  }
}
