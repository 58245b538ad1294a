package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UserRateLimiterTest {
  /// 1,000 a second, and 1,000 at once.
  private final UserRateLimiter limiter = new UserRateLimiter(1_000, 1_000, 1_000);

  @Test
  void aUsersConnectionsAndRequestsFillOneBucketEvenAfterItHasRunEmpty() {
    UserRateLimiter.Bucket first = limiter.hold("ana");
    UserRateLimiter.Bucket second = limiter.hold("ana");
    second.release();
    limiter.tick(60_000);

    first.charge(400);
    limiter.hold("ana").charge(400);
    assertThat(first.isOverLimit()).isFalse();
    limiter.charge("ana", 400);

    assertThat(first.isOverLimit()).isTrue();
    assertThat(limiter.isOverLimit("ben")).isFalse();
  }

  @Test
  void aUserWhoConnectsAgainIsOverTheLimitUntilEnoughHasLeaked() {
    UserRateLimiter.Bucket first = limiter.hold("ana");
    first.charge(1_500);
    first.release();
    limiter.tick(400);

    UserRateLimiter.Bucket again = limiter.hold("ana");

    assertThat(again.isOverLimit()).isTrue();
    limiter.tick(100);
    assertThat(again.isOverLimit()).isFalse();
  }
}
