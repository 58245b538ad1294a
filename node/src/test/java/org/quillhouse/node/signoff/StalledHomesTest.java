package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.Clock;

@Timeout(120)
class StalledHomesTest implements Clock {
  private final Queue<Runnable> timers = new ArrayDeque<>();

  @Test
  void homesStayStalledHoweverLongTheyServeNothing() throws InterruptedException {
    var stalled = new StalledHomes();
    Set<String> homes = Set.of("a1", "b1", "c1");
    var failures = new CountDownLatch(40);

    stalled.add(
        homes,
        () -> {
          failures.countDown();
          if (failures.getCount() > 0) {
            throw HttpProblem.notNow("They wait for an operator.");
          }
          return true;
        });
    while (stalled.contains(homes)) {
      Thread.sleep(10);
    }

    assertThat(failures.getCount()).as("probes that were still to fail").isZero();
  }

  @Test
  void aStallIsFoundWithNoRequestAndDeadHomesAreNotOne() {
    var serving = new HashSet<>(Set.of("sound", "waiting"));
    var found = new ArrayList<String>();
    new StallSurvey(
            this,
            () -> List.of("sound", "waiting", "dead"),
            it -> !it.equals("dead"),
            (story, answer) -> answer.accept(serving.contains(story)),
            found::add)
        .repeat();
    assertThat(found).isEmpty();

    serving.remove("waiting");
    timers.remove().run();

    assertThat(found).containsExactly("waiting");
  }

  @Override
  public long nowMillis() {
    return 0;
  }

  @Override
  public long epochMillis() {
    return 0;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    timers.add(task);
  }
}
