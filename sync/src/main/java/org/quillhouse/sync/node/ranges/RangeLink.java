package org.quillhouse.sync.node.ranges;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.MalformedException;

/// A second connection to a peer, so that no keystroke queues behind a range. It carries nothing
/// else, and is open only while ranges are wanted. For the node's thread.
///
/// It never greets. Each request names the incarnation that the [Peer] is connected to, so no range
/// comes from a disk that this node has not met.
final class RangeLink implements Receiver {
  /// A source that is dead or cut off shows sooner, in its [Peer]'s heartbeats.
  private static final int UNANSWERED_MILLIS = 4_000;

  private static final int IDLE_MILLIS = 2_000;

  /// The source ends a connection on which it hears nothing, however much it still has to send.
  private static final int PING_MILLIS = 1_000;

  private record Question(Shard shard, Consumer<ClusterReply.Range> onAnswer, Runnable onFailure) {}

  private final Peer peer;
  private final NodeContext context;
  private final Map<Integer, Question> questions = new LinkedHashMap<>();
  private @Nullable Connection connection;
  private long incarnation;
  private int lastId;
  private long silentMillis;
  private long unsaidMillis;

  RangeLink(Peer peer, NodeContext context) {
    this.peer = peer;
    this.context = context;
  }

  int unanswered() {
    return questions.size();
  }

  /// The peer must be connected. Exactly one of the two is called, and not before this returns. An
  /// answer under another placement is a failure.
  void fetch(
      Shard shard,
      ClusterRequest.Wanted wanted,
      int maxBytes,
      Consumer<ClusterReply.Range> onAnswer,
      Runnable onFailure) {
    if (questions.isEmpty()) {
      silentMillis = 0;
    }
    Connection open = connection == null ? dial() : connection;
    questions.put(++lastId, new Question(shard, onAnswer, onFailure));
    unsaidMillis = 0;
    open.send(
        RequestCodec.encode(
            new ClusterRequest.FetchRange(
                lastId, incarnation, shard.placement().shard(), wanted, maxBytes)));
  }

  @Override
  public void onMessage(byte[] message) {
    silentMillis = 0;
    try {
      Reply reply = ReplyCodec.decode(message);
      if (reply instanceof Reply.Pong) {
        return;
      }
      if (!(reply instanceof ClusterReply.Range range && questions.containsKey(range.id()))) {
        throw new MalformedException("not a range that was asked for");
      }
      Question question = questions.remove(range.id());
      if (range.placement() == question.shard().fingerprint()) {
        question.onAnswer().accept(range);
      } else {
        question.onFailure().run();
      }
    } catch (MalformedException _) {
      context.meters().count(Meter.BAD_MESSAGES_TOTAL);
      hangUp();
    }
  }

  @Override
  public void onPartOfMessage() {
    silentMillis = 0;
  }

  @Override
  public void onClosed() {
    hangUp();
  }

  private Connection dial() {
    Connection dialled = peer.dialAgain(this);
    dialled.useForBulk();
    connection = dialled;
    incarnation = peer.incarnation();
    watch(dialled);
    return dialled;
  }

  private void watch(Connection dialled) {
    context
        .clock()
        .schedule(
            NodeContext.TICK_MILLIS,
            () -> {
              if (connection == dialled) {
                silentMillis += NodeContext.TICK_MILLIS;
                if (peer.isSilent()
                    || peer.incarnation() != incarnation
                    || silentMillis >= (questions.isEmpty() ? IDLE_MILLIS : UNANSWERED_MILLIS)) {
                  hangUp();
                } else {
                  pingIfDue(dialled);
                  watch(dialled);
                }
              }
            });
  }

  private void pingIfDue(Connection dialled) {
    unsaidMillis += NodeContext.TICK_MILLIS;
    if (unsaidMillis >= PING_MILLIS && !questions.isEmpty()) {
      unsaidMillis = 0;
      dialled.send(RequestCodec.encode(new Request.Ping(0)));
    }
  }

  private void hangUp() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
    var failed = List.copyOf(questions.values());
    questions.clear();
    failed.forEach(question -> question.onFailure().run());
  }
}
