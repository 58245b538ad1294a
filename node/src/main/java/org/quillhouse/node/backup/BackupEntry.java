package org.quillhouse.node.backup;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/// One story with its whole history, as a node sends it and a backup keeps it.
///
/// @param batches none if there is no such story
public record BackupEntry(String story, List<byte[]> batches) {
  private static final int MAX_BATCH_BYTES = 256 << 20;

  public static BackupEntry read(DataInput in) throws IOException {
    String story = in.readUTF();
    var batches = new ArrayList<byte[]>();
    for (int left = in.readInt(); left > 0; left--) {
      int length = in.readInt();
      if (length < 0 || length > MAX_BATCH_BYTES) {
        throw new IOException("a batch of " + length + " bytes");
      }
      var batch = new byte[length];
      in.readFully(batch);
      batches.add(batch);
    }
    return new BackupEntry(story, batches);
  }

  public void write(DataOutput out) throws IOException {
    out.writeUTF(story);
    out.writeInt(batches.size());
    for (byte[] batch : batches) {
      out.writeInt(batch.length);
      out.write(batch);
    }
  }
}
