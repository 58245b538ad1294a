package org.quillhouse.node.put;

import java.util.function.LongConsumer;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.history.History;

/// Estimates the memory that each step of a put takes, and asks for it before the step. A node that
/// runs out of memory exits, and the script's repeat would then stop the next one.
final class PutMemory {
  /// A piece of the text's order was measured at 28, and the walk that makes the order takes 24.
  private static final int BYTES_PER_PIECE = 56;

  /// An edit, its range of ids, and its place in a list.
  private static final int BYTES_PER_EDIT = 72;

  /// A text as UTF-16, in pieces, and as UTF-8.
  private static final int BYTES_PER_CHARACTER = 6;

  /// A splice and its words, and two edits.
  private static final int BYTES_PER_SPLICE = 400;

  /// A plan is decoded, and then applied and encoded again to be sent.
  private static final int PLAN_COPIES = 2;

  /// Measuring a history costs O(authors), which is too much for each of a colleague's keys.
  private static final int WEIGHT_BETWEEN_MEASURES = 64 << 10;

  private final LongConsumer loan;
  private final long inputBytes;
  private long heldBytes;
  private long comparingBytes;
  private long nextMeasureWeight;

  /// @param loan is told how many bytes are needed in all, and throws if there is no such room
  PutMemory(String input, LongConsumer loan) {
    this.loan = loan;
    inputBytes = (long) BYTES_PER_CHARACTER * input.length();
  }

  /// Covers a replica as it grows. The other methods ask for their bytes on top of this.
  void reserveFor(History history) {
    if (history.weight() >= nextMeasureWeight) {
      nextMeasureWeight = history.weight() + WEIGHT_BETWEEN_MEASURES;
      heldBytes = inputBytes + bytesFor(history);
      loan.accept(heldBytes);
    }
  }

  /// The same for a put that has no replica, but only the order of the visible text.
  void reserveForOrder(long bytes) {
    heldBytes = inputBytes + bytes;
    loan.accept(heldBytes);
  }

  void reserveForComparing(int characters, int splices) {
    comparingBytes = (long) BYTES_PER_CHARACTER * characters + (long) BYTES_PER_SPLICE * splices;
    loan.accept(heldBytes + comparingBytes);
  }

  /// Covers the edits that are made from the last comparison.
  void reserveForEdits(int edits) {
    loan.accept(heldBytes + comparingBytes + (long) BYTES_PER_EDIT * edits);
  }

  void reserveForPlan(byte[] packed) {
    loan.accept(heldBytes + PLAN_COPIES * Batch.bytesToBuild(packed));
  }

  /// Covers all the later steps, so that a plan which would not fit is never proposed.
  void reserveForProposing(byte[] packed) {
    // As base64 in the story's field, which `bytesFor` counts at four bytes a character.
    long proposalBytes = 6L * packed.length;
    loan.accept(heldBytes + proposalBytes + PLAN_COPIES * Batch.bytesToBuild(packed));
  }

  /// What a replica of its own would take.
  static long bytesFor(History history) {
    // A piece of the order has at least one character, however often that has been deleted.
    long pieces = Math.min(history.spanCount(), history.slotCount());
    return 2 * history.sizeBytes() + BYTES_PER_PIECE * pieces;
  }
}
