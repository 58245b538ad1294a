package org.quillhouse.sync.node.access;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The archivings at one moment, for the core's thread.
///
/// @param successors for each archived story, the one that people now write in
/// @param lines for each of those successors, the stories of its line that have been open, latest
///   first
public record ArchivingSnapshot(
    Map<String, String> successors,
    Set<String> frozen,
    Set<String> unfinished,
    Set<String> purged,
    Map<String, List<String>> lines)
    implements AccessPolicy.Archivings {
  public static final ArchivingSnapshot NONE =
      new ArchivingSnapshot(Map.of(), Set.of(), Set.of(), Set.of(), Map.of());

  /// The stories that no list or search may have.
  public Set<String> unlisted() {
    var all = new HashSet<>(successors.keySet());
    all.addAll(unfinished);
    return all;
  }

  @Override
  public @Nullable String successorOf(String story) {
    return successors.get(story);
  }

  @Override
  public boolean isFrozen(String story) {
    return frozen.contains(story);
  }

  @Override
  public boolean isUnfinished(String story) {
    return unfinished.contains(story);
  }

  @Override
  public boolean isPurged(String story) {
    return purged.contains(story);
  }

  @Override
  public List<String> lineOf(String story) {
    return lines.getOrDefault(successors.getOrDefault(story, story), List.of(story));
  }
}
