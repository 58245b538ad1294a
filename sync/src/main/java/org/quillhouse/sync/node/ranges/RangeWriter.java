package org.quillhouse.sync.node.ranges;

import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.replica.LastChangeTimes;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.node.story.StoryCache;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.PackedStory;
import org.quillhouse.sync.protocol.Protocol;

/// Puts a range's stories on this node's disk. It takes only a story of which the node has nothing,
/// on disk or in memory, and whose edits add up to its digest. So it never replaces a vote or a
/// pledge, and never copies damage. For the node's thread, but the checking is done off it.
///
/// A story cannot be loaded from the moment that it is found absent until it is durable.
final class RangeWriter implements GroupCommit.Writer {
  private static final System.Logger LOG = System.getLogger(RangeWriter.class.getName());

  private record Checked(List<PackedStory> sound, List<Disk.Change> changes, List<String> damaged) {
    int sizeBytes() {
      return sound.stream().mapToInt(PackedStory::sizeBytes).sum();
    }
  }

  private record Unwritten(Shard shard, int generation, Checked range, Runnable done) {}

  private final NodeContext context;
  private final GroupCommit commit;
  private final StoryCache stories;
  private final LastChangeTimes lastChangeTimes;
  private final Queue<Unwritten> queue = new ArrayDeque<>();

  RangeWriter(
      NodeContext context,
      GroupCommit commit,
      StoryCache stories,
      LastChangeTimes lastChangeTimes) {
    this.context = context;
    this.commit = commit;
    this.stories = stories;
    this.lastChangeTimes = lastChangeTimes;
  }

  /// Writes nothing unless the shard is still in `generation`, in which it must have been settled.
  /// Otherwise it may have been deleted, or a dropped story may have a write under way.
  ///
  /// @param done is told false if any story was damaged
  void write(
      Shard shard, int generation, Peer source, List<PackedStory> range, Consumer<Boolean> done) {
    int index = shard.placement().shard();
    var reserved = new ArrayList<>(range);
    reserved.removeIf(story -> !stories.reserve(story.story()));
    context.readInBulk(
        disk -> check(index, absentFrom(disk, reserved)),
        checked -> {
          for (String story : checked.damaged()) {
            LOG.log(
                Level.WARNING,
                "Story {0} from {1} does not match its digest",
                story,
                source.name());
            // Ahead of the round that would ask for it again, so that the source withholds it.
            source.send(new ClusterRequest.CheckStory(story));
            context.meters().count(Meter.RANGE_STORIES_REFUSED_TOTAL);
          }
          Runnable release =
              () -> {
                reserved.forEach(story -> stories.release(story.story()));
                done.accept(checked.damaged().isEmpty());
              };
          if (queue.isEmpty()) {
            commit.add(this);
          }
          queue.add(new Unwritten(shard, generation, checked, release));
        });
  }

  /// One full range at a time, since the keys in the same write wait for it.
  @Override
  public void gather(List<Disk.Change> changes, List<Runnable> whenDurable) {
    int bytes = 0;
    do {
      Unwritten next = queue.remove();
      if (next.shard().generation() == next.generation()) {
        bytes += next.range().sizeBytes();
        changes.addAll(next.range().changes());
        whenDurable.add(() -> onDurable(next.shard(), next.range().sound()));
      }
      whenDurable.add(next.done());
    } while (!queue.isEmpty()
        && bytes + queue.element().range().sizeBytes() <= Protocol.MAX_RANGE_BYTES);
    if (!queue.isEmpty()) {
      commit.add(this);
    }
  }

  private void onDurable(Shard shard, List<PackedStory> written) {
    long epochMillis = context.clock().epochMillis();
    for (PackedStory story : written) {
      shard.digests().change(story.story(), 0, story.digest());
      lastChangeTimes.note(story.story(), epochMillis);
      context.onStoryCopied(story.story());
    }
    context.meters().add(Meter.RANGE_STORIES_TOTAL, written.size());
  }

  /// One look at their whole stretch of keys is mostly enough, since it is mostly empty.
  private static List<PackedStory> absentFrom(Disk.View disk, List<PackedStory> some) {
    if (some.isEmpty()) {
      return some;
    }
    var keys = new TreeMap<byte[], String>(Arrays::compareUnsigned);
    some.forEach(story -> keys.put(DiskLayout.storyPrefix(story.story()), story.story()));
    byte[] end = DiskLayout.keyAfter(keys.sequencedValues().getLast());
    if (!disk.read(keys.firstKey(), end, Iterator::hasNext)) {
      return some;
    }
    int half = some.size() / 2;
    return half == 0
        ? List.of()
        : Stream.of(some.subList(0, half), some.subList(half, some.size()))
            .flatMap(part -> absentFrom(disk, part).stream())
            .toList();
  }

  private Checked check(int shard, List<PackedStory> absent) {
    var checked = new Checked(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (PackedStory story : absent) {
      if (context.shards().of(story.story()) == shard
          && PackedStories.matchesDigest(story, context.checksum())) {
        checked.sound().add(story);
        checked.changes().addAll(PackedStories.changes(context.shards(), story));
      } else {
        checked.damaged().add(story.story());
      }
    }
    return checked;
  }
}
