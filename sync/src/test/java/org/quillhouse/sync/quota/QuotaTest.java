package org.quillhouse.sync.quota;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class QuotaTest {
  private final Quota quota = new Quota(1_000);

  @Test
  void eachGreedyUserGetsHalfOfWhatTheOthersHaveLeft() {
    assertThat(takeAll("mallory")).isEqualTo(500);
    assertThat(takeAll("trudy")).isEqualTo(250);
    assertThat(quota.tryTake("mallory", 1)).isFalse();
    assertThat(quota.tryTake("ana", 10)).isTrue();
  }

  @Test
  void modestUsersMayUseAllOfIt() {
    for (int user = 0; user < 1_000; user++) {
      assertThat(quota.tryTake("user" + user, 1)).isTrue();
    }
    assertThat(quota.tryTake("latecomer", 1)).isFalse();
  }

  @Test
  void oneItemOfAnySizeIsLetThroughAndWhatIsGivenBackCanBeTakenAgain() {
    assertThat(quota.tryTake("ana", 900)).isTrue();
    assertThat(quota.tryTake("ana", 1)).isFalse();

    quota.giveBack("ana", 900);

    assertThat(takeAll("ana")).isEqualTo(500);
  }

  private long takeAll(String user) {
    while (quota.tryTake(user, 1)) {
      assertThat(quota.used()).isLessThan(quota.capacity());
    }
    return quota.heldBy(user);
  }
}
