package org.quillhouse.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;

/// Doubles the carrier threads for each second in which a new virtual thread cannot run.
///
/// A virtual thread keeps its carrier while it initialises a class, or waits for one. If the
/// initialiser then needs a lock that an unmounted thread has, two such threads stop every HTTP
/// request for good. See journal/bugs/http-hung-with-no-fault.md.
final class SpareCarriers {
  private static final int PATIENCE_MILLIS = 1_000;

  /// The scheduler's own limit.
  private static final int MOST_CARRIERS = 256;

  private SpareCarriers() {}

  /// Watches until the thread that it returns is interrupted.
  static Thread start() {
    startAll();
    return Thread.ofPlatform().daemon().name("spare-carriers").start(SpareCarriers::watch);
  }

  private static void watch() {
    try {
      while (true) {
        Thread.sleep(PATIENCE_MILLIS);
        var ran = new CountDownLatch(1);
        Thread.startVirtualThread(ran::countDown);
        if (!ran.await(PATIENCE_MILLIS, MILLISECONDS)) {
          addUntil(ran);
        }
      }
    } catch (InterruptedException _) {
      // The watch is over.
    }
  }

  /// A carrier inherits the priority of the thread that first needs it. If that were search's or
  /// Helix's, holds and kills would have a low one. So all start now, and the watch keeps them.
  private static void startAll() {
    int carriers = Integer.getInteger("jdk.virtualThreadScheduler.parallelism", 1);
    var begun = new CountDownLatch(carriers);
    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(PATIENCE_MILLIS);
    for (int i = 0; i < carriers; i++) {
      Thread.startVirtualThread(() -> {
        begun.countDown();
        // Waiting in any other way would give the carrier up.
        while (begun.getCount() > 0 && System.nanoTime() - endNanos < 0) {
          Thread.onSpinWait();
        }
      });
    }
  }

  private static void addUntil(CountDownLatch ran) throws InterruptedException {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int usual = scheduler.getParallelism();
    try {
      do {
        scheduler.setParallelism(Math.min(2 * scheduler.getParallelism(), MOST_CARRIERS));
        // Only new work makes the scheduler start a carrier.
        Thread.startVirtualThread(() -> {});
      } while (!ran.await(PATIENCE_MILLIS, MILLISECONDS));
    } finally {
      scheduler.setParallelism(usual);
    }
  }
}
