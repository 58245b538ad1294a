package org.quillhouse.text.codec;

import org.quillhouse.text.edit.Edit;

/// A [Batch] in row form that edits can be added to, and that encodes each only once. For one
/// thread.
public final class GrowingBatch {
  private final ByteWriter rows = new ByteWriter();
  private final EditWriter writer = new EditWriter(Columns.allIn(rows), new AuthorTable());
  private int count;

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
