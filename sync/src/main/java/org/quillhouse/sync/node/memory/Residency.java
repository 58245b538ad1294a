package org.quillhouse.sync.node.memory;

import java.util.function.BooleanSupplier;
import org.quillhouse.sync.Clock;

/// How long one story has a claim to stay in memory. For the node's thread.
public final class Residency {
  /// How long a story stays in memory, subscribed to its homes, after somebody last used it.
  public static final int LINGER_MILLIS = 20_000;

  /// A small audit is written once and then not wanted for long. Every open makes one, and while it
  /// lingered it would cost as much as the story itself whenever a home failed or returned.
  private static final int AUDIT_LINGER_MILLIS = 500;

  public static final int QUIET_MILLIS = 3_000;

  /// A read waits for 2.5 s, and its caller is told to try again a second later.
  private static final int RETRY_MILLIS = 8_000;

  /// How long a story that has begun to serve is safe from the stories that wait for its room.
  static final int TURN_MILLIS = 2_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final Clock clock;
  private final Runnable onUse;
  private final BooleanSupplier isSmallAudit;
  private long usedUntilMillis;
  private long leftAtMillis = NEVER;
  private long roomWantedUntilMillis = Long.MIN_VALUE;
  private long retryAwaitedUntilMillis = Long.MIN_VALUE;
  private long activeAtMillis;
  private long activeAtProgress = -1;
  private long turnEndsAtMillis;
  private boolean isLeaving;

  Residency(Clock clock, Runnable onUse, BooleanSupplier isSmallAudit) {
    this.isSmallAudit = isSmallAudit;
    this.clock = clock;
    this.onUse = onUse;
    turnEndsAtMillis = clock.nowMillis() + TURN_MILLIS;
  }

  /// Somebody has a use for the story, so it must follow its homes.
  public void use() {
    useFor(isSmallAudit.getAsBoolean() ? AUDIT_LINGER_MILLIS : LINGER_MILLIS);
  }

  /// A laptop has closed the story, which lingers as after a use. That wakes no passive home.
  public void onLeft() {
    leftAtMillis = clock.nowMillis();
    usedUntilMillis = Math.max(usedUntilMillis, leftAtMillis + LINGER_MILLIS);
  }

  /// Whether a laptop left at least `millis` ago, and nobody has used the story since.
  public boolean wasLeftFor(int millis) {
    return clock.nowMillis() - millis >= leftAtMillis;
  }

  public void useFor(long millis) {
    leftAtMillis = NEVER;
    usedUntilMillis = Math.max(usedUntilMillis, clock.nowMillis() + millis);
    onUse.run();
  }

  public void endUseWithin(long millis) {
    usedUntilMillis = Math.min(usedUntilMillis, clock.nowMillis() + millis);
  }

  /// Whether the story has lately been asked to make room, and has not.
  public boolean isInTheWay() {
    return clock.nowMillis() < roomWantedUntilMillis;
  }

  public boolean isInUse() {
    return clock.nowMillis() < usedUntilMillis;
  }

  public void expectRetry() {
    retryAwaitedUntilMillis = clock.nowMillis() + RETRY_MILLIS;
  }

  public void onReadAnswered() {
    retryAwaitedUntilMillis = Long.MIN_VALUE;
  }

  public boolean expectsRetry() {
    return clock.nowMillis() < retryAwaitedUntilMillis;
  }

  /// Another story wants this one's room.
  public void askToMakeRoom() {
    roomWantedUntilMillis = clock.nowMillis() + QUIET_MILLIS;
  }

  /// Whether it has not loaded, taken, saved or downloaded anything for this long.
  public boolean isQuietFor(int millis) {
    return clock.nowMillis() - activeAtMillis > millis;
  }

  public boolean isTurnOver() {
    return clock.nowMillis() >= turnEndsAtMillis;
  }

  /// The story has been given the room for a download, which is like being loaded.
  public void onRoomGranted() {
    activeAtMillis = clock.nowMillis();
    beginTurn();
  }

  void beginTurn() {
    turnEndsAtMillis = clock.nowMillis() + TURN_MILLIS;
  }

  /// From now on the story takes no new users, and only waits for its disk.
  public void beginLeaving() {
    isLeaving = true;
  }

  public boolean isLeaving() {
    return isLeaving;
  }

  /// @param progress any number that changes as the story loads, saves or downloads
  void noteProgress(long progress) {
    if (activeAtProgress != progress) {
      activeAtProgress = progress;
      activeAtMillis = clock.nowMillis();
    }
  }
}
