package org.quillhouse.trials.simulator.actors;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.access.AccessPolicy;

/// The orders of a cluster in which one story has been archived.
public record OneArchiving(String archived, String successor, boolean isFinished)
    implements AccessPolicy.Archivings {
  public OneArchiving(String archived, String successor) {
    this(archived, successor, true);
  }

  @Override
  public @Nullable String successorOf(String story) {
    return story.equals(archived) ? successor : null;
  }

  @Override
  public boolean isFrozen(String story) {
    return false;
  }

  @Override
  public boolean isUnfinished(String story) {
    return !isFinished && story.equals(successor);
  }

  @Override
  public boolean isPurged(String story) {
    return false;
  }

  @Override
  public List<String> lineOf(String story) {
    if (!story.equals(archived) && !story.equals(successor)) {
      return List.of(story);
    }
    return isFinished ? List.of(successor, archived) : List.of(archived);
  }
}
