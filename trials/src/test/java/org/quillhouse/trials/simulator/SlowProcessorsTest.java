package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.KnownBug;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Reporters return to a story whose nodes take time for each edit. A real home takes about 1 µs,
/// and most of these tests are on processors a fifth as fast. Here edits are fewer and cost more,
/// so that the tests are quick. Laptops take no time.
class SlowProcessorsTest {
  private static final int STEP_MILLIS = 10;
  private static final int KEY_MILLIS = 200;

  /// For 15,000 characters, at the 22 MB a second that a real node took in.
  private static final int MICROS_A_PASTE = 680;

  private final List<Laptop> reporters = new ArrayList<>();
  private final List<OpenStory> backlogs = new ArrayList<>();
  private UncheckedCluster cluster;
  private OpenStory desk;
  private int slowestKeyMillis;

  SlowProcessorsTest() {
    startCluster(1);
  }

  private void startCluster(int seed) {
    reporters.clear();
    backlogs.clear();
    cluster = new UncheckedCluster(6, 512 << 20, seed);
    desk = open("desk", 0);
    desk.insert(0, "The jury is out. ".repeat(1_000));
    cluster.pass(2_000);
  }

  @Test
  void aCrowdsKeysGetInBetweenBacklogsThatTheNodesCannotKeepUpWith() {
    // Each edit stands for a hundred, so a page has a hundredth as many.
    cluster.offerWeight /= 100;
    writeOffline(10, 4_000, 100);

    int millis = returnWhileTyping(10);

    assertThat(slowestKeyMillis).isLessThan(400);
    assertThat(millis).as("the wait for 4 s of work").isLessThan(5_000);
  }

  @Test
  void aTransactionOfManyEditsIsNotLeftWaitingForItsOwnFirstSlicesToBeSaved() {
    writeOffline(1, 0, 5);
    var made = new Replica();
    var author = new Author("reporter0", 7);
    made.beginTransaction(10_000);
    backlogs
        .getFirst()
        .take(
            IntStream.range(0, 10_000)
                .<Edit>mapToObj(_ -> made.insert(author, 0, "x", 0))
                .toList());

    assertThat(returnWhileTyping(10)).isLessThan(2_000);
  }

  /// Each edit stands for forty, here and in the next test. Every node keeps a reader, since the
  /// homes would put off their stream to a guest that its laptops have left, and its work with it.
  @Test
  void twentyBacklogsOfFortyThousandEditsTakeLittleLongerThanTheirFourSecondsOfWork() {
    var millis = new ArrayList<Integer>();
    for (int seed = 1; seed <= 9; seed++) {
      startCluster(seed);
      cluster.servers.forEach(it -> cluster.laptop("at-" + it.member.name(), it, true).open("hot"));
      writeOffline(20, 1_000, 200);
      millis.add(returnWhileTyping(0));
    }

    assertThat(millis).allMatch(each -> 3_500 <= each && each <= 4_500);
  }

  /// At 2 µs an edit. A real home that has just started takes 1.4.
  @Test
  void fiftyAreSavedWithinFiveSeconds() {
    cluster.offerWeight /= 40;
    writeOffline(50, 1_000, 80);

    assertThat(returnWhileTyping(0))
        .as("the milliseconds until fifty backlogs are saved")
        .isLessThan(5_000);
  }

  /// At 5 µs an edit, the fifty are ten seconds of work for each node.
  @Test
  void onSlowerProcessorsFiftyTakeLittleLongerThanTheirWorkAndHoldUpNoKey() {
    cluster.offerWeight /= 40;
    writeOffline(50, 1_000, 200);

    int millis = returnWhileTyping(10);

    assertThat(millis).isBetween(9_000, 12_000);
    assertThat(slowestKeyMillis).isLessThan(1_000);
  }

  /// Each edit stands for sixteen, which is about what a laptop's window lets it send at once.
  @Test
  void twentyBacklogsDoNotHoldUpTheKeysOfAFewColleagues() {
    for (int seed = 1; seed <= 20; seed++) {
      startCluster(seed);
      cluster.offerWeight /= 16;
      writeOffline(20, 1_000, 80);
      returnWhileTyping(2);
    }

    assertThat(slowestKeyMillis)
        .as("the milliseconds that one of two colleagues waited")
        .isLessThan(400);
  }

  @Test
  void aFloodOfPastesIsSavedWithinFiveSecondsByANodeWithAProcessorToItself() {
    assertThat(millisToSaveAFlood(MICROS_A_PASTE)).isBetween(3_500, 5_000);
  }

  @Test
  @KnownBug("until the flood is saved")
  void aFloodIsSavedWithinFiveSecondsByANodeWithHalfAProcessor() {
    assertThat(millisToSaveAFlood(2 * MICROS_A_PASTE))
        .as("the milliseconds until the flood is saved")
        .isLessThan(5_000);
  }

  /// The fault run's `long-merge` took 1.8 s for 40,000 edits, and the cost here is set to match.
  @Test
  void aLongMergeIsSavedWithinFiveSecondsByNodesWithProcessorsToThemselves() {
    writeOffline(1, 1_000, 500);

    assertThat(returnWhileTyping(1)).isLessThan(5_000);
  }

  @Test
  void soItIsByNodesWithAQuarterOfAProcessor() {
    for (int seed = 1; seed <= 8; seed++) {
      startCluster(seed);
      writeOffline(1, 1_000, 4 * 500);

      assertThat(returnWhileTyping(1))
          .as("the milliseconds until the long merge is saved")
          .isLessThan(5_000);
    }
  }

  /// As many pastes as the fault run's `flood` has: ten feeds bring one node 18 pastes for each of
  /// 320 stories. Here a paste is one letter, and costs what 15,000 do.
  private int millisToSaveAFlood(int microsAPaste) {
    Server server = cluster.servers.getFirst();
    for (int i = 0; i < 10; i++) {
      Laptop feed = cluster.laptop("feed" + i, server, true);
      String prefix = "results" + i + "-";
      List<OpenStory> stories =
          IntStream.range(0, 32).mapToObj(j -> feed.open(prefix + j)).toList();
      feed.machine.offline();
      for (int paste = 0; paste < 18; paste++) {
        stories.forEach(story -> story.insert(0, "x"));
      }
      reporters.add(feed);
      backlogs.addAll(stories);
    }
    server.chargeForEachEdit(microsAPaste);
    return returnWhileTyping(0);
  }

  private OpenStory open(String user, int node) {
    return cluster.laptop(user, cluster.servers.get(node % 6), false).open("hot");
  }

  private void writeOffline(int count, int edits, int microsAnEdit) {
    var random = new SplittableRandom(1);
    for (int i = 0; i < count; i++) {
      Laptop reporter = cluster.laptop("reporter" + i, cluster.servers.get(i % 6), false);
      OpenStory backlog = reporter.open("hot");
      reporter.machine.offline();
      for (int edit = 0; edit < edits; edit++) {
        backlog.insert(random.nextInt(backlog.replica().length()), "x");
      }
      reporters.add(reporter);
      backlogs.add(backlog);
    }
    cluster.servers.forEach(server -> server.chargeForEachEdit(microsAnEdit));
  }

  /// How long until all is saved and paid for. Colleagues type from a second before, until the
  /// backlogs are in.
  private int returnWhileTyping(int colleagues) {
    List<OpenStory> typists =
        IntStream.range(0, colleagues).mapToObj(i -> open("u" + i, i)).toList();
    var waitedMillis = new int[colleagues];
    int millis = -1_000;
    for (; !areSaved(backlogs) || !areSaved(typists); millis += STEP_MILLIS) {
      assertThat(millis).as("the wait for what may never be saved").isLessThan(60_000);
      if (millis == 0) {
        reporters.forEach(reporter -> reporter.machine.online());
      }
      for (int i = 0; i < colleagues; i++) {
        boolean isDue = Math.floorMod(millis, KEY_MILLIS) == 2 * STEP_MILLIS * i;
        waitedMillis[i] = typists.get(i).unsaved() > 0 ? waitedMillis[i] + STEP_MILLIS : 0;
        slowestKeyMillis = Math.max(slowestKeyMillis, waitedMillis[i]);
        if (isDue && waitedMillis[i] == 0 && !areSaved(backlogs)) {
          typists.get(i).insert(0, "k");
        }
      }
      cluster.pass(STEP_MILLIS);
    }
    return millis
        + cluster.millisUntil(() -> cluster.servers.stream().noneMatch(Server::isWorking));
  }

  private static boolean areSaved(List<OpenStory> stories) {
    return stories.stream().allMatch(story -> story.unsaved() == 0);
  }
}
