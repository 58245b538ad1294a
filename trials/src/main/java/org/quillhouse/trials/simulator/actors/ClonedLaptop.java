package org.quillhouse.trials.simulator.actors;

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
import org.quillhouse.sync.laptop.LaptopSettings;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.oracle.ReferenceText;
import org.quillhouse.trials.simulator.world.FaultKind;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimHost;
import org.quillhouse.trials.simulator.world.SimProcess;
import org.quillhouse.trials.simulator.world.Violation;

/// One of several unmodified laptops that draw the same authors, as copies of a virtual machine do.
///
/// Each character that it types is used nowhere else, so it can be found whichever id it ends up
/// with. What the laptop reports saved must be in the story by then, and nothing may be there
/// twice.
public final class ClonedLaptop {
  private static final int FIRST_CHARACTER = 0x3400;
  private static final int CHARACTERS_EACH = 64;
  private static final int MOST_ACTS = 20;

  /// What one edit typed or deleted.
  private record Act(List<String> typed, String deleted) {}

  public final SimHost host;

  private final World world;
  private final SeededRandom random;
  private final String user;
  private final ReferenceText reference;

  private final SimLaptopFolder folder;
  private final int firstCharacter;
  private final List<Act> acts = new ArrayList<>();
  private final Set<String> deleted = new HashSet<>();

  /// Its own characters that it has had on screen since it last started.
  private final Set<String> shown = new HashSet<>();

  private int offerWeight;
  private @Nullable SimProcess process;
  private @Nullable LaptopMachine machine;
  private @Nullable OpenStory open;
  private int typed;
  private int caret;
  private int checked;
  private boolean working = true;

  /// Only a laptop that shares its unsaved steps with a backup may be refused for good (R8).
  private boolean hasBackup;

  private boolean hasStopped;

  public ClonedLaptop(World world, String story, String user) {
    this(world, story, user, null);
  }

  private ClonedLaptop(World world, String story, String user, @Nullable SimLaptopFolder backup) {
    this.world = world;
    this.user = user;
    random = world.random.fork();
    reference = world.oracle.reference(story);
    host = world.newLaptop("clone" + world.clones.size());
    folder = backup != null ? backup : new SimLaptopFolder(random.fork());
    firstCharacter = FIRST_CHARACTER + CHARACTERS_EACH * world.clones.size();
    world.clones.add(this);
  }

  /// Starts two or three copies of one laptop, which then go their own ways.
  public static void startCopies(World world, String story, SeededRandom random) {
    String user = ReferenceText.EQUIVOCATOR + "-clone" + world.clones.size();
    long seed = random.nextLong();
    int gapMicros = random.scaled(1_000, 400_000);
    for (int copies = random.oneIn(4) ? 3 : 2; copies > 0; copies--) {
      var clone = new ClonedLaptop(world, story, user);
      clone.start(seed, random.nextBoolean());
      clone.work(random.nextInt(MOST_ACTS), gapMicros);
    }
  }

  /// @param seed decides which authors it draws, and how it cuts its offers
  public void start(long seed, boolean offline) {
    var urls =
        new ArrayList<>(world.cluster.servers().stream().map(it -> it.member.url()).toList());
    Collections.shuffle(urls, random);

    offerWeight = new SeededRandom(seed).fork().scaled(40, 4_000);
    var settings =
        new LaptopSettings(
            user, user, urls, false, offline, random.scaled(100, 100_000), offerWeight);
    var next = new SimProcess(host, world.time, random);
    var started =
        new LaptopMachine(
            settings,
            next,
            new SameAuthors(new SeededRandom(seed), random.fork()),
            world.network.networkOf(next),
            folder.openFor(next, random.scaled(200, 100_000)),
            new Listener());
    process = next;
    host.powered = true;
    started.start(
        () -> {
          machine = started;
          started.open(
              reference.story,
              this::onOpened,
              failure -> {
                throw failure;
              });
        },
        failure -> {
          throw failure;
        });
  }

  /// Starts another laptop, offline, on a copy of this one's folder as it is now.
  public ClonedLaptop restoredFromABackup() {
    var restored = new ClonedLaptop(world, reference.story, user, folder.backUp());
    hasBackup = true;
    restored.hasBackup = true;
    restored.start(random.nextLong(), true);
    return restored;
  }

  /// Whether it has said that it will not send its unsaved edits.
  public boolean hasStopped() {
    return hasStopped;
  }

  public OpenStory story() {
    return Objects.requireNonNull(open, "the story is not open");
  }

  /// Types a few characters, unless it has used up its own.
  public void typeSomething() {
    if (open != null && typed + 3 <= CHARACTERS_EACH) {
      type(open);
    }
  }

  public int offerWeight() {
    return offerWeight;
  }

  public void online() {
    Objects.requireNonNull(machine).online();
  }

  public void offline() {
    Objects.requireNonNull(machine).offline();
  }

  public String storyId() {
    return reference.story;
  }

  /// Whether a living node has quarantined one of this laptop's authors, and no content is saved
  /// for the first of that author's ids that it waits for.
  public boolean isInDispute() {
    return open != null
        && open.unsaved() > 0
        && world.cluster.servers().stream()
            .flatMap(server ->
                DiskLayout.quarantined(
                    server.durableState().read(DiskLayout.storyPrefix(storyId())))
                    .stream())
            .anyMatch(author -> author.user().equals(user) && goesBeyondSaved(author));
  }

  /// Whether it has all that is saved of `author`, with the same content, and more.
  private boolean goesBeyondSaved(Author author) {
    History history = story().replica().history();
    int saved = reference.published.getOrDefault(author, 0);
    int count = history.count(author);
    return count > saved
        && history.editsOf(author, 0, count).stream()
            .allMatch(edit -> reference.agrees(edit, saved));
  }

  public void crash(boolean powerCut) {
    if (process != null) {
      world.time.note(() -> host + (powerCut ? " loses power" : " is killed"));
      process.end();
      process = null;
      machine = null;
      open = null;
      shown.clear();
      host.onDeath(powerCut);
      if (powerCut) {
        folder.cutPower();
      }
    }
  }

  public void stopWorking() {
    working = false;
  }

  /// Brings the laptop online. It is restarted with the current nodes' addresses if it is still
  /// starting, or if the nodes that it knows may have died.
  public void heal() {
    if (machine == null || world.shape.allows(FaultKind.DEAD_NODE)) {
      crash(false);
      start(random.nextLong(), false);
    } else {
      online();
    }
  }

  /// Checks that it has exactly the saved edits, that these have each character which it has shown
  /// its user and not deleted, and that none of its characters is there twice.
  public void checkSettled() {
    Violation.unless(open != null && open.unsaved() == 0, () -> host + " has unsaved edits");
    Replica replica = story().replica();
    Violation.unless(
        replica.history().version().equals(Version.of(reference.published)),
        () -> host + " has " + replica.history().version() + " of " + reference.published);
    reference.check(replica, host.name);
    for (int i = 0; i < typed; i++) {
      String character = Character.toString(firstCharacter + i);
      long times = reference.timesInserted(character);
      Violation.unless(times <= 1, () -> host + " has " + character + " in the story twice");
      Violation.unless(
          times == 1 || !shown.contains(character) || deleted.contains(character),
          () -> host + " has lost " + character);
    }
  }

  private void onOpened(OpenStory story) {
    open = story;
    story
        .replica()
        .text()
        .codePoints()
        .filter(each -> firstCharacter <= each && each < firstCharacter + typed)
        .forEach(each -> shown.add(Character.toString(each)));
    if (random.nextBoolean()) {
      story.watch((_, _, _) -> {});
    }
  }

  private void work(int actsLeft, int gapMicros) {
    world.time.after(
        random.nextInt(2 * gapMicros),
        () -> {
          if (working && actsLeft > 0) {
            act();
            work(actsLeft - 1, gapMicros);
          }
        });
  }

  private void act() {
    int choice = random.nextInt(100);
    if (machine == null) {
      return;
    } else if (choice < 4) {
      crash(random.nextBoolean());
      start(random.nextLong(), random.nextBoolean());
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
    caret = random.oneIn(3) ? random.nextInt(length + 1) : Math.min(caret, length);
    var characters = new ArrayList<String>();
    for (int count = random.scaled(1, 3); count > 0; count--) {
      characters.add(Character.toString(firstCharacter + typed++));
    }
    record(story.insert(caret, String.join("", characters)), new Act(characters, ""));
    shown.addAll(characters);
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
          reference.timesInserted(character) > 0 || deleted.contains(character),
          () -> host + " reports " + character + " saved, and the story does not have it");
    }
    Violation.unless(
        act.deleted().isEmpty() || !reference.publishedText().contains(act.deleted()),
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
      Violation.unless(retryable || hasBackup, () -> host + " is refused for good: " + reason);
      hasStopped |= !retryable;
    }
  }

  /// A laptop draws its authors with `nextLong()`, and all else with bounds.
  private record SameAuthors(SeededRandom authors, SeededRandom rest) implements RandomGenerator {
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
