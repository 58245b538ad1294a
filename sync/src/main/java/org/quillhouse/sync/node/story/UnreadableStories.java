package org.quillhouse.sync.node.story;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.quillhouse.sync.node.cluster.Cluster;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.GroupCommit;

/// The stories that are on this node's disk and do not load (R4). For the node's thread.
///
/// Such a story stays out of memory, so the node neither votes nor answers for it. Once two other
/// homes have shown that they can serve it, its entries are moved aside and its shard is copied
/// again, as after a lost disk. Until then nothing is changed: if the cause is a bug that all three
/// homes share, it costs only that story, and a later release may load it.
public final class UnreadableStories {
  private static final System.Logger LOG = System.getLogger(UnreadableStories.class.getName());

  private final NodeContext context;
  private final GroupCommit commit;
  private final Cluster cluster;
  private final Consumer<String> onMovedAside;
  private final SequencedSet<String> stories = new LinkedHashSet<>();
  private final Set<String> beingMoved = new HashSet<>();

  UnreadableStories(
      NodeContext context, GroupCommit commit, Cluster cluster, Consumer<String> onMovedAside) {
    this.context = context;
    this.commit = commit;
    this.cluster = cluster;
    this.onMovedAside = onMovedAside;
  }

  public int size() {
    return stories.size();
  }

  public boolean hasAnyIn(Shard shard) {
    return stories.stream().anyMatch(story -> shardOf(story) == shard);
  }

  /// An operator has stated that what the other homes can give is all there is.
  public void giveUp(Shard shard) {
    stories.stream().filter(story -> shardOf(story) == shard).toList().forEach(this::moveAside);
  }

  boolean contains(String story) {
    return stories.contains(story);
  }

  void add(String story, String reason) {
    LOG.log(
        Level.ERROR,
        "STORY {0} IS DAMAGED ON THIS DISK: {1}. It will be copied again once two other homes have it",
        story,
        reason);
    stories.add(story);
    ask(story);
  }

  /// Called each second. A peer answers only the latest question, so the stories take turns.
  void sweep() {
    if (!stories.isEmpty()) {
      String story = stories.getFirst();
      stories.addLast(story);
      ask(story);
    }
  }

  /// A node counts a story's audience only once it has a read quorum, and this node is in none.
  private void ask(String story) {
    for (String home : shardOf(story).placement().names()) {
      if (!home.equals(context.name())) {
        cluster.peer(home).countAudience(story, _ -> moveAside(story));
      }
    }
  }

  private void moveAside(String story) {
    if (stories.contains(story) && beingMoved.add(story)) {
      readAndMove(story);
    }
  }

  /// It starts again if the shard changes meanwhile, since that may have been its deletion.
  private void readAndMove(String story) {
    Shard shard = shardOf(story);
    if (!shard.isSettled()) {
      commit.after(() -> readAndMove(story));
      return;
    }
    int generation = shard.generation();
    context.read(
        DiskLayout.digestKey(context.shards(), story),
        entries -> DiskLayout.digests(entries).getOrDefault(story, 0L),
        digest ->
            context.read(
                DiskLayout.storyPrefix(story),
                UnreadableStories::listOf,
                entries -> {
                  if (shard.generation() == generation) {
                    move(story, entries, digest);
                  } else {
                    readAndMove(story);
                  }
                }));
  }

  private void move(String story, List<Disk.Entry> entries, long digest) {
    Shard shard = shardOf(story);
    LOG.log(Level.WARNING, "Story {0} is moved aside, and its shard will be copied again", story);
    // One write does both, so no restart finds the story gone and the shard still complete.
    cluster.shards().onStoryLost(shard);
    DiskLayout.moveAside(entries, context.clock().epochMillis()).forEach(commit::add);
    commit.add(new Disk.Delete(DiskLayout.digestKey(context.shards(), story)));
    shard.digests().change(story, digest, 0);
    commit.after(() -> {
      stories.remove(story);
      beingMoved.remove(story);
      onMovedAside.accept(story);
    });
  }

  private Shard shardOf(String story) {
    return cluster.shard(context.shards().of(story));
  }

  private static List<Disk.Entry> listOf(Iterator<Disk.Entry> entries) {
    var all = new ArrayList<Disk.Entry>();
    entries.forEachRemaining(all::add);
    return all;
  }
}
