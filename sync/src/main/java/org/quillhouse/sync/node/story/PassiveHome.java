package org.quillhouse.sync.node.story;

import java.util.List;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.Meters;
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

  private final HostedStory story;
  private final StoryReplica replica;
  private final Clock clock;
  private final Meters meters;

  /// Until when this home answers for getting forwarded steps saved. The bound lets a story that
  /// cannot be saved leave memory.
  private long responsibleUntilMillis = Long.MIN_VALUE;

  PassiveHome(HostedStory story, Clock clock, Meters meters) {
    this.story = story;
    this.replica = story.replica;
    this.clock = clock;
    this.meters = meters;
  }

  /// `sender` wants this node's vote or pledge. Unless the node can be passive, that uses the
  /// story.
  void onAsked(Subscriber sender) {
    if (sender.isFromHome() && story.voter.isInSync() && replica.quarantined().isEmpty()) {
      responsibleUntilMillis = clock.nowMillis() + HostedStory.LINGER_MILLIS;
      story.endUseWithin(HANDOVER_MILLIS);
    } else {
      story.use();
    }
  }

  /// Saves the steps that `sender` has saved, if this replica has the very same ones.
  void onNotice(Subscriber sender, List<Vote> saved) {
    for (Vote vote : saved) {
      if (replica.has(vote)) {
        AuthorProgress progress = replica.get(vote.author());
        story.audience.withoutEchoTo(sender, () -> replica.save(progress, vote.count()));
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
        && (story.hasUnsaved() || story.admission.isHolding());
  }

  /// Called each second.
  void sweep() {
    if (hasWork() && (story.admission.isHolding() || isOverdue())) {
      wake();
    }
  }

  void wake() {
    if (!story.upstreams.isOpen()) {
      meters.count(Meter.PASSIVE_HOME_WAKES_TOTAL);
      story.useFor(HANDOVER_MILLIS);
    }
  }

  private boolean isOverdue() {
    long before = clock.nowMillis() - OVERDUE_MILLIS;
    return replica.unsettled().stream()
        .map(AuthorProgress::next)
        .anyMatch(next -> next.arrivedMillis() + next.graceMillis() < before);
  }
}
