package org.quillhouse.trials.bench;

/// A benchmark has no figures to give: an answer was wrong, or the run could not be made.
final class BenchFailure extends RuntimeException {
  BenchFailure(String message) {
    super(message);
  }
}
