package org.quillhouse.sync.laptop;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.quillhouse.sync.ClusterIdentity;

/// After a restore, any story in the folder may have edits that the cluster has lost. This has each
/// loaded, a few at a time, and kept in memory until the new cluster has those edits.
///
/// The folder names each story's old cluster until that story is done, so a restart goes on. An
/// unrelated cluster's stories are left alone, until it or a restore of it is reached again.
final class RestoreCheck {
  private static final int STORIES_AT_ONCE = 16;

  private final LaptopContext context;
  private final Consumer<String> bringIntoMemory;
  private final TreeSet<String> unchecked = new TreeSet<>();

  /// Those of them that wait for an admin to confirm, or for the user's own edits to be saved. They
  /// stay in memory, but let others by.
  private final Set<String> waiting = new HashSet<>();

  private ClusterIdentity cluster = ClusterIdentity.NONE;

  RestoreCheck(LaptopContext context, Consumer<String> bringIntoMemory) {
    this.context = context;
    this.bringIntoMemory = bringIntoMemory;
  }

  /// Returns false if `reached` is the cluster that it was checking already.
  boolean begin(ClusterIdentity reached) {
    if (reached.equals(cluster)) {
      return false;
    }
    cluster = reached;
    unchecked.clear();
    waiting.clear();
    unchecked.addAll(context.folderIndex().storiesFromBefore(reached));
    advance();
    return true;
  }

  /// Records where `localStory` is saved. Says whether it must stay in memory, and otherwise goes
  /// on to another.
  boolean keeps(LocalStory localStory) {
    String story = localStory.story();
    boolean isHere = !cluster.equals(ClusterIdentity.NONE) && localStory.cluster().equals(cluster);
    boolean isLive = isHere && localStory.isLive() && !localStory.isReturning();
    boolean isSaved = isLive && !localStory.hasEditsToSend();
    boolean hasEdits = localStory.stored().replica().history().steps() > 0;
    if (isSaved && hasEdits && !context.folderIndex().isSavedAt(localStory.copy(), cluster)) {
      context.folderIndex().recordCluster(localStory.copy(), cluster);
    }
    if (!awaits(story) || localStory.isOfUnrelatedCluster()) {
      return false;
    }
    if (localStory.awaitsAdmin()
        || (isHere && localStory.isStranded() && localStory.hasEditsToSend())) {
      if (waiting.add(story)) {
        advance();
      }
      return true;
    }
    boolean isSettled =
        isSaved
            || (isLive && localStory.whyNotSaving() != null)
            || (isHere && localStory.isStranded());
    if (hasEdits && !isSettled && localStory.whyClosed() == null) {
      return true;
    }
    finish(story);
    return false;
  }

  boolean awaits(String story) {
    return unchecked.contains(story);
  }

  /// Nothing more can be done for `story`.
  void finish(String story) {
    waiting.remove(story);
    if (unchecked.remove(story)) {
      advance();
    }
  }

  private void advance() {
    unchecked.stream()
        .filter(it -> !waiting.contains(it))
        .limit(STORIES_AT_ONCE)
        .toList()
        .forEach(bringIntoMemory);
  }
}
