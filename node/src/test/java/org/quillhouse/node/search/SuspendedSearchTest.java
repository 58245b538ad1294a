package org.quillhouse.node.search;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Freshness;

/// A search relies on no answer and no proof from before a suspension, which only the time of day
/// shows.
final class SuspendedSearchTest implements Clock {
  private final Freshness freshness = new Freshness(this);
  private long nowMillis = 10_000;
  private long leadMillis;

  @Test
  void anAnswerFromBeforeIsNotShared() {
    var shared = new QueryCoalescer<String, String>(this, freshness);
    assertThat(shared.get("verdict", () -> completedFuture("guilty")).join()).isEqualTo("guilty");

    leadMillis += 10_000;

    assertThat(shared.get("verdict", () -> completedFuture("freed")).join()).isEqualTo("freed");
  }

  @Test
  void aProofFromBeforeIsTooOldAndTheNextIsNot() {
    assertThat(freshness.since(2_000)).isEqualTo(8_000);

    leadMillis += 10_000;

    assertThat(freshness.since(2_000)).isEqualTo(10_001);
    nowMillis += 5_000;
    assertThat(freshness.since(2_000)).isEqualTo(13_000);
  }

  @Test
  void aClockThatWasSetBackCostsNothingAndHidesNoShortSuspensions() {
    freshness.sample();
    leadMillis -= 3_600_000;
    assertThat(freshness.since(2_000)).isEqualTo(8_000);

    for (int i = 0; i < 10; i++) {
      leadMillis += 10;
      freshness.sample();
    }

    assertThat(freshness.since(2_000)).isEqualTo(10_001);
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return nowMillis + leadMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException();
  }
}
