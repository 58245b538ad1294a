package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;
import org.quillhouse.text.ByteBudget;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Side;

/// Reporters come back to a story in which whatever is taken in is saved at once.
class OfflineEditThrottleTest implements Clock {
  private record Task(long atMillis, Runnable work) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMillis));
  private final SplittableRandom random = new SplittableRandom(1);
  private final TypingActivity typingActivity = new TypingActivity();
  private final List<Edit> saved = new ArrayList<>();
  private ByteBudget budget = new ByteBudget(1L << 30, null);
  private long nowMillis;
  private int mostIn10Millis;

  @Test
  void aReporterWhoDisturbsNobodyDoesNotWait() {
    comeBack("ana", 2_000);
    comeBack("ben", 2_000);

    assertThat(saved).hasSize(4_000);
  }

  @Test
  void aCrowdsKeysGetInBetweenABacklogThatIsStillSavedInOrderWithinASecond() {
    crowdTypes(300);
    List<Edit> backlog = comeBack("ana", 2_000);

    crowdTypes(600);

    assertThat(saved).isEqualTo(backlog);
    assertThat(mostIn10Millis).isLessThan(300);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void fiftyReportersShareOnePace() {
    crowdTypes(300);
    IntStream.range(0, 50).forEach(i -> comeBack("reporter-" + i, 2_000));

    crowdTypes(4_000);

    assertThat(saved).hasSize(100_000);
    assertThat(mostIn10Millis).isLessThan(2_000);
  }

  @Test
  void nothingIsHeldUpForLongOnceTheTypingStops() {
    crowdTypes(300);
    IntStream.range(0, 50).forEach(i -> comeBack("reporter-" + i, 10_000));

    pass(600);

    assertThat(saved).hasSize(500_000);
  }

  @Test
  void aBacklogWithNoRoomToWaitGoesInAtOnce() {
    budget = new ByteBudget(100_000, null);
    crowdTypes(300);

    List<Edit> backlog = comeBack("ana", 800);
    assertThat(saved).isEqualTo(backlog.subList(0, saved.size())).hasSizeLessThan(100);

    saved.clear();
    assertThat(comeBack("ben", 400)).isEqualTo(saved);
  }

  private List<Edit> comeBack(String user, int count) {
    var offlineEditThrottle =
        new OfflineEditThrottle(this, random, typingActivity, budget, this::save, _ -> false);
    var author = new Author(user, 1);
    List<Edit> edits =
        IntStream.range(0, count)
            .<Edit>mapToObj(number -> new Edit.Insert(author, number, null, null, Side.RIGHT, "a"))
            .toList();
    edits.stream().gather(Gatherers.windowFixed(400)).forEach(offlineEditThrottle::offer);
    return edits;
  }

  private void save(List<Edit> edits) {
    saved.addAll(edits);
    edits.forEach(edit -> typingActivity.onSaved(edit.author(), nowMillis));
  }

  private void crowdTypes(int millis) {
    for (int typed = 0; typed < millis; typed += 10) {
      int before = saved.size();
      typingActivity.onSaved(new Author("typist", typed), nowMillis);
      pass(10);
      mostIn10Millis = Math.max(mostIn10Millis, saved.size() - before);
    }
  }

  private void pass(long millis) {
    long until = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.element().atMillis() <= until) {
      nowMillis = tasks.element().atMillis();
      tasks.remove().work().run();
    }
    nowMillis = until;
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    tasks.add(new Task(nowMillis + delayMillis, task));
  }
}
