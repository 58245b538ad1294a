package org.quillhouse.sync.node;

/// A node's running estimates of how long to batch and how long to wait, which all its stories
/// share. They affect only when a message is sent, never what counts as saved.
final class Pacing {
  private final Supervisor supervisor;
  private final SaveTime saveTime = new SaveTime();
  private final Tempo forLaptops = new Tempo(1, saveTime);

  /// Half as long, because a guest's readers wait for this delay and then for the guest's own.
  private final Tempo forNodes = new Tempo(0.5, saveTime);

  private final HedgeDelay hedgeDelay = new HedgeDelay();

  Pacing(Supervisor supervisor) {
    this.supervisor = supervisor;
  }

  Tempo forLaptops() {
    return forLaptops;
  }

  Tempo forNodes() {
    return forNodes;
  }

  HedgeDelay hedgeDelay() {
    return hedgeDelay;
  }

  /// An edit from one of this node's own laptops has been saved.
  void onSaved(long nowMillis, long waitedMillis) {
    saveTime.onSaved(nowMillis, waitedMillis);
    supervisor.onSaved(waitedMillis);
  }

  void tick() {
    saveTime.tick();
    hedgeDelay.tick();
    forLaptops.tick();
    forNodes.tick();
  }
}
