package org.quillhouse.sync;

import java.util.function.Consumer;
import java.util.function.Supplier;

/// Time, as a state machine is allowed to know it. Called only on the machine's own thread, except
/// that any thread may read the time from a real node's clock.
public interface Clock {
  /// Is never negative, never goes back, and means nothing outside this process. It misses a
  /// suspension, so a node asks `Freshness` for the age of a proof.
  long nowMillis();

  /// Never jumps, is never slewed to correct the time of day, and is the same in all processes of a
  /// machine until it reboots. It goes on while a process is paused, and stands still while the
  /// machine is. It may be negative.
  default long machineMillis() {
    return nowMillis();
  }

  /// Names the machine and its boot. Two values of [#machineMillis] can be compared only if this is
  /// the same.
  default long boot() {
    return 0;
  }

  /// The time of day, which may jump. A jump may cost time, but never a right answer.
  long epochMillis();

  /// Runs `task` on the machine's thread, never before this call returns. With no delay it runs
  /// once the events that are already waiting have been handled, which is how work is batched
  /// without waiting. There is no cancelling: a task checks whether it is still wanted.
  void schedule(long delayMillis, Runnable task);

  /// Runs `work` on another thread, and then gives its result to `then` on the machine's, never
  /// before this call returns. `work` may read only what the machine will not change meanwhile.
  /// Results may come in any order. A machine with no other thread does the work itself, later.
  default <T> void inBackground(Supplier<T> work, Consumer<T> then) {
    schedule(0, () -> then.accept(work.get()));
  }

  /// For work that is in the background already: lets a spare processor do a part of it ahead of
  /// time. The result must be asked for once, which does that part if no other thread has begun it.
  default <T> Supplier<T> ahead(Supplier<T> part) {
    return part;
  }
}
