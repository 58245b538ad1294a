package org.quillhouse.sync.node.env;

/// What a node reports to the process around it. Called on the node's thread.
public interface NodeListener {
  /// An edit from one of this node's laptops took this long from its arrival to being saved.
  void onSaved(long waitedMillis);

  /// How long the node's thread has been at work so far, which the node cannot see itself.
  default long busyMillis() {
    return 0;
  }

  /// The node's beat now leaves at least this long between the starts of two turns of its loop.
  default void onBeat(long turnNanos) {}

  /// Laptops' messages are to be left waiting from now on, or no longer.
  default void onYielding(boolean isYielding) {}

  /// The node has stopped for good, because its disk failed or stayed stuck (R4). The process
  /// should leave the cluster, so that it is replaced.
  void onFailure(String reason);
}
