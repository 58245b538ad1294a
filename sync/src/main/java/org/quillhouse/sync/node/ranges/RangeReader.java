package org.quillhouse.sync.node.ranges;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.cluster.Cluster;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.StoredStories;
import org.quillhouse.sync.node.story.UnreadableStories;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest.FetchRange;
import org.quillhouse.sync.protocol.ClusterRequest.Wanted;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.StoredStory;
import org.quillhouse.text.codec.MalformedException;

/// The source's side of the copying: it answers a [FetchRange] from this node's disk. For the
/// node's thread, but the reading and encoding are done off it.
public record RangeReader(NodeContext context, Cluster cluster, UnreadableStories unreadable) {
  /// A node that is short of CPU for its keys answers later, and so is asked less often. The delay
  /// is in proportion to the range's size.
  ///
  /// @throws MalformedException if it asks for a story of another shard
  public void answer(FetchRange asked, Consumer<byte[]> asker) {
    Shards shards = context.shards();
    if (!shards.contains(asked.shard())
        || !namesIn(asked.wanted()).stream().allMatch(it -> shards.of(it) == asked.shard())) {
      throw new MalformedException("a range that is in no shard");
    }
    context
        .clock()
        .schedule(
            RangeSizes.restMillis(asked.maxBytes(), context.slackMillis()),
            () -> read(asked, asker));
  }

  /// It starts again if the shard changes meanwhile, so that the claim is true of what was read.
  private void read(FetchRange asked, Consumer<byte[]> asker) {
    Shard shard = cluster.shard(asked.shard());
    int generation = shard.generation();
    long placement = shard.fingerprint();
    Completeness claim = shard.completeness();
    List<String> withheld = namesIn(asked.wanted()).stream().filter(unreadable::contains).toList();
    context.readInBulk(
        disk -> {
          StoredStories.Range range = rangeOn(disk, asked, withheld);
          return ReplyCodec.encode(
              new ClusterReply.Range(asked.id(), placement, claim, range.last(), range.stories()));
        },
        reply -> {
          if (shard.generation() == generation) {
            asker.accept(reply);
          } else {
            read(asked, asker);
          }
        });
  }

  private StoredStories.Range rangeOn(Disk.View disk, FetchRange asked, List<String> withheld) {
    Shards shards = context.shards();
    return switch (asked.wanted()) {
      case Wanted.After(String story) ->
          StoredStories.scan(disk, shards, asked.shard(), story, asked.maxBytes());
      case Wanted.Named(var names) ->
          without(withheld, StoredStories.read(disk, shards, names, asked.maxBytes()));
      case Wanted.Lacking(String story, var has, long from) ->
          without(
              withheld,
              List.of(StoredStories.readLacking(disk, shards, story, has, from, asked.maxBytes())));
    };
  }

  private static StoredStories.Range without(List<String> withheld, List<StoredStory> stories) {
    return new StoredStories.Range(
        stories.stream()
            .map(it ->
                withheld.contains(it.story())
                    ? StoredStory.none(it.story(), StoredStory.Extent.MISSING)
                    : it)
            .toList(),
        Optional.empty());
  }

  private static List<String> namesIn(Wanted wanted) {
    return switch (wanted) {
      case Wanted.After(String story) -> story.isEmpty() ? List.of() : List.of(story);
      case Wanted.Named(var names) -> names;
      case Wanted.Lacking lacking -> List.of(lacking.story());
    };
  }
}
