package org.quillhouse.trials.simulator;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.Register;

/// Stands for ZooKeeper: the placements in their order (R13), with all the ways to lose them.
final class Registry {
  private final Timeline time;
  private final Dice dice;
  private final int slowestMicros;
  private Map<Integer, Placement> entries = new TreeMap<>();
  private long revision;
  private boolean down;
  private boolean forgetful;

  Registry(Timeline time, Dice dice) {
    this.time = time;
    this.dice = dice;
    slowestMicros = dice.scaled(1_000, 500_000);
  }

  boolean isDown() {
    return down;
  }

  void setDown(boolean isDown) {
    down = isDown;
  }

  /// While forgetful it is wiped after each write, so it gives each number to all who ask.
  void setForgetful(boolean isForgetful) {
    forgetful = isForgetful;
    restore(Map.of());
  }

  /// Changes whenever the entries do.
  long revision() {
    return revision;
  }

  Map<Integer, Placement> entries() {
    return Collections.unmodifiableMap(entries);
  }

  void restore(Map<Integer, Placement> backup) {
    entries = new TreeMap<>(backup);
    revision++;
  }

  /// A request that is on its way is carried out even if its sender has died.
  Register registerFor(Life life, Consumer<Placement> onGranted) {
    return (expected, next, holds) ->
        time.after(
            delayMicros(),
            () -> {
              if (!down) {
                Placement now = compareAndSet(expected, next);
                if (now == next) {
                  onGranted.accept(next);
                }
                life.after(delayMicros(), () -> holds.accept(now));
              }
            });
  }

  long delayMicros() {
    return dice.scaled(200, slowestMicros);
  }

  Placement compareAndSet(Placement expected, Placement next) {
    Placement held = entries.get(next.shard());
    if (held != null && !held.equals(expected) && held.number() >= expected.number()) {
      return held;
    }
    time.note(() -> "the register has " + next);
    if (!forgetful) {
      entries.put(next.shard(), next);
      revision++;
    }
    return next;
  }
}
