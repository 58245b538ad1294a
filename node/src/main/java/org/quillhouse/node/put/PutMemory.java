package org.quillhouse.node.put;

import java.util.function.LongConsumer;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.history.History;

/// Estimates the memory that each step of a put takes, and asks for it before the step. A node that
/// runs out of memory exits, and the script's repeat would then stop the next one.
final class PutMemory {
  /// The order of the text in two replicas, and an edit that deletes the span.
  private static final int BYTES_PER_SPAN = 320;

  /// A text as UTF-16, in pieces, and as UTF-8.
  private static final int BYTES_PER_CHARACTER = 6;

  /// Two edits, and the spans that they add to the draft.
  private static final int BYTES_PER_SPLICE = 800;

  /// A plan is decoded, applied, and encoded again to be sent.
  private static final int PLAN_COPIES = 3;

  /// Measuring a history costs O(authors), which is too much for each of a colleague's keys.
  private static final int WEIGHT_BETWEEN_MEASURES = 64 << 10;

  private final LongConsumer loan;
  private final long inputBytes;
  private long heldBytes;
  private long nextMeasureWeight;

  /// @param loan is told how many bytes are needed in all, and throws if there is no such room
  PutMemory(String input, LongConsumer loan) {
    this.loan = loan;
    inputBytes = (long) BYTES_PER_CHARACTER * input.length();
  }

  /// Covers a replica and its draft. The other methods ask for their bytes on top of this.
  void reserveFor(History history) {
    if (history.weight() >= nextMeasureWeight) {
      nextMeasureWeight = history.weight() + WEIGHT_BETWEEN_MEASURES;
      heldBytes = inputBytes + bytesFor(history);
      loan.accept(heldBytes);
    }
  }

  void reserveForComparing(int characters, int splices) {
    loan.accept(
        heldBytes + (long) BYTES_PER_CHARACTER * characters + (long) BYTES_PER_SPLICE * splices);
  }

  void reserveForPlan(byte[] packed) {
    loan.accept(heldBytes + PLAN_COPIES * Batch.bytesToBuild(packed));
  }

  /// Covers all the later steps, so that a plan which would not fit is never proposed.
  void reserveForProposing(History withPlan, byte[] packed) {
    // As base64 in the story's field, which `bytesFor` counts at four bytes a character.
    long proposalBytes = 6L * packed.length;
    loan.accept(
        inputBytes + bytesFor(withPlan) + proposalBytes + PLAN_COPIES * Batch.bytesToBuild(packed));
  }

  private static long bytesFor(History history) {
    // A piece of the order has at least one character, however often that has been deleted.
    long pieces = Math.min(history.spanCount(), history.slotCount());
    return 2 * history.sizeBytes() + BYTES_PER_SPAN * pieces;
  }
}
