package org.quillhouse.sync.node.saving;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.CheckedBatch;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.text.edit.Edit;

/// Passes a story's unsaved edits on to its homes.
///
/// The node that a laptop is connected to sends its edits to every home at once, so normally each
/// home hears of an edit once. If that node dies halfway, whoever has the edit finds it still
/// unsaved a moment later, and relays it.
final class EditForwarder {

  /// A paste that has had to wait is relayed only so long after the homes have read its end.
  private static final int DRAIN_MILLIS = 2_000;

  private static final int STAND_IN_MILLIS = 30;

  private final StoryReplica replica;
  private final Upstreams upstreams;
  private final SavedNotices savedNotices;
  private final NodeContext context;
  private final List<Edit> outbox = new ArrayList<>();
  private final CoalescingTimer forwarding;
  private long relayedBeforeMillis = Long.MIN_VALUE;
  private long congestedUntilMillis = Long.MIN_VALUE;
  private long lastRoundMillis = Long.MIN_VALUE;

  EditForwarder(
      StoryReplica replica, Upstreams upstreams, SavedNotices savedNotices, NodeContext context) {
    this.replica = replica;
    this.upstreams = upstreams;
    this.savedNotices = savedNotices;
    this.context = context;
    this.forwarding = new CoalescingTimer(context.clock(), this::forwardRound);
  }

  /// Forwards `parts` at the end of this turn of the loop, with whatever else has come by then.
  void forwardSoon(List<Edit> parts) {
    outbox.addAll(parts);
    forwarding.runSoon();
  }

  /// Forwards a whole batch at once and as it came, unless that would pass earlier edits of its
  /// author. Nor does a key pass a probe, which would then find it unsaved and wake each home.
  void forward(CheckedBatch batch) {
    if ((!batch.isPage() && upstreams.isAboutToProbe())
        || (!outbox.isEmpty()
            && outbox.stream().anyMatch(it -> it.author().equals(batch.author())))) {
      forwardSoon(batch.edits());
    } else {
      savedNotices.beforeForwarding(batch.edits());
      upstreams.offer(batch);
    }
  }

  /// Sends keys to the other homes before this one has taken them, if they can judge for themselves
  /// that it may.
  void forwardAhead(CheckedBatch keys) {
    long now = context.clock().nowMillis();
    if (outbox.isEmpty() && upstreams.takeKeysAhead(now)) {
      savedNotices.beforeForwarding(keys.edits());
      upstreams.offerAhead(keys, now);
    }
  }

  void forwardNow(List<Edit> edits) {
    savedNotices.beforeForwarding(edits);
    upstreams.offer(edits);
  }

  /// Relays what has stayed unsaved for too long, once. Says whether more may need it.
  boolean relayOverdue() {
    return relayOlderThan(PledgeRound.OVERDUE_MILLIS);
  }

  /// The same, sooner, while this node stands in for one that may have reached no other home.
  void relayWhatNoOtherHomeHas() {
    long beforeMillis = context.clock().nowMillis() - STAND_IN_MILLIS - context.slackMillis();
    for (AuthorProgress progress : replica.unsettled()) {
      if (progress.ballot().withTwoVotes() <= progress.saved()
          && progress.next().arrivedMillis() < beforeMillis) {
        relayOlderThan(STAND_IN_MILLIS);
        return;
      }
    }
  }

  private boolean relayOlderThan(int millis) {
    long now = context.clock().nowMillis();
    if (now < congestedUntilMillis) {
      if (upstreams.areStillReading(lastRoundMillis)) {
        congestedUntilMillis = now + DRAIN_MILLIS;
      }
      return true;
    }
    long from = relayedBeforeMillis;
    long to = Math.max(from, now - millis - context.slackMillis());
    relayedBeforeMillis = to;
    ToLongFunction<AuthorProgress.Unsaved> since =
        entry -> entry.arrivedMillis() + entry.graceMillis();
    upstreams.relay(
        replica.unsaved(
            entry -> from <= since.applyAsLong(entry) && since.applyAsLong(entry) < to));
    return replica.unsettled().stream()
        .flatMap(progress -> progress.unsaved().stream())
        .anyMatch(entry -> since.applyAsLong(entry) >= to);
  }

  private void forwardRound() {
    List<Edit> round = EditLists.round(outbox);
    if (round.size() < outbox.size() && upstreams.areCongested()) {
      congestedUntilMillis = context.clock().nowMillis() + DRAIN_MILLIS;
      forwarding.runWithin(EditLists.ROUND_MILLIS);
      return;
    }
    // Some may have been saved or taken back while they waited.
    var unsaved = new ArrayList<>(round);
    unsaved.removeIf(edit -> !replica.awaitsSave(edit));
    forwardNow(unsaved);
    if (!EditLists.areOneMessage(round)) {
      lastRoundMillis = context.clock().nowMillis();
    }
    round.clear();
    if (!outbox.isEmpty()) {
      forwarding.runWithin(EditLists.ROUND_MILLIS);
    }
  }
}
