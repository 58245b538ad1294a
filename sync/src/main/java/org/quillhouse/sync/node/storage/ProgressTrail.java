package org.quillhouse.sync.node.storage;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.protocol.DiskProgress;

/// The latest values that a disk's progress has had (R11). For the node's thread.
///
/// A machine that is reverted with its memory goes on writing under the same incarnation, so a
/// count of its writes can pass what its peers remember. Each write therefore advances the progress
/// by a hash of what it holds. Once two lives of a disk differ, each steps over the other's values.
public final class ProgressTrail {
  /// More than a busy node writes in the five seconds for which it keeps a silent witness.
  private static final int PLACES = 16_384;

  /// Leaves room for 10^12 writes in one incarnation.
  private static final int STEP_MASK = (1 << 24) - 1;

  /// What the disk had at the start, with the place of each.
  private final NavigableMap<DiskProgress, Integer> earlier = new TreeMap<>();

  private int lastPlace;

  public void restore(NodeMetadata metadata) {
    earlier.putAll(metadata.progressTrail());
    lastPlace = earlier.isEmpty() ? 0 : earlier.lastEntry().getValue();
  }

  /// Whether the disk went past `progress` before this start, without ever being there.
  public boolean hasSteppedOver(DiskProgress progress) {
    return earlier.lowerKey(progress) != null
        && earlier.higherKey(progress) != null
        && !earlier.containsKey(progress);
  }

  /// Whether `progress` is too old for [#hasSteppedOver] to tell.
  public boolean hasForgotten(DiskProgress progress) {
    return earlier.size() >= PLACES
        && !progress.equals(DiskProgress.NONE)
        && earlier.floorKey(progress) == null;
  }

  /// The record of the next value, which takes the place of the oldest.
  Disk.Put next(DiskProgress progress) {
    lastPlace = (lastPlace + 1) % PLACES;
    return DiskLayout.progressTrail(lastPlace, progress);
  }

  static DiskProgress after(DiskProgress last, List<Disk.Change> changes) {
    var hash = new CRC32C();
    long stories = 0;
    for (Disk.Change change : changes) {
      if (change instanceof StoryWrite write) {
        // A digest is a hash of all of a story's edits already.
        stories = 31 * (stories + write.digest()) + write.keys().storyHash();
      } else if (change instanceof Disk.Put(byte[] key, byte[] value)) {
        hash.update(key);
        hash.update(value);
      }
    }
    long step = (hash.getValue() + Long.hashCode(stories)) & STEP_MASK;
    return new DiskProgress(last.incarnation(), last.writes() + 1 + step);
  }
}
