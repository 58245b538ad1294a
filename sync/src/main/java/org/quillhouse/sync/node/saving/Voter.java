package org.quillhouse.sync.node.saving;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.copying.CopyRules;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.following.FollowedStory;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.quorum.ReadQuorum;
import org.quillhouse.sync.node.quorum.WriteQuorum;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.protocol.ReplicationReply.Report;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.sync.protocol.VoteKind;

/// This home's voter for one story. It sends the votes and pledges that save edits (R5), and the
/// reports that reads wait for (R10). Until [StorySync] says that the home is in sync, it casts no
/// votes and its reports do not count.
final class Voter {
  private final Upstreams upstreams;
  private final EditSenders senders;
  private final UndecidedWrites undecidedWrites;
  private final Clock clock;
  private final LoadedStory story;
  private final StorySync sync;
  private final CopyRules copyRules;
  private final WriteQuorum writeQuorum;
  private final ReadQuorum readQuorum;
  private final Shard shard;

  /// Rises whenever the pledges that are waiting to be witnessed may no longer be true.
  private int generation;

  /// Whether the last report to all may have counted. One that says "still not" is not worth
  /// sending.
  private boolean wasInSync;

  /// Whether some vote or pledge has been [held back][UndecidedWrites#holdsBack].
  private boolean isOwing;

  Voter(
      Upstreams upstreams,
      EditSenders senders,
      UndecidedWrites undecidedWrites,
      FollowedStory followed,
      Clock clock) {
    this.undecidedWrites = undecidedWrites;
    this.clock = clock;
    this.upstreams = upstreams;
    this.senders = senders;
    this.story = followed.story();
    this.sync = followed.sync();
    this.copyRules = followed.copyRules();
    this.writeQuorum = followed.writeQuorum();
    this.readQuorum = followed.readQuorum();
    this.shard = story.shard();
    this.wasInSync = sync.isInSync();
  }

  /// Votes for how far this node's disk has these authors.
  void vote(List<Vote> reached) {
    if (sync.isInSync()) {
      announce(plainVotes(reached), false);
    }
  }

  /// Announces pledges that are on this node's disk, once that is witnessed (R18).
  void pledge(List<Vote> pledged) {
    if (!pledged.isEmpty()) {
      whenWitnessed(() -> announce(pledged, true));
    }
  }

  /// Whatever has held votes back may be over. It may be called while votes are being counted.
  void resume() {
    if (isOwing) {
      isOwing = false;
      clock.schedule(0, this::repeatToAll);
    }
  }

  private void repeatToAll() {
    if (!story.isDropped()) {
      vote(story.replica().openVotes());
      pledge(story.replica().openPledges());
      story.settle();
    }
  }

  /// A home that has just subscribed has missed the votes for what is still unsaved.
  void repeatVotes(NodeSender node) {
    if (sync.isInSync()) {
      tell(node, notHeldBack(plainVotes(story.replica().openVotes())), false);
      repeat(node, story.replica().openPledges());
    }
  }

  /// Answers for those of `asked` that need no write, since they are saved or pledged.
  void repeatPledges(NodeSender node, List<Vote> asked) {
    var saved = new ArrayList<Vote>();
    var pledges = new ArrayList<Vote>();
    for (Vote vote : asked) {
      AuthorProgress progress = sync.isInSync() ? story.replica().find(vote.author()) : null;
      if (progress != null && progress.saved() >= vote.count()) {
        saved.add(progress.voteAt(progress.saved()));
      } else if (progress != null && progress.pledgedOnDisk() >= vote.count()) {
        pledges.add(progress.voteAt(vote.count()));
      }
    }
    tell(node, saved, true);
    repeat(node, pledges);
  }

  /// Binds this home to those of `asked` that it has, and votes for them again (R22).
  void voteFirmly(List<Vote> asked) {
    List<Vote> own =
        asked.stream()
            .filter(it -> story.replica().has(it) && !story.replica().hasSaved(it))
            .filter(it -> story.replica().get(it.author()).isBoundary(it.count()))
            .toList();
    own.forEach(undecidedWrites::makeFirm);
    vote(own.stream().filter(story.replica()::hasOnDisk).toList());
  }

  Report report(int subscriptionId, long probe) {
    return new Report(
        subscriptionId,
        probe,
        shard.fingerprint(),
        copyRules.claim(),
        sync.isInSync(),
        senders.laptops().size(),
        story.replica().saved().version(),
        story.replica().openVotes(),
        copyRules.passesOnPledges() ? story.replica().openPledges() : List.of(),
        copyRules.quarantinesToPassOn());
  }

  /// This node may be one of the two homes that it must hear.
  void reportToSelf(long probe) {
    if (sync.isInSync() && !readQuorum.isEmpty()) {
      readQuorum.hear(shard.slot(), report(0, probe));
      readQuorum.check();
    }
  }

  /// The home has come into sync, or must show again that it is.
  void announceAll() {
    generation++;
    vote(story.replica().openVotes());
    pledge(story.replica().openPledges());
    if (sync.isInSync() || wasInSync) {
      reportToAll();
    }
    wasInSync = sync.isInSync();
    story.settle();
  }

  private void reportToAll() {
    senders.nodes().forEach(NodeSender::report);
    if (!readQuorum.isEmpty()) {
      upstreams.probeAll();
    }
  }

  /// While no witness answers, nodes ask again and again, so those answers are not kept.
  private void repeat(NodeSender node, List<Vote> pledges) {
    if (!pledges.isEmpty() && !shard.lacksWitnesses()) {
      whenWitnessed(() -> tell(node, notHeldBack(pledges), true));
    }
  }

  private void whenWitnessed(Runnable announcement) {
    if (!sync.isInSync()) {
      return;
    }
    if (shard.isWitnessed()) {
      announcement.run();
      return;
    }
    int was = generation;
    shard.whenWitnessed(() -> {
      if (generation == was && !story.isDropped()) {
        announcement.run();
        story.settle();
      }
    });
  }

  private List<Vote> plainVotes(List<Vote> reached) {
    for (int i = 0; i < reached.size(); i++) {
      if (!isPlain(reached.get(i))) {
        return reached.stream().filter(this::isPlain).toList();
      }
    }
    return reached;
  }

  /// A pledge may have taken the place of other content, and so must not pass for a first vote.
  private boolean isPlain(Vote vote) {
    return vote.count() > story.replica().get(vote.author()).pledged();
  }

  private List<Vote> notHeldBack(List<Vote> votes) {
    for (int i = 0; i < votes.size(); i++) {
      if (undecidedWrites.holdsBack(votes.get(i).author())) {
        isOwing = true;
        // The vote that ends this must not be deferred.
        upstreams.setAwaited(true);
        return votes.stream().filter(it -> !undecidedWrites.holdsBack(it.author())).toList();
      }
    }
    return votes;
  }

  private void announce(List<Vote> due, boolean pledged) {
    checkState(sync.isInSync() && story.isHome(), "only a home that is in sync votes");
    List<Vote> votes = notHeldBack(due);
    if (!votes.isEmpty()) {
      byKind(votes, pledged, this::announce);
    }
  }

  private void announce(List<Vote> votes, VoteKind kind) {
    List<? extends NodeSender> nodes = senders.nodes();
    for (int i = 0; i < nodes.size(); i++) {
      tell(nodes.get(i), votes, kind);
    }
    writeQuorum.setProvisional(shard.slot(), shard.votesProvisionally());
    writeQuorum.vote(shard.slot(), votes, kind);
  }

  private void byKind(List<Vote> votes, boolean pledged, BiConsumer<List<Vote>, VoteKind> send) {
    List<Vote> tentative = pledged ? List.of() : undecidedWrites.tentativeAmong(votes);
    if (tentative.isEmpty()) {
      send.accept(votes, pledged ? VoteKind.PLEDGE : VoteKind.PLAIN);
    } else {
      send.accept(votes.stream().filter(it -> !tentative.contains(it)).toList(), VoteKind.PLAIN);
      send.accept(tentative, VoteKind.TENTATIVE);
    }
    List<Vote> cancellations = pledged ? List.of() : undecidedWrites.cancellationsAmong(votes);
    if (!cancellations.isEmpty()) {
      whenWitnessed(() -> send.accept(cancellations, VoteKind.WITNESSED));
    }
  }

  private void tell(NodeSender node, List<Vote> votes, boolean pledged) {
    byKind(votes, pledged, (some, kind) -> tell(node, some, kind));
  }

  private void tell(NodeSender node, List<Vote> votes, VoteKind kind) {
    node.tellVotes(shard.fingerprint(), votes, kind, shard.votesProvisionally());
  }
}
