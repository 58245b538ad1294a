package org.quillhouse.sync.node.storage;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.StoredStory;
import org.quillhouse.sync.protocol.StoredStory.Extent;
import org.quillhouse.sync.protocol.StoredStory.Part;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// Takes stories off a source's disk as they lie there, for [StoryMerge] to put on another. It
/// decodes only to leave out what the asker has, one entry at a time. Any thread may call it.
public final class StoredStories {
  private static final int MAX_PART_BYTES = Protocol.MAX_NODE_MESSAGE_BYTES / 2;

  private static final Set<Section> BATCHES = EnumSet.of(Section.PAGE, Section.TAIL, Section.LOG);

  /// Up to this size, sending a story whole costs less than finding out what the asker lacks.
  private static final int SMALL_BYTES = 8 << 10;

  /// One range reads at most about this much, however little of it is sent.
  private static final int MAX_READ_BYTES = 2 << 20;

  /// An entry that takes more to decode, which no page does, is sent as it is. Nothing counts this.
  private static final int MAX_DECODED_BYTES = 2 << 20;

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
              var story = StoredStory.whole(id, digest, parts);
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

  /// Reads about `maxBytes` of these stories, in order, and always the first. Only those that are
  /// small come with their parts.
  public static List<StoredStory> read(
      Disk.View disk, Shards shards, List<String> ids, int maxBytes) {
    var stories = new ArrayList<StoredStory>();
    long roomBytes = maxBytes;
    for (String id : ids) {
      StoredStory story = readLacking(disk, shards, id, Version.EMPTY, 0, SMALL_BYTES);
      if (story.extent() == Extent.UNFINISHED || bytesOf(story.parts()) > SMALL_BYTES) {
        story = StoredStory.large(id, story.digest());
      }
      roomBytes -= story.sizeBytes();
      if (roomBytes < 0 && !stories.isEmpty()) {
        break;
      }
      stories.add(story);
    }
    return stories;
  }

  /// Reads about `maxBytes` of what a story has beyond `has`, and always gets past `fromPlace`.
  public static StoredStory readLacking(
      Disk.View disk, Shards shards, String id, Version has, long fromPlace, int maxBytes) {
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
              var omitted = new HashMap<Author, Integer>();
              long sentBytes = 0;
              for (long readBytes = 0; entries.hasNext(); ) {
                Disk.Entry entry = entries.next();
                if (entry.value().length > MAX_PART_BYTES) {
                  return StoredStory.none(id, Extent.BUSY);
                }
                var omittedHere = new HashMap<Author, Integer>();
                Optional<Disk.Entry> lacking = lackingOf(entry, has, omittedHere);
                sentBytes += lacking.map(it -> it.value().length).orElse(0);
                if ((sentBytes > maxBytes && !parts.isEmpty()) || readBytes > MAX_READ_BYTES) {
                  long place = DiskLayout.placeOf(entry.key());
                  return new StoredStory(
                      id, digest, Extent.UNFINISHED, parts, Version.of(omitted), place);
                }
                readBytes += entry.value().length;
                omittedHere.forEach((author, count) -> omitted.merge(author, count, Math::max));
                lacking.ifPresent(it -> addUnlessPledge(it, parts));
              }
              return new StoredStory(id, digest, Extent.TO_THE_END, parts, Version.of(omitted), 0);
            });
    // Typing leaves the pages as they are, so it must not keep a long story from coming.
    boolean isOnlyPages =
        story.extent() == Extent.UNFINISHED
            && DiskLayout.sectionAt(story.nextPlace()).equals(Optional.of(Section.PAGE));
    return isOnlyPages || PackedStories.digestOf(disk, shards, id) == digest
        ? story
        : StoredStory.none(id, Extent.BUSY);
  }

  /// The version of the story's snapshot, for [#readLacking] on another disk. It stops at an entry
  /// that cannot be decoded here. It is empty if the snapshot is small, so that the other's comes
  /// whole and takes its place.
  public static Version savedVersion(Disk.View disk, String id) {
    return disk.read(
        DiskLayout.storyPrefix(id),
        entries -> {
          var counts = new HashMap<Author, Integer>();
          long bytes = 0;
          while (entries.hasNext()) {
            Disk.Entry entry = entries.next();
            Section section = DiskLayout.sectionAt(DiskLayout.placeOf(entry.key())).orElse(null);
            if (section == Section.PAGE || section == Section.TAIL) {
              bytes += entry.value().length;
              if (!tryDecode(entry, edit -> counts.merge(edit.author(), edit.end(), Math::max))) {
                break;
              }
            }
          }
          return bytes > SMALL_BYTES / 2 ? Version.of(counts) : Version.EMPTY;
        });
  }

  /// About the memory that it takes to decode the largest of the story's parts.
  public static long bytesToDecode(StoredStory story) {
    long most = 0;
    for (Part part : story.parts()) {
      try {
        boolean isBatch = DiskLayout.sectionAt(part.place()).filter(BATCHES::contains).isPresent();
        most = Math.max(most, isBatch ? Batch.bytesToBuild(part.bytes()) : 0);
      } catch (MalformedException _) {
        // The merge finds the damage.
      }
    }
    return most;
  }

  /// The entry without the steps in `has`, or nothing if it has no others. One that cannot be
  /// decoded here is sent as it is.
  private static Optional<Disk.Entry> lackingOf(
      Disk.Entry entry, Version has, Map<Author, Integer> omitted) {
    if (has.isEmpty() || !DiskLayout.holdsEdits(entry.key())) {
      return Optional.of(entry);
    }
    var lacking = new ArrayList<Edit>();
    boolean isSound =
        tryDecode(
            entry,
            edit -> {
              int had = Math.min(has.count(edit.author()), edit.end());
              if (had > edit.number()) {
                omitted.merge(edit.author(), had, Math::max);
              }
              if (had < edit.end()) {
                lacking.add(edit.slice(Math.max(had, edit.number()), edit.end()));
              }
            });
    if (!isSound || omitted.isEmpty()) {
      return Optional.of(entry);
    }
    return lacking.isEmpty()
        ? Optional.empty()
        : Optional.of(new Disk.Entry(entry.key(), Batch.pack(lacking)));
  }

  private static boolean tryDecode(Disk.Entry entry, Consumer<Edit> each) {
    try {
      if (Batch.bytesToBuild(entry.value()) > MAX_DECODED_BYTES) {
        return false;
      }
      Batch.decode(
          entry.value(),
          new AuthorTable(),
          Integer.MAX_VALUE,
          in -> {
            Edit edit = in.edit();
            each.accept(edit);
            return edit.weight();
          });
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  private static long bytesOf(List<Part> parts) {
    return parts.stream().mapToLong(it -> it.bytes().length).sum();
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
