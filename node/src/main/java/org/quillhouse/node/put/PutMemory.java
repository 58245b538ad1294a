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

  /// A text's string, and the arrays that it is built in or the pieces that it is cut into. A
  /// character beyond U+FFFF is two units.
  private static final int BYTES_PER_UNIT = 6;

  /// A request's body as a buffer of UTF-16 units, and as a string.
  private static final int BYTES_PER_BODY_BYTE = 4;

  /// A plan's base64 in one array, and what that decodes to, which may be copied once.
  private static final int BYTES_PER_BASE64_DIGIT = 3;

  /// An id in a plan's stamp. A forged one may have an author of its own, with a table's entry.
  private static final int BYTES_PER_SEEN_ID = 200;

  /// A splice and its words, and two edits.
  private static final int BYTES_PER_SPLICE = 400;

  /// A plan is decoded, and then applied and encoded again to be sent.
  private static final int PLAN_COPIES = 2;

  /// Measuring a history costs O(authors), which is too much for each of a colleague's keys.
  private static final int WEIGHT_BETWEEN_MEASURES = 64 << 10;

  private final LongConsumer loan;
  private final long inputBytes;
  private long replicaBytes;
  private long orderBytes;
  private long logBytes;
  private long heldBytes;
  private long comparingBytes;
  private long nextMeasureWeight;

  /// @param loan is told how many bytes are needed in all, and throws if there is no such room
  PutMemory(String input, LongConsumer loan) {
    this.loan = loan;
    inputBytes = (long) BYTES_PER_UNIT * input.length();
    heldBytes = inputBytes;
  }

  /// What it takes to make a request's body into the input.
  static long bytesToDecode(byte[] body) {
    return (long) BYTES_PER_BODY_BYTE * body.length;
  }

  /// Covers a replica as it grows. The other methods ask for their bytes on top of this.
  void reserveFor(History history) {
    if (history.weight() >= nextMeasureWeight) {
      nextMeasureWeight = history.weight() + WEIGHT_BETWEEN_MEASURES;
      replicaBytes = bytesFor(history);
      hold();
    }
  }

  /// The same for a put that has no replica, but only the order of the visible text.
  void reserveForOrder(long bytes) {
    orderBytes = bytes;
    hold();
  }

  /// The same for the [PutLog].
  void reserveForLog(long bytes) {
    logBytes = bytes;
    hold();
  }

  /// A replica's estimate counts each field twice, which leaves room for the log.
  private void hold() {
    heldBytes = inputBytes + Math.max(replicaBytes, orderBytes + logBytes);
    loan.accept(heldBytes);
  }

  void reserveForComparing(long utf16Units, int splices) {
    comparingBytes = BYTES_PER_UNIT * utf16Units + (long) BYTES_PER_SPLICE * splices;
    loan.accept(heldBytes + comparingBytes);
  }

  /// Covers the edits that are made from the last comparison.
  void reserveForEdits(int edits) {
    loan.accept(heldBytes + comparingBytes + (long) BYTES_PER_EDIT * edits);
  }

  void reserveForJoining(long base64Digits) {
    loan.accept(heldBytes + BYTES_PER_BASE64_DIGIT * base64Digits);
  }

  /// @param seenIds how many its stamps have named so far
  void reserveForPlan(byte[] packed, long seenIds) {
    loan.accept(heldBytes + bytesToSend(packed, seenIds));
  }

  /// Covers all the later steps, so that a plan which would not fit is never proposed.
  void reserveForProposing(byte[] packed, long seenIds) {
    // As base64 in the story's field, which `bytesFor` counts at four bytes a character.
    long proposalBytes = 6L * packed.length;
    loan.accept(heldBytes + proposalBytes + bytesToSend(packed, seenIds));
  }

  private static long bytesToSend(byte[] packed, long seenIds) {
    return PLAN_COPIES * Batch.bytesToBuild(packed) + BYTES_PER_SEEN_ID * seenIds;
  }

  /// What a replica of its own would take.
  static long bytesFor(History history) {
    // A piece of the order has at least one character, however often that has been deleted.
    long pieces = Math.min(history.spanCount(), history.slotCount());
    return 2 * history.sizeBytes() + BYTES_PER_PIECE * pieces;
  }
}
