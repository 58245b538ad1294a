package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.laptop.StoryWatcher;
import org.quillhouse.text.Replica;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// Backlogs in pages of full size, which the seeded runs are too small to have.
class SealedPagesTest {
  private static final String START = "The jury is out. ".repeat(200);

  private final List<Laptop> reporters = new ArrayList<>();
  private final List<OpenStory> backlogs = new ArrayList<>();
  private UncheckedCluster cluster = new UncheckedCluster(3, 512 << 20);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9})
  void backlogsAreWholeOnEveryScreenAndDiskThoughAHomeFailsAmongThem(int seed) {
    cluster = new UncheckedCluster(6, 512 << 20, seed);
    OpenStory desk = startStory();
    var screen = new StringBuilder(START);
    desk.watch((at, deleted, inserted) -> screen.replace(at, at + deleted, inserted));
    writeOffline(4, 6_000);

    reporters.forEach(reporter -> reporter.machine.online());
    while (backlogs.stream().mapToInt(OpenStory::unsaved).sum() > 24_000 - 500 * seed) {
      cluster.time.runFor(50);
    }
    Server home = homes().get(seed / 3 % 3);
    Runnable mend = () -> {};
    switch (seed % 3) {
      case 0 -> cluster.restart(home);
      case 1 -> cluster.wipe(home);
      default -> mend = cluster.cutOff(home);
    }
    for (int key = 0; key < 300; key++) {
      desk.insert(key, "k");
      screen.insert(key, "k");
      cluster.pass(1);
    }
    mend.run();
    cluster.pass(5_000);

    String text = screen.toString();
    assertThat(text.replaceAll("[0-9k]", "")).isEqualTo(START);
    assertThat(text).hasSize(START.length() + 24_000 + 300);
    assertThat(backlogs).allMatch(it -> it.unsaved() == 0 && it.replica().text().equals(text));
    List.copyOf(cluster.servers).forEach(cluster::restart);
    assertThat(Replica.load(cluster.savedBatches("hot")).text()).isEqualTo(text);
  }

  @Test
  void aWatcherHearsOfSeveralBacklogsAsOneEdit() {
    var edits = new ArrayList<Integer>();
    startStory()
        .watch(
            new StoryWatcher() {
              @Override
              public void changedInPart(int at, int deleted, String inserted) {}

              @Override
              public void changed(int at, int deleted, String inserted) {
                edits.add(at);
              }
            });
    writeOffline(3, 3_000);

    reporters.forEach(reporter -> reporter.machine.online());
    cluster.pass(1_000);

    assertThat(edits).hasSize(1);
  }

  /// The second backlog's last page is so short that it could be typing.
  @ParameterizedTest
  @ValueSource(ints = {3_000, 2_600})
  void aKeyFromAQuickLaptopDoesNotWaitForASlowOneToMergeABacklog(int edits) {
    startStory();
    Laptop quick = cluster.laptop("quick", homes().getFirst(), false);
    Laptop slow = cluster.laptop("slow", homes().getLast(), false);
    OpenStory typed = quick.open("hot");
    OpenStory read = slow.open("hot");
    quick.host.backgroundMicros = 40_000;
    slow.host.backgroundMicros = 600_000;
    writeOffline(1, edits);

    reporters.getFirst().machine.online();
    for (int keys = 1; keys <= 50; keys++) {
      typed.insert(cluster.random.nextInt(START.length()), "k");
      cluster.pass(30);
      assertThat(read.replica().text().replaceAll("[^k]", "")).hasSize(keys);
    }

    assertThat(read.replica().text()).hasSize(START.length() + edits + 50);
  }

  @Test
  void aBacklogThatPausesIsStillShownAsOneEdit() {
    startStory();
    var merges = new ArrayList<Version>();
    Laptop reader = cluster.laptop("reader", homes().getFirst(), true);
    reader.host.backgroundMicros = 100_000;
    reader
        .open("hot")
        .watch(
            new StoryWatcher() {
              @Override
              public void changed(int at, int deleted, String inserted) {}

              @Override
              public void onMerged(History history, Version before) {
                merges.add(before);
              }
            });
    writeOffline(1, 80_000);
    cluster.servers.forEach(server -> server.chargeForEachEdit(25));

    reporters.getFirst().machine.online();
    cluster.pass(300);
    cluster.servers.forEach(server -> server.stallWritesFor(400));
    cluster.pass(6_000);

    assertThat(merges).hasSize(1);
  }

  @Test
  void aKeyPassesAnotherThatWaitsForABacklog() {
    OpenStory desk = startStory();
    Laptop slow = cluster.laptop("slow", homes().getLast(), false);
    slow.host.backgroundMicros = 2_000_000;
    OpenStory read = slow.open("hot");
    Laptop unaware = cluster.laptop("unaware", homes().getFirst(), false);
    unaware.host.backgroundMicros = 2_000_000;
    OpenStory typed = unaware.open("hot");
    writeOffline(1, 3_000);
    reporters.getFirst().machine.online();
    cluster.millisUntil(() -> desk.replica().length() > START.length());

    for (int keys = 1; keys <= 20; keys++) {
      desk.insert(cluster.random.nextInt(START.length()), "D");
      typed.insert(cluster.random.nextInt(START.length()), "k");
      cluster.pass(30);
      assertThat(read.replica().text().replaceAll("[^kD]", "")).isEqualTo("k".repeat(keys));
    }

    cluster.pass(5_000);
    assertThat(read.replica().text())
        .hasSize(START.length() + 3_040)
        .isEqualTo(desk.replica().text());
  }

  @Test
  void keysPassALargePasteOnItsWayToAReaderOnAGuest() {
    cluster = new UncheckedCluster(6, 512 << 20);
    startStory();
    Server guest =
        cluster.servers.stream().filter(it -> !it.isHomeOf("hot")).findFirst().orElseThrow();
    OpenStory read = cluster.laptop("reader", guest, true).open("hot");
    Laptop typist = cluster.laptop("typist", guest, true);
    OpenStory typed = typist.open("hot");
    OpenStory pasted = cluster.laptop("paster", homes().getFirst(), true).open("hot");

    pasted.insert(START.length(), "p".repeat(4_000_000));
    int keys = 0;
    while (read.replica().length() < 4_000_000) {
      typed.insert(keys++, "k");
      cluster.pass(40);
      assertThat(read.replica().text(0, keys)).isEqualTo("k".repeat(keys));
    }

    cluster.pass(2_000);
    assertThat(keys).isGreaterThan(5);
    assertThat(read.replica().text()).isEqualTo(pasted.replica().text());
  }

  @Test
  void aGuestServesANewcomerFromThePagesThatItWasStreamed() {
    cluster = new UncheckedCluster(6, 512 << 20);
    OpenStory desk = startStory();
    Server guest =
        cluster.servers.stream().filter(it -> !it.isHomeOf("hot")).findFirst().orElseThrow();
    cluster.laptop("reader", guest, true).open("hot");
    OpenStory backlog = cluster.laptop("reporter", homes().getFirst(), true).open("hot");
    for (int round = 0; round < 3; round++) {
      // The next pages build on these words, which are on no page yet.
      desk.insert(0, START);
      cluster.pass(1_000);
      for (int edit = 0; edit < 2_000; edit++) {
        int at = cluster.random.nextInt(backlog.replica().length() - 2);
        backlog.delete(at, at + 1 + edit % 2);
        backlog.insert(at, edit % 9 == 0 ? "語" : "ab");
      }
      cluster.pass(2_000);
    }

    OpenStory newcomer = cluster.laptop("newcomer", guest, true).open("hot");

    assertThat(newcomer.replica().text()).isEqualTo(backlog.replica().text());
    assertThat(desk.replica().text()).isEqualTo(backlog.replica().text());
  }

  @Test
  void aBacklogCrossesSitesThatAreEightyMillisecondsApartInAFewRoundTrips() {
    cluster.delayBetweenServers(40);
    startStory();
    writeOffline(1, 40_000);

    reporters.getFirst().machine.online();

    assertThat(cluster.millisUntil(() -> backlogs.getFirst().unsaved() == 0)).isLessThan(8 * 80);
  }

  /// Two chunks at a time would take forty.
  @Test
  void eightyPagesComeDownALongLineInAFewRoundTrips() {
    startStory();
    writeOffline(1, 100_000);
    reporters.getFirst().machine.online();
    cluster.pass(2_000);
    cluster.laptopLatencyMillis = 40;
    long beganMicros = cluster.time.nowMicros();

    OpenStory far = cluster.laptop("far", homes().getFirst(), true).open("hot");

    assertThat(far.replica().length()).isEqualTo(START.length() + 100_000);
    assertThat((cluster.time.nowMicros() - beganMicros) / 1_000).isLessThan(12 * 80);
  }

  @Test
  void aFirstDownloadEndsThoughNoConnectionLastsForAllOfIt() {
    startStory();
    writeOffline(1, 100_000);
    reporters.getFirst().machine.online();
    cluster.pass(2_000);
    cluster.laptopLatencyMillis = 40;
    Laptop far = cluster.laptop("far", homes().getFirst(), true);
    far.machine.offline();
    OpenStory copy = far.open("hot");

    for (int connections = 0; connections < 30; connections++) {
      far.machine.online();
      cluster.pass(600);
      far.machine.offline();
      cluster.pass(200);
    }

    assertThat(copy.replica().length()).isEqualTo(START.length() + 100_000);
  }

  private List<Server> homes() {
    return cluster.servers.stream().filter(server -> server.isHomeOf("hot")).toList();
  }

  private OpenStory startStory() {
    OpenStory desk = cluster.laptop("desk", cluster.servers.getLast(), false).open("hot");
    desk.insert(0, START);
    cluster.pass(2_000);
    return desk;
  }

  private void writeOffline(int count, int edits) {
    for (int i = 0; i < count; i++) {
      Laptop reporter = cluster.laptop("reporter" + i, cluster.servers.get(i), false);
      OpenStory backlog = reporter.open("hot");
      reporter.machine.offline();
      for (int edit = 0; edit < edits; edit++) {
        backlog.insert(cluster.random.nextInt(backlog.replica().length()), "" + i);
      }
      reporters.add(reporter);
      backlogs.add(backlog);
    }
  }
}
