package org.quillhouse.sync.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Freshness;

class ClusterTimeTest {
  private static final long NOON_MILLIS = 1_935_403_200_000L;

  private record StoppedClock(long nowMillis, long epochMillis) implements Clock {
    @Override
    public void schedule(long delayMillis, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void aSlowReadingReplacesAQuickOneOnlyIfItDisagrees() {
    var clock = new StoppedClock(1_000, NOON_MILLIS + 60_000);
    var time = new ClusterTime(clock, new Freshness(clock));
    time.note("n2", true, NOON_MILLIS, 998);

    time.note("n2", true, NOON_MILLIS - 200, 700);
    assertThat(time.earliest()).isEqualTo(NOON_MILLIS);
    assertThat(time.maxLagMillis()).isEqualTo(2);

    time.note("n2", true, NOON_MILLIS - 400, 700);
    assertThat(time.earliest()).isEqualTo(NOON_MILLIS - 400);
  }

  /// Embargoes end by this time.
  @Test
  void aNodeWithAFastClockHasTheRightTimeAsSoonAsItHearsFromAnother() {
    var clock = new StoppedClock(5, NOON_MILLIS + 7_200_000);
    var time = new ClusterTime(clock, new Freshness(clock));

    time.note("n2", true, NOON_MILLIS, 5);
    assertThat(time.earliest()).isEqualTo(NOON_MILLIS);

    time.note("n3", true, NOON_MILLIS, 5);
    assertThat(time.earliest()).isEqualTo(NOON_MILLIS);
  }
}
