package org.quillhouse.trials.simulator;

import java.util.List;
import org.quillhouse.sync.wire.Replies;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.sync.wire.Request;
import org.quillhouse.sync.wire.Requests;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;

/// Puts a message into words for the trace, leaving out those that only say that all is well.
final class Transcript {
  private static final int MAX_LINE = 2_000;

  private Transcript() {}

  static void note(Timeline time, Host from, Host to, byte[] message, boolean isRequest) {
    String words = isRequest ? of(Requests.decode(message)) : of(Replies.decode(message));
    if (!words.isEmpty()) {
      time.note(
          () -> from + " > " + to + " " + words.substring(0, Math.min(MAX_LINE, words.length())));
    }
  }

  static String of(List<Edit> edits) {
    return edits.stream()
        .map(e -> e.author() + ":" + e.number() + ".." + e.end())
        .toList()
        .toString();
  }

  private static String of(Request request) {
    if (request instanceof Request.Offer offer) {
      return "Offer[link=" + offer.link() + "] " + (offer.standalone() ? of(offer.batch()) : "");
    }
    if (request instanceof Request.Forward forward) {
      return "Forward[link=" + forward.link() + "] " + of(forward.batch());
    }
    return request instanceof Request.Ping || request instanceof Request.Compare
        ? ""
        : request.toString();
  }

  private static String of(Reply reply) {
    if (reply instanceof Reply.Chunk chunk) {
      return "Chunk[link="
          + chunk.link()
          + ", remaining="
          + chunk.remainingWeight()
          + "] "
          + of(chunk.batch());
    }
    if (reply instanceof Reply.Edits edits) {
      return "Edits[link=" + edits.link() + "]";
    }
    boolean routine =
        reply instanceof Reply.Pong
            || reply instanceof Reply.Pulse
            || reply instanceof Reply.Summaries;
    return routine ? "" : reply.toString();
  }

  private static String of(byte[] batch) {
    return of(Batch.decode(batch, Integer.MAX_VALUE));
  }
}
