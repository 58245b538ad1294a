package org.quillhouse.sync.node.story;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.PackedStories;
import org.quillhouse.sync.node.storage.StoryForm;
import org.quillhouse.text.edit.Preconditions;

/// The stories that an admin has had erased for good. None is ever loaded or reserved again, so
/// nothing can write one, and a repair counts it as copied. For the node's thread.
public final class PurgedStories {
  private final StoryServices services;
  private final StoryCache stories;
  private final Set<String> beingErased = new HashSet<>();
  private Predicate<String> isPurged = _ -> false;

  PurgedStories(StoryServices services, StoryCache stories) {
    this.services = services;
    this.stories = stories;
  }

  /// @param isPurged may turn true for a story at any moment, and never turns false again
  public void goBy(Predicate<String> isPurged) {
    this.isPurged = isPurged;
  }

  public boolean contains(String story) {
    return isPurged.test(story);
  }

  /// Takes a purged story out of memory, off the disk and out of its shard's digests.
  public void erase(String story, Runnable whenDurable) {
    Preconditions.checkArgument(contains(story), "only a purged story may be erased");
    if (!services.context().isReady()
        || beingErased.contains(story)
        || !stories.tryToLetGo(story)) {
      services.context().clock().schedule(NodeContext.TICK_MILLIS, () -> erase(story, whenDurable));
      return;
    }
    beingErased.add(story);
    // Its last write may be under way.
    services.commit().after(() -> delete(story, whenDurable));
  }

  /// It starts again if the shard changes meanwhile, since that may have been its deletion.
  private void delete(String story, Runnable whenDurable) {
    NodeContext context = services.context();
    GroupCommit commit = services.commit();
    Shard shard = services.cluster().shard(context.shards().of(story));
    if (!shard.isSettled()) {
      commit.after(() -> delete(story, whenDurable));
      return;
    }
    int generation = shard.generation();
    context.read(
        disk -> PackedStories.digestOf(disk, context.shards(), story),
        digest -> {
          if (shard.generation() != generation) {
            delete(story, whenDurable);
            return;
          }
          commit.add(DiskLayout.noEditsOf(story));
          commit.add(new Disk.Delete(DiskLayout.digestKey(context.shards(), story)));
          shard.digests().change(story, digest, 0);
          shard.digests().setForm(story, StoryForm.QUIET);
          commit.after(() -> {
            beingErased.remove(story);
            whenDurable.run();
          });
        });
  }
}
