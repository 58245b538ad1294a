package org.quillhouse.sync.node.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.protocol.PackedStory;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// Checks [PackedStory]s and puts them on a disk. Neither builds a history or packs anything again.
/// Any thread may call it.
public final class PackedStories {
  private PackedStories() {}

  /// Whether the batches decode, are in an order in which they apply, and add up to the digest. The
  /// digest was made from the edits as they were first applied, so this finds damage from any
  /// cause, a bug in writing them included.
  public static boolean matchesDigest(PackedStory story, Checksum checksum) {
    try {
      return story.digest() != 0 && digestOf(story.batches(), checksum, _ -> {}) == story.digest();
    } catch (MalformedException _) {
      return false;
    }
  }

  /// The digest of a story that has these pages and this tail.
  ///
  /// @param each is shown every edit
  /// @throws MalformedException if one does not decode, or an edit comes before what it needs
  public static long digestOf(List<byte[]> batches, Checksum checksum, Consumer<Edit> each) {
    var sum = new RunningDigest(checksum, each);
    batches.forEach(sum::add);
    return sum.digest();
  }

  /// The story's entries, for a disk that has none of it.
  public static List<Disk.Change> changes(Shards shards, PackedStory packed) {
    String story = packed.story();
    List<byte[]> batches = packed.batches();
    var changes = new ArrayList<Disk.Change>();
    for (int page = 0; page < batches.size() - 1; page++) {
      changes.add(new Disk.Put(DiskLayout.batch(story, Section.PAGE, page), batches.get(page)));
    }
    changes.add(new Disk.Put(DiskLayout.batch(story, Section.TAIL, 0), batches.getLast()));
    packed.time().ifPresent(time -> changes.add(DiskLayout.changeTime(story, time)));
    changes.add(DiskLayout.digest(shards, story, packed.digest()));
    return changes;
  }

  /// The digest that was written with the story, or 0 if there is none.
  public static long digestOf(Disk.View disk, Shards shards, String story) {
    byte[] key = DiskLayout.digestKey(shards, story);
    return disk.get(key).map(value -> DiskLayout.digestOf(new Disk.Entry(key, value))).orElse(0L);
  }
}
