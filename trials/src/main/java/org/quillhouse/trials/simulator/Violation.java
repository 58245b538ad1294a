package org.quillhouse.trials.simulator;

import java.util.function.Supplier;

/// A broken promise. It ends the run.
final class Violation extends RuntimeException {
  Violation(String what) {
    super(what);
  }

  /// The message is only put together if it is needed.
  static void unless(boolean kept, Supplier<String> what) {
    if (!kept) {
      throw new Violation(what.get());
    }
  }
}
