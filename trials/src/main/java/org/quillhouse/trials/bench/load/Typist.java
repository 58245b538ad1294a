package org.quillhouse.trials.bench.load;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// Presses a [BenchLaptop]'s keys, on a schedule that nothing the system does can slow. Lives on
/// the laptop's thread.
///
/// Keys come in bursts of about twelve, with pauses that make the average come out right. Half of
/// the bursts begin at a random place, and a tenth are backspaces.
public final class Typist {
  private static final double MEAN_BURST = 12;
  private static final double KEY_SECONDS = 0.12;
  private static final double STAY_SECONDS = 60;
  private static final String LETTERS = "eeeettaaooinnsshrdlcumwfgypb     ";

  private final BenchLaptop benchLaptop;
  private final RandomGenerator random;
  private final double pauseSeconds;
  private final boolean tally;
  private final @Nullable Supplier<String> nextStory;
  private final Runnable press = this::pressDueKeys;

  private long dueNanos;
  private long endNanos;
  private long leaveNanos;
  private int keysLeft;
  private boolean erasing;
  private boolean moving;

  /// @param tally whether every burst begins at the end of the story
  /// @param nextStory where to go about once a minute, or null to stay
  public Typist(
      BenchLaptop benchLaptop,
      RandomGenerator random,
      double keysASecond,
      boolean tally,
      @Nullable Supplier<String> nextStory) {
    this.benchLaptop = benchLaptop;
    this.random = random;
    this.tally = tally;
    this.nextStory = nextStory;
    pauseSeconds = MEAN_BURST / keysASecond - (MEAN_BURST - 1) * KEY_SECONDS;
  }

  public void work(long fromNanos, long toNanos) {
    dueNanos = fromNanos + about(pauseSeconds);
    leaveNanos = fromNanos + about(STAY_SECONDS);
    endNanos = toNanos;
    benchLaptop.click(random.nextDouble());
    pressDueKeys();
  }

  public boolean isDone() {
    return dueNanos - endNanos >= 0 && !moving;
  }

  private void pressDueKeys() {
    while (dueNanos - endNanos < 0) {
      long now = System.nanoTime();
      if (dueNanos - now > 0) {
        benchLaptop.thread().schedule(press, dueNanos - now, TimeUnit.NANOSECONDS);
        return;
      }
      benchLaptop.onKey(dueNanos, now);
      pressKey();
      if (keysLeft == 0 && nextStory != null && dueNanos - leaveNanos > 0) {
        leaveNanos = dueNanos + about(STAY_SECONDS);
        moveTo(nextStory.get());
      }
      dueNanos += about(keysLeft == 0 ? pauseSeconds : KEY_SECONDS);
    }
  }

  /// Draws the same numbers whatever the text is, so that the seed alone decides the schedule.
  private void pressKey() {
    if (keysLeft == 0) {
      keysLeft = 1 + (int) ((MEAN_BURST - 0.5) * random.nextExponential());
      erasing = random.nextInt(10) == 0;
      boolean jumps = random.nextBoolean();
      double where = random.nextDouble();
      if (tally || jumps) {
        benchLaptop.click(tally ? 1 : where);
      }
    }
    keysLeft--;
    benchLaptop.press(LETTERS.charAt(random.nextInt(LETTERS.length())), erasing);
  }

  private void moveTo(String story) {
    if (!moving && !story.equals(benchLaptop.storyId())) {
      moving = true;
      benchLaptop.moveTo(story).thenRun(() -> moving = false);
    }
  }

  private long about(double meanSeconds) {
    return (long) (meanSeconds * random.nextExponential() * 1e9);
  }
}
