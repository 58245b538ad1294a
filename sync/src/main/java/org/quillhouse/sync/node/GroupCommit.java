package org.quillhouse.sync.node;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.node.Layout.Fact;
import org.quillhouse.sync.wire.Parts;
import org.quillhouse.sync.wire.Progress;

/// The node's only way to write. One write is under way at a time, and all that comes meanwhile
/// shares the next, so an idle disk adds no wait and a busy one no more fsyncs. Changes keep their
/// order.
final class GroupCommit {
  private static final int STUCK_MILLIS = 1_000;
  private static final int FAILED_MILLIS = 60_000;
  private static final long MAX_UNWRITTEN_BYTES = 96L << 20;

  private final Node node;
  private final Alarm next;
  private List<Disk.Change> changes = new ArrayList<>();
  private List<Runnable> waiting = new ArrayList<>();
  private List<StoryLog> logs = new ArrayList<>();
  private boolean writing;
  private long writingForMillis;
  private Progress written = Progress.NONE;
  private Progress durable = Progress.NONE;

  GroupCommit(Node node) {
    this.node = node;
    this.next = new Alarm(node.clock, this::write);
  }

  /// How far the disk has got, which may be told to peers.
  Progress progress() {
    return durable;
  }

  long run() {
    return written.run();
  }

  void beginRun(long run, Runnable whenDurable) {
    advanceTo(new Progress(run, 0));
    after(whenDurable);
  }

  void add(Disk.Change change) {
    changes.add(change);
    next.ringSoon();
  }

  /// Asks `log` for its changes as late as possible, so that they make one record.
  void add(StoryLog log) {
    logs.add(log);
    next.ringSoon();
  }

  /// Runs `task` when all that has been added so far is durable.
  void after(Runnable task) {
    waiting.add(task);
    next.ringSoon();
  }

  boolean isStuck() {
    return writingForMillis >= STUCK_MILLIS;
  }

  void tick(long elapsedMillis) {
    if (writing) {
      writingForMillis += elapsedMillis;
    }
    if (writingForMillis >= FAILED_MILLIS) {
      node.onDiskFailure("a write has not finished in " + FAILED_MILLIS / 1000 + " seconds");
    } else if (node.meters.get(Meter.UNWRITTEN_BYTES) > MAX_UNWRITTEN_BYTES) {
      node.onDiskFailure("the disk has fallen too far behind");
    }
  }

  private void advanceTo(Progress progress) {
    written = progress;
    changes.add(Layout.put(Layout.fact(Fact.PROGRESS), out -> Parts.writeProgress(out, progress)));
  }

  private void write() {
    if (writing || (changes.isEmpty() && waiting.isEmpty() && logs.isEmpty())) {
      return;
    }
    if (!logs.isEmpty()) {
      var gathered = logs;
      logs = new ArrayList<>();
      gathered.forEach(log -> log.gather(changes, waiting));
      advanceTo(new Progress(written.run(), written.writes() + 1));
    }
    var batch = changes;
    var done = waiting;
    var reached = written;
    changes = new ArrayList<>();
    waiting = new ArrayList<>();
    writing = true;
    node.disk.write(batch, node.unlessFailed(() -> onDurable(reached, done)));
  }

  private void onDurable(Progress reached, List<Runnable> done) {
    writing = false;
    writingForMillis = 0;
    durable = reached;
    node.meters.count(Meter.DISK_WRITES_TOTAL);
    done.forEach(Runnable::run);
    write();
  }
}
