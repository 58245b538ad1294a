package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.api.TextRenderer;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.HeldEdits;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// The time by which a home puts a story in the desk's list, while clocks are wrong (promise 25).
class ListOrderTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final UncheckedCluster cluster = new UncheckedCluster(3, 64 << 20);
  private final Server home = cluster.servers.get(0);
  private final Server other = cluster.servers.get(1);
  private final Map<String, ChangeTime> times = new HashMap<>();
  private long typedAtMillis;
  private long savedAtMillis;

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void aHomesWrongClockIsOutvoted(int hours) {
    watch(home);
    home.process().host.clockErrorMillis += hours * HOUR_MILLIS;

    file(0);

    assertIsDatedWithin(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void aLaptopsWrongClockDoesNotCount(int hours) {
    watch(home);

    file(hours * HOUR_MILLIS);

    assertIsDatedWithin(1_000);
  }

  /// As with a PUT, which its node stamps.
  @Test
  void norDoBothIfTheyAreSlowTogetherAndARackIsGone() {
    watch(home);
    cluster.cutOff(cluster.servers.get(2));
    home.process().host.clockErrorMillis -= HOUR_MILLIS;

    file(-HOUR_MILLIS);

    assertIsDatedWithin(1_000);
  }

  @Test
  void aRepairDoesNotLiftAnOldStory() {
    watch(home);
    Runnable heal = cluster.cutOff(home);
    cluster.pass(60_000);
    file(0);
    cluster.pass(60_000);

    heal.run();

    assertIsDatedWithin(1_000);
  }

  @Test
  void norDoesARefill() {
    file(0);
    cluster.pass(60_000);

    watch(cluster.wipe(home));

    assertIsDatedWithin(1_000);
  }

  @Test
  void aRefilledHomeDoesNotGoByASlowLaptopsClock() {
    file(-HOUR_MILLIS);

    watch(cluster.wipe(home));

    assertIsDatedWithin(30_000);
  }

  /// These are the entries that `restore` makes of what `backup` reads.
  @Test
  void norDoesARestoredOne() {
    file(-HOUR_MILLIS);
    var backedUp = new ArrayList<Backups.Copy>();
    home.node
        .backups()
        .readSaved(
            new Backups.Wish("flash", 0, HeldEdits.NONE),
            it -> TextRenderer.contentOf(it).ifPresent(backedUp::add));
    cluster.millisUntil(() -> !backedUp.isEmpty());

    assertThat(Backups.entriesOf(home.node.sharding(), "flash", backedUp.getFirst(), 1))
        .as("the time of a restored story")
        .anyMatch(it ->
            it instanceof Disk.Put put
                && Arrays.equals(put.key(), DiskLayout.batch("flash", Section.CHANGED, 0)));
    times.put("flash", backedUp.getFirst().time().orElseThrow());
    assertIsDatedWithin(30_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void aHomeThatWasCutOffGetsTheTimeWithTheStory(int hours) {
    watch(home);
    Runnable heal = cluster.cutOff(home);
    cluster.pass(60_000);
    file(hours * HOUR_MILLIS);
    cluster.pass(60_000);

    heal.run();

    assertIsDatedWithin(1_000);
  }

  /// After a blackout the story is only in the others' logs, so it comes as unsaved edits.
  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void theTimeOutlivesABlackoutAndEveryDiskThatFirstHadIt(int hours) {
    file(hours * HOUR_MILLIS).machine.offline();
    List.copyOf(cluster.servers).forEach(cluster::restart);

    for (Server server : List.copyOf(cluster.servers)) {
      times.clear();
      watch(cluster.wipe(server));

      assertIsDatedWithin(1_000);
      cluster.pass(60_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "200, 0", "200, 1", "1000, 0", "1000, 1"})
  void aStoryThatWaitedForTheEndOfABlackoutIsDatedByTheDesk(int millis, int watched) {
    cluster.pass(2_000);
    List.copyOf(cluster.servers).forEach(cluster::restart);
    watch(cluster.servers.get(watched));
    cluster.pass(millis);
    Laptop ana = cluster.laptop("ana", cluster.servers.get(1), true);
    ana.host.clockErrorMillis = -HOUR_MILLIS;
    OpenStory story = ana.open("flash");
    story.insert(0, "Earthquake");
    cluster.millisUntil(() -> story.unsaved() == 0);
    savedAtMillis = cluster.servers.get(1).process().epochMillis();
    typedAtMillis = savedAtMillis - HOUR_MILLIS;

    assertIsDatedWithin(30_000);
  }

  private void watch(Server server) {
    server.node.listenToStoryChanges(times::put);
    // The list takes the time of a story that came in a range from the disk.
    server.node.listenToStoryCopies(story -> {
      for (Disk.Entry entry : server.disk.read(DiskLayout.storyPrefix(story))) {
        DiskLayout.changeTimeIn(entry).ifPresent(time -> times.put(story, time));
      }
    });
  }

  private Laptop file(long clockErrorMillis) {
    cluster.pass(2_000);
    Laptop ana = cluster.laptop("ana", other, true);
    ana.host.clockErrorMillis = clockErrorMillis;
    OpenStory story = ana.open("flash");
    story.insert(0, "Earthquake");
    cluster.millisUntil(() -> story.unsaved() == 0);
    savedAtMillis = other.process().epochMillis();
    typedAtMillis = savedAtMillis + clockErrorMillis;
    return ana;
  }

  private void assertIsDatedWithin(long millis) {
    cluster.millisUntil(() -> times.containsKey("flash"));
    assertThat(Objects.requireNonNull(times.get("flash")).given(typedAtMillis))
        .as("the time in the list")
        .isCloseTo(savedAtMillis, within(millis));
  }
}
