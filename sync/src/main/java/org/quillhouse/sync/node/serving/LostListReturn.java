package org.quillhouse.sync.node.serving;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// Takes back, against receipts, the access records that a restore has lost from a laptop that the
/// story's list would turn away. The laptop is told only which of its own records to send, and may
/// return nothing else. It is then judged again.
final class LostListReturn {
  /// A laptop that has proved nothing by then is turned away, and tries again later.
  private static final int PATIENCE_MILLIS = 10_000;

  private final LaptopSubscriber laptop;
  private final Set<Author> records;
  private final ReturningLaptop returning;
  private final Runnable onEnded;
  private final CoalescingTimer timeout;

  /// @param records the authors of the records that the laptop has, and the story lacks
  /// @param onEnded must end the subscription. It is not run if that has ended already.
  LostListReturn(
      LaptopSubscriber laptop,
      LaptopSubscriber.LaptopCaller session,
      ServedStory story,
      NodeContext context,
      List<Author> records,
      Runnable onEnded) {
    this.laptop = laptop;
    this.records = new LinkedHashSet<>(records);
    this.onEnded = onEnded;
    returning = new ReturningLaptop(laptop, session, story, context, this::send, this::mayReturn);
    timeout = new CoalescingTimer(context.clock(), this::end);
  }

  void begin() {
    laptop.send(new Reply.Fetch(laptop.id(), records.stream().map(it -> new Id(it, 0)).toList()));
    timeout.runWithin(PATIENCE_MILLIS);
  }

  /// Returns whether the request was for this.
  boolean take(Request.OnSubscription request) {
    if (request instanceof Request.ShowReceipts(int id, boolean more, List<Receipt> all)) {
      List<Receipt> ofRecords = all.stream().filter(it -> records.contains(it.author())).toList();
      returning.edits().onReceipts(new Request.ShowReceipts(id, more, ofRecords));
      return true;
    }
    if (request instanceof Request.Return returned) {
      returning.edits().onReturn(returned);
      return true;
    }
    return false;
  }

  void release() {
    returning.release();
  }

  /// Only a member may bring back a record that opens the story to everybody.
  private boolean mayReturn(List<Edit> proven) {
    boolean opens = proven.stream().anyMatch(it -> AccessRecord.in(it).lists().isEmpty());
    if (opens) {
      timeout.runSoon();
    }
    return !opens;
  }

  private void send(Reply reply) {
    if (reply instanceof Reply.Returned) {
      end();
    } else {
      laptop.send(reply);
    }
  }

  private void end() {
    if (laptop.isOpen()) {
      onEnded.run();
    }
  }
}
