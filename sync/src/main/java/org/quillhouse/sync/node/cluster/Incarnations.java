package org.quillhouse.sync.node.cluster;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.protocol.DiskProgress;
import org.quillhouse.sync.protocol.ValueCodecs;

/// The runs that this disk has been through, and how far each got. A peer that remembers any other
/// run, or more of one, shows the disk to be old (R11).
///
/// The last run alone would not do: an old disk that started, and died before it had heard anybody,
/// would look newer than all that its peers remember.
public final class Incarnations {
  private static final int MAX_INCARNATIONS = 1_000;
  private static final long RUNS_PER_MILLI = 1_000_000;

  /// In order. Nothing before the first is asked about.
  private final List<DiskProgress> runs = new ArrayList<>();

  private final GroupCommit commit;

  Incarnations(GroupCommit commit) {
    this.commit = commit;
  }

  /// A number for a new run. It follows the time of day, so that it also rises when the disk that
  /// knew the last one is gone. The step is random, because two disks that count on from one run
  /// while the clock is behind would otherwise pass for each other (R15).
  public static long runAfter(long earlier, NodeContext context) {
    long floor = Math.max(earlier, context.clock().epochMillis() * RUNS_PER_MILLI);
    return floor + 1 + context.random().nextLong(RUNS_PER_MILLI - 1);
  }

  /// Call it just as the new run is begun, so that one write has both.
  void restore(NodeMetadata metadata) {
    runs.addAll(metadata.earlierIncarnations);
    runs.add(metadata.progress);
    if (runs.size() > MAX_INCARNATIONS) {
      runs.removeFirst();
    }
    write();
  }

  boolean includes(DiskProgress remembered) {
    return remembered.incarnation() == commit.incarnation()
        || remembered.compareTo(runs.getFirst()) <= 0
        || runs.stream()
            .anyMatch(run ->
                run.incarnation() == remembered.incarnation()
                    && run.writes() >= remembered.writes());
  }

  /// The whole disk is being refilled, which makes good all that any earlier run has lost.
  void beginAgain() {
    List<DiskProgress> onlyThis = List.of(new DiskProgress(commit.incarnation(), 0));
    if (!runs.equals(onlyThis)) {
      runs.clear();
      runs.addAll(onlyThis);
      write();
    }
  }

  private void write() {
    commit.add(
        DiskLayout.put(
            DiskLayout.fact(Fact.EARLIER_RUNS),
            out -> ValueCodecs.writeList(out, runs, ValueCodecs::writeProgress)));
  }
}
