package org.quillhouse.sync.node.pacing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.pacing.UserRateLimiter.Bucket;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quotas;

/// The three rate limits that a node keeps for each user. Neither typing nor the largest paste
/// comes near one.
public final class UserRates {
  private static final int SECOND_MILLIS = 1_000;
  private static final int DAY_MILLIS = 86_400_000;
  private static final int BURST_MILLIS = 8_400;

  /// One user's use of them, for as long as a connection holds it.
  public final class Held {
    /// Messages, weighted by their content. The weight also stands for their work on other nodes.
    public final Bucket weight;

    /// The time that the core spent on the user's messages. It catches whatever the weight
    /// misjudges.
    public final Bucket coreMillis;

    public final Bucket written;

    /// See [#chargeRepeat].
    private final Bucket repeats;

    private Held(String user) {
      weight = UserRates.this.weight.hold(user);
      coreMillis = UserRates.this.coreMillis.hold(user);
      written = UserRates.this.written.hold(user);
      repeats = UserRates.this.repeats.hold(user);
    }

    /// Counts the user's edits that cross the line a second time, as they must whenever a
    /// subscription is opened again (R8). They have an allowance of their own, as large as that of
    /// [#weight], and count against the latter only beyond it.
    public void chargeRepeat(long amount) {
      if (amount > 0) {
        (repeats.isOverLimit() ? weight : repeats).charge(amount);
      }
    }

    /// The limit for which the user's offers and downloads must wait, if any.
    public @Nullable Limit exceededLimit() {
      if (weight.isOverLimit()) {
        return Limit.WEIGHT_PER_SECOND;
      }
      return coreMillis.isOverLimit() ? Limit.CORE_MILLIS_PER_SECOND : null;
    }

    /// The limit for which the user's connections are rejected, if any.
    public @Nullable Limit flooded() {
      if (weight.isFlooding()) {
        return Limit.WEIGHT_PER_SECOND;
      }
      return coreMillis.isFlooding() ? Limit.CORE_MILLIS_PER_SECOND : null;
    }

    public void release() {
      List.of(weight, coreMillis, written, repeats).forEach(Bucket::release);
    }
  }

  /// New edits, each counted once however often it is offered.
  public final UserRateLimiter written;

  private final UserRateLimiter weight;
  private final UserRateLimiter coreMillis;
  private final UserRateLimiter repeats;

  public UserRates(Quotas quotas) {
    repeats =
        new UserRateLimiter(quotas.valueOf(Limit.WEIGHT_PER_SECOND), SECOND_MILLIS, BURST_MILLIS);
    weight =
        new UserRateLimiter(quotas.valueOf(Limit.WEIGHT_PER_SECOND), SECOND_MILLIS, BURST_MILLIS);
    coreMillis =
        new UserRateLimiter(
            quotas.valueOf(Limit.CORE_MILLIS_PER_SECOND), SECOND_MILLIS, BURST_MILLIS);
    written =
        new UserRateLimiter(quotas.valueOf(Limit.WRITTEN_BYTES_PER_DAY), DAY_MILLIS, DAY_MILLIS);
  }

  public Held hold(String user) {
    return new Held(user);
  }

  public void tick(long elapsedMillis) {
    weight.tick(elapsedMillis);
    repeats.tick(elapsedMillis);
    coreMillis.tick(elapsedMillis);
    written.tick(elapsedMillis);
  }
}
