package org.quillhouse.node.put;

import java.util.function.LongConsumer;

/// Estimates the memory that each step of a write takes, and asks for it before the step. A node
/// that runs out of memory exits, and the script's repeat would then stop the next one.
final class PutMemory {
  /// An edit, its range of ids, and its place in a list.
  private static final int BYTES_PER_EDIT = 72;

  /// A text's string, and the arrays that it is built in or the pieces that it is cut into. A
  /// character beyond U+FFFF is two units.
  private static final int BYTES_PER_UNIT = 6;

  /// A request's words as a string, in the plan's edits, and in the parts that are offered.
  private static final int BYTES_PER_BODY_BYTE = 6;

  /// A splice and its words, and two edits.
  private static final int BYTES_PER_SPLICE = 400;

  /// A short string, and its place in the buffer where a parser keeps what it did not expect.
  private static final int BYTES_PER_TOKEN = 50;

  /// Half of an empty object and its map, or of a member and its entry.
  private static final int BYTES_PER_TREE_TOKEN = 64;

  private final LongConsumer loan;
  private final long inputBytes;
  private long orderBytes;
  private long comparingBytes;

  /// @param loan is told how many bytes are needed in all, and throws if there is no such room
  PutMemory(int bodyBytes, LongConsumer loan) {
    this.loan = loan;
    inputBytes = (long) BYTES_PER_BODY_BYTE * bodyBytes;
    loan.accept(inputBytes);
  }

  void reserveForParsing(long jsonTokens) {
    reserveMore(BYTES_PER_TOKEN * jsonTokens);
  }

  /// Covers a tree of JSON, which is kept beside all that is then read from it.
  void reserveForTree(long jsonTokens) {
    reserveForOrder(BYTES_PER_TREE_TOKEN * jsonTokens);
  }

  /// Covers what an import has made of its document.
  void reserveForReading(long bytes) {
    comparingBytes = bytes;
    reserveMore(0);
  }

  /// Covers the order of the visible text.
  void reserveForOrder(long bytes) {
    orderBytes = bytes;
    reserveMore(0);
  }

  void reserveForComparing(long utf16Units, int splices) {
    comparingBytes = BYTES_PER_UNIT * utf16Units + (long) BYTES_PER_SPLICE * splices;
    reserveMore(0);
  }

  /// @param markUnits the length of their marks, each of which may have a copy of a long address
  void reserveForEdits(int edits, long markUnits) {
    reserveMore((long) BYTES_PER_EDIT * edits + BYTES_PER_UNIT * markUnits);
  }

  /// Covers `bytes` beside the input, the order and the last comparison.
  void reserveMore(long bytes) {
    loan.accept(inputBytes + orderBytes + comparingBytes + bytes);
  }
}
