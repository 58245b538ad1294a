package org.quillhouse.sync.node.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class TickWheelTest {
  private final TickWheel wheel = new TickWheel();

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

  private void tickFor(int millis) {
    for (int passed = 0; passed < millis; passed += 100) {
      wheel.tick(100);
    }
  }
}
