package org.quillhouse.trials.simulator.actors;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.node.env.PlacementStore;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimProcess;

/// Stands for ZooKeeper: a compare-and-set store of each shard's placement (R13). It can be down,
/// be wiped, or be restored from a backup.
public final class SimPlacementStore {
  private final EventQueue time;
  private final SeededRandom random;
  private final int slowestMicros;
  private Map<Integer, Placement> entries = new TreeMap<>();
  private long revision;
  private boolean down;
  private boolean forgetful;

  SimPlacementStore(EventQueue time, SeededRandom random) {
    this.time = time;
    this.random = random;
    slowestMicros = random.scaled(1_000, 500_000);
  }

  boolean isDown() {
    return down;
  }

  public void setDown(boolean isDown) {
    down = isDown;
  }

  /// While forgetful it is wiped after each write, so it gives each number to all who ask.
  public void setForgetful(boolean isForgetful) {
    forgetful = isForgetful;
    restore(Map.of());
  }

  /// Changes whenever the entries do.
  long revision() {
    return revision;
  }

  public Map<Integer, Placement> entries() {
    return Collections.unmodifiableMap(entries);
  }

  public void restore(Map<Integer, Placement> backup) {
    entries = new TreeMap<>(backup);
    revision++;
  }

  /// A request that is on its way is carried out even if its sender has died.
  PlacementStore clientFor(SimProcess process, Consumer<Placement> onGranted) {
    return (expected, next, holds) ->
        time.after(
            delayMicros(),
            () -> {
              if (!down) {
                Placement now = compareAndSet(expected, next);
                if (now == next) {
                  onGranted.accept(next);
                }
                process.after(delayMicros(), () -> holds.accept(now));
              }
            });
  }

  long delayMicros() {
    return random.scaled(200, slowestMicros);
  }

  Placement compareAndSet(Placement expected, Placement next) {
    Placement held = entries.get(next.shard());
    if (held != null && !held.equals(expected) && held.number() >= expected.number()) {
      return held;
    }
    time.note(() -> "the placement store has " + next);
    if (!forgetful) {
      entries.put(next.shard(), next);
      revision++;
    }
    return next;
  }
}
