package org.quillhouse.sync.node.replica;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.DecodedPage;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Transactions;
import org.quillhouse.text.history.PageNeeds;

/// The edits of one offer or forward, decoded and checksummed. It is the one form in which edits
/// enter a story, from a laptop or from another node, whether they are a key or a backlog.
///
/// Nearly every batch is *whole*: one author's consecutive, whole transactions, which can be taken
/// in one go. A whole batch that its laptop has packed is a *page*. A node logs, forwards and
/// streams a page's very bytes, and keeps them in the story's snapshot, so it never encodes those
/// edits.
///
/// All that is here follows from the batch alone, so any thread may make one.
public final class CheckedBatch {
  /// More bytes than this for each unit of weight are padding, which no limit would count.
  private static final int MOST_BYTES_PER_WEIGHT = 4;

  /// A heavier batch that is no page is taken a transaction at a time, each with its own grace.
  private static final int MOST_KEYS_WEIGHT = 512;

  /// A page waits on each home behind other people's, so a full one gets about a second more than a
  /// key before it is sent again.
  private static final int BYTES_PER_GRACE_MILLI = 128;

  private final List<Edit> edits;
  private final @Nullable MeasuredParts parts;

  private final @Nullable Page page;

  /// What spares the node's thread a look at each of a page's edits.
  record Page(DecodedPage rows, PageNeeds needs) {}

  private long sentAheadMillis = Long.MIN_VALUE;

  private CheckedBatch(List<Edit> edits, @Nullable MeasuredParts parts, @Nullable Page page) {
    this.edits = edits;
    this.parts = parts;
    this.page = page;
  }

  /// For edits whose bytes are not worth keeping.
  public static CheckedBatch of(List<Edit> edits, Checksum checksum) {
    boolean isWhole =
        !edits.isEmpty()
            && EditLists.weight(edits) <= MOST_KEYS_WEIGHT
            && Transactions.areWholeAndConsecutive(edits);
    return new CheckedBatch(edits, isWhole ? new MeasuredParts(edits, checksum) : null, null);
  }

  /// For a standalone batch, which may be a page.
  ///
  /// @throws MalformedException if it is bad
  public static CheckedBatch of(byte[] batch, Checksum checksum) {
    var rows = new DecodedPage(batch, Protocol.MAX_BATCH_WEIGHT);
    List<Edit> edits = rows.edits();
    int weight = EditLists.weight(edits);
    return Batch.isPacked(batch)
            && weight <= SnapshotPages.PAGE_WEIGHT
            && batch.length <= MOST_BYTES_PER_WEIGHT * weight
            && Transactions.areWholeAndConsecutive(edits)
        ? new CheckedBatch(
            edits, new MeasuredParts(edits, checksum, batch), new Page(rows, new PageNeeds(edits)))
        : of(edits, checksum);
  }

  public List<Edit> edits() {
    return edits;
  }

  public boolean isWhole() {
    return parts != null;
  }

  public boolean isPage() {
    return page != null;
  }

  /// Only of a batch that [#isPage].
  Page page() {
    return Objects.requireNonNull(page);
  }

  /// The bytes in which it goes to other nodes. Only a page keeps them.
  public byte[] batch() {
    byte[] kept = parts == null ? null : parts.batch();
    return kept != null ? kept : Batch.encode(edits);
  }

  /// Only of a batch that [#isWhole].
  public MeasuredParts parts() {
    return Objects.requireNonNull(parts);
  }

  /// When it went to the other homes before this node had taken it, or else the least of all times.
  public long sentAheadMillis() {
    return sentAheadMillis;
  }

  public boolean wasSentAhead() {
    return sentAheadMillis != Long.MIN_VALUE;
  }

  public void markSentAhead(long nowMillis) {
    sentAheadMillis = nowMillis;
  }

  public Author author() {
    return edits.getFirst().author();
  }

  /// The number of the first step.
  public int from() {
    return edits.getFirst().number();
  }

  /// The number of the author's next step.
  public int end() {
    return edits.getLast().end();
  }

  int graceMillis() {
    return isPage()
        ? Math.clamp(
            parts().bytesToKeep() / BYTES_PER_GRACE_MILLI, 1, StoryReplica.MAX_GRACE_MILLIS)
        : 0;
  }
}
