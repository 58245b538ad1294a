package org.quillhouse.sync.node.replica;

import java.util.HashMap;
import java.util.Map;
import org.quillhouse.text.edit.Author;

/// The steps of one story that a home has applied, and does not know to be saved.
///
/// @param from the first such step of each author that has any
/// @param sinceMillis none of them reached this node before then, by its clock
public record UnsavedSteps(Map<Author, Integer> from, long sinceMillis) {
  public static final UnsavedSteps NONE = new UnsavedSteps(Map.of(), Long.MAX_VALUE);

  /// O(authors with unsaved steps).
  ///
  /// @param loadedMillis when the story was loaded, which is all that is known of its log's steps
  public static UnsavedSteps of(StoryReplica replica, long loadedMillis) {
    var from = new HashMap<Author, Integer>();
    long sinceMillis = Long.MAX_VALUE;
    for (AuthorProgress progress : replica.unsettled()) {
      from.put(progress.author, progress.saved());
      sinceMillis = Math.min(sinceMillis, progress.next().arrivedMillis());
    }
    return new UnsavedSteps(from, sinceMillis <= loadedMillis ? Long.MIN_VALUE : sinceMillis);
  }
}
