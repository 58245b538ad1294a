package org.quillhouse.sync.node.story;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.quillhouse.sync.node.cluster.Cluster;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.PackedStory;

/// The stories that are on this node's disk and do not load (R4). For the node's thread.
///
/// Such a story stays out of memory, so the node neither votes nor answers for it. Once two other
/// homes that are complete have loaded it, its entries are moved aside and its shard is copied
/// again, as after a lost disk. Until then nothing is changed: if the cause is a bug that all three
/// homes share, it costs only that story, and a later release may load it.
public final class UnreadableStories {
  private static final System.Logger LOG = System.getLogger(UnreadableStories.class.getName());

  /// @param remains takes the story's place
  private record Stored(List<Disk.Entry> entries, long digest, Optional<PackedStory> remains) {}

  private final NodeContext context;
  private final GroupCommit commit;
  private final Cluster cluster;
  private final Consumer<String> onMovedAside;

  /// With the homes that have loaded each since they were last asked.
  private final SequencedMap<String, Set<String>> stories = new LinkedHashMap<>();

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
    return stories.keySet().stream().anyMatch(story -> shardOf(story) == shard);
  }

  /// Whether another home may give up its replica of the story's shard, and count on this one. If
  /// two homes each with a damaged story did so at once, the whole shard would stop.
  public boolean mayBeCopiedFromHere(String story) {
    Shard shard = shardOf(story);
    Completeness claim = shard.completeness();
    return (claim == Completeness.COMPLETE || claim == Completeness.FRESH) && !hasAnyIn(shard);
  }

  /// An operator has stated that what the other homes can give is all there is.
  public void giveUp(Shard shard) {
    stories.keySet().stream()
        .filter(story -> shardOf(story) == shard)
        .toList()
        .forEach(story -> moveAside(story, true));
  }

  /// At a start, so that `status` and `cluster recover` know of one that nobody has asked for.
  public void addRestoredAsDamaged(String story) {
    LOG.log(Level.ERROR, "STORY {0} WAS DAMAGED IN THE BACKUP", story);
    stories.putLast(story, new HashSet<>());
  }

  public boolean contains(String story) {
    return stories.containsKey(story);
  }

  /// For a story that is about to be erased. False while it is being moved aside.
  boolean tryToForget(String story) {
    if (beingMoved.contains(story)) {
      return false;
    }
    stories.remove(story);
    return true;
  }

  void add(String story, String reason) {
    LOG.log(
        Level.ERROR,
        "STORY {0} IS DAMAGED ON THIS DISK: {1}. It will be copied again once two other homes have it",
        story,
        reason);
    ask(story);
  }

  /// Called each second. The stories take turns, since each question has two peers load one.
  void sweep() {
    if (!stories.isEmpty()) {
      ask(stories.sequencedKeySet().getFirst());
    }
  }

  /// A read quorum would be too much to ask: a home that has restarted waits for this one's report.
  private void ask(String story) {
    stories.putLast(story, new HashSet<>());
    for (String home : shardOf(story).placement().names()) {
      if (!home.equals(context.name())) {
        cluster.peer(home).checkStory(story, loaded -> onLoadedBy(home, loaded));
      }
    }
  }

  private void onLoadedBy(String home, String story) {
    Set<String> homes = stories.get(story);
    if (homes != null && homes.add(home) && homes.size() >= 2) {
      moveAside(story, false);
    }
  }

  /// @param isGivenUp whether no other home may have it
  private void moveAside(String story, boolean isGivenUp) {
    if (stories.containsKey(story) && beingMoved.add(story)) {
      readAndMove(story, isGivenUp);
    }
  }

  /// It starts again if the shard changes meanwhile, since that may have been its deletion.
  private void readAndMove(String story, boolean isGivenUp) {
    Shard shard = shardOf(story);
    if (!shard.isSettled()) {
      commit.after(() -> readAndMove(story, isGivenUp));
      return;
    }
    int generation = shard.generation();
    context.read(
        disk ->
            new Stored(
                disk.read(
                    DiskLayout.storyPrefix(story),
                    DiskLayout.keyAfter(story),
                    UnreadableStories::listOf),
                PackedStories.digestOf(disk, context.shards(), story),
                isGivenUp ? SalvagedList.of(story, disk, context.checksum()) : Optional.empty()),
        stored -> {
          if (shard.generation() == generation) {
            move(story, stored);
          } else {
            readAndMove(story, isGivenUp);
          }
        });
  }

  private void move(String story, Stored stored) {
    Shard shard = shardOf(story);
    LOG.log(Level.WARNING, "Story {0} is moved aside, and its shard will be copied again", story);
    // One write does both, so no restart finds the story gone and the shard still complete.
    cluster.shards().onStoryLost(shard);
    DiskLayout.moveAside(stored.entries, context.clock().epochMillis()).forEach(commit::add);
    commit.add(new Disk.Delete(DiskLayout.digestKey(context.shards(), story)));
    stored.remains.ifPresent(
        it -> PackedStories.changes(context.shards(), it).forEach(commit::add));
    shard
        .digests()
        .change(story, stored.digest, stored.remains.map(PackedStory::digest).orElse(0L));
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
