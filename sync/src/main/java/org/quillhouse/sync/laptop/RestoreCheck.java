package org.quillhouse.sync.laptop;

import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;

/// After a restore, any story in the folder may have words of the user's that the cluster has lost.
/// This has each loaded, a few at a time, and kept in memory until the new cluster has those words.
///
/// The folder names the old cluster until the last story is done, so a restart begins again.
final class RestoreCheck {
  private static final int STORIES_AT_ONCE = 16;

  private final LaptopContext context;
  private final Consumer<String> bringIntoMemory;
  private final TreeSet<String> unchecked = new TreeSet<>();

  RestoreCheck(LaptopContext context, Consumer<String> bringIntoMemory) {
    this.context = context;
    this.bringIntoMemory = bringIntoMemory;
  }

  /// @param files all that the folder has
  void begin(String issuer, List<String> files) {
    unchecked.clear();
    unchecked.addAll(
        context.folderIndex().meetCluster(issuer, context.settings().servers(), files));
    advance();
  }

  /// Says whether `localStory` must stay in memory, and otherwise goes on to another.
  boolean keeps(LocalStory localStory) {
    if (!unchecked.contains(localStory.story())) {
      return false;
    }
    boolean hasWritten =
        !localStory.stored().replica().history().authorsOf(context.settings().user()).isEmpty();
    boolean isSettled =
        localStory.isLive() && (!localStory.hasEditsToSend() || localStory.whyNotSaving() != null);
    if (hasWritten && !isSettled && localStory.whyClosed() == null) {
      return true;
    }
    finish(localStory.story());
    return false;
  }

  /// Nothing more can be done for `story`.
  void finish(String story) {
    if (unchecked.remove(story)) {
      advance();
    }
  }

  private void advance() {
    if (unchecked.isEmpty()) {
      context.folderIndex().forgetEarlierClusters();
    }
    unchecked.stream().limit(STORIES_AT_ONCE).toList().forEach(bringIntoMemory);
  }
}
