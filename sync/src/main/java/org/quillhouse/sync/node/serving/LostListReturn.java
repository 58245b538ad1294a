package org.quillhouse.sync.node.serving;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// Takes back what a loss has taken from a laptop that has not been admitted: its access records,
/// or the saved words of one that stays out. The laptop is told only which of its own authors to
/// send. Records that it cannot prove are then fetched too, but only to be looked at.
final class LostListReturn {
  /// A laptop that is silent for so long is turned away, and tries again later.
  private static final int PATIENCE_MILLIS = 10_000;

  /// What a decoded list of short names takes, for each byte of its statement.
  private static final int BYTES_PER_WEIGHT = 10;

  private final LaptopSubscriber laptop;
  private final ServedStory story;
  private final NodeContext context;
  private final Set<Author> authors;
  private final ReturningLaptop returning;
  private final Consumer<List<AccessRecord>> onEnded;
  private final CoalescingTimer timeout;
  private final List<AccessRecord> unproven = new ArrayList<>();

  /// The authors of the unproven records that are still to come. Null until the proofs have ended.
  private @Nullable Set<Author> awaited;

  private long heardAtMillis;
  private boolean hasEnded;

  /// @param authors those whose receipts the laptop is to show
  /// @param beforeTaking gets proven edits, and what takes them
  /// @param onEnded gets the records that the story still lacks. It is not run once this has been
  ///   [#release]d, nor if the laptop falls silent, which ends its subscription.
  LostListReturn(
      LaptopSubscriber laptop,
      LaptopSubscriber.LaptopCaller session,
      ServedStory story,
      NodeContext context,
      List<Author> authors,
      BiConsumer<List<Edit>, Runnable> beforeTaking,
      Consumer<List<AccessRecord>> onEnded) {
    this.laptop = laptop;
    this.story = story;
    this.context = context;
    this.authors = new LinkedHashSet<>(authors);
    this.onEnded = onEnded;
    returning = new ReturningLaptop(laptop, session, story, context, this::send, beforeTaking);
    timeout = new CoalescingTimer(context.clock(), this::endIfSilent);
  }

  void begin() {
    fetch(authors);
    heardAtMillis = context.clock().nowMillis();
    timeout.runWithin(PATIENCE_MILLIS);
  }

  /// Returns whether the request was for this.
  boolean take(Request.OnSubscription request) {
    if (request instanceof Request.ShowReceipts(int id, boolean more, List<Receipt> all)) {
      if (awaited == null) {
        List<Receipt> wanted = all.stream().filter(it -> authors.contains(it.author())).toList();
        returning.edits().onReceipts(new Request.ShowReceipts(id, more, wanted));
      }
      return true;
    }
    if (request instanceof Request.Return returned) {
      heardAtMillis = context.clock().nowMillis();
      if (awaited == null) {
        returning.edits().onReturn(returned);
      } else if (!hasEnded) {
        takeUnproven(awaited, Batch.decode(returned.batch(), Protocol.MAX_BATCH_WEIGHT));
      }
      return true;
    }
    return false;
  }

  void release() {
    hasEnded = true;
    returning.release();
  }

  private void send(Reply reply) {
    if (!(reply instanceof Reply.Returned)) {
      laptop.send(reply);
    } else if (awaited == null) {
      StoryAccess present = story.loaded().access().applied();
      awaited = new LinkedHashSet<>(authors);
      awaited.removeIf(it -> !it.user().equals(Names.ACCESS_USER) || !present.lacks(it.nonce()));
      fetchOrEnd(awaited);
    }
  }

  private void takeUnproven(Set<Author> left, List<Edit> batch) {
    long weight = EditLists.weight(batch);
    returning.charge(weight);
    if (!returning.tryKeep(BYTES_PER_WEIGHT * weight)) {
      return;
    } else if (batch.isEmpty()) {
      throw new MalformedException("the laptop does not send the records that it named");
    }
    for (Edit edit : batch) {
      if (!left.remove(edit.author()) || !AccessRecord.isOne(edit)) {
        throw new MalformedException("returned edits are not the ones that were fetched");
      }
      unproven.add(recordIn(edit));
    }
    fetchOrEnd(left);
  }

  private static AccessRecord recordIn(Edit edit) {
    try {
      AccessRecord record = AccessRecord.in(edit);
      if (record.id() != edit.author().nonce()) {
        throw new MalformedException("an access record has another's id");
      }
      return record;
    } catch (IllegalArgumentException _) {
      throw new MalformedException("an access record does not decode");
    }
  }

  private void fetchOrEnd(Set<Author> left) {
    if (!left.isEmpty()) {
      fetch(left);
    } else if (!hasEnded) {
      hasEnded = true;
      onEnded.accept(unproven);
    }
  }

  private void fetch(Set<Author> wanted) {
    laptop.send(new Reply.Fetch(laptop.id(), wanted.stream().map(it -> new Id(it, 0)).toList()));
  }

  private void endIfSilent() {
    long leftMillis = heardAtMillis + PATIENCE_MILLIS - context.clock().nowMillis();
    if (leftMillis > 0) {
      timeout.runWithin(leftMillis);
    } else if (!hasEnded) {
      laptop.decline(LaptopSubscriber.LIST_IS_OWED);
    }
  }
}
