package org.quillhouse.sync.node.memory;

/// A story that is in memory, and may have to make room.
public interface Resident {
  LoadedStory loaded();

  /// Who is waiting for the story, here or on a node that follows this one.
  Demand demand();

  /// Whether it can serve nobody until a download has ended, or other homes have loaded it.
  boolean isHeldUp();

  /// Whether so many have it open, on all nodes together, that reopening it would be costly.
  boolean hasCrowd();

  /// Ends its subscriptions, and leaves memory as soon as the disk has all that it must.
  void leave();
}
