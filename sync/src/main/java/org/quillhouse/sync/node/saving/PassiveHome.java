package org.quillhouse.sync.node.saving;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.Meters;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.memory.Residency;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.Vote;

/// Lets a home where nobody has the story open be *passive*: it checks, logs and votes for the
/// edits that another home forwards, but subscribes to nobody. So it is sent no votes and no
/// stream, and learns what is saved from that home's [SavedNotices].
///
/// Being passive changes no answer, and nothing relies on a notice arriving. Whenever something is
/// out of the ordinary the home *wakes*: it opens its [Upstreams], and follows the other homes
/// until nothing is unsaved or held. A read, an open or a probe that finds unsaved steps wakes it
/// too, by using the story.
final class PassiveHome {
  /// Notices come each second, so steps that are unsaved for this long have a problem.
  private static final int OVERDUE_MILLIS = 2_000;

  /// How long a home goes on following after its own last use, if another home has taken over.
  private static final int HANDOVER_MILLIS = 2_000;

  private final LoadedStory story;
  private final StorySync sync;
  private final Upstreams upstreams;
  private final EditSenders senders;
  private final BooleanSupplier isHolding;
  private final StoryReplica replica;
  private final Clock clock;
  private final Meters meters;

  /// Until when this home answers for getting forwarded steps saved. The bound lets a story that
  /// cannot be saved leave memory.
  private long responsibleUntilMillis = Long.MIN_VALUE;

  /// @param isHolding whether any edit waits for others (R7)
  PassiveHome(
      LoadedStory story,
      StorySync sync,
      Upstreams upstreams,
      EditSenders senders,
      BooleanSupplier isHolding,
      NodeContext context) {
    this.story = story;
    this.sync = sync;
    this.upstreams = upstreams;
    this.senders = senders;
    this.isHolding = isHolding;
    this.replica = story.replica();
    this.clock = context.clock();
    this.meters = context.meters();
  }

  /// `sender` wants this node's vote or pledge. Unless the node can be passive, that uses the
  /// story.
  void onAsked(EditSender sender) {
    if (sender instanceof NodeSender node
        && node.isFromHome()
        && sync.isInSync()
        && replica.quarantined().isEmpty()) {
      responsibleUntilMillis = clock.nowMillis() + Residency.LINGER_MILLIS;
      story.residency().endUseWithin(HANDOVER_MILLIS);
    } else {
      story.residency().use();
    }
  }

  /// Saves the steps that `sender` has saved, if this replica has the very same ones.
  void onNotice(NodeSender sender, List<Vote> saved) {
    for (Vote vote : saved) {
      if (replica.has(vote)) {
        AuthorProgress progress = replica.get(vote.author());
        senders.withoutEchoTo(sender, () -> replica.save(progress, vote.count()));
      }
      if (!replica.hasSaved(vote)) {
        wake();
      }
    }
    story.settle();
  }

  /// A node that forwarded edits may have gone, without saying what became of them.
  void onSenderLeft() {
    if (hasWork()) {
      // Later, because this may be the middle of dropping the story.
      clock.schedule(0, this::wake);
    }
  }

  /// Whether forwarded steps are still unsaved or held.
  boolean hasWork() {
    return clock.nowMillis() < responsibleUntilMillis
        && (story.hasUnsaved() || isHolding.getAsBoolean());
  }

  /// Called each second.
  void sweep() {
    if (hasWork() && (isHolding.getAsBoolean() || isOverdue())) {
      wake();
    }
  }

  void wake() {
    if (!upstreams.isOpen()) {
      story.residency().useFor(HANDOVER_MILLIS);
    }
  }

  /// Counts every waking, also by a repair, a probe or a standby.
  void onFollowing() {
    if (clock.nowMillis() < responsibleUntilMillis) {
      meters.count(Meter.PASSIVE_HOME_WAKES_TOTAL);
    }
  }

  private boolean isOverdue() {
    long before = clock.nowMillis() - OVERDUE_MILLIS;
    return replica.unsettled().stream()
        .map(AuthorProgress::next)
        .anyMatch(next -> next.arrivedMillis() + next.graceMillis() < before);
  }
}
