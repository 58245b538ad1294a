package org.quillhouse.sync.node.story;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.protocol.ReplicationReply.Report;
import org.quillhouse.sync.protocol.Vote;

/// This home's voter for one story. It sends the votes and pledges that save edits (R5), and the
/// reports that reads wait for (R10). It also decides whether the node is in sync for the story
/// (R11). Until it is, it casts no votes and its reports do not count.
final class Voter {
  private final HostedStory story;
  private final Shard shard;

  /// True when the shard is `ReplicaState.IN_SYNC`, or this one story has met the same conditions
  /// ahead of it.
  private boolean inSync;

  Voter(HostedStory story) {
    this.story = story;
    this.shard = story.shard;
    this.inSync = shard.isInSync();
  }

  boolean isInSync() {
    return inSync;
  }

  /// Starts voting if the shard, or this story alone, has now caught up.
  void checkInSync() {
    if (inSync || !story.isHome() || !shard.isSettled()) {
      return;
    }
    // An unclean newcomer casts no vote until it is complete. So if it is replaced before that, its
    // successor needs none of its pledges, of which some may be stale.
    if (shard.isInSync()
        || (!shard.isUncleanNewcomer()
            && shard.isEnoughToBeInSync(story.upstreams.copiedFrom())
            && shard.prepareToVote(story.upstreams.copiedFrom()))) {
      inSync = true;
      story.onCaughtUp();
      announceAll();
    }
  }

  /// Whatever was true before the placement or the node's state in the shard changed must be shown
  /// again.
  void resetInSync() {
    inSync = shard.isInSync();
    announceAll();
  }

  /// Votes for how far this node's disk has these authors.
  void vote(List<Vote> reached) {
    if (inSync) {
      announce(plainVotes(reached), false);
    }
  }

  /// Announces pledges that are on this node's disk.
  void pledge(List<Vote> pledged) {
    if (inSync) {
      announce(pledged, true);
    }
  }

  /// A home that has just subscribed has missed the votes for what is still unsaved.
  void repeatVotes(Subscriber subscriber) {
    if (inSync) {
      tell(subscriber, plainVotes(story.replica.openVotes()), false);
      tell(subscriber, story.replica.openPledges(), true);
    }
  }

  /// Answers at once for those of `asked` that need no write, since they are saved or pledged.
  void repeatPledges(Subscriber subscriber, List<Vote> asked) {
    var pledges = new ArrayList<Vote>();
    for (Vote vote : asked) {
      AuthorProgress progress = story.replica.find(vote.author());
      int count = progress == null ? 0 : Math.max(progress.saved(), progress.pledgedOnDisk());
      if (inSync && progress != null && count >= vote.count()) {
        pledges.add(progress.voteAt(Math.max(progress.saved(), vote.count())));
      }
    }
    tell(subscriber, pledges, true);
  }

  Report report(int subscriptionId, long probe) {
    return new Report(
        subscriptionId,
        probe,
        shard.fingerprint(),
        story.equivocations.claim(),
        inSync,
        story.audience.laptops().size(),
        story.replica.saved().version(),
        story.replica.openVotes(),
        story.equivocations.passesOnPledges() ? story.replica.openPledges() : List.of(),
        story.equivocations.quarantinesToPassOn());
  }

  /// This node may be one of the two homes that it must hear.
  void reportToSelf(long probe) {
    if (inSync && !story.readQuorum.isEmpty()) {
      story.readQuorum.hear(shard.slot(), report(0, probe));
      story.readQuorum.check();
    }
  }

  private void announceAll() {
    vote(story.replica.openVotes());
    pledge(story.replica.openPledges());
    reportToAll();
    story.settle();
  }

  private void reportToAll() {
    story.audience.nodes().forEach(Subscriber::report);
    if (!story.readQuorum.isEmpty()) {
      story.upstreams.probeAll();
    }
  }

  private List<Vote> plainVotes(List<Vote> reached) {
    var votes = new ArrayList<>(reached);
    // A pledge may have taken the place of other content, and so must not pass for a first vote.
    votes.removeIf(vote -> vote.count() <= story.replica.get(vote.author()).pledged());
    return votes;
  }

  private void announce(List<Vote> votes, boolean pledged) {
    checkState(inSync && story.isHome(), "only a home that is in sync votes");
    if (!votes.isEmpty()) {
      story.audience.nodes().forEach(subscriber -> tell(subscriber, votes, pledged));
      story.writeQuorum.setProvisional(shard.slot(), shard.votesProvisionally());
      votes.forEach(vote -> story.writeQuorum.vote(shard.slot(), vote, pledged));
    }
  }

  private void tell(Subscriber subscriber, List<Vote> votes, boolean pledged) {
    List<Vote> wanted = subscriber.isFromHome() ? votes : subscriber.takeAwaited(votes, pledged);
    if (!wanted.isEmpty()) {
      subscriber.tellVotes(shard.fingerprint(), wanted, pledged, shard.votesProvisionally());
    }
  }
}
