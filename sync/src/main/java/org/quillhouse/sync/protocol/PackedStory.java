package org.quillhouse.sync.protocol;

import java.util.List;
import java.util.Optional;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;

/// All that a disk has of a *quiet* story, which is one with no log, pledge or quarantine. So all
/// its edits are saved.
///
/// @param batches its pages and then its tail, with the bytes that they have on disk
public record PackedStory(
    String story, long digest, Optional<ChangeTime> time, List<byte[]> batches) {
  /// The most that [#write] adds to the id and the batches, in all and for each batch.
  private static final int HEADER_BYTES = 32;

  private static final int LENGTH_BYTES = 4;

  public static PackedStory read(ByteReader in) {
    return new PackedStory(
        in.readString(),
        in.readLong(),
        in.readBoolean() ? Optional.of(ValueCodecs.readTime(in)) : Optional.empty(),
        ValueCodecs.readList(in, ByteReader::readBytes));
  }

  public void write(ByteWriter out) {
    out.writeString(story);
    out.writeLong(digest);
    out.writeBoolean(time.isPresent());
    time.ifPresent(known -> ValueCodecs.writeTime(out, known));
    ValueCodecs.writeList(out, batches, ByteWriter::writeBytes);
  }

  /// A little more than [#write] writes.
  public int sizeBytes() {
    int bytes = HEADER_BYTES + story.length();
    for (byte[] batch : batches) {
      bytes += LENGTH_BYTES + batch.length;
    }
    return bytes;
  }
}
