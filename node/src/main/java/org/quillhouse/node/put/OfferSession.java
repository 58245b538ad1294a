package org.quillhouse.node.put;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// Offers edits to this node as a laptop would, with the caller's token, so that roles, quotas and
/// archiving apply. It is sent nothing of the story, and no acknowledgements: only a read shows
/// what is saved. It is of no more use after its first refusal. For one thread, which it blocks.
final class OfferSession implements Receiver, AutoCloseable {
  private static final int SUBSCRIPTION = 1;

  record Refusal(boolean retryable, String reason) {}

  /// What the node has sent, which is little, and is handled while this thread waits.
  private final BlockingQueue<Runnable> deliveries = new LinkedBlockingQueue<>();

  private final Connection connection;
  private Optional<Refusal> refusal = Optional.empty();
  private boolean isForked;

  OfferSession(CoreLoop core, Function<Connection, Receiver> accept, ApiRequest request) {
    connection = new InProcessConnection(core, accept, request.user(), deliveries::add, this);
    send(new Request.Hello(Formats.PROTOCOL, request.token()));
    send(new Request.Watch(SUBSCRIPTION, request.name("story")));
  }

  /// Stops early if it is refused.
  ///
  /// @param check runs before each message, and throws if the edits are no longer wanted
  void offer(List<Edit> edits, int weightPerMilli, Runnable check) throws InterruptedException {
    var parts = new ArrayList<Edit>();
    edits.forEach(edit -> cutInto(parts, edit));
    for (List<Edit> some : EditLists.cut(parts)) {
      check.run();
      send(new Request.Offer(SUBSCRIPTION, true, Batch.encode(some)));
      if (listenFor(Duration.ofMillis(EditLists.weight(some) / weightPerMilli)).isPresent()) {
        return;
      }
    }
  }

  /// Gives the first refusal, if there has been one by the end of `time`.
  Optional<Refusal> listenFor(Duration time) throws InterruptedException {
    long endNanos = System.nanoTime() + time.toNanos();
    Runnable delivery;
    while ((delivery = deliveries.poll(endNanos - System.nanoTime(), NANOSECONDS)) != null) {
      delivery.run();
    }
    return refusal;
  }

  /// Whether the node has said that what was offered can never be saved.
  boolean isForked() {
    return isForked;
  }

  @Override
  public void onMessage(byte[] message) {
    Reply reply = ReplyCodec.decode(message);
    if (reply instanceof Reply.Refused refused) {
      note(refused.retryable(), refused.reason());
    } else if (reply instanceof Reply.Rejected rejected) {
      // The next try may have another token.
      note(true, rejected.reason());
    } else if (reply instanceof Reply.Forked) {
      isForked = true;
    } else if (reply instanceof Reply.Archived) {
      note(false, "the story is archived");
    } else if (reply instanceof Reply.Reopen) {
      note(true, "the story had to be opened again");
    }
  }

  @Override
  public void onClosed() {
    note(true, "this node is not ready");
  }

  @Override
  public void close() {
    connection.close();
  }

  private void note(boolean retryable, String reason) {
    refusal = refusal.or(() -> Optional.of(new Refusal(retryable, reason)));
  }

  private void send(Request message) {
    connection.send(RequestCodec.encode(message));
  }

  /// By halves, since finding a code point in a long text costs its length.
  private static void cutInto(List<Edit> parts, Edit edit) {
    if (edit.weight() <= Protocol.OFFER_WEIGHT || edit.length() == 1) {
      parts.add(edit);
    } else {
      int middle = edit.number() + edit.length() / 2;
      cutInto(parts, edit.slice(edit.number(), middle));
      cutInto(parts, edit.slice(middle, edit.end()));
    }
  }
}
