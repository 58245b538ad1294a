package org.quillhouse.laptop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoopBalancerTest {
  private static final int LOOPS = 32;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9, 30, 100})
  void loopsAreEvenlyLoadedAndANodeWakesFewOfThem(int nodes) {
    var loopBalancer = new LoopBalancer<>(IntStream.range(0, LOOPS).boxed().toList());
    var laptops = new int[LOOPS];
    var woken = new HashMap<Integer, Set<Integer>>();
    for (int i = 0; i < 4_200; i++) {
      int loop = loopBalancer.take("node-" + i % nodes).loop();
      laptops[loop]++;
      woken.computeIfAbsent(i % nodes, _ -> new HashSet<>()).add(loop);
    }

    var loads = IntStream.of(laptops).summaryStatistics();
    assertThat(loads.getMax() - loads.getMin()).isLessThanOrEqualTo(2);
    assertThat(woken.values()).allMatch(loops -> loops.size() <= LOOPS / nodes + 3);
  }

  @Test
  void aLaptopThatStopsFreesItsPlaceForTheNext() {
    var loopBalancer = new LoopBalancer<>(List.of("left", "right"));
    loopBalancer.take("n1");
    var freed = loopBalancer.take("n2");
    freed.leave();

    assertThat(loopBalancer.take("n3").loop()).isEqualTo(freed.loop());
  }
}
