package org.quillhouse.node.net;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/// How much of the time the calling thread has wanted a processor: it was running, or waiting for
/// one. Only Linux tells of the waiting, without which a thread on a crowded machine looks idle.
public final class CpuDemand {
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

  private long wantedNanos = wantedNanos();
  private long readAtNanos = System.nanoTime();

  /// The share of the time since the last call, from 0 to 100.
  public int percent() {
    long wanted = wantedNanos();
    long now = System.nanoTime();
    int percent = Math.clamp(100 * (wanted - wantedNanos) / Math.max(1, now - readAtNanos), 0, 100);
    wantedNanos = wanted;
    readAtNanos = now;
    return percent;
  }

  private static long wantedNanos() {
    try {
      String[] runningAndWaiting = Files.readString(SCHEDULER_STATISTICS).split(" ", 3);
      return Long.parseLong(runningAndWaiting[0]) + Long.parseLong(runningAndWaiting[1]);
    } catch (IOException _) {
      return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
  }
}
