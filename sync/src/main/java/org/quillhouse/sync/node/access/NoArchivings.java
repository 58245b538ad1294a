package org.quillhouse.sync.node.access;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// A cluster in which no story has been archived.
class NoArchivings implements AccessPolicy.Archivings {
  @Override
  public @Nullable String successorOf(String story) {
    return null;
  }

  @Override
  public boolean isFrozen(String story) {
    return false;
  }

  @Override
  public boolean isUnfinished(String story) {
    return false;
  }

  @Override
  public boolean isPurged(String story) {
    return false;
  }

  @Override
  public List<String> lineOf(String story) {
    return List.of(story);
  }
}
