package org.quillhouse.trials.faults.workload;

import java.util.List;
import java.util.Random;
import org.quillhouse.trials.faults.rig.Recorder;

/// What every fault works on.
///
/// @param seconds how long most faults last
public record FaultContext(Workload workload, Recorder recorder, Random random, double seconds) {
  /// Lets the load run for this share of a fault's time.
  public void letRun(double share) {
    recorder.sleep(share * seconds);
  }

  public <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
