package org.quillhouse.text.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Edit;

/// One thread's reader and writer of small batches in row form, which are used again and again. A
/// key is decoded or encoded six times on its way, and making these anew each time was a fifth of a
/// node's garbage. They keep no table once a batch is done.
final class RowScratch {
  /// For a larger batch, making them costs nothing to speak of.
  static final int MOST_BYTES = 1_024;

  static final int MOST_EDITS = 64;

  private static final ThreadLocal<RowScratch> OF_THREAD = ThreadLocal.withInitial(RowScratch::new);

  /// Stands in for the table of a batch that stands alone, and is empty between batches.
  private final AuthorTable alone = new AuthorTable();

  private final ByteReader in = new ByteReader(new byte[0]);
  private final EditReader reader = new EditReader(Columns.allIn(in), alone);
  private final ByteWriter out = new ByteWriter();
  private final EditWriter writer = new EditWriter(Columns.allIn(out), alone);

  static RowScratch get() {
    return OF_THREAD.get();
  }

  /// @param table null if the batch stands alone
  byte[] encode(List<? extends Edit> edits, @Nullable AuthorTable table) {
    try {
      writer.restart(table == null ? alone : table);
      Batch.writeRows(edits, out, writer);
      return out.take();
    } finally {
      out.clear();
      writer.restart(alone);
      alone.truncate(0);
    }
  }

  /// @param table null if the batch stands alone
  void decode(byte[] bytes, @Nullable AuthorTable table, int maxWeight, Batch.Taker each) {
    try {
      in.restart(bytes);
      reader.restart(table == null ? alone : table);
      Batch.decode(in, reader, maxWeight, each);
    } finally {
      reader.restart(alone);
      alone.truncate(0);
    }
  }
}
