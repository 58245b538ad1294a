package org.quillhouse.trials.simulator.actors;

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
import org.quillhouse.sync.laptop.LaptopSettings;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.sync.laptop.store.Storage;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.trials.simulator.oracle.LaptopOracle;
import org.quillhouse.trials.simulator.oracle.MembersOracle;
import org.quillhouse.trials.simulator.world.FaultKind;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimProcess;
import org.quillhouse.trials.simulator.world.Violation;

/// A person with a laptop, who opens stories, types, pastes, deletes and closes them again.
public final class SimUser {
  private static final int MAX_PASTES = 2;

  public record Backup(
      SimLaptopFolder folder,
      Map<String, LaptopOracle> laptopOracles,
      MembersOracle membersOracle) {}

  private record Running(SimProcess process, LaptopMachine machine) {}

  public final String user;
  public final SimHost host;

  private final World world;
  private final SeededRandom random;
  private final int diskMicros;
  private final List<String> stories;
  private final Map<String, LaptopOracle> laptopOracles = new LinkedHashMap<>();
  private final Map<String, OpenStory> open = new LinkedHashMap<>();
  private LaptopSettings settings;
  private SimLaptopFolder folder;
  private MembersOracle membersOracle = new MembersOracle();
  private @Nullable Running running;
  private @Nullable Runnable afterNextSave;
  private boolean started;
  private boolean working = true;
  private boolean gone;
  private int pastes;

  public SimUser(World world, String name, String user) {
    this.world = world;
    this.user = user;
    random = world.random.fork();
    host = world.newLaptop(name);
    folder = new SimLaptopFolder(random.fork());
    diskMicros = random.scaled(200, 300_000);
    var urls = new ArrayList<>(world.cluster.members().stream().map(Member::url).toList());
    Collections.shuffle(urls, random);
    // A laptop that uses only one node would be stranded if that node died for good.
    boolean only = !world.shape.allows(FaultKind.DEAD_NODE) && random.oneIn(4);
    List<String> servers = only ? urls.subList(0, 1) : urls;
    // With small offers, an ordinary paste or delete goes up in parts.
    int offerWeight =
        world.shape.pasteCharacters() < 1_000 && random.nextBoolean()
            ? random.scaled(40, 400)
            : Protocol.OFFER_WEIGHT;
    settings =
        new LaptopSettings(
            user, user, servers, only, false, random.scaled(100, 100_000), offerWeight);
    stories =
        Stream.generate(() -> random.pick(world.shape.stories())).limit(2).distinct().toList();
    stories.forEach(
        story -> laptopOracles.put(story, new LaptopOracle(world.oracle.reference(story), name)));
  }

  public boolean isGone() {
    return gone;
  }

  public Optional<SimProcess> process() {
    return Optional.ofNullable(running).map(Running::process);
  }

  public Collection<OpenStory> openStories() {
    return open.values();
  }

  public boolean awaitsSaving() {
    return laptopOracles.keySet().stream().anyMatch(this::awaitsSaving);
  }

  public boolean awaitsSaving(String story) {
    LaptopOracle laptopOracle = laptopOracles.get(story);
    return laptopOracle != null && laptopOracle.awaitsSaving();
  }

  public void start() {
    if (running != null || gone) {
      return;
    }
    world.time.note(() -> host + " starts");
    var process = new SimProcess(host, world.time, random);
    Storage storage = folder.openFor(process, diskMicros);
    membersOracle = membersOracle.onDisk();
    Network network = membersOracle.observing(world.network.networkOf(process), process);
    var machine =
        new LaptopMachine(settings, process, random.fork(), network, storage, new Listener());
    running = new Running(process, machine);
    host.powered = true;
    laptopOracles.values().forEach(LaptopOracle::onRestart);
    machine.start(
        () -> {
          started = true;
          act(process);
        },
        failure -> {
          throw failure;
        });
  }

  public void crash(boolean powerCut) {
    if (running != null) {
      world.time.note(() -> host + (powerCut ? " loses power" : " is killed"));
      running.process().end();
      running = null;
      started = false;
      open.clear();
      host.onDeath(powerCut);
      if (powerCut) {
        folder.cutPower();
      }
    }
  }

  public void afterNextSave(Runnable task) {
    afterNextSave = task;
  }

  public void restart() {
    tell(machine -> {
      started = false;
      open.clear();
      machine.stop(() ->
          world.time.after(
              0,
              () -> {
                crash(random.nextBoolean());
                start();
              }));
    });
  }

  /// Stops the laptop for good. Its connections are closed, which [#leaveForGood] may not do.
  public void goHome() {
    crash(false);
    gone = true;
  }

  public void leaveForGood() {
    crash(random.nextBoolean());
    gone = true;
  }

  /// A laptop that was away while every node that it knew was replaced has to be given another.
  public void reconfigureIfStranded() {
    List<String> living = world.cluster.servers().stream().map(it -> it.member.url()).toList();
    if (!gone
        && Collections.disjoint(living, settings.servers())
        && !membersOracle.hasAny(living)) {
      world.coverage.count("waited: a laptop whose nodes were all replaced, for an address");
      settings =
          new LaptopSettings(
              user, user, living, false, false, settings.looseBytes(), settings.offerWeight());
      crash(false);
      start();
    }
  }

  public Backup backUp() {
    var copies = new LinkedHashMap<String, LaptopOracle>();
    laptopOracles.forEach((story, laptopOracle) -> copies.put(story, laptopOracle.copy()));
    return new Backup(folder.backUp(), copies, membersOracle.onDisk());
  }

  public void restore(Backup backup) {
    crash(true);
    folder = backup.folder();
    membersOracle = backup.membersOracle();
    laptopOracles.putAll(backup.laptopOracles());
  }

  /// Calls the laptop, once it is not paused, unless it is down.
  public void tell(Consumer<LaptopMachine> call) {
    Running now = running;
    if (now != null) {
      now.process()
          .run(() -> {
            if (started) {
              call.accept(now.machine());
            }
          });
    }
  }

  public void renewToken() {
    tell(machine -> machine.renew(user));
  }

  public boolean hasCaughtUp() {
    return open.size() == stories.size()
        && open.values().stream().allMatch(story -> story.isLive() && story.unsaved() == 0);
  }

  public void stopWorking() {
    working = false;
  }

  public void openAll() {
    stories.forEach(this::open);
  }

  public void type(OpenStory story) {
    oracleFor(story.id()).type(story, 3, random);
  }

  /// Pastes into one of its open stories, and returns that. Returns nothing if none is open.
  public Optional<String> paste(int characters) {
    if (!working || !started || process().filter(SimProcess::isRunning).isEmpty()) {
      return Optional.empty();
    }
    Optional<OpenStory> story = open.values().stream().findFirst();
    story.ifPresent(it -> oracleFor(it.id()).type(it, characters, random));
    return story.map(OpenStory::id);
  }

  public void check(OpenStory story) {
    oracleFor(story.id()).check(story.replica(), user);
  }

  private void act(SimProcess process) {
    if (!working || !started) {
      return;
    }
    // People type in bursts.
    int gapMicros = world.shape.keyGapMillis() * (random.oneIn(5) ? 8_000 : 500);
    process.after(random.nextInt(gapMicros), () -> act(process));
    String id = random.oneIn(4) ? stories.getLast() : stories.getFirst();
    OpenStory story = open.get(id);
    if (story == null) {
      open(id);
    } else {
      work(story, oracleFor(id));
    }
  }

  private void work(OpenStory story, LaptopOracle laptopOracle) {
    int longest = world.shape.pasteCharacters();
    int choice = random.nextInt(100);
    world.oracle.reference(story.id()).checkWhole(story.replica().history().version(), host.name);
    if (choice < 3) {
      world.time.note(() -> host + " closes " + story.id());
      check(story);
      open.remove(story.id());
      story.close();
    } else if (choice < 7) {
      story.here((user + " " + random.nextInt(10)).getBytes(StandardCharsets.UTF_8));
    } else if (choice < 9) {
      laptopOracle.retitle(story, random);
    } else if (choice < 24) {
      laptopOracle.erase(story, random.oneIn(10) ? longest : 3, random);
    } else if (choice < 30 && pastes++ < MAX_PASTES) {
      laptopOracle.type(story, random.nextInt(longest / 2) + 1, random);
    } else {
      laptopOracle.type(story, random.scaled(1, 3), random);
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
      if (random.nextBoolean()) {
        story.watch(new Screen());
      }
    }
  }

  private void onNotOpened(LaptopException failure) {
    Violation.unless(
        !started || String.valueOf(failure.getMessage()).contains("revoked"),
        () -> host + " cannot open a story: " + failure.getMessage());
  }

  private LaptopOracle oracleFor(String story) {
    return Objects.requireNonNull(laptopOracles.get(story));
  }

  /// Watching makes the replica place each edit as it comes, which is another path to the text.
  private final class Screen implements StoryWatcher {
    @Override
    public void changed(int at, int deleted, String inserted) {}

    @Override
    public void onPresences(List<Presence> presences) {
      for (Presence presence : presences) {
        var said = new String(presence.presenceBytes(), StandardCharsets.UTF_8);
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
      oracleFor(story).onSaved(edit);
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
