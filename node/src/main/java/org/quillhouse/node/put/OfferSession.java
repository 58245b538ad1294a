package org.quillhouse.node.put;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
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
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);

  record Refusal(boolean retryable, String reason) {}

  /// What the node has sent, which is little, and is handled while this thread waits.
  private final BlockingQueue<Runnable> deliveries = new LinkedBlockingQueue<>();

  private final Connection connection;
  private Optional<Refusal> refusal = Optional.empty();
  private boolean isForked;
  private boolean isWoken;
  private int uploadedSteps;

  OfferSession(CoreLoop core, Function<Connection, Receiver> accept, WriteCaller caller) {
    connection = new InProcessConnection(core, accept, caller, deliveries::add, this);
    send(new Request.Hello(Formats.PROTOCOL, caller.token()));
    send(new Request.Watch(SUBSCRIPTION, caller.story(), ""));
  }

  /// Sends each part of a long transaction once the node has the one before, and leaves out those
  /// that it has kept from an earlier session. Stops early if it is refused.
  ///
  /// @param check runs while this waits, and throws if the edits are no longer wanted
  void offer(List<Edit> transaction, Runnable check) throws InterruptedException {
    int lastEnd = transaction.getLast().end();
    for (List<Edit> some : messagesOf(transaction)) {
      int end = some.getLast().end();
      if (uploadedSteps < end && refusal.isEmpty()) {
        send(new Request.Offer(SUBSCRIPTION, true, Batch.encode(some)));
      }
      while (uploadedSteps < end && refusal.isEmpty() && end < lastEnd) {
        check.run();
        listenFor(BETWEEN_CHECKS);
      }
    }
  }

  /// Ends [#awaitNews]. Any thread may call it.
  void wake() {
    deliveries.add(() -> isWoken = true);
  }

  /// Waits up to `time` to be woken, refused or forked. Gives the first refusal, if there has been
  /// one.
  Optional<Refusal> awaitNews(Duration time) throws InterruptedException {
    long endNanos = System.nanoTime() + time.toNanos();
    while (!isWoken && !isForked && refusal.isEmpty() && System.nanoTime() - endNanos < 0) {
      listenFor(Duration.ofNanos(endNanos - System.nanoTime()));
    }
    isWoken = false;
    return refusal;
  }

  /// Waits up to `time` for the node to say anything.
  private void listenFor(Duration time) throws InterruptedException {
    Runnable delivery = deliveries.poll(time.toNanos(), NANOSECONDS);
    for (; delivery != null; delivery = deliveries.poll()) {
      delivery.run();
    }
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
      // If the token has become void, the next read answers 401.
      note(true, rejected.reason());
    } else if (reply instanceof Reply.Uploaded uploaded) {
      uploadedSteps = uploaded.count();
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

  /// A long one's first edit goes alone, so that asking how far it has got costs its user little.
  private static List<List<Edit>> messagesOf(List<Edit> transaction) {
    if (EditLists.weight(transaction) <= Protocol.OFFER_WEIGHT) {
      return List.of(transaction);
    }
    var parts = new ArrayList<Edit>();
    transaction.forEach(edit -> cutInto(parts, edit));
    var messages = new ArrayList<>(List.of(List.of(parts.removeFirst())));
    messages.addAll(EditLists.cut(parts));
    return messages;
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
