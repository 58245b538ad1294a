package org.quillhouse.sync.node.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// Sends one subscriber the saved edits that its version lacks, a chunk at a time: first the
/// snapshot's pages, which are packed already, and then the remainder, packed for it alone.
public final class CatchUp {
  private final History saved;
  private final SnapshotPages pages;
  private final @Nullable ReceiptIssuer receipts;
  private Version has;
  private int nextPage;

  /// Whether the reader is so far behind that the shared tail is probably all new to it.
  private boolean lacksTail;

  private int packedWeight;

  /// @param receipts null for a node, which is sent none
  public CatchUp(
      History saved, SnapshotPages pages, Version has, @Nullable ReceiptIssuer receipts) {
    this.receipts = receipts;
    this.saved = saved;
    this.pages = pages;
    this.has = has;
    this.lacksTail = has.isEmpty();
  }

  public boolean isDone() {
    return has.covers(saved.version());
  }

  /// The next chunk, of which there must be one.
  public Reply.Chunk next(int subscriptionId) {
    packedWeight = 0;
    while (nextPage < pages.size()) {
      SnapshotPages.Page page = pages.get(nextPage++);
      if (!has.covers(page.reach())) {
        lacksTail = true;
        return chunk(subscriptionId, page, true);
      }
    }
    if (lacksTail) {
      lacksTail = false;
      SnapshotPages.Page tail = pages.recentTail();
      if (!has.covers(tail.reach())) {
        return chunk(subscriptionId, tail, false);
      }
    }
    List<Edit> edits = saved.lacking(has, SnapshotPages.PAGE_WEIGHT);
    SnapshotPages.Page rest = SnapshotPages.Page.pack(edits);
    packedWeight = rest.weight();
    return chunk(subscriptionId, rest, false);
  }

  /// How much work the last chunk was, which is none if it was packed already.
  public int packedWeight() {
    return packedWeight;
  }

  private Reply.Chunk chunk(int subscriptionId, SnapshotPages.Page page, boolean sealed) {
    has = has.union(page.reach());
    long remaining = isDone() ? 0 : 1 + pages.weightFrom(nextPage);
    List<Long> tags = receipts == null ? List.of() : receipts.tagsFor(page);
    return new Reply.Chunk(subscriptionId, remaining, sealed, page.batch(), tags);
  }
}
