package org.quillhouse.sync.node.cluster;

/// Answers the [SourceRule] from this node's connections.
record PeerEvidence(Cluster cluster) implements SourceRule.Evidence {
  @Override
  public boolean isMember(String node) {
    return cluster.peers().isMember(node);
  }

  @Override
  public boolean hasGreeted(String node) {
    return cluster.peer(node).hasGreeted();
  }

  @Override
  public boolean isSilent(String node) {
    return cluster.peer(node).isSilent();
  }

  @Override
  public boolean knowsThisIncarnation(String node) {
    return cluster.peer(node).knowsThisIncarnation();
  }

  @Override
  public boolean showsFirstDisk() {
    return !cluster.shards().hasLostDisk()
        && cluster.peers().haveAllGreeted()
        && cluster.peers().runningMillis() >= RetiredFounders.AWAITED_MILLIS;
  }

  @Override
  public boolean isClearedByWitnesses() {
    return cluster.witnesses().haveCleared();
  }

  @Override
  public long millisSinceCleared() {
    return cluster.witnesses().millisSinceCleared();
  }
}
