package org.quillhouse.sync.node;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.wire.Reply.StoryDigest;

/// What a node's disk has of one shard, summed by bucket and in all (R12).
///
/// Sums can be kept up to date by adding each change, so comparing two shards costs one number when
/// they are equal, however many stories they have.
final class Digests {
  private final long[] buckets = new long[Shards.BUCKETS];
  private long total;

  static List<StoryDigest> list(Iterator<Disk.Entry> entries) {
    var stories = new ArrayList<StoryDigest>();
    entries.forEachRemaining(
        e -> stories.add(new StoryDigest(Layout.storyOf(e), Layout.digestOf(e))));
    return stories;
  }

  /// Adds up every story's digest, for all shards.
  static List<Digests> sum(Iterator<Disk.Entry> entries) {
    var shards = new ArrayList<Digests>();
    while (shards.size() < Shards.COUNT) {
      shards.add(new Digests());
    }
    entries.forEachRemaining(entry -> {
      Digests shard = shards.get(Layout.shardOf(entry));
      shard.change(Layout.storyOf(entry), 0, Layout.digestOf(entry));
    });
    return shards;
  }

  long total() {
    return total;
  }

  long bucket(int index) {
    return buckets[index];
  }

  List<Long> all() {
    return Arrays.stream(buckets).boxed().toList();
  }

  void change(String story, long from, long to) {
    // Weighted by the id, or the same edits in two stories could stand in for each other.
    long change = (to - from) * (Shards.hash(story) | 1);
    buckets[Shards.bucketOf(story)] += change;
    total += change;
  }

  void clear() {
    Arrays.fill(buckets, 0);
    total = 0;
  }
}
