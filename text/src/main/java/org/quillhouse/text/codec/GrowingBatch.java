package org.quillhouse.text.codec;

import org.quillhouse.text.edit.Edit;

/// A [Batch] in row form that edits can be added to, and that encodes each only once. For one
/// thread.
public final class GrowingBatch {
  private final ByteWriter rows;
  private final EditWriter writer;
  private int count;

  /// @param bytes the room to start with, which lies next to the rest of this object in memory
  public GrowingBatch(int bytes) {
    rows = new ByteWriter(bytes);
    writer = new EditWriter(Columns.allIn(rows), new AuthorTable());
  }

  public void add(Edit edit) {
    writer.write(edit);
    count++;
  }

  /// What [Batch#encode] gives for the edits so far.
  public byte[] toBytes() {
    var out = new ByteWriter(2 + rows.size());
    out.writeByte(Batch.ROWS);
    out.writeVarint(count);
    rows.copyTo(out);
    return out.toBytes();
  }
}
