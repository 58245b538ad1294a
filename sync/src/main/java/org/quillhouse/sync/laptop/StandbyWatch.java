package org.quillhouse.sync.laptop;

import java.util.List;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.laptop.connection.NodeConnection;
import org.quillhouse.sync.laptop.store.PersistentReplica;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Transactions;

/// One story on the standby connection: how many steps that node has saved, compared with how many
/// the laptop has been given by its current node.
///
/// Nothing that the standby says changes the replica or acknowledges an edit. An overdue edit that
/// is offered here only puts the standby ahead. The laptop then moves there, and is acknowledged on
/// an ordinary [Subscription], so R8 has no second case.
final class StandbyWatch {
  private static final int REOPEN_MILLIS = 1_000;

  /// @param dueAtMillis when the count came, plus the time to download what the laptop then lacked
  private record Count(long savedSteps, long dueAtMillis) {}

  private final Clock clock;
  private final NodeConnection connection;
  private final PersistentReplica stored;
  private final int number;

  /// The count that the laptop is timed against, until it has reached that.
  private Count awaited = new Count(0, 0);

  private Count latest = awaited;
  private long withheldSinceMillis = NodeConnection.NEVER;
  private long refusedAtMillis = NodeConnection.NEVER;

  StandbyWatch(Clock clock, NodeConnection connection, LocalStory localStory) {
    this.clock = clock;
    this.connection = connection;
    stored = localStory.stored();
    number = connection.addWatch(this::onReply);
    connection.send(new Request.Watch(number, localStory.story()));
  }

  /// Whether this watch can go on serving on `standby`. One that was refused is soon replaced.
  boolean isGoodFor(NodeConnection standby) {
    return connection == standby && clock.nowMillis() - REOPEN_MILLIS < refusedAtMillis;
  }

  void end() {
    connection.remove(number);
    connection.send(new Request.Close(number));
  }

  /// Since when the standby has had saved steps that the laptop lacks, or `NEVER`.
  long aheadSinceMillis() {
    long steps = savedStepsHere();
    if (awaited.savedSteps() <= steps) {
      awaited = latest;
    }
    return awaited.savedSteps() > steps ? awaited.dueAtMillis() : NodeConnection.NEVER;
  }

  /// Since when the standby has been withholding counts and has not been asked for one, or `NEVER`.
  long withheldSinceMillis() {
    return withheldSinceMillis;
  }

  void askForCount() {
    withheldSinceMillis = NodeConnection.NEVER;
    connection.send(new Request.More(number));
  }

  /// Offers the oldest unacknowledged edits: whole transactions, and no more than one offer.
  void offerOverdue() {
    var from = stored.unsavedEdits().firstUnacknowledged();
    from.keySet().removeIf(author -> !stored.mayOffer(author));
    List<Edit> edits = stored.replica().history().lackingOf(from, Subscription.BULK_WEIGHT);
    int end = 0;
    while (end < edits.size()
        && Transactions.isWhole(edits.subList(end, Transactions.endIndex(edits, end)))) {
      end = Transactions.endIndex(edits, end);
    }
    if (end > 0 && refusedAtMillis == NodeConnection.NEVER) {
      connection.send(new Request.Offer(number, true, Batch.encode(edits.subList(0, end))));
    }
  }

  private void onReply(Reply.OnSubscription reply) {
    long now = clock.nowMillis();
    if (reply instanceof Reply.Progress(_, long savedSteps, boolean withholding)) {
      withheldSinceMillis = withholding ? now : NodeConnection.NEVER;
      connection.failover().reviewAfterTimeout(withheldSinceMillis);
      long lacking = savedSteps - savedStepsHere();
      latest = new Count(savedSteps, now + lacking / Protocol.SLOWEST_BYTES_PER_MILLI);
      if (lacking > 0) {
        connection.failover().reviewAfterTimeout(aheadSinceMillis());
      }
    } else if (!(reply instanceof Reply.Elsewhere)) {
      // Whatever is wrong, the current node says so too if it matters.
      refusedAtMillis = Math.min(refusedAtMillis, now);
    }
  }

  private long savedStepsHere() {
    return stored.replica().history().steps() - stored.unsavedEdits().unacknowledgedSteps();
  }
}
