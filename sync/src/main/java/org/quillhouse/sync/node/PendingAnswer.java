package org.quillhouse.sync.node;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.story.HostedStory;
import org.quillhouse.sync.protocol.Need;

/// The answer to one read or sign-off. The caller gets exactly one, within 2.5 s, even if the node
/// fails meanwhile. Answering ends any wait for a read quorum. For the node's thread.
final class PendingAnswer<T> {
  private static final int TIMEOUT_MILLIS = 2_500;

  private @Nullable Consumer<T> asker;
  private Runnable cancelWait = () -> {};

  PendingAnswer(NodeContext context, Consumer<T> asker, T onTimeout) {
    this.asker = asker;
    context.realClock().schedule(TIMEOUT_MILLIS, () -> give(onTimeout));
  }

  boolean isPending() {
    return asker != null;
  }

  /// Runs `onQuorum` once the story has all that was saved before now, unless the answer is given
  /// first.
  ///
  /// @param startOver runs instead if the story leaves memory, as when its homes change
  void awaitReadQuorum(HostedStory story, Need need, Runnable onQuorum, Runnable startOver) {
    if (isPending()) {
      cancelWait.run();
      cancelWait = story.whenCurrent(need, onQuorum, startOver);
    }
  }

  /// Ends the wait for a read quorum, after which neither of its tasks runs.
  void endWait() {
    cancelWait.run();
    // The timer keeps this object until the timeout, and must not keep the story with it.
    cancelWait = () -> {};
  }

  /// Only the first call has any effect.
  void give(T answer) {
    if (asker != null) {
      Consumer<T> once = asker;
      asker = null;
      endWait();
      once.accept(answer);
    }
  }
}
