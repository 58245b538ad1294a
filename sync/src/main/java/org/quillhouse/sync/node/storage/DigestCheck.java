package org.quillhouse.sync.node.storage;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.MalformedException;

/// Compares a story with its digest, for those who read it off a disk without loading it (R4). That
/// finds damage which still decodes. It costs one more pass over the edits. Any thread may use it.
public record DigestCheck(Shards shards, Checksum checksum) {
  /// Gives `decode` the story's entries. If that leaves some unread, nothing is compared.
  ///
  /// @throws MalformedException if the story is damaged
  public <T> T read(Disk.View disk, String story, Function<Iterator<Disk.Entry>, T> decode) {
    long stored = PackedStories.digestOf(disk, shards, story);
    return disk.read(
        DiskLayout.storyPrefix(story),
        entries -> {
          var sum = new RunningDigest(checksum, _ -> {});
          T result = decode.apply(new Summing(entries, sum));
          // A story that is being written was checked when it was loaded or copied.
          if (!entries.hasNext()
              && sum.digest() != stored
              && PackedStories.digestOf(disk, shards, story) == stored) {
            throw new MalformedException("story " + story + " does not match its digest");
          }
          return result;
        });
  }

  private record Summing(Iterator<Disk.Entry> entries, RunningDigest sum)
      implements Iterator<Disk.Entry> {
    @Override
    public boolean hasNext() {
      return entries.hasNext();
    }

    @Override
    public Disk.Entry next() {
      Disk.Entry entry = entries.next();
      if (DiskLayout.holdsEdits(entry.key())) {
        sum.add(entry.value());
      } else {
        DiskLayout.quarantined(List.of(entry)).forEach(sum::addQuarantine);
      }
      return entry;
    }
  }
}
