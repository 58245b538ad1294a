package org.quillhouse.sync.node.replica;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.EditLists;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Transactions;

/// One author's consecutive, whole transactions, together with the packed bytes in which their
/// laptop sent them. A node logs, forwards and streams those very bytes, and keeps them as a page
/// of the story's snapshot, so it never encodes these edits.
///
/// All that is here follows from the bytes alone, so any thread may make one.
public final class SealedPage {
  /// More bytes than this for each unit of weight are padding, which no limit would count.
  private static final int MOST_BYTES_PER_WEIGHT = 4;

  /// A page waits on each home behind other people's, so a full one gets about a second more than a
  /// key before it is sent again.
  private static final int BYTES_PER_GRACE_MILLI = 128;

  private final byte[] batch;
  private final MeasuredParts parts;

  private SealedPage(byte[] batch, List<Edit> edits, Checksum checksum) {
    this.batch = batch;
    parts = new MeasuredParts(edits, checksum, batch);
  }

  /// Returns null unless `edits`, which were decoded from `batch`, can be kept as those bytes.
  public static @Nullable SealedPage of(byte[] batch, List<Edit> edits, Checksum checksum) {
    int weight = EditLists.weight(edits);
    return Batch.isPacked(batch)
            && weight <= SnapshotPages.PAGE_WEIGHT
            && batch.length <= MOST_BYTES_PER_WEIGHT * weight
            && Transactions.areWholeAndConsecutive(edits)
        ? new SealedPage(batch, edits, checksum)
        : null;
  }

  public byte[] batch() {
    return batch;
  }

  public MeasuredParts parts() {
    return parts;
  }

  public List<Edit> edits() {
    return parts.edits();
  }

  public Author author() {
    return edits().getFirst().author();
  }

  /// The number of the first step.
  public int from() {
    return edits().getFirst().number();
  }

  /// The number of the author's next step.
  public int end() {
    return edits().getLast().end();
  }

  /// A sender's checksum after each edit, from the one that it has after the last.
  public SenderChecksums checksumsLeadingTo(long sumAtEnd) {
    var sums = new ArrayList<Long>();
    long sum = sumAtEnd - parts.sum();
    for (int i = 0; i < edits().size(); i++) {
      sum += parts.sumOf(i);
      sums.add(sum);
    }
    return new SenderChecksums(edits(), sums);
  }

  int graceMillis() {
    return Math.clamp(
        parts.bytesToKeep() / BYTES_PER_GRACE_MILLI, 1, StoryReplica.MAX_GRACE_MILLIS);
  }
}
