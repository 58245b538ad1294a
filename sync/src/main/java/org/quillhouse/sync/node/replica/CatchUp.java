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

  /// It leaves out the pages that have been sent, until the last of them has.
  private Version has;

  private int nextPage;
  private boolean isAmongPages;

  /// Whether the reader is so far behind that the shared tail is probably all new to it.
  private boolean lacksTail;

  private int packedWeight;

  /// @param receipts null for a node, which is sent a sealed page's checksums in their place
  public CatchUp(
      History saved, SnapshotPages pages, Version has, @Nullable ReceiptIssuer receipts) {
    this.receipts = receipts;
    this.saved = saved;
    this.pages = pages;
    this.has = has;
    this.lacksTail = has.isEmpty();
  }

  public boolean isDone() {
    return !lacksPage() && has.covers(saved.version());
  }

  /// Moves on to the first page that the subscriber lacks, if there is one.
  private boolean lacksPage() {
    while (nextPage < pages.size() && has.covers(pages.get(nextPage).reach())) {
      nextPage++;
    }
    if (nextPage == pages.size() && isAmongPages) {
      isAmongPages = false;
      has = has.union(pages.sealed());
    }
    return nextPage < pages.size();
  }

  /// The next chunk, of which there must be one.
  public Reply.Chunk next(int subscriptionId) {
    packedWeight = 0;
    if (lacksPage()) {
      SnapshotPages.Page page = pages.get(nextPage);
      List<Long> tags =
          receipts == null ? page.sumsAsList() : receipts.tagsFor(page, pages.tagsOf(nextPage));
      nextPage++;
      isAmongPages = true;
      lacksTail = true;
      return new Reply.Chunk(subscriptionId, remainingWeight(), true, page.batch(), tags);
    }
    if (lacksTail) {
      lacksTail = false;
      SnapshotPages.Page tail = pages.recentTail();
      if (!has.covers(tail.reach())) {
        return unsealedChunk(subscriptionId, tail);
      }
    }
    List<Edit> edits = saved.lacking(has, SnapshotPages.PAGE_WEIGHT);
    SnapshotPages.Page rest = SnapshotPages.Page.pack(edits);
    packedWeight = rest.weight();
    return unsealedChunk(subscriptionId, rest);
  }

  /// How much work the last chunk was, which is none if it was packed already.
  public int packedWeight() {
    return packedWeight;
  }

  private Reply.Chunk unsealedChunk(int subscriptionId, SnapshotPages.Page page) {
    has = has.union(page.reach());

    List<Long> tags = receipts == null ? List.of() : receipts.tagsFor(page);
    return new Reply.Chunk(subscriptionId, remainingWeight(), false, page.batch(), tags);
  }

  private long remainingWeight() {
    // A node sets memory aside by this figure, so it is told only of weights that are known.
    if (lacksPage() || receipts == null) {
      return isDone() ? 0 : 1 + pages.weightFrom(nextPage);
    }
    // What is not sealed yet has no weight on record, and a step weighs about 1.
    return saved.version().stream()
        .mapToLong(count -> Math.max(0, count.getValue() - has.count(count.getKey())))
        .sum();
  }
}
