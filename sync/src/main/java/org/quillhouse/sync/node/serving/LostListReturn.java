package org.quillhouse.sync.node.serving;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// Takes back what a restore has lost from a laptop that has not been admitted: its access records,
/// or the saved words of one that stays out. The laptop is told only which of its own authors to
/// send, and is then judged again.
final class LostListReturn {
  /// A laptop that is silent for so long is judged as it is, and tries again later.
  private static final int PATIENCE_MILLIS = 10_000;

  /// What a decoded list of short names takes, for each byte of its statement.
  private static final int BYTES_PER_WEIGHT = 10;

  private final LaptopSubscriber laptop;
  private final ServedStory story;
  private final NodeContext context;
  private final Set<Author> authors;
  private final boolean isBelieved;
  private final ReturningLaptop returning;
  private final Consumer<Boolean> onEnded;
  private final CoalescingTimer timeout;
  private long heardAtMillis;
  private boolean isReleased;
  private @Nullable UnprovenLists unproven;

  /// @param authors of steps that the laptop has, and the story lacks
  /// @param isBelieved whether they are records, and those that it cannot prove get stand-ins
  /// @param prepare gets proven edits before they are taken, and gives their order
  /// @param onEnded is told whether the laptop sent all that it could. It must [#release] this, and
  ///   is not run once that has been done.
  LostListReturn(
      LaptopSubscriber laptop,
      LaptopSubscriber.LaptopCaller session,
      ServedStory story,
      NodeContext context,
      List<Author> authors,
      boolean isBelieved,
      UnaryOperator<List<Edit>> prepare,
      Consumer<Boolean> onEnded) {
    this.laptop = laptop;
    this.story = story;
    this.context = context;
    this.authors = new LinkedHashSet<>(authors);
    this.isBelieved = isBelieved;
    this.onEnded = onEnded;
    returning = new ReturningLaptop(laptop, session, story, context, this::send, prepare);
    timeout = new CoalescingTimer(context.clock(), this::endIfSilent);
  }

  void begin() {
    laptop.send(new Reply.Fetch(laptop.id(), authors.stream().map(it -> new Id(it, 0)).toList()));
    heardAtMillis = context.clock().nowMillis();
    timeout.runWithin(PATIENCE_MILLIS);
  }

  /// Returns whether the request was for this.
  boolean take(Request.OnSubscription request) {
    if (request instanceof Request.ShowReceipts(int id, boolean more, List<Receipt> all)) {
      List<Receipt> wanted = all.stream().filter(it -> authors.contains(it.author())).toList();
      returning.edits().onReceipts(new Request.ShowReceipts(id, more, wanted));
      return true;
    }
    if (request instanceof Request.Return returned) {
      heardAtMillis = context.clock().nowMillis();
      if (unproven == null) {
        returning.edits().onReturn(returned);
      } else {
        takeUnproven(unproven, Batch.decode(returned.batch(), Protocol.MAX_BATCH_WEIGHT));
      }
      return true;
    }
    return false;
  }

  void release() {
    isReleased = true;
    returning.release();
  }

  private void send(Reply reply) {
    if (!(reply instanceof Reply.Returned)) {
      laptop.send(reply);
    } else if (unproven == null) {
      StoryAccess present = story.loaded().access().applied();
      unproven =
          new UnprovenLists(
              authors.stream().filter(it -> isBelieved && present.lacks(it.nonce())).toList());
      fetchOrStandIn(unproven);
    }
  }

  private void takeUnproven(UnprovenLists lists, List<Edit> batch) {
    long weight = EditLists.weight(batch);
    returning.charge(weight);
    if (returning.tryKeep(BYTES_PER_WEIGHT * weight)) {
      lists.add(batch);
      fetchOrStandIn(lists);
    }
  }

  private void fetchOrStandIn(UnprovenLists lists) {
    if (!lists.awaited().isEmpty()) {
      laptop.send(new Reply.Fetch(laptop.id(), lists.awaited()));
      return;
    }
    for (AccessRecord standIn :
        lists.standIns(laptop.caller(), story.loaded().access().applied(), context)) {
      Edit edit = standIn.asEdit();
      laptop.chargeWritten(edit.weight());
      story.saver().addOwn(edit);
    }
    end(true);
  }

  private void endIfSilent() {
    long leftMillis = heardAtMillis + PATIENCE_MILLIS - context.clock().nowMillis();
    if (leftMillis > 0) {
      timeout.runWithin(leftMillis);
    } else {
      end(false);
    }
  }

  private void end(boolean isFinished) {
    if (!isReleased) {
      onEnded.accept(isFinished);
    }
  }
}
