package org.quillhouse.node;

import java.lang.management.ManagementFactory;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.Meter;
import org.quillhouse.sync.node.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The order in which a node starts: it reads its disk, fetches what it missed, says that it is
/// ready, lets its laptops come back, and only then begins the work that can wait.
///
/// A new JVM is slow at everything, and whoever restarts nodes in turn stops the next when this one
/// is ready. Each wait is bounded, and a node with an empty disk has none. It runs on the core's
/// thread; any thread may ask [#isOver].
final class StartUp {
  private static final Logger LOG = LoggerFactory.getLogger(StartUp.class);
  private static final int POLL_MILLIS = 10;
  private static final int READY_WITHIN_MILLIS = 5_000;
  private static final int CHORES_WITHIN_MILLIS = 10_000;

  /// A laptop that has no other node dials every second, and then has its own catching up to do.
  private static final int LAPTOPS_RETURN_MILLIS = 3_000;

  private final Member self;
  private final Clock clock;
  private final Node node;
  private final Runnable chores;
  private long openedMillis;
  private volatile boolean over;

  StartUp(Member self, Clock clock, Node node, Runnable chores) {
    this.self = self;
    this.clock = clock;
    this.node = node;
    this.chores = chores;
  }

  void begin() {
    node.start();
    awaitDisk();
  }

  boolean isOver() {
    return over;
  }

  private void awaitDisk() {
    if (!node.isReady()) {
      clock.schedule(POLL_MILLIS, this::awaitDisk);
      return;
    }
    openedMillis = clock.nowMillis();
    afterRejoining(READY_WITHIN_MILLIS, this::onReady);
  }

  private void onReady() {
    over = true;
    LOG.info(
        "{} of rack {} is ready at {}, after {} ms, of which {} to catch up on {} of {} shards",
        self.name(),
        self.rack(),
        self.url(),
        ManagementFactory.getRuntimeMXBean().getUptime(),
        clock.nowMillis() - openedMillis,
        node.meter(Meter.SHARDS_VOUCHED),
        node.meter(Meter.SHARDS_HOME));
    boolean missedSome = node.isRejoining() || node.meter(Meter.STORIES_REPAIRED_TOTAL) > 0;
    clock.schedule(
        missedSome ? LAPTOPS_RETURN_MILLIS : 0, () -> afterRejoining(CHORES_WITHIN_MILLIS, chores));
  }

  private void afterRejoining(int withinMillis, Runnable next) {
    if (node.isRejoining() && clock.nowMillis() - openedMillis < withinMillis) {
      clock.schedule(POLL_MILLIS, () -> afterRejoining(withinMillis, next));
    } else {
      next.run();
    }
  }
}
