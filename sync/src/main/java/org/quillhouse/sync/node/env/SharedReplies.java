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
  private Map<Integer, byte[]> replies = new HashMap<>(2);
  private byte @Nullable [] latestBatch;

  SharedReplies(Function<Reply, byte[]> encoder) {
    this.encoder = encoder;
  }

  public byte[] encode(int subscriptionId, byte[] batch, List<Long> tags) {
    if (batch != latestBatch) {
      forget();
      latestBatch = batch;
    }
    byte[] reply = replies.get(subscriptionId);
    if (reply == null) {
      reply = encoder.apply(new Reply.Edits(subscriptionId, batch, tags));
      replies.put(subscriptionId, reply);
    }
    return reply;
  }

  /// The delivery is over.
  public void forget() {
    latestBatch = null;
    // A map's table never shrinks, and clearing visits all of it.
    if (replies.size() > 1) {
      replies = new HashMap<>(2);
    }
    replies.clear();
  }
}
