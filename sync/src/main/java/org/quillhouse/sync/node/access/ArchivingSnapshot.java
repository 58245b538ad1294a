package org.quillhouse.sync.node.access;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The archivings at one moment, for the core's thread.
///
/// @param successors for each archived story, the one that people now write in
public record ArchivingSnapshot(Map<String, String> successors, Set<String> frozen)
    implements AccessPolicy.Archivings {
  public static final ArchivingSnapshot NONE = new ArchivingSnapshot(Map.of(), Set.of());

  @Override
  public @Nullable String successorOf(String story) {
    return successors.get(story);
  }

  @Override
  public boolean isFrozen(String story) {
    return frozen.contains(story);
  }
}
