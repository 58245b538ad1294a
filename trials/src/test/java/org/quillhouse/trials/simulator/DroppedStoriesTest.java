package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// The budget gives a dropped story's room to others at once, so nothing may keep that story alive.
class DroppedStoriesTest {
  private static final String STORY = "verdict";

  private final UncheckedCluster cluster = new UncheckedCluster(6, 96L << 20);
  private final Server guest =
      cluster.servers.stream().filter(it -> !it.isHomeOf(STORY)).findFirst().orElseThrow();

  @Test
  void theTimersOfAClosedSubscriptionDoNotKeepItsStory() {
    OpenStory story = cluster.laptop("ana", guest, true).open(STORY);
    story.insert(0, "Not guilty. ".repeat(50_000));
    cluster.millisUntil(() -> story.unsaved() == 0);
    cluster.laptop("ben", guest, true).open(STORY);
    WeakReference<byte[]> page = firstPage();

    guest.node.onRebuild();

    assertThat(guest.node.meter(Meter.STORIES_BYTES)).isZero();
    cluster.pass(200);
    System.gc();
    assertThat(page.refersTo(null)).as("whether the story's first page has gone").isTrue();
  }

  @Test
  void aStoryThatIsDroppedWhileItIsReadIsCountedUntilTheReadEnds() {
    Laptop ana = cluster.laptop("ana", guest, true);
    OpenStory story = ana.open(STORY);
    story.insert(0, "Not guilty. ".repeat(50_000));
    cluster.millisUntil(() -> story.unsaved() == 0);
    ana.machine.offline();
    TextSnapshot text = guest.node.reads().localText(STORY).orElseThrow();
    HeapBudget budget = guest.node.heapBudget();

    try (var read = new HeapLoan(budget)) {
      assertThat(read.tryKeep(text.frozenLogs(), text.keptBytes())).isTrue();
      cluster.pass(30_000);
      assertThat(budget.storiesBytes()).as("the story, kept for other readers").isPositive();
      guest.node.onRebuild();

      assertThat(budget.storiesBytes()).isZero();
      assertThat(budget.countedBytes() - HeapBudget.BASE_BYTES).isGreaterThan(600_000);
    }
    assertThat(budget.countedBytes() - HeapBudget.BASE_BYTES).isLessThan(10_000);
  }

  @Test
  void soAreTheArraysThatAStoryOutgrowsWhileItIsRead() {
    OpenStory story = cluster.laptop("ana", guest, true).open(STORY);
    pasteAndCorrect(story);
    HeapBudget budget = guest.node.heapBudget();

    try (var reads = new HeapLoan(budget)) {
      for (int reader = 0; reader < 3; reader++) {
        TextSnapshot text = guest.node.reads().localText(STORY).orElseThrow();
        assertThat(reads.tryKeep(text.frozenLogs(), text.keptBytes())).isTrue();
      }

      pasteAndCorrect(story);

      assertThat(budget.countedBytes() - HeapBudget.BASE_BYTES - budget.storiesBytes())
          .as("a bit for each of 1,600,000 steps and a quarter more, counted once")
          .isBetween(250_000L, 350_000L);
    }
    assertThat(budget.countedBytes() - HeapBudget.BASE_BYTES - budget.storiesBytes())
        .isBetween(0L, 20_000L);
  }

  /// A correction makes the node list which of all the steps before it are characters.
  private void pasteAndCorrect(OpenStory story) {
    story.insert(0, "x".repeat(1_600_000));
    story.delete(0, 1);
    story.insert(0, "y");
    cluster.millisUntil(() -> story.unsaved() == 0);
    cluster.pass(2_000);
  }

  private WeakReference<byte[]> firstPage() {
    var pages = new ArrayList<WeakReference<byte[]>>();
    guest.node.read(
        STORY,
        result -> {
          if (result instanceof ReadResult.Found(List<byte[]> batches)) {
            assertThat(batches).as("sealed pages and a tail").hasSizeGreaterThan(1);
            pages.add(new WeakReference<>(batches.getFirst()));
          }
        });
    cluster.millisUntil(() -> !pages.isEmpty());
    return pages.getFirst();
  }
}
