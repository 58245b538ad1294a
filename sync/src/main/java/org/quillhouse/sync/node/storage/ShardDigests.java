package org.quillhouse.sync.node.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;

/// What a node's disk has of one shard, summed by bucket and in all (R12).
///
/// Sums can be kept up to date by adding each change, so comparing two shards costs one number when
/// they are equal, however many stories they have.
public final class ShardDigests {
  /// The digest that `restore` gives a story which is damaged in its backup.
  public static final long OF_DAMAGED = 1;

  /// So many are quicker to read than to seek past.
  private static final int FEW_STORIES = 128;

  private final Shards shards;
  private final long[] buckets;
  private final Map<String, StoryForm> unsettled = new HashMap<>();
  private final List<String> restoredAsDamaged = new ArrayList<>(0);
  private final RecentDigests recent = new RecentDigests();
  private long total;
  private int stories;

  public ShardDigests(Shards shards) {
    this.shards = shards;
    buckets = new long[shards.buckets()];
  }

  public static List<StoryDigest> list(Iterator<Disk.Entry> entries) {
    return listFirst(entries, Integer.MAX_VALUE);
  }

  private static List<StoryDigest> listFirst(Iterator<Disk.Entry> entries, int most) {
    var stories = new ArrayList<StoryDigest>();
    while (stories.size() < most && entries.hasNext()) {
      Disk.Entry entry = entries.next();
      stories.add(new StoryDigest(DiskLayout.storyOf(entry), DiskLayout.digestOf(entry)));
    }
    return stories;
  }

  /// A shard's stories whose ids start with `prefix`, at one seek for each bucket unless it is
  /// small.
  public static List<StoryDigest> list(Disk.View disk, Shards shards, int shard, String prefix) {
    List<StoryDigest> first =
        disk.read(
            DiskLayout.digestsPrefix(shard),
            DiskLayout.digestsPrefix(shard + 1),
            entries -> listFirst(entries, FEW_STORIES));
    if (first.size() < FEW_STORIES) {
      return first.stream().filter(it -> it.story().startsWith(prefix)).toList();
    }
    var stories = new ArrayList<StoryDigest>();
    for (int bucket = 0; bucket < shards.buckets(); bucket++) {
      byte[] start = DiskLayout.bucketPrefix(shard, bucket);
      // Ids are ASCII, so each of their characters is below this one.
      stories.addAll(
          disk.read(
              DiskLayout.join(start, prefix),
              DiskLayout.join(start, prefix + (char) 0x7f),
              ShardDigests::list));
    }
    return stories;
  }

  /// Adds up every story's digest, for all shards.
  public static List<ShardDigests> sum(Shards shards, Iterator<Disk.Entry> entries) {
    var sums = new ArrayList<ShardDigests>();
    while (sums.size() < shards.count()) {
      sums.add(new ShardDigests(shards));
    }
    entries.forEachRemaining(entry -> {
      ShardDigests shard = sums.get(DiskLayout.shardOf(entry.key()));
      shard.change(DiskLayout.storyOf(entry), 0, DiskLayout.digestOf(entry));
      if (DiskLayout.digestOf(entry) == OF_DAMAGED) {
        shard.restoredAsDamaged.add(DiskLayout.storyOf(entry));
      }
      shard.setForm(DiskLayout.storyOf(entry), DiskLayout.formOf(entry));
    });
    return sums;
  }

  /// As the disk was at the start.
  public List<String> restoredAsDamaged() {
    return restoredAsDamaged;
  }

  public long total() {
    return total;
  }

  public int stories() {
    return stories;
  }

  public long bucket(int index) {
    return buckets[index];
  }

  public List<Long> all() {
    return Arrays.stream(buckets).boxed().toList();
  }

  public RecentDigests recent() {
    return recent;
  }

  public void change(String story, long from, long to) {
    change(Shards.hash(story), from, to);
  }

  /// The same for the story with this [Shards#hash].
  public void change(long hash, long from, long to) {
    int bucket = shards.bucketOf(hash);
    recent.add(hash, from, to, bucket, buckets[bucket]);
    // Weighted by the id, or the same edits in two stories could stand in for each other.
    long change = (to - from) * (hash | 1);
    buckets[bucket] += change;
    total += change;
    stories += (to == 0 ? 0 : 1) - (from == 0 ? 0 : 1);
  }

  /// The stories that have a log or a quarantine on this disk. A digest leaves out what is pledged
  /// and what is saved, so for these an equal one does not show that two disks promise the same.
  public List<String> unsettled() {
    return unsettled.keySet().stream().sorted().toList();
  }

  public StoryForm formOf(String story) {
    return unsettled.getOrDefault(story, StoryForm.QUIET);
  }

  public void setForm(String story, StoryForm form) {
    if (form == StoryForm.QUIET) {
      unsettled.remove(story);
    } else {
      unsettled.put(story, form);
    }
  }

  public void clear() {
    unsettled.clear();
    Arrays.fill(buckets, 0);
    total = 0;
    stories = 0;
  }
}
