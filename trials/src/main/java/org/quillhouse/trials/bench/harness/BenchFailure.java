package org.quillhouse.trials.bench.harness;

/// A benchmark has no figures to give: an answer was wrong, or the run could not be made.
public final class BenchFailure extends RuntimeException {
  public BenchFailure(String message) {
    super(message);
  }
}
