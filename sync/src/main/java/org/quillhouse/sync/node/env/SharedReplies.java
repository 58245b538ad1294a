package org.quillhouse.sync.node.env;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.protocol.Reply;

/// The batch that is being delivered, encoded as a reply once for each subscription id. Most
/// laptops use the same few ids. All stories share this, since each old object that a key changes
/// lengthens the collector's next pause. For the node's thread.
public final class SharedReplies {
  private final Function<Reply, byte[]> encoder;
  private byte @Nullable [] latestBatch;

  // Most batches need only one.
  private int firstId;
  private byte[] firstReply = {};

  private Map<Integer, byte[]> others = Map.of();

  SharedReplies(Function<Reply, byte[]> encoder) {
    this.encoder = encoder;
  }

  public byte[] encode(int subscriptionId, byte[] batch, List<Long> tags) {
    if (batch != latestBatch) {
      forget();
      latestBatch = batch;
      firstId = subscriptionId;
      firstReply = encoder.apply(new Reply.Edits(subscriptionId, batch, tags));
    }
    if (subscriptionId == firstId) {
      return firstReply;
    }
    byte[] reply = others.get(subscriptionId);
    if (reply == null) {
      reply = encoder.apply(new Reply.Edits(subscriptionId, batch, tags));
      others = others.isEmpty() ? new HashMap<>(4) : others;
      others.put(subscriptionId, reply);
    }
    return reply;
  }

  /// The delivery is over.
  public void forget() {
    latestBatch = null;
    if (!others.isEmpty()) {
      others = Map.of();
    }
  }
}
