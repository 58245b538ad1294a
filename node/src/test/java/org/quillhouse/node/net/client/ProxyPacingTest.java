package org.quillhouse.node.net.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ProxyPacingTest {
  private static final long MILLI = 1_000_000;

  private final ProxyPacing pacing = new ProxyPacing(0);

  @Test
  void aReaderGetsTheFirstKeyAtOnceAndTheNextTwentyMillisecondsLater() {
    assertThat(pacing.waitNanos(1_000 * MILLI)).isZero();
    pacing.onWrite(1_000 * MILLI);

    assertThat(pacing.waitNanos(1_005 * MILLI)).isEqualTo(15 * MILLI);
  }

  @Test
  void aTypistsAcknowledgementDoesNotWait() {
    pacing.onWrite(1_000 * MILLI);
    pacing.onHeard(1_001 * MILLI);

    assertThat(pacing.waitNanos(1_005 * MILLI)).isZero();
  }
}
