package org.quillhouse.sync.node.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.ManualClock;

class TickWheelTest {
  private final ManualClock clock = new ManualClock();
  private final TickWheel wheel = new TickWheel(clock);

  @Test
  void theEarliestRequestWinsAndNoTimeGoesUncounted() {
    var elapsed = new ArrayList<Long>();
    TickWheel.Entry entry = wheel.new Entry(elapsed::add);

    entry.tickWithin(900);
    entry.tickWithin(250);
    entry.tickWithin(600);
    tickFor(2_000);
    entry.tickWithin(60_000);
    tickFor(2_000);

    assertThat(elapsed).containsExactly(200L, 2_800L);
  }

  @Test
  void aThousandSessionsAreTickedAFewAtATimeAndAllBeforeTheNextTick() {
    var tickedAt = new TreeMap<Long, Integer>();
    for (int i = 0; i < 1_000; i++) {
      wheel.new Entry(_ -> tickedAt.merge(clock.nowMillis(), 1, Integer::sum)).tickWithin(0);
    }

    tickFor(100);

    assertThat(tickedAt.values()).allMatch(atOnce -> atOnce <= 32);
    assertThat(tickedAt.values().stream().mapToInt(it -> it).sum()).isEqualTo(1_000);
    assertThat(tickedAt.lastKey()).isLessThan(100);
  }

  private void tickFor(int millis) {
    for (int passed = 0; passed < millis; passed += 100) {
      wheel.tick(100);
      clock.pass(100);
    }
  }
}
