package org.quillhouse.sync.node.storage;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.quillhouse.sync.Shards;

/// The last few changes to one shard's digests on this disk.
///
/// While people type, two homes' disks pass through the same states a few milliseconds apart. So
/// anti-entropy asks whether this disk has had a peer's digest at any time since its round began,
/// and not only whether it has it now (R12). A change that has been forgotten only costs a copy.
public final class RecentDigests {
  private static final int KEPT = 16;

  // Each change is four numbers, so that recording one stores no reference.
  private static final int STORY_HASH = 0;
  private static final int STORY_BEFORE = 1;
  private static final int STORY_AFTER = 2;
  private static final int BUCKET_BEFORE = 3;
  private static final int FIELDS = 4;

  private long[] ring = {};
  private long changes;

  /// A mark of the present, for the questions below.
  public long now() {
    return changes;
  }

  public boolean hasBucketHad(int bucket, long digest, long since) {
    return changesSince(since).anyMatch(at -> ring[at + BUCKET_BEFORE] == digest + bucket);
  }

  public boolean hasStoryHad(String story, long digest, long since) {
    return changesOf(story, since)
        .anyMatch(at -> ring[at + STORY_BEFORE] == digest || ring[at + STORY_AFTER] == digest);
  }

  public boolean hasStoryChanged(String story, long since) {
    return changesOf(story, since).findAny().isPresent();
  }

  void add(long storyHash, long before, long after, int bucket, long bucketBefore) {
    if (ring.length == 0) {
      ring = new long[KEPT * FIELDS];
    }
    int at = placeOf(changes++);
    ring[at + STORY_HASH] = storyHash;
    ring[at + STORY_BEFORE] = before;
    ring[at + STORY_AFTER] = after;
    ring[at + BUCKET_BEFORE] = bucketBefore + bucket;
  }

  private IntStream changesOf(String story, long since) {
    long hash = Shards.hash(story);
    return changesSince(since).filter(at -> ring[at + STORY_HASH] == hash);
  }

  private IntStream changesSince(long since) {
    return LongStream.range(Math.max(since, changes - KEPT), changes)
        .mapToInt(RecentDigests::placeOf);
  }

  private static int placeOf(long change) {
    return (int) (change % KEPT) * FIELDS;
  }
}
