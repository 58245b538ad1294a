package org.quillhouse.node.backup;

import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Preconditions;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// One story, as a node sends it and a backup keeps it.
///
/// @param batches none if there is no such story
/// @param time when it last changed, for the order of the story list
/// @param fingerprint is [#fingerprintOf] a disk that has just these edits, or 0 if that is not
///   known
/// @param continues whether it has only the edits that an earlier copy lacks, and not the whole
///   history
public record BackupEntry(
    String story,
    List<byte[]> batches,
    Optional<ChangeTime> time,
    long fingerprint,
    boolean continues) {
  /// The backup format that has no times. Commands that want only the edits still use it, so that
  /// they work throughout an upgrade.
  public static final int UNDATED = 2;

  /// The first format with `fingerprint` and `continues`.
  private static final int FOLLOWED = 4;

  private static final int BATCH_WEIGHT = 256 << 10;
  private static final int MAX_BATCH_BYTES = 256 << 20;

  /// A batch of a form that no release decodes.
  private static final byte[] DAMAGED = {0, 0};

  public BackupEntry(String story, List<byte[]> batches) {
    this(story, batches, Optional.empty());
  }

  public BackupEntry(String story, List<byte[]> batches, Optional<ChangeTime> time) {
    this(story, batches, time, 0, false);
  }

  /// What a node sends in place of a story that is larger than the caller wants. No file has one.
  public static BackupEntry withheld(String story) {
    return new BackupEntry(story, List.of(), Optional.empty(), 0, true);
  }

  public boolean isWithheld() {
    return continues && batches.isEmpty();
  }

  /// The same bytes, marked so that nobody takes them for the whole story, or for none. A node
  /// answers 503 for a story that does not decode.
  public BackupEntry markedDamaged() {
    return isMarkedDamaged()
        ? this
        : new BackupEntry(
            story, Stream.concat(batches.stream(), Stream.of(DAMAGED)).toList(), time);
  }

  public boolean isMarkedDamaged() {
    return !batches.isEmpty() && Arrays.equals(batches.getLast(), DAMAGED);
  }

  /// Stands for a story's digest in a backup, whose readers must learn nothing of the checksums'
  /// key.
  public static long fingerprintOf(String story, long digest) {
    if (digest == 0) {
      return 0;
    }
    try {
      MessageDigest hash = MessageDigest.getInstance("SHA-256");
      hash.update(ByteBuffer.allocate(Long.BYTES).putLong(digest).array());
      return ByteBuffer.wrap(hash.digest(story.getBytes(StandardCharsets.UTF_8))).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  public static List<byte[]> batchesOf(History history) {
    var batches = new ArrayList<byte[]>();
    for (Version copied = Version.EMPTY; !copied.equals(history.version()); ) {
      List<Edit> page = history.lacking(copied, BATCH_WEIGHT);
      Preconditions.checkState(!page.isEmpty(), "a history gives none of the edits that it has");
      copied = copied.with(page);
      batches.add(Batch.pack(page));
    }
    return batches;
  }

  public Stream<Edit> edits() {
    return batches.stream().flatMap(it -> Batch.decode(it, Integer.MAX_VALUE).stream());
  }

  /// Throws a [MalformedException] if an edit does not decode or apply
  public History history() {
    var history = new History();
    edits()
        .forEach(edit -> {
          history.apply(edit);
          if (history.count(edit.author()) < edit.end()) {
            throw new MalformedException("an edit of " + story + " does not apply");
          }
        });
    return history;
  }

  public long batchBytes() {
    long bytes = 0;
    for (byte[] batch : batches) {
      bytes += batch.length;
    }
    return bytes;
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
    Optional<ChangeTime> time =
        format > UNDATED && in.readBoolean()
            ? Optional.of(new ChangeTime(in.readLong(), in.readLong()))
            : Optional.empty();
    return format >= FOLLOWED
        ? new BackupEntry(story, batches, time, in.readLong(), in.readBoolean())
        : new BackupEntry(story, batches, time);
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
        + (long) Integer.BYTES * batches.size()
        + batchBytes()
        + (format >= FOLLOWED ? Long.BYTES + 1 : 0)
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
    if (format >= FOLLOWED) {
      out.writeLong(fingerprint);
      out.writeBoolean(continues);
    }
  }
}
