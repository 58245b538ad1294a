package org.quillhouse.text.order;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.history.AuthorLog;
import org.quillhouse.text.history.AuthorLogs;
import org.quillhouse.text.history.Piece;

/// What the edits that were merged into a copy of a history do to the original's body.
///
/// The thread that merges works it out, in O(story). Both may then get the same further edits, and
/// telling it looks again only at the leaves that those have touched.
public final class TextDifference {
  /// @param nextLeaves by leaf, the one that followed it. A split changes that.
  private record Prepared(PieceTree tree, int[] nextLeaves, LeafChanges changes) {}

  private final AuthorLogs logs;

  /// The copy as it was made.
  private final AuthorLogs copied;

  private @Nullable Prepared prepared;

  /// @param logs the copy's, which will grow
  public TextDifference(AuthorLogs copied, AuthorLogs logs) {
    this.copied = copied;
    this.logs = logs;
  }

  /// Does most of the work of [#tell] ahead of time.
  ///
  /// @param tree the copy's, with the merged edits
  public void prepare(PieceTree tree) {
    BitSet leaves = tree.leaves();
    var nextLeaves = new int[leaves.length()];
    leaves.stream().forEach(leaf -> nextLeaves[leaf] = tree.leafAfter(leaf));
    int spans = spanCount(logs) - spanCount(copied);
    int characters =
        logs.stream().mapToInt(log -> log.slots.count()).sum()
            - copied.stream().mapToInt(log -> log.slots.count()).sum();
    int[] slots = copied.stream().mapToInt(log -> log.slots.count()).toArray();
    var changes =
        new LeafChanges(
            logs, tree, leaves, slots, new Tombstones(copied)::countVisible, spans, characters);
    prepared = new Prepared(tree, nextLeaves, changes);
  }

  /// The copy is about to get edits that the original will not have.
  public void forgetPrepared() {
    prepared = null;
  }

  /// @param tree the copy's, which must now have every step that the original has
  public void tell(
      AuthorLogs originalLogs, PieceTree original, PieceTree tree, ChangeListener listener) {
    var originalIndexes = new int[logs.size()];
    var slotsBefore = new int[logs.size()];
    originalLogs.stream()
        .forEach(log -> {
          int index = logs.of(log.author).index;
          originalIndexes[index] = log.index;
          slotsBefore[index] = log.slots.count();
        });
    Prepared ready = prepared != null && prepared.tree() == tree ? prepared : null;
    BitSet stale = ready == null ? tree.leaves() : staleLeaves(ready, originalLogs);
    var fresh =
        new LeafChanges(
            logs,
            tree,
            stale,
            slotsBefore,
            (author, from, to) ->
                original.countVisible(Piece.key(originalIndexes[author], from), to - from),
            0,
            0);
    for (int leaf = 0, at = 0; leaf != TreeNodes.NONE; leaf = tree.leafAfter(leaf)) {
      at = (ready == null || stale.get(leaf) ? fresh : ready.changes()).tell(leaf, at, listener);
    }
  }

  private BitSet staleLeaves(Prepared ready, AuthorLogs originalLogs) {
    PieceTree tree = ready.tree();
    var stale = new BitSet();
    for (int leaf = 0; leaf != TreeNodes.NONE; leaf = tree.leafAfter(leaf)) {
      if (leaf >= ready.nextLeaves().length || ready.nextLeaves()[leaf] != tree.leafAfter(leaf)) {
        stale.set(leaf);
      }
    }
    DeletedRanges.Visitor marking = (from, to) -> tree.addLeavesOf(from, to, stale);
    var deleted = new DeletedRanges();
    originalLogs.stream().forEach(log -> visitKeysSinceCopy(log, deleted, marking));
    return stale;
  }

  /// Visits the copy's keys of all that the original's `log` has since inserted or deleted.
  private void visitKeysSinceCopy(
      AuthorLog log, DeletedRanges deleted, DeletedRanges.Visitor visitor) {
    AuthorLog copy = logs.of(log.author);
    int from = log.index < copied.size() ? copied.get(log.index).count() : 0;
    for (int span = copy.spanOf(from); from < log.count(); from = copy.end(span++)) {
      int to = Math.min(copy.end(span), log.count());
      if (copy.isInsert(span)) {
        visitor.visit(copy.key(from), copy.key(from) + to - from);
      } else if (copy.isDelete(span)) {
        long lowest = logs.get(copy.targetAuthor(span)).key(copy.lowestDeleted(span, from, to));
        deleted.add(lowest, lowest + to - from, visitor);
      }
    }
  }

  private static int spanCount(AuthorLogs logs) {
    return logs.stream().mapToInt(AuthorLog::spanCount).sum();
  }
}
