package org.quillhouse.cli.cluster;

import java.io.PrintWriter;

/// Prints a polling command's progress line whenever it changes, and sleeps between polls.
final class ProgressPrinter {
  private static final long POLL_MILLIS = 500;

  private final PrintWriter err;
  private String last = "";

  ProgressPrinter(PrintWriter err) {
    this.err = err;
  }

  void say(String line) {
    if (!line.equals(last)) {
      last = line;
      err.println(line);
      err.flush();
    }
  }

  void sayAndPause(String line) throws InterruptedException {
    say(line);
    Thread.sleep(POLL_MILLIS);
  }
}
