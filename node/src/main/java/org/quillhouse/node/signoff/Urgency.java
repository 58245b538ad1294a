package org.quillhouse.node.signoff;

import java.util.function.IntConsumer;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;

/// Tells the cluster how many holds and kills this node has under way, so that overloaded nodes
/// make way for them. For any thread.
public final class Urgency {
  private final CoreLoop core;
  private final IntConsumer announce;

  /// For the core's thread.
  private int underWay;

  /// @param announce runs on the core's thread
  public Urgency(CoreLoop core, IntConsumer announce) {
    this.core = core;
    this.announce = announce;
  }

  <T> T during(ConcurrencyLimit.Work<T> work) throws InterruptedException, CoreBusyException {
    core.executeFirst(() -> announce.accept(++underWay));
    try {
      return work.run();
    } finally {
      core.executeFirst(() -> announce.accept(--underWay));
    }
  }
}
