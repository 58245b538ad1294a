package org.quillhouse.sync.laptop;

import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.edit.Author;

/// Decides when one story stops waiting for steps that the cluster has lost and others must send.
///
/// Colleagues who are online get a moment to send them, which restores the story exactly. Then the
/// laptop offers nothing until no node can still be holding an edit of its own, and asks once more.
/// If the same steps are lacking, its edits that build on them are not saved and never will be
/// through this laptop, so it is safe to make them again.
final class LostSteps {
  /// Up to twice this, so that colleagues who lack the same steps do not all recover at once.
  private static final int WAIT_MILLIS = 2_000;

  private static final int QUIET_MILLIS = Protocol.HOLD_FOR_LOST_STEPS_MILLIS + 500;

  /// Each leads to the next, with a new subscription. Any leads back to the first two, if lost
  /// steps have come back.
  enum Phase {
    NONE,
    WAITING,
    QUIET,
    LAST_LOOK;

    boolean mayOffer() {
      return this == NONE || this == WAITING;
    }
  }

  private final String user;
  private final Clock clock;
  private final RandomGenerator random;
  private final Runnable resubscribe;
  private Map<Author, Integer> awaited = Map.of();
  private Phase phase = Phase.NONE;
  private int changes;

  LostSteps(String user, Clock clock, RandomGenerator random, Runnable resubscribe) {
    this.user = user;
    this.clock = clock;
    this.random = random;
    this.resubscribe = resubscribe;
  }

  Phase phase() {
    return phase;
  }

  /// A subscription has caught up. Returns whether to recover now. It may have been replaced.
  ///
  /// @param lacked the first step of each author that the cluster lacks
  /// @param isRemade whether some laptop has already gone on without any of them
  boolean onLive(Map<Author, Integer> lacked, boolean isRemade) {
    var others = new HashMap<>(lacked);
    others.keySet().removeIf(author -> author.user().equals(user));
    if (phase == Phase.LAST_LOOK && (isRemade || (!others.isEmpty() && others.equals(awaited)))) {
      enter(Phase.NONE);
      return true;
    }
    if (isRemade) {
      // Those will not come back, and until the recovery the text shows them twice.
      enter(Phase.LAST_LOOK);
      resubscribe.run();
    } else if (others.isEmpty()) {
      enter(Phase.NONE);
    } else if (phase == Phase.NONE || !others.equals(awaited)) {
      enter(Phase.WAITING);
      advanceAfter(WAIT_MILLIS + random.nextInt(WAIT_MILLIS), Phase.QUIET);
    }
    awaited = others;
    return false;
  }

  private void enter(Phase next) {
    phase = next;
    changes++;
  }

  private void advanceAfter(int delayMillis, Phase next) {
    int expected = changes;
    clock.schedule(
        delayMillis,
        () -> {
          if (changes == expected) {
            enter(next);
            if (next == Phase.QUIET) {
              advanceAfter(QUIET_MILLIS, Phase.LAST_LOOK);
            }
            resubscribe.run();
          }
        });
  }
}
