package org.quillhouse.trials.model;

/// The digest that `home` has last seen on `peer`: see [EqualDigestRules].
///
/// @param peer the home itself if the disk that it saw has been lost since, as no bit is left for
///   that
record NotedDigest(int home, int peer, int content, boolean quarantined) {
  static final NotedDigest NONE = new NotedDigest(0, 0, ModelNode.NOTHING, false);

  static NotedDigest unpack(BitPacker in) {
    return new NotedDigest(in.take(2), in.take(2), in.take(2), in.takeFlag());
  }

  void packInto(BitPacker out) {
    out.put(home, 2).put(peer, 2).put(content, 2).put(quarantined);
  }

  NotedDigest afterLossOf(int node) {
    return content != ModelNode.NOTHING && peer == node
        ? new NotedDigest(home, home, content, quarantined)
        : this;
  }

  boolean isOfALostDisk() {
    return content != ModelNode.NOTHING && peer == home;
  }

  /// What is left once `node` has begun its catching up anew.
  NotedDigest without(int node) {
    return home == node ? NONE : this;
  }
}
