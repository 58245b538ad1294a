package org.quillhouse.sync.node.feature;

/// Spreads the news that a story has a new sign-off. A node that is out of reach misses it. For the
/// core's thread.
public interface SignOffNews {
  /// Tells every node, and the laptops that have the story open. No node loads the story for that.
  void announceSignOff(String story);

  /// Has `listener` run whenever any node announces a sign-off. Call it before the node starts.
  void listenToSignOffs(Runnable listener);
}
