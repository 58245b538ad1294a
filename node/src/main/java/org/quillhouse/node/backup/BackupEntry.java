package org.quillhouse.node.backup;

import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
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

  /// `heading` and then each entry, in one array that is never copied. Ids are ASCII.
  public static byte[] join(byte[] heading, List<BackupEntry> entries) {
    long bytes = heading.length + entries.stream().mapToLong(BackupEntry::sizeBytes).sum();
    var buffer =
        new ByteArrayOutputStream(Math.toIntExact(bytes)) {
          byte[] whole() {
            return count == buf.length ? buf : toByteArray();
          }
        };
    try (var out = new DataOutputStream(buffer)) {
      out.write(heading);
      for (BackupEntry entry : entries) {
        entry.write(out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return buffer.whole();
  }

  /// What [#write] writes.
  long sizeBytes() {
    return Short.BYTES
        + story.length()
        + Integer.BYTES
        + batches.stream().mapToLong(batch -> Integer.BYTES + (long) batch.length).sum();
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
