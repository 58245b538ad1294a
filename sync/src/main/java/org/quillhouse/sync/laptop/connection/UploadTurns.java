package org.quillhouse.sync.laptop.connection;

import java.util.LinkedHashSet;
import java.util.Set;

/// Lets only a few of a connection's stories be in the middle of a large transaction, and has the
/// others wait in line. Hundreds would spend their user's rate on first parts, and a node keeps
/// only 256.
public final class UploadTurns {
  private static final int MAX_UNDER_WAY = 8;

  private final Set<Runnable> underWay = new LinkedHashSet<>(0);
  private final Set<Runnable> waiting = new LinkedHashSet<>(0);

  /// Says whether `story` has a turn. If not, it is run when it gets one.
  public boolean tryTake(Runnable story) {
    (underWay.contains(story) || underWay.size() < MAX_UNDER_WAY ? underWay : waiting).add(story);
    return underWay.contains(story);
  }

  /// Ends the story's turn, if it has one.
  public void giveBack(Runnable story) {
    if (underWay.remove(story) && !waiting.isEmpty()) {
      Runnable next = waiting.iterator().next();
      waiting.remove(next);
      underWay.add(next);
      next.run();
    }
  }

  public void leave(Runnable story) {
    waiting.remove(story);
    giveBack(story);
  }
}
