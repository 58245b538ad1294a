package org.quillhouse.sync.node.storage;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.StoredStory;
import org.quillhouse.sync.protocol.StoredStory.Extent;
import org.quillhouse.sync.protocol.StoredStory.Part;

/// Takes stories off a source's disk as they lie there, for [StoryMerge] to put on another. It
/// decodes nothing. Any thread may call it.
public final class StoredStories {
  private static final int MAX_PART_BYTES = Protocol.MAX_NODE_MESSAGE_BYTES / 2;

  /// @param last the story after which the next range of a shard begins, or nothing if it has ended
  public record Range(List<StoredStory> stories, Optional<String> last) {}

  private StoredStories() {}

  /// Reads up to `maxBytes` of a shard, from the story that follows `after`, or from the first if
  /// that is empty. It passes over any story that is too large for a range. One that is written
  /// meanwhile may get the wrong digest.
  public static Range scan(Disk.View disk, Shards shards, int shard, String after, int maxBytes) {
    byte[] from =
        after.isEmpty() ? DiskLayout.firstStoryKey(shards, shard) : DiskLayout.keyAfter(after);
    return disk.read(
        from,
        DiskLayout.firstStoryKey(shards, shard + 1),
        entries -> {
          var stories = new ArrayList<StoredStory>();
          var cursor = new StoryCursor(entries);
          String last = after;
          for (long bytes = 0; cursor.hasNext(); ) {
            String id = cursor.nextId();
            List<Part> parts = cursor.next();
            if (!parts.isEmpty()) {
              long digest = PackedStories.digestOf(disk, shards, id);
              var story = new StoredStory(id, digest, Extent.TO_THE_END, parts);
              bytes += story.sizeBytes();
              if (bytes > maxBytes) {
                return new Range(stories, Optional.of(last));
              }
              stories.add(story);
            }
            last = id;
            if (cursor.skippedBytes > maxBytes) {
              return new Range(stories, Optional.of(last));
            }
          }
          return new Range(stories, Optional.empty());
        });
  }

  /// Reads about `maxBytes` of these stories, in order, and always something of the first. Only
  /// that one can be unfinished.
  ///
  /// @param fromPlace where to begin in the first
  public static List<StoredStory> read(
      Disk.View disk, Shards shards, List<String> ids, long fromPlace, int maxBytes) {
    var stories = new ArrayList<StoredStory>();
    long roomBytes = maxBytes;
    for (String id : ids) {
      StoredStory story = read(disk, shards, id, stories.isEmpty() ? fromPlace : 0, roomBytes);
      roomBytes -= story.sizeBytes();
      boolean isFull = roomBytes < 0 || story.extent() == Extent.UNFINISHED;
      if (stories.isEmpty() || !isFull) {
        stories.add(story);
      }
      if (isFull) {
        break;
      }
    }
    return stories;
  }

  private static StoredStory read(
      Disk.View disk, Shards shards, String id, long fromPlace, long roomBytes) {
    long digest = PackedStories.digestOf(disk, shards, id);
    if (digest == 0) {
      return StoredStory.none(id, Extent.MISSING);
    }
    StoredStory story =
        disk.read(
            DiskLayout.keyAt(id, fromPlace),
            DiskLayout.keyAfter(id),
            entries -> {
              var parts = new ArrayList<Part>();
              for (long bytes = 0; entries.hasNext(); ) {
                Disk.Entry entry = entries.next();
                bytes += entry.value().length;
                if (entry.value().length > MAX_PART_BYTES) {
                  return StoredStory.none(id, Extent.BUSY);
                } else if (bytes > roomBytes && !parts.isEmpty()) {
                  return new StoredStory(id, digest, Extent.UNFINISHED, parts);
                }
                addUnlessPledge(entry, parts);
              }
              return new StoredStory(id, digest, Extent.TO_THE_END, parts);
            });
    return PackedStories.digestOf(disk, shards, id) == digest
        ? story
        : StoredStory.none(id, Extent.BUSY);
  }

  /// A pledge may be passed on only once it is witnessed (R18), which a disk does not show.
  private static void addUnlessPledge(Disk.Entry entry, List<Part> parts) {
    long place = DiskLayout.placeOf(entry.key());
    if (!DiskLayout.sectionAt(place).equals(Optional.of(Section.PLEDGED))) {
      parts.add(new Part(place, entry.value()));
    }
  }

  /// Goes through a disk's entries a story at a time.
  private static final class StoryCursor {
    /// Leaves room for the story's id and digest.
    private static final int MAX_STORY_BYTES = Protocol.MAX_RANGE_BYTES - (1 << 10);

    private final Iterator<Disk.Entry> entries;
    private Disk.@Nullable Entry ahead;
    private long skippedBytes;

    StoryCursor(Iterator<Disk.Entry> entries) {
      this.entries = entries;
      advance();
    }

    boolean hasNext() {
      return ahead != null;
    }

    String nextId() {
      return DiskLayout.storyOfBatch(Objects.requireNonNull(ahead).key());
    }

    /// No parts if the story is too large.
    List<Part> next() {
      byte[] first = Objects.requireNonNull(ahead).key();
      var parts = new ArrayList<Part>(2);
      long bytes = 0;
      for (; ahead != null && DiskLayout.areOfOneStory(first, ahead.key()); advance()) {
        bytes += new Part(0, ahead.value()).sizeBytes();
        if (bytes <= MAX_STORY_BYTES) {
          addUnlessPledge(ahead, parts);
        }
      }
      if (bytes <= MAX_STORY_BYTES) {
        return parts;
      }
      skippedBytes += bytes;
      return List.of();
    }

    private void advance() {
      ahead = entries.hasNext() ? entries.next() : null;
    }
  }
}
