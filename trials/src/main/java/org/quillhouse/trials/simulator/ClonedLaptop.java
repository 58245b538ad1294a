package org.quillhouse.trials.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.laptop.LaptopListener;
import org.quillhouse.sync.laptop.LaptopMachine;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.laptop.Settings;
import org.quillhouse.sync.node.Layout;
import org.quillhouse.text.Author;
import org.quillhouse.text.History;
import org.quillhouse.text.Replica;
import org.quillhouse.text.Version;

/// One of several unmodified laptops that draw the same authors, as copies of a virtual machine do.
///
/// Each character that it types is used nowhere else, so it can be found whichever id it ends up
/// with. What the laptop reports saved must be in the story by then, and nothing may be there
/// twice.
final class ClonedLaptop {
  private static final int FIRST_CHARACTER = 0x3400;
  private static final int CHARACTERS_EACH = 64;
  private static final int MOST_ACTS = 20;

  /// What one edit typed or deleted.
  private record Act(List<String> typed, String deleted) {}

  final Host host;

  private final World world;
  private final Dice dice;
  private final String user;
  private final Script script;

  private final LaptopFolder folder;
  private final int firstCharacter;
  private final List<Act> acts = new ArrayList<>();
  private final Set<String> deleted = new HashSet<>();
  private @Nullable Life life;
  private @Nullable LaptopMachine machine;
  private @Nullable OpenStory open;
  private int typed;
  private int caret;
  private int checked;
  private boolean working = true;

  ClonedLaptop(World world, String story, String user) {
    this.world = world;
    this.user = user;
    dice = world.dice.fork();
    script = world.oracle.script(story);
    host = world.newLaptop("clone" + world.clones.size());
    folder = new LaptopFolder(dice.fork());
    firstCharacter = FIRST_CHARACTER + CHARACTERS_EACH * world.clones.size();
    world.clones.add(this);
  }

  /// Starts two or three copies of one laptop, which then go their own ways.
  static void startCopies(World world, String story, Dice dice) {
    String user = Script.FORGER + "-clone" + world.clones.size();
    long seed = dice.nextLong();
    int gapMicros = dice.scaled(1_000, 400_000);
    for (int copies = dice.oneIn(4) ? 3 : 2; copies > 0; copies--) {
      var clone = new ClonedLaptop(world, story, user);
      clone.start(seed, dice.nextBoolean());
      clone.work(dice.nextInt(MOST_ACTS), gapMicros);
    }
  }

  /// @param seed decides which authors it draws, and how it cuts its offers
  void start(long seed, boolean offline) {
    var urls =
        new ArrayList<>(world.cluster.servers().stream().map(it -> it.member.url()).toList());
    Collections.shuffle(urls, dice);
    int offerWeight = new Dice(seed).fork().scaled(40, 4_000);
    var settings =
        new Settings(user, user, urls, false, offline, dice.scaled(100, 100_000), offerWeight);
    var next = new Life(host, world.time, dice);
    var started =
        new LaptopMachine(
            settings,
            next,
            new SameAuthors(new Dice(seed), dice.fork()),
            world.wires.networkOf(next),
            folder.openFor(next, dice.scaled(200, 100_000)),
            new Listener());
    life = next;
    host.powered = true;
    started.start(
        () -> {
          machine = started;
          started.open(
              script.story,
              this::onOpened,
              failure -> {
                throw failure;
              });
        },
        failure -> {
          throw failure;
        });
  }

  OpenStory story() {
    return Objects.requireNonNull(open, "the story is not open");
  }

  void online() {
    Objects.requireNonNull(machine).online();
  }

  void offline() {
    Objects.requireNonNull(machine).offline();
  }

  String storyId() {
    return script.story;
  }

  /// Whether a living node has barred one of its authors, and no content is saved for the first of
  /// that author's ids that it waits for.
  boolean isInDispute() {
    return open != null
        && open.unsaved() > 0
        && world.cluster.servers().stream()
            .flatMap(server -> Layout.barred(server.platter().read(script.prefix)).stream())
            .anyMatch(author -> author.user().equals(user) && goesBeyondSaved(author));
  }

  /// Whether it has all that is saved of `author`, with the same content, and more.
  private boolean goesBeyondSaved(Author author) {
    History history = story().replica().history();
    int saved = script.published.getOrDefault(author, 0);
    int count = history.count(author);
    return count > saved
        && history.editsOf(author, 0, count).stream().allMatch(edit -> script.agrees(edit, saved));
  }

  void crash(boolean powerCut) {
    if (life != null) {
      world.time.note(() -> host + (powerCut ? " loses power" : " is killed"));
      life.end();
      life = null;
      machine = null;
      open = null;
      host.onDeath(powerCut);
      if (powerCut) {
        folder.cutPower();
      }
    }
  }

  void stopWorking() {
    working = false;
  }

  /// One that may know no living node, or is still starting offline, starts again.
  void heal() {
    if (machine == null || world.mix.allows(Trouble.DEAD_NODE)) {
      crash(false);
      start(dice.nextLong(), false);
    } else {
      online();
    }
  }

  /// It has what the cluster has, with all of its own edits in it.
  void checkSettled() {
    Violation.unless(open != null && open.unsaved() == 0, () -> host + " has unsaved edits");
    Replica replica = story().replica();
    Violation.unless(
        replica.history().version().equals(Version.of(script.published)),
        () -> host + " has " + replica.history().version() + " of " + script.published);
    script.check(replica, host.name);
    for (int i = 0; i < typed; i++) {
      String character = Character.toString(firstCharacter + i);
      Violation.unless(
          script.timesInserted(character) <= 1,
          () -> host + " has " + character + " in the story twice");
    }
  }

  private void onOpened(OpenStory story) {
    open = story;
    if (dice.nextBoolean()) {
      story.watch((_, _, _) -> {});
    }
  }

  private void work(int actsLeft, int gapMicros) {
    world.time.after(
        dice.nextInt(2 * gapMicros),
        () -> {
          if (working && actsLeft > 0) {
            act();
            work(actsLeft - 1, gapMicros);
          }
        });
  }

  private void act() {
    int choice = dice.nextInt(100);
    if (machine == null) {
      return;
    } else if (choice < 4) {
      crash(dice.nextBoolean());
      start(dice.nextLong(), dice.nextBoolean());
    } else if (choice < 10) {
      machine.offline();
    } else if (choice < 25) {
      machine.online();
    } else if (open != null && choice < 35) {
      erase(open);
    } else if (open != null) {
      type(open);
    }
  }

  private void type(OpenStory story) {
    int length = story.replica().length();
    caret = dice.oneIn(3) ? dice.nextInt(length + 1) : Math.min(caret, length);
    var characters = new ArrayList<String>();
    for (int count = dice.scaled(1, 3); count > 0; count--) {
      characters.add(Character.toString(firstCharacter + typed++));
    }
    record(story.insert(caret, String.join("", characters)), new Act(characters, ""));
    caret += characters.size();
  }

  /// Deletes a character that some clone typed, if there is one at the caret.
  private void erase(OpenStory story) {
    if (caret > 0 && caret <= story.replica().length()) {
      String character = story.replica().text(caret - 1, caret);
      int index = character.codePointAt(0) - FIRST_CHARACTER;
      if (0 <= index && index < CHARACTERS_EACH * world.clones.size()) {
        deleted.add(character);
        record(story.delete(caret - 1, caret), new Act(List.of(), character));
        caret--;
      }
    }
  }

  /// A crash may have taken unsaved edits with it, and then their numbers come round again.
  private void record(long edit, Act act) {
    world.time.note(() -> host + " makes edit " + edit + ": " + act);
    Violation.unless(edit > checked, () -> host + " has lost an edit that it reported saved");
    acts.subList((int) edit - 1, acts.size()).clear();
    acts.add(act);
  }

  private void checkSaved(Act act) {
    for (String character : act.typed()) {
      // What was typed and deleted again is left out when edits are made again.
      Violation.unless(
          script.timesInserted(character) > 0 || deleted.contains(character),
          () -> host + " reports " + character + " saved, and the story does not have it");
    }
    Violation.unless(
        act.deleted().isEmpty() || !script.publishedText().contains(act.deleted()),
        () -> host + " reports the delete of " + act.deleted() + " saved, and the story has it");
  }

  private final class Listener implements LaptopListener {
    @Override
    public void onSaved(String story, long edit) {
      world.time.note(() -> host + " reports edit " + edit + " saved");
      for (; checked < Math.min(edit, acts.size()); checked++) {
        checkSaved(acts.get(checked));
      }
    }

    @Override
    public void onRefused(String story, boolean retryable, String reason) {
      Violation.unless(retryable, () -> host + " is refused for good: " + reason);
    }
  }

  /// A laptop draws its authors with `nextLong()`, and all else with bounds.
  private record SameAuthors(Dice authors, Dice rest) implements RandomGenerator {
    @Override
    public long nextLong() {
      return authors.nextLong();
    }

    @Override
    public long nextLong(long bound) {
      return rest.nextLong(bound);
    }

    @Override
    public long nextLong(long origin, long bound) {
      return rest.nextLong(origin, bound);
    }

    @Override
    public int nextInt() {
      return rest.nextInt();
    }

    @Override
    public double nextDouble() {
      return rest.nextDouble();
    }
  }
}
