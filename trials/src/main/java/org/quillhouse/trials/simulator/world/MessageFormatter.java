package org.quillhouse.trials.simulator.world;

import java.util.List;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.ClusterRequest;
import org.quillhouse.sync.protocol.ReplicationRequest;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// Formats a message for the trace. It leaves out routine ones, such as pings and heartbeats.
public final class MessageFormatter {
  private static final int MAX_LINE = 2_000;

  private MessageFormatter() {}

  static void note(EventQueue time, SimHost from, SimHost to, byte[] message, boolean isRequest) {
    String text = isRequest ? of(RequestCodec.decode(message)) : of(ReplyCodec.decode(message));
    if (!text.isEmpty()) {
      time.note(
          () -> from + " > " + to + " " + text.substring(0, Math.min(MAX_LINE, text.length())));
    }
  }

  public static String of(List<Edit> edits) {
    return edits.stream()
        .map(e -> e.author() + ":" + e.number() + ".." + e.end())
        .toList()
        .toString();
  }

  private static String of(Request request) {
    if (request instanceof Request.Offer offer) {
      return "Offer[subscription="
          + offer.subscriptionId()
          + "] "
          + (offer.standalone() ? of(offer.batch()) : "");
    }
    if (request instanceof ReplicationRequest.Forward forward) {
      return "Forward[subscription=" + forward.subscriptionId() + "] " + of(forward.batch());
    }
    if (request instanceof ReplicationRequest.ForwardAhead ahead) {
      return "Ahead: " + of(ahead.forward());
    }
    return request instanceof Request.Ping
            || request instanceof ClusterRequest.AskForNews
            || request instanceof ClusterRequest.Compare
        ? ""
        : request.toString();
  }

  private static String of(Reply reply) {
    if (reply instanceof Reply.Chunk chunk) {
      return "Chunk[subscription="
          + chunk.subscriptionId()
          + ", remaining="
          + chunk.remainingWeight()
          + "] "
          + of(chunk.batch());
    }
    if (reply instanceof Reply.Edits edits) {
      return "Edits[subscription=" + edits.subscriptionId() + "]";
    }
    boolean routine =
        reply instanceof Reply.Pong
            || reply instanceof ClusterReply.Heartbeat
            || reply instanceof ClusterReply.Clocks
            || reply instanceof ClusterReply.News
            || reply instanceof ClusterReply.Summaries;
    return routine ? "" : reply.toString();
  }

  private static String of(byte[] batch) {
    return of(Batch.decode(batch, Integer.MAX_VALUE));
  }
}
