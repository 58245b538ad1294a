package org.quillhouse.sync.laptop.connection;

import static org.quillhouse.sync.laptop.connection.NodeConnection.NEVER;

import java.util.List;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// One story on the standby connection, which is silent until that node *stands in* for the current
/// one. It then acknowledges keys and streams saved edits, and the story takes whichever node's
/// come first.
///
/// A key whose acknowledgement is late is *hedged*: offered here too. That costs one packet, since
/// the standby reads it only if it suspects the current node. If a whole timeout then passes, the
/// laptop *insists* that it stand in.
///
/// A reader insists too, if the standby has told her to expect an edit and neither node sends any.
final class StandbyWatch {
  private static final int REOPEN_MILLIS = 1_000;

  /// The standby keeps an offer that it has not read for a little longer than this.
  private static final int KEPT_MILLIS = 400;

  private final Clock clock;
  private final NodeConnection current;
  private final NodeConnection standby;
  private final NodeConnection.Stream stream;
  private final Failover failover;
  private final int number;

  /// Each of these two names a wait for the current node by when it began.
  private long hedgedSinceMillis = NEVER;

  private long insistedSinceMillis = NEVER;
  private long hedgedAtMillis = Long.MIN_VALUE / 2;
  private long suspectedAtMillis = Long.MIN_VALUE;
  private long expectedAtMillis = Long.MIN_VALUE;
  private long gapAtMillis = Long.MIN_VALUE;
  private long refusedAtMillis = NEVER;

  StandbyWatch(
      Clock clock, NodeConnection current, NodeConnection standby, NodeConnection.Stream stream) {
    this.clock = clock;
    this.current = current;
    this.standby = standby;
    this.stream = stream;
    failover = standby.failover();
    number = standby.addWatch(this::onReply);
    standby.send(new Request.Watch(number, stream.story(), current.node()));
  }

  /// Whether this watch can go on serving on `connection`. One that was refused is soon replaced.
  boolean isGoodFor(NodeConnection connection) {
    return standby == connection && clock.nowMillis() - REOPEN_MILLIS < refusedAtMillis;
  }

  void end() {
    standby.remove(number);
    standby.send(new Request.Close(number));
  }

  /// When the standby said that it suspects the current node, or `NEVER` if that has spoken since.
  long suspectedAtMillis() {
    return suspectedAtMillis >= current.heardAtMillis() ? suspectedAtMillis : NEVER;
  }

  /// Since when the story has needed more than a stand-in can give, or `NEVER`.
  long unservedSinceMillis() {
    if (gapAtMillis >= current.heardAtMillis()) {
      return gapAtMillis;
    }
    return stream.needsOwnNode()
        ? Math.min(stream.waitingSinceMillis(), clock.nowMillis())
        : refusedAtMillis;
  }

  void insist() {
    expectedAtMillis = Long.MIN_VALUE;
    standby.send(new Request.More(number));
  }

  /// Insists if the standby has had the story expect an edit in vain. One timeout is for the edit,
  /// and one for the ping that follows. Returns when to look again.
  long askForExpectedEdit() {
    long pingAt =
        failover.deadlines.overdueAtMillis(current, current.afterDownload(expectingSinceMillis()));
    long insistAt = failover.deadlines.insistAtMillis(current, pingAt);
    if (clock.nowMillis() < insistAt) {
      return insistAt;
    }
    insist();
    return NEVER;
  }

  /// From `lateAtMillis`, offers all unacknowledged keys, unless the last such offer is still to be
  /// answered. Returns when to look again.
  long hedge(long lateAtMillis) {
    long now = clock.nowMillis();
    long hedgeAt = Math.max(lateAtMillis, hedgedAtMillis + standby.offerGapMillis());
    if (now < hedgeAt) {
      return hedgeAt;
    }
    long insistAt = failover.deadlines.insistAtMillis(current, lateAtMillis);
    long since = stream.waitingSinceMillis();
    boolean isUnanswered = hedgedSinceMillis == since;
    boolean beginsToInsist = now >= insistAt && insistedSinceMillis != since;
    boolean hasNews = refusedAtMillis == NEVER && (!isUnanswered || beginsToInsist);
    List<Edit> edits = hasNews ? stream.unacknowledgedKeys() : List.of();
    if (!edits.isEmpty()) {
      if (!isUnanswered || now >= hedgedAtMillis + KEPT_MILLIS) {
        hedgedSinceMillis = since;
        hedgedAtMillis = now;
        standby.send(new Request.Offer(number, true, Batch.encode(edits)));
      }
      if (beginsToInsist || insistedSinceMillis == since) {
        insistedSinceMillis = since;
        insist();
      }
    }
    return now < insistAt ? insistAt : NEVER;
  }

  private long expectingSinceMillis() {
    return expectedAtMillis >= current.heardAtMillis() ? expectedAtMillis : NEVER;
  }

  private void onReply(Reply.OnSubscription reply) {
    long now = clock.nowMillis();
    switch (reply) {
      case Reply.Suspected _ -> {
        suspectedAtMillis = Math.min(now, suspectedAtMillis());
        expectedAtMillis = Math.min(now, expectingSinceMillis());
        failover.reviewNow();
      }
      case Reply.Edits edits -> {
        expectedAtMillis = Long.MIN_VALUE;
        failover.watches.onStreamed();
        if (!stream.applyFromStandby(edits.batch(), edits.tags())) {
          onGap(now);
        }
      }
      case Reply.Saved(_, var acks) -> {
        hedgedSinceMillis = NEVER;
        failover.watches.onSaved();
        failover.reviewNow();
        stream.onSavedByStandby(acks);
      }
      case Reply.Nearer _ -> onGap(now);
      case Reply.Elsewhere _ -> {}
      // Whatever is wrong, the current node says so too if it matters.
      default -> {
        refusedAtMillis = Math.min(refusedAtMillis, now);
        failover.reviewNow();
      }
    }
  }

  private void onGap(long now) {
    if (gapAtMillis < current.heardAtMillis()) {
      gapAtMillis = now;
      failover.reviewNow();
    }
  }
}
