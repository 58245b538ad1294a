package org.quillhouse.trials.faults;

import java.util.List;
import java.util.Random;

/// What every fault works on.
///
/// @param seconds how long most faults last
record Scene(Desk desk, Recorder recorder, Random random, double seconds) {
  /// Lets the load run for this share of a fault's time.
  void letRun(double share) {
    recorder.sleep(share * seconds);
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
