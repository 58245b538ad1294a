package org.quillhouse.text.codec;

import org.quillhouse.text.edit.Edit;

/// A [Batch] in row form that edits can be added to, and that encodes each only once. For one
/// thread.
public final class GrowingBatch {
  /// The edits up to some moment. It copies nothing, since rows never change, and may go to another
  /// thread.
  public record SoFar(byte[] rows, int rowBytes, int count) {
    /// Writes what [Batch#encode] gives for them.
    public void writeTo(ByteWriter out) {
      out.writeByte(Batch.ROWS);
      out.writeVarint(count);
      out.writeRaw(rows, rowBytes);
    }

    public byte[] toBytes() {
      var out = new ByteWriter(2 + rowBytes);
      writeTo(out);
      return out.toBytes();
    }
  }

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

  public int rowBytes() {
    return rows.size();
  }

  public SoFar soFar() {
    return new SoFar(rows.array(), rows.size(), count);
  }
}
