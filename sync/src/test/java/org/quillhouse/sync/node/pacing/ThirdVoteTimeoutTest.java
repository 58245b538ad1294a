package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;

class ThirdVoteTimeoutTest {
  private static final int SAVES = 20_000;

  private final ThirdVoteTimeout delay = new ThirdVoteTimeout();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowMillis;

  @Test
  void onAQuickClusterTheWaitIsAsShortAsTheClockAllows() {
    assertThat(shareOfRounds(1, () -> random.nextDouble())).isZero();
    assertThat(delay.millis()).isEqualTo(2);
  }

  @Test
  void whenEveryHomeIsSlowAboutOneSaveInTenTakesASecondRound() {
    shareOfRounds(40, () -> 40 * random.nextExponential());

    assertThat(shareOfRounds(40, () -> 40 * random.nextExponential())).isBetween(0.08, 0.12);
  }

  @Test
  void oneSlowHomeDoesNotDragTheWaitAfterIt() {
    shareOfRounds(2, () -> 500);

    assertThat(delay.millis()).isLessThanOrEqualTo(9);
  }

  private double shareOfRounds(int twoVotesMillis, DoubleSupplier thirdVoteLaterMillis) {
    int rounds = 0;
    for (int save = 0; save < SAVES; save++) {
      delay.onTwoVotes(++nowMillis, twoVotesMillis);
      boolean inVain = thirdVoteLaterMillis.getAsDouble() > delay.millis();
      delay.onWaited(inVain);
      rounds += inVain ? 1 : 0;
    }
    return (double) rounds / SAVES;
  }
}
