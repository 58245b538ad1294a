package org.quillhouse.sync.node.replica;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.StoryState;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.PartialTransaction;

/// One author's consecutive edits, usually the parts of a transaction, with their checksums and
/// sizes.
///
/// These depend on no replica, so a large transaction is measured a message at a time as it comes
/// in. That takes the work out of the one turn in which it is admitted, where each pass over
/// 500,000 edits would hold up the node for 25 ms or more. For the node's thread.
public final class MeasuredParts {
  private static final long[] NO_SUMS = {};

  private final List<Edit> edits;
  private final Checksum checksum;
  private final byte @Nullable [] batch;

  /// For each edit but the last, the sum of the checksums up to its end.
  private long[] sumsAfter;

  private long sum;

  private int measured;
  private int sameAsSaved;
  private long weight;
  private long mostBytes;
  private long bytesToKeep;
  private boolean changesContent;
  private boolean mayChangeState;

  /// @param edits which may still grow, if [#catchUp] is called each time
  public MeasuredParts(List<Edit> edits, Checksum checksum) {
    this(edits, checksum, null);
  }

  MeasuredParts(List<Edit> edits, Checksum checksum, byte @Nullable [] batch) {
    this.batch = batch;
    this.edits = edits;
    this.checksum = checksum;
    sumsAfter = edits.size() <= 1 ? NO_SUMS : new long[edits.size() - 1];
    catchUp();
  }

  /// Measures the edits that have been added since the last call.
  public void catchUp() {
    if (edits.size() - 1 > sumsAfter.length) {
      sumsAfter = Arrays.copyOf(sumsAfter, edits.size() + edits.size() / 2);
    }
    for (; measured < edits.size(); measured++) {
      Edit edit = edits.get(measured);
      if (measured > 0) {
        sumsAfter[measured - 1] = sum;
      }
      sum += checksum.of(edit);
      weight += edit.weight();
      mostBytes += History.mostBytesFor(edit);
      bytesToKeep += PartialTransaction.bytesToKeep(edit);
      changesContent |= !(edit instanceof Edit.SignOff || edit instanceof Edit.Annotation);
      mayChangeState |= StoryState.mayBeChangedBy(edit);
    }
  }

  public List<Edit> edits() {
    return edits;
  }

  /// Exactly these edits as bytes, if they are a [CheckedBatch].
  byte @Nullable [] batch() {
    return batch;
  }

  /// Whether they are a large transaction, if they were given this grace. A page has one too.
  boolean isLarge(int graceMillis) {
    return graceMillis > 0 && batch == null;
  }

  public long weight() {
    return weight;
  }

  /// Whether any is a change to the text or to a field.
  public boolean changesContent() {
    return changesContent;
  }

  boolean mayChangeState() {
    return mayChangeState;
  }

  /// The sum of [History#mostBytesFor].
  long mostBytes() {
    return mostBytes;
  }

  /// The sum of [PartialTransaction#bytesToKeep].
  long bytesToKeep() {
    return bytesToKeep;
  }

  /// How many of the first edits have been found equal to saved steps, which never change.
  int sameAsSaved() {
    return sameAsSaved;
  }

  void markNextSameAsSaved() {
    sameAsSaved++;
  }

  /// The checksum of them all.
  long sum() {
    return sum;
  }

  long sumOf(int index) {
    return sumBefore(index + 1) - sumBefore(index);
  }

  /// The steps from `number` on, of which there must be some. It is free if that is all of them.
  MeasuredParts from(int number) {
    return number <= edits.getFirst().number()
        ? this
        : new MeasuredParts(EditLists.from(edits, number), checksum);
  }

  private long sumBefore(int index) {
    return index == 0 ? 0 : index == measured ? sum : sumsAfter[index - 1];
  }
}
