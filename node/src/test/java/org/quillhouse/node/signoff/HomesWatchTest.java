package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Shards;

class HomesWatchTest implements Clock {
  private final List<Runnable> timers = new ArrayList<>();
  private final List<String> answers = new ArrayList<>();
  private boolean areHomesUp = true;
  private long nowMillis;
  private final HomesWatch watch = new HomesWatch(this, new Shards(16), _ -> areHomesUp);

  @Test
  void aWriteThatIsUnderWayAsItsHomesDieEndsAtOnce() {
    Consumer<String> write = begin();
    runTimers();
    assertThat(answers).isEmpty();

    areHomesUp = false;
    runTimers();
    write.accept("timed out");

    assertThat(answers).containsExactly("lost");
  }

  @Test
  void soDoesOneWhoseCallerHadJustFoundThemInReach() {
    assertThat(watch.isInReach("toll")).isTrue();
    areHomesUp = false;
    nowMillis += 40;

    begin();
    runTimers();

    assertThat(answers).containsExactly("lost");
  }

  @Test
  void oneThatBeginsLongAfterWaitsForThem() {
    assertThat(watch.isInReach("toll")).isTrue();
    areHomesUp = false;
    nowMillis += 5_000;

    Consumer<String> write = begin();
    runTimers();
    write.accept("saved");

    assertThat(answers).containsExactly("saved");
  }

  private Consumer<String> begin() {
    return watch.unlessLost("toll", answers::add, "lost");
  }

  private void runTimers() {
    List<Runnable> due = List.copyOf(timers);
    timers.clear();
    due.forEach(Runnable::run);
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
    timers.add(task);
  }
}
