package org.quillhouse.node.net.client;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.Transport;
import org.quillhouse.node.net.TurnSpacing;

/// The thread of an [IoLoop] that is not the core's. It reads twice in each of the core's turns,
/// and not as each packet comes, but writes as soon as the core has anything to send.
///
/// Half a batch would leave gaps in other laptops' streams, so here too a failure stops the node.
final class IoThread extends SingleThreadIoEventLoop {
  private final CoreLoop core;
  private final TurnSpacing spacing = new TurnSpacing();
  private final ArrayDeque<Runnable> slices = new ArrayDeque<>();

  IoThread(CoreLoop core) {
    super(null, new DefaultThreadFactory("io-loop"), Transport.handlers());
    this.core = core;
  }

  /// Called on the core's thread.
  void fromCore(Runnable batch) {
    execute(() -> core.guard(batch));
    spacing.interrupt();
  }

  /// Runs `slice` at the end of a turn, one in each.
  void addSlice(Runnable slice) {
    slices.add(slice);
  }

  @Override
  protected int runIo() {
    boolean isDue = false;
    while (!isDue) {
      isDue = spacing.awaitTurn(hasTasks() ? 0 : core.turnNanos() / 2);
    }
    return super.runIo();
  }

  @Override
  protected boolean hasTasks() {
    return super.hasTasks() || !slices.isEmpty();
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    if (!slices.isEmpty()) {
      core.guard(slices.remove());
    }
  }
}
