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

/// The incarnations (starts of the node) that this disk has been through, and how many writes each
/// made. If a peer remembers another incarnation, or more writes of one, the disk has been rolled
/// back (R11).
///
/// The last incarnation alone would not do. A rolled-back disk that started, and died before it
/// heard from anybody, would look newer than all that its peers remember.
public final class DiskHistory {
  private static final int MAX_INCARNATIONS = 1_000;
  private static final long NUMBERS_PER_MILLI = 1_000_000;

  /// Oldest first. Whatever a peer remembers from before the first counts as included.
  private final List<DiskProgress> history = new ArrayList<>();

  private final GroupCommit commit;

  DiskHistory(GroupCommit commit) {
    this.commit = commit;
  }

  /// The number for a new incarnation. It follows the time of day, so it rises even if the disk
  /// that knew the last one is gone. The increment is random, or two copies of one disk could
  /// choose the same number while the clock is behind (R15).
  public static long nextAfter(long earlier, NodeContext context) {
    long floor = Math.max(earlier, context.clock().epochMillis() * NUMBERS_PER_MILLI);
    return floor + 1 + context.random().nextLong(NUMBERS_PER_MILLI - 1);
  }

  /// When an incarnation began by its own clock, or later if that clock has been set back.
  static long startEpochMillis(long incarnation) {
    return incarnation / NUMBERS_PER_MILLI;
  }

  /// Call it right after the new incarnation is begun, so that one write records both.
  void restore(NodeMetadata metadata) {
    history.addAll(metadata.earlierIncarnations());
    add(metadata.progress());
  }

  /// Call it just before a running node begins a new incarnation.
  void endIncarnation() {
    // A write that is under way may yet be told to peers.
    add(commit.begunProgress());
  }

  private void add(DiskProgress ended) {
    history.add(ended);
    if (history.size() > MAX_INCARNATIONS) {
      history.removeFirst();
    }
    write();
  }

  /// A peer remembers more of this very incarnation than it was `told` only if the machine has been
  /// reverted with its memory. The disk's own count would not show that once it had caught up.
  boolean includes(DiskProgress remembered, DiskProgress told) {
    if (remembered.incarnation() == commit.incarnation()) {
      return remembered.compareTo(told) <= 0;
    }
    return remembered.compareTo(history.getFirst()) <= 0
        || (!commit.trail().hasSteppedOver(remembered)
            && history.stream()
                .anyMatch(past ->
                    past.incarnation() == remembered.incarnation()
                        && past.writes() >= remembered.writes()));
  }

  /// From now on, includes whatever is remembered of the incarnation `lost` or an earlier one.
  void accountFor(long lost) {
    history.removeIf(past -> past.incarnation() <= lost);
    history.addFirst(new DiskProgress(lost, Long.MAX_VALUE));
    write();
  }

  /// The latest incarnation that was given to [#accountFor], or 0.
  long lastLost() {
    return history.stream()
        .filter(past -> past.writes() == Long.MAX_VALUE)
        .mapToLong(DiskProgress::incarnation)
        .max()
        .orElse(0);
  }

  private void write() {
    commit.add(
        DiskLayout.put(
            DiskLayout.fact(Fact.EARLIER_INCARNATIONS),
            out -> ValueCodecs.writeList(out, history, ValueCodecs::writeProgress)));
  }
}
