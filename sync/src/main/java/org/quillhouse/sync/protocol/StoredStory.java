package org.quillhouse.sync.protocol;

import java.util.List;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.history.Version;

/// A story as it lies on a node's disk, or a stretch of it, for a [ClusterReply.Range].
///
/// @param digest of the whole story
/// @param parts its entries on that disk, in order, without its pledges
/// @param omitted how far the edits go that were left out of those entries, since the asker has
///   them
/// @param nextPlace the [Part#place] from which to ask for more, if it is unfinished
public record StoredStory(
    String story, long digest, Extent extent, List<Part> parts, Version omitted, long nextPlace) {
  /// The most that [#write] adds to the id and the parts' bytes, in all and for each part.
  private static final int HEADER_BYTES = 27;

  private static final int PART_HEADER_BYTES = 10;

  /// How much of the story the parts are. The order is part of the protocol.
  public enum Extent {
    TO_THE_END,
    /// More parts follow, and must be asked for.
    UNFINISHED,
    /// None, since it is being written or has an entry that no message can hold.
    BUSY,
    /// None, since the node has nothing of it, or knows its copy to be damaged.
    MISSING,
    /// None, since it is not small. The asker should say how much it has of it.
    LARGE
  }

  /// @param place what follows the story's id in the entry's key
  public record Part(long place, byte[] bytes) {
    public int sizeBytes() {
      return PART_HEADER_BYTES + bytes.length;
    }
  }

  public static StoredStory whole(String story, long digest, List<Part> parts) {
    return new StoredStory(story, digest, Extent.TO_THE_END, parts, Version.EMPTY, 0);
  }

  public static StoredStory large(String story, long digest) {
    return new StoredStory(story, digest, Extent.LARGE, List.of(), Version.EMPTY, 0);
  }

  public static StoredStory none(String story, Extent why) {
    return new StoredStory(story, 0, why, List.of(), Version.EMPTY, 0);
  }

  static StoredStory read(ByteReader in) {
    return new StoredStory(
        in.readString(),
        in.readLong(),
        ValueCodecs.readEnum(in, Extent.values()),
        ValueCodecs.readList(in, _ -> new Part(in.readVarint(), in.readBytes())),
        Version.read(in),
        in.readVarint());
  }

  void write(ByteWriter out) {
    out.writeString(story);
    out.writeLong(digest);
    out.writeVarint(extent.ordinal());
    ValueCodecs.writeList(
        out,
        parts,
        (_, part) -> {
          out.writeVarint(part.place());
          out.writeBytes(part.bytes());
        });
    omitted.write(out);
    out.writeVarint(nextPlace);
  }

  /// A little more than [#write] writes, apart from the authors in `omitted`.
  public long sizeBytes() {
    long bytes = (long) HEADER_BYTES + story.length();
    for (Part part : parts) {
      bytes += part.sizeBytes();
    }
    return bytes;
  }
}
