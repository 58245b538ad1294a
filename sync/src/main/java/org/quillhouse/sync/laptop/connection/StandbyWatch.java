package org.quillhouse.sync.laptop.connection;

import java.util.List;
import java.util.function.LongSupplier;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// One story on the standby connection: how many steps that node has saved, compared with how many
/// the laptop has been given by its current node.
///
/// Nothing that the standby says changes the replica or acknowledges an edit. An overdue edit that
/// is offered here only puts the standby ahead. The laptop then moves there, and is acknowledged on
/// an ordinary subscription, so R8 has no second case.
public final class StandbyWatch {
  private static final int REOPEN_MILLIS = 1_000;

  /// @param dueAtMillis when the count came, plus the time to download what the laptop then lacked
  private record Count(long savedSteps, long dueAtMillis) {}

  private final Clock clock;
  private final NodeConnection connection;
  private final LongSupplier savedStepsHere;
  private final int number;

  /// The count that the laptop is timed against, until it has reached that.
  private Count awaited = new Count(0, 0);

  private Count latest = awaited;
  private long withheldSinceMillis = NodeConnection.NEVER;
  private long refusedAtMillis = NodeConnection.NEVER;

  public StandbyWatch(
      Clock clock, NodeConnection connection, String story, LongSupplier savedStepsHere) {
    this.clock = clock;
    this.connection = connection;
    this.savedStepsHere = savedStepsHere;
    number = connection.addWatch(this::onReply);
    connection.send(new Request.Watch(number, story));
  }

  /// Whether this watch can go on serving on `standby`. One that was refused is soon replaced.
  public boolean isGoodFor(NodeConnection standby) {
    return connection == standby && clock.nowMillis() - REOPEN_MILLIS < refusedAtMillis;
  }

  public void end() {
    connection.remove(number);
    connection.send(new Request.Close(number));
  }

  /// Since when the standby has had saved steps that the laptop lacks, or `NEVER`.
  public long aheadSinceMillis() {
    long steps = savedStepsHere.getAsLong();
    if (awaited.savedSteps() <= steps) {
      awaited = latest;
    }
    return awaited.savedSteps() > steps ? awaited.dueAtMillis() : NodeConnection.NEVER;
  }

  /// Since when the standby has been withholding counts and has not been asked for one, or `NEVER`.
  public long withheldSinceMillis() {
    return withheldSinceMillis;
  }

  public void askForCount() {
    withheldSinceMillis = NodeConnection.NEVER;
    connection.send(new Request.More(number));
  }

  /// Offers whole transactions that the current node has not acknowledged in time.
  public void offerOverdue(List<Edit> edits) {
    if (!edits.isEmpty() && refusedAtMillis == NodeConnection.NEVER) {
      connection.send(new Request.Offer(number, true, Batch.encode(edits)));
    }
  }

  private void onReply(Reply.OnSubscription reply) {
    long now = clock.nowMillis();
    if (reply instanceof Reply.Progress(_, long savedSteps, boolean withholding)) {
      withheldSinceMillis = withholding ? now : NodeConnection.NEVER;
      connection.failover().reviewAfterTimeout(withheldSinceMillis);
      long lacking = savedSteps - savedStepsHere.getAsLong();
      latest = new Count(savedSteps, now + lacking / Protocol.SLOWEST_BYTES_PER_MILLI);
      if (lacking > 0) {
        connection.failover().reviewAfterTimeout(aheadSinceMillis());
      }
    } else if (!(reply instanceof Reply.Elsewhere)) {
      // Whatever is wrong, the current node says so too if it matters.
      refusedAtMillis = Math.min(refusedAtMillis, now);
    }
  }
}
