package org.quillhouse.sync.node.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SubscriptionTableTest {
  private record Subscription(int id, int step) implements SubscriptionTable.Numbered {}

  @Test
  void itAnswersAsAMapWouldThoughNumbersCollideAndAreUsedAgain() {
    var random = new SplittableRandom(1);
    var table = new SubscriptionTable<Subscription>();
    var model = new LinkedHashMap<Integer, Subscription>();
    for (int step = 0; step < 20_000; step++) {
      int id = random.nextInt(8) + (random.nextInt(8) << 20);
      var fresh = new Subscription(id, step);
      if (step % 1_000 == 0) {
        table.clear();
        model.clear();
      }
      switch (random.nextInt(4)) {
        case 0 -> assertThat(table.add(fresh)).isEqualTo(model.putIfAbsent(id, fresh) == null);
        case 1 -> assertThat(table.remove(id)).isEqualTo(model.remove(id));
        default -> assertThat(table.get(id)).isEqualTo(model.get(id));
      }
    }
    assertThat(table.values()).containsExactlyElementsOf(model.values());
  }
}
