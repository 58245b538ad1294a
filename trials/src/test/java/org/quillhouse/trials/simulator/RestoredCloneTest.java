package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.STORY;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.trials.simulator.actors.ClonedLaptop;
import org.quillhouse.trials.simulator.oracle.ReferenceText;

/// R8 and promise 4. A cloned laptop and backups of its folder all have unsaved steps whose ids a
/// twin has used. Each letter is typed once, so it can be counted whatever id it ends up with.
class RestoredCloneTest {
  private static final String USER = ReferenceText.EQUIVOCATOR + "-clone";
  private static final long SAME_AUTHORS = 7;
  private static final int SEEDS = Integer.getInteger("seeds", 100);

  @Test
  void aCloneAndItsBackupsSaveEachLetterOnceOrStopAndKeepIt() {
    List<Scene> scenes = play(true);

    assertThat(scenes).filteredOn(Scene::hasDoubled).as("doubled").isEmpty();
    assertThat(scenes).filteredOn(Scene::hasLost).as("lost").isEmpty();
    assertThat(scenes).filteredOn(Scene::hasStopped).as("stopped").hasSizeLessThan(SEEDS / 2);
  }

  @Test
  void aCloneAndItsBackupsNeverStopIfNoColleagueEditsMeanwhile() {
    List<Scene> scenes = play(false);

    assertThat(scenes).filteredOn(Scene::hasDoubled).as("doubled").isEmpty();
    assertThat(scenes).filteredOn(Scene::hasLost).as("lost").isEmpty();
    assertThat(scenes).filteredOn(Scene::hasStopped).as("stopped").isEmpty();
  }

  private static List<Scene> play(boolean hasColleague) {
    var all = IntStream.rangeClosed(1, SEEDS).mapToObj(it -> new Scene(it, hasColleague)).toList();
    System.out.printf(
        "Of %d scenes, %d doubled a letter, %d lost one and %d stopped a laptop.%n",
        SEEDS,
        all.stream().filter(Scene::hasDoubled).count(),
        all.stream().filter(Scene::hasLost).count(),
        all.stream().filter(Scene::hasStopped).count());
    return all;
  }

  private static final class Scene {
    private final int seed;
    private final Random random;
    private final Set<Integer> deleted = new HashSet<>();
    private final List<Integer> letters = new ArrayList<>();
    private final String saved;
    private final String onStoppedLaptops;

    Scene(int seed, boolean hasColleague) {
      this.seed = seed;
      random = new Random(seed);
      var cluster = new ScriptedCluster(3, seed);
      ClonedLaptop twin = cluster.startCloneAt(cluster.a);
      ClonedLaptop clone = cluster.startCloneAt(cluster.b);
      var colleague = new ClonedLaptop(cluster.world, STORY, USER + "s-colleague");
      colleague.start(SAME_AUTHORS, false);
      cluster.pass(4_000);
      // One story from before they parted, which both have typed under one author.
      String shared = newLetter() + newLetter() + newLetter();
      List.of(twin, clone).forEach(laptop -> laptop.story().insert(0, shared));
      cluster.pass(1_000);

      boolean isDisputed = random.nextInt(3) == 0;
      if (isDisputed) {
        cluster.partition(List.of(cluster.a), List.of(cluster.b), List.of(cluster.c));
      } else {
        clone.offline();
      }
      var laptops = new ArrayList<ClonedLaptop>();
      twin.story().insert(random.nextInt(4), newLetter());
      for (int backups = random.nextInt(1, 3); backups > 0; backups--) {
        edit(clone, random.nextInt(1, 5));
        cluster.pass(300);
        laptops.add(clone.restoredFromABackup());
      }
      edit(clone, random.nextInt(4));
      cluster.pass(1_000);
      laptops.forEach(restored -> edit(restored, random.nextInt(3)));
      laptops.add(clone);
      Collections.shuffle(laptops, random);

      cluster.partition();
      for (ClonedLaptop laptop : laptops) {
        if (hasColleague) {
          edit(colleague, random.nextInt(4));
          cluster.pass(random.nextInt(300));
        }
        laptop.online();
        cluster.pass(random.nextBoolean() ? random.nextInt(30) : 6_000);
        if (random.nextInt(4) == 0) {
          laptop.crash(false);
          laptop.start(random.nextLong(), false);
        }
      }
      cluster.pass(15_000);

      saved = cluster.read(cluster.a);
      var kept = new StringBuilder();
      for (ClonedLaptop laptop : laptops) {
        if (laptop.hasStopped()) {
          kept.append(laptop.story().replica().text()).append('|');
        } else {
          laptop.checkSettled();
        }
      }
      onStoppedLaptops = kept.toString();
    }

    boolean hasDoubled() {
      return saved.chars().distinct().count() < saved.length();
    }

    boolean hasLost() {
      return letters.stream()
          .anyMatch(it -> !deleted.contains(it) && (saved + onStoppedLaptops).indexOf(it) < 0);
    }

    boolean hasStopped() {
      return !onStoppedLaptops.isEmpty();
    }

    @Override
    public String toString() {
      return "seed " + seed + ": " + saved;
    }

    private void edit(ClonedLaptop laptop, int edits) {
      OpenStory story = laptop.story();
      for (int i = 0; i < edits; i++) {
        int at = random.nextInt(story.replica().length() + 1);
        int choice = random.nextInt(10);
        if (choice == 0) {
          story.setField("slug", "take " + random.nextInt());
        } else if (choice == 1 && at > 0) {
          deleted.add(story.replica().text(at - 1, at).codePointAt(0));
          story.delete(at - 1, at);
        } else {
          story.insert(at, newLetter());
        }
      }
    }

    private String newLetter() {
      letters.add(0x4e00 + letters.size());
      return Character.toString(letters.getLast());
    }
  }
}
