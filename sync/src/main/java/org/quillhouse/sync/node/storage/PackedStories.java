package org.quillhouse.sync.node.storage;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.protocol.PackedStory;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// Takes [PackedStory]s off a disk, checks them and puts them on another. None of that builds a
/// history or packs anything again. Any thread may call it.
public final class PackedStories {
  /// The quiet stories in a stretch of one shard, in the order of their keys.
  ///
  /// @param last the story after which the next range begins, or nothing if the shard has ended
  public record Range(List<PackedStory> stories, Optional<String> last) {}

  private PackedStories() {}

  /// Reads up to `maxBytes`, from the story that follows `after`, or from the first if that is
  /// empty. It passes over any story that is not quiet, or is too large for any range. One that is
  /// written meanwhile may get the wrong digest, and then fails [#matchesDigest].
  public static Range scan(Disk.View disk, Shards shards, int shard, String after, int maxBytes) {
    byte[] from =
        after.isEmpty() ? DiskLayout.firstStoryKey(shards, shard) : DiskLayout.keyAfter(after);
    return disk.read(
        from,
        DiskLayout.firstStoryKey(shards, shard + 1),
        entries -> {
          var stories = new ArrayList<PackedStory>();
          var cursor = new StoryCursor(entries, story -> digestOf(disk, shards, story));
          String last = after;
          for (long bytes = 0; cursor.hasNext(); ) {
            String id = cursor.nextId();
            Optional<PackedStory> story = cursor.next();
            bytes += story.map(PackedStory::sizeBytes).orElse(0);
            if (bytes > maxBytes) {
              return new Range(stories, Optional.of(last));
            }
            story.ifPresent(stories::add);
            last = id;
            if (cursor.skippedBytes > maxBytes) {
              return new Range(stories, Optional.of(last));
            }
          }
          return new Range(stories, Optional.empty());
        });
  }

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

  /// Goes through a disk's entries a story at a time.
  private static final class StoryCursor {
    private final Iterator<Disk.Entry> entries;
    private final ToLongFunction<String> digests;
    private Disk.@Nullable Entry ahead;
    private long skippedBytes;

    StoryCursor(Iterator<Disk.Entry> entries, ToLongFunction<String> digests) {
      this.entries = entries;
      this.digests = digests;
      advance();
    }

    boolean hasNext() {
      return ahead != null;
    }

    String nextId() {
      return DiskLayout.storyOfBatch(Objects.requireNonNull(ahead).key());
    }

    Optional<PackedStory> next() {
      String id = nextId();
      var kept = new ArrayList<Disk.Entry>(2);
      long bytes = 0;
      for (; ahead != null && nextId().equals(id); advance()) {
        bytes += ahead.value().length;
        if (bytes <= Protocol.MAX_RANGE_BYTES) {
          kept.add(ahead);
        }
      }
      Optional<PackedStory> story =
          bytes <= Protocol.MAX_RANGE_BYTES
              ? pack(id, kept).filter(it -> it.sizeBytes() <= Protocol.MAX_RANGE_BYTES)
              : Optional.empty();
      skippedBytes += story.isEmpty() ? bytes : 0;
      return story;
    }

    private Optional<PackedStory> pack(String id, List<Disk.Entry> all) {
      var batches = new ArrayList<byte[]>(1);
      Optional<ChangeTime> time = Optional.empty();
      try {
        for (Disk.Entry entry : all) {
          switch (DiskLayout.sectionOf(entry.key())) {
            case PAGE, TAIL -> batches.add(entry.value());
            case CHANGED -> time = DiskLayout.changeTimeIn(entry);
            // A new kind of section must keep a story out of ranges until somebody says otherwise.
            default -> {
              return Optional.empty();
            }
          }
        }
      } catch (RuntimeException _) {
        // The story is then asked for by itself, and loading it reports the damage (R4).
        return Optional.empty();
      }
      return batches.isEmpty()
          ? Optional.empty()
          : Optional.of(new PackedStory(id, digests.applyAsLong(id), time, batches));
    }

    private void advance() {
      ahead = entries.hasNext() ? entries.next() : null;
    }
  }
}
