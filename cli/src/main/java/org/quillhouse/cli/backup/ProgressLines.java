package org.quillhouse.cli.backup;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/// Says on stderr how far a command has got, every three seconds if that has changed.
final class ProgressLines implements AutoCloseable {
  private static final int PERIOD_SECONDS = 3;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private String last;

  /// @param line is called on another thread too
  ProgressLines(Supplier<String> line) {
    last = line.get();
    var _ =
        timer.scheduleAtFixedRate(
            () -> say(line.get()), PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  private void say(String line) {
    if (!line.equals(last)) {
      System.err.println(line);
      last = line;
    }
  }

  @Override
  public void close() {
    timer.close();
  }
}
