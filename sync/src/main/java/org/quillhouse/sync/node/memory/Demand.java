package org.quillhouse.sync.node.memory;

import org.quillhouse.sync.protocol.Need;
import org.quillhouse.sync.protocol.ReplicationRequest.Needed;

/// Who is waiting for a story, and since when another node says that the story has been held up.
///
/// @param sinceEpochMillis [Needed#NOT_HELD_UP] if no node says so
public record Demand(Need need, long sinceEpochMillis) {
  public static final Demand NONE = of(Need.NONE);

  public static Demand of(Need need) {
    return new Demand(need, Needed.NOT_HELD_UP);
  }

  public Demand and(Demand other) {
    return new Demand(need.max(other.need), Math.min(sinceEpochMillis, other.sinceEpochMillis));
  }

  public boolean isHeldUp() {
    return sinceEpochMillis != Needed.NOT_HELD_UP;
  }
}
