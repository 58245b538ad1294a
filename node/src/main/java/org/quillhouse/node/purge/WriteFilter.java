package org.quillhouse.node.purge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.signoff.Erasure;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.StoryWrite;

/// Applies the [Erasure] to whatever this node writes, so no repair, refill, move or laptop can
/// bring purged words back, whichever way they come. It runs on the disk's thread. A key's write
/// costs nothing until a story is purged, and then one bit's test.
final class WriteFilter implements UnaryOperator<List<Disk.Change>> {
  private final ArchivedStories archived;
  private final Erasure erasure;

  /// Of the purged stories, as [Shards#positionOf] gives them. It is replaced, and never changed.
  private volatile BitSet positions = new BitSet();

  WriteFilter(ArchivedStories archived, Erasure erasure) {
    this.archived = archived;
    this.erasure = erasure;
  }

  boolean hasAny() {
    return !positions.isEmpty();
  }

  synchronized void onOrdersChanged() {
    var now = new BitSet();
    archived.purged().keySet().forEach(story -> now.set(Shards.positionOf(story)));
    positions = now;
  }

  /// A purged story's digest is let through, since the core accounts for it and will delete it.
  @Override
  public List<Disk.Change> apply(List<Disk.Change> changes) {
    BitSet purged = positions;
    if (purged.isEmpty() || changes.stream().noneMatch(it -> mayChange(it, purged))) {
      return changes;
    }
    var left = new ArrayList<Disk.Change>(changes.size());
    changes.forEach(change -> addWhatIsLeft(change, purged, left));
    return left.equals(changes) ? changes : left;
  }

  private void addWhatIsLeft(Disk.Change change, BitSet purged, List<Disk.Change> left) {
    if (!mayChange(change, purged)) {
      left.add(change);
    } else if (change instanceof Disk.Puts puts) {
      puts.separately().forEach(put -> addWhatIsLeft(put, purged, left));
    } else if (change instanceof Disk.Put(byte[] key, byte[] value)) {
      left.add(insteadOf(key, value).orElse(change));
    }
  }

  private static boolean mayChange(Disk.Change change, BitSet purged) {
    return switch (change) {
      case StoryWrite write -> DiskLayout.mayBeInternalOrAt(write.keys().time(), purged);
      case Disk.Puts _ -> true;
      case Disk.Put put -> DiskLayout.mayBeInternalOrAt(put.key(), purged);
      case Disk.Delete _, Disk.DeleteRange _ -> false;
    };
  }

  /// What takes the place of an entry, unless it may be stored as it is.
  Optional<Disk.Change> insteadOf(byte[] key, byte[] value) {
    String story = DiskLayout.storyIn(key).orElseThrow();
    if (erasure.isGone(story)) {
      return Optional.of(new Disk.Delete(key));
    }
    byte[] left =
        erasure.mayChange(story) && DiskLayout.isBatch(key) ? erasure.ofBatch(value) : value;
    return left == value ? Optional.empty() : Optional.of(new Disk.Put(key, left));
  }
}
