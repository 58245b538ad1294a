package org.quillhouse.node.backup;

import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.quillhouse.sync.ChangeTime;

/// One story with its whole history, as a node sends it and a backup keeps it.
///
/// @param batches none if there is no such story
/// @param time when it last changed, for the order of the story list
public record BackupEntry(String story, List<byte[]> batches, Optional<ChangeTime> time) {
  /// The backup format that has no times. Commands that want only the edits still use it, so that
  /// they work throughout an upgrade.
  public static final int UNDATED = 2;

  private static final int MAX_BATCH_BYTES = 256 << 20;

  public BackupEntry(String story, List<byte[]> batches) {
    this(story, batches, Optional.empty());
  }

  public static BackupEntry read(DataInput in, int format) throws IOException {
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
    return format > UNDATED && in.readBoolean()
        ? new BackupEntry(story, batches, Optional.of(new ChangeTime(in.readLong(), in.readLong())))
        : new BackupEntry(story, batches);
  }

  /// `heading` and then each entry, in one array that is never copied. Ids are ASCII.
  public static byte[] join(byte[] heading, List<BackupEntry> entries, int format) {
    long bytes = heading.length + entries.stream().mapToLong(it -> it.sizeBytes(format)).sum();
    var buffer =
        new ByteArrayOutputStream(Math.toIntExact(bytes)) {
          byte[] whole() {
            return count == buf.length ? buf : toByteArray();
          }
        };
    try (var out = new DataOutputStream(buffer)) {
      out.write(heading);
      for (BackupEntry entry : entries) {
        entry.write(out, format);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return buffer.whole();
  }

  /// What [#write] writes.
  long sizeBytes(int format) {
    return Short.BYTES
        + story.length()
        + Integer.BYTES
        + batches.stream().mapToLong(batch -> Integer.BYTES + (long) batch.length).sum()
        + (format > UNDATED ? 1 + (time.isPresent() ? 2 * Long.BYTES : 0) : 0);
  }

  public void write(DataOutput out, int format) throws IOException {
    out.writeUTF(story);
    out.writeInt(batches.size());
    for (byte[] batch : batches) {
      out.writeInt(batch.length);
      out.write(batch);
    }
    if (format > UNDATED) {
      out.writeBoolean(time.isPresent());
      if (time.isPresent()) {
        out.writeLong(time.get().earliestMillis());
        out.writeLong(time.get().latestMillis());
      }
    }
  }
}
