package org.quillhouse.sync.node.storage;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.GrowingBatch;

/// All that a keystroke changes of a story on disk: its last log record, its digest and its time.
/// The node's thread makes only this object, and the disk's thread spells the three values out.
///
/// @param recordKey of `record`, and meaningless without one
/// @param record null if the log's last record has not grown
/// @param time null if the digest is as it was
public record StoryWrite(
    Keys keys,
    byte[] recordKey,
    GrowingBatch.@Nullable SoFar record,
    long digest,
    StoryForm form,
    @Nullable ChangeTime time)
    implements Disk.Puts {
  /// What all of one story's writes have in common.
  public record Keys(String story, long storyHash, byte[] digest, byte[] time) {
    public static Keys of(Shards shards, String story) {
      return new Keys(
          story,
          Shards.hash(story),
          DiskLayout.digestKey(shards, story),
          DiskLayout.batch(story, Section.CHANGED, 0));
    }
  }

  @Override
  public void forEach(ByteWriter value, BiConsumer<byte[], ByteWriter> each) {
    if (record != null) {
      record.writeTo(value.clear());
      each.accept(recordKey, value);
    }
    DiskLayout.writeDigest(value.clear(), digest, form);
    each.accept(keys.digest(), value);
    if (time != null) {
      ValueCodecs.writeTime(value.clear(), time);
      each.accept(keys.time(), value);
    }
  }
}
