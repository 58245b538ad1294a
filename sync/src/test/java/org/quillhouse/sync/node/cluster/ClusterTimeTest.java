package org.quillhouse.sync.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;

class ClusterTimeTest {
  private static final long NOON_MILLIS = 1_935_403_200_000L;

  private record StoppedClock(long nowMillis, long epochMillis) implements Clock {
    @Override
    public void schedule(long delayMillis, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  /// Embargoes end by this time.
  @Test
  void aNodeWithAFastClockHasTheRightTimeAsSoonAsItHearsFromAnother() {
    var time = new ClusterTime(new StoppedClock(5, NOON_MILLIS + 7_200_000));

    time.note("n2", NOON_MILLIS, 5);
    assertThat(time.earliest()).isEqualTo(NOON_MILLIS);

    time.note("n3", NOON_MILLIS, 5);
    assertThat(time.earliest()).isEqualTo(NOON_MILLIS);
  }
}
