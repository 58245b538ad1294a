package org.quillhouse.trials.simulator.world;

import java.util.function.Supplier;

/// A broken promise. It ends the run.
public final class Violation extends RuntimeException {
  public Violation(String what) {
    super(what);
  }

  /// The message is only put together if it is needed.
  public static void unless(boolean kept, Supplier<String> what) {
    if (!kept) {
      throw new Violation(what.get());
    }
  }
}
