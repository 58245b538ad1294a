package org.quillhouse.trials.cost;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// One story on one connection to an [InProcessCluster]. It offers whatever it is given, and keeps
/// no replica, so it adds little to what is measured.
final class ScriptedLaptop implements Receiver {
  private static final int SUBSCRIPTION_ID = 1;
  private static final int RETRY_MILLIS = 20;
  private static final int MAX_TRIES = 2_000;

  private final InProcessCluster cluster;
  private final Connection connection;
  private final Map<Long, Integer> savedByNonce = new HashMap<>();
  private final List<Reply.Refused> refusals = new ArrayList<>();
  private boolean live;
  private boolean closed;

  ScriptedLaptop(InProcessCluster cluster, Node node, String user, String story) {
    this.cluster = cluster;
    connection = cluster.connectLaptop(node, this);
    send(new Request.Hello(Formats.PROTOCOL, user));
    send(new Request.Open(SUBSCRIPTION_ID, story, Version.EMPTY));
  }

  ScriptedLaptop awaitLive() {
    cluster.runUntil(() -> live);
    return this;
  }

  void offer(EncodedEdits offer) {
    send(new Request.Offer(SUBSCRIPTION_ID, true, offer.bytes()));
  }

  /// Offers until all is saved, and returns true, or until it is refused for good.
  boolean save(EncodedEdits offer) {
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      refusals.clear();
      offer(offer);
      var saved = new int[1];
      cluster.runUntil(() -> {
        while (saved[0] < offer.edits().size() && isSaved(offer.edits().get(saved[0]))) {
          saved[0]++;
        }
        return saved[0] == offer.edits().size() || !refusals.isEmpty() || closed;
      });
      if (refusals.isEmpty() || !lastingRefusals().isEmpty()) {
        return saved[0] == offer.edits().size();
      }
      cluster.runFor(RETRY_MILLIS);
    }
    throw new IllegalStateException("an offer is put off for ever: " + refusals);
  }

  /// The reasons for the refusals since the last `save` began that are not retryable.
  List<String> lastingRefusals() {
    return refusals.stream().filter(it -> !it.retryable()).map(Reply.Refused::reason).toList();
  }

  @Override
  public void onMessage(byte[] message) {
    switch (ReplyCodec.decode(message)) {
      case Reply.Chunk _ -> send(new Request.More(SUBSCRIPTION_ID));
      case Reply.Live _ -> live = true;
      case Reply.Saved(_, var acks) ->
          acks.forEach(ack -> savedByNonce.put(ack.nonce(), ack.count()));
      case Reply.Refused refusal -> refusals.add(refusal);
      // The rest is for a laptop that shows the text, or has other nodes to go to.
      default -> {}
    }
  }

  @Override
  public void onClosed() {
    closed = true;
  }

  private boolean isSaved(Edit edit) {
    return savedByNonce.getOrDefault(edit.author().nonce(), 0) >= edit.end();
  }

  private void send(Request request) {
    connection.send(RequestCodec.encode(request));
  }
}
