package org.quillhouse.sync.node.saving;

import java.util.List;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.copying.CopyRules;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.following.FollowedStory;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.memory.HeavyWriters;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.quorum.WriteQuorum;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.CheckedBatch;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.replica.UserShareLimits;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.ReplicationReply.Report;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.sync.quota.Quotas;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Takes one story's edits from offered to saved (R5). It builds the parts that do so, and is all
/// that other packages call.
///
/// ```text
/// EditSender ─> EditAdmission ─> StoryReplica (unsaved) ─> EditForwarder ─> the other homes
///                                     │                                          │ votes
///                                     v                                          v
///                                  StoryLog ─> Voter ─────── own vote ───> WriteQuorum ─> saved
///                                                                                │ a vote is late
///                                                                                v
///                                                                           PledgeRound
/// ```
///
/// A guest has no log, and counts votes only for its own laptops' edits. For the node's thread.
public final class StorySaver {
  /// The parts of a node that saving needs, and that all its stories share.
  public record Services(
      NodeContext context,
      GroupCommit commit,
      ThirdVoteWaits thirdVoteWaits,
      HeapBudget heapBudget,
      HeavyWriters heavyWriters,
      Quotas quotas,
      PartialUploads uploads) {}

  private static final int STAND_IN_PROBE_MILLIS = 200;

  private final EditSenders senders;
  private final Upstreams upstreams;
  private final LoadedStory story;
  private final StorySync sync;
  private final CopyRules copyRules;
  private final WriteQuorum writeQuorum;
  private final UserShareLimits spaceLimits;
  private final StoryReplica replica;
  private final Clock clock;
  private final Voter voter;
  private final UndecidedWrites undecidedWrites;
  private final LateEdits lateEdits;
  private final PledgeRound pledgeRound;
  private final Equivocations equivocations;
  private final PassiveHome passiveHome;
  private final SavedNotices savedNotices;
  private final EditForwarder forwarder;
  private final EditAdmission admission;
  private long probeAtMillis = Long.MIN_VALUE;

  public StorySaver(
      EditSenders senders, Upstreams upstreams, FollowedStory followed, Services services) {
    this.senders = senders;
    this.upstreams = upstreams;
    this.story = followed.story();
    this.sync = followed.sync();
    this.copyRules = followed.copyRules();
    this.writeQuorum = followed.writeQuorum();
    this.spaceLimits = followed.spaceLimits();
    NodeContext context = services.context();
    replica = story.replica();
    clock = context.clock();
    equivocations = new Equivocations(upstreams, senders, services.commit(), followed, context);
    passiveHome =
        new PassiveHome(story, followed.sync(), upstreams, senders, this::isHolding, context);
    savedNotices = new SavedNotices(story, upstreams, senders);
    forwarder = new EditForwarder(replica, upstreams, savedNotices, context);
    undecidedWrites = new UndecidedWrites(forwarder, followed, context);
    voter = new Voter(upstreams, senders, undecidedWrites, followed, clock);
    pledgeRound =
        new PledgeRound(
            upstreams,
            senders,
            undecidedWrites,
            voter,
            followed,
            context,
            services.thirdVoteWaits());
    lateEdits = new LateEdits(followed, context);
    var limits =
        new AdmissionLimits(
            story,
            spaceLimits,
            services.heapBudget(),
            services.heavyWriters(),
            services.quotas(),
            context.meters());
    admission =
        new EditAdmission(
            limits,
            equivocations,
            undecidedWrites,
            lateEdits,
            pledgeRound,
            passiveHome,
            forwarder,
            upstreams,
            senders,
            services.uploads(),
            clock,
            followed);
  }

  // What laptops and other nodes ask.

  public void offer(LaptopSender laptop, CheckedBatch batch) {
    admission.offer(laptop, batch, 0);
  }

  /// See [EditAdmission#offerAhead].
  public void offerAhead(LaptopSender laptop, CheckedBatch keys) {
    admission.offerAhead(laptop, keys);
  }

  /// @param batch one author's consecutive edits
  /// @param sendersChecksum of that author's steps up to the batch's end
  public void offer(NodeSender node, CheckedBatch batch, long sendersChecksum) {
    admission.offer(node, batch, sendersChecksum);
  }

  public UserShareLimits spaceLimits() {
    return spaceLimits;
  }

  /// Takes an edit that this node has made itself, and offers it to the homes.
  public void addOwn(Edit edit) {
    story.residency().use();
    replica.addUnsaved(edit, clock.nowMillis(), false);
    forwarder.forwardNow(List.of(edit));
    story.settle();
    if (Names.isAudit(story.id())) {
      // No read follows it, which would do the same.
      upstreams.setAwaited(true);
      hurry();
    }
  }

  /// @param batch the steps of the one vote, or no bytes
  public void onAskedToPledge(NodeSender node, List<Vote> votes, byte[] batch) {
    passiveHome.onAsked(node);
    List<Edit> steps =
        batch.length == 0 ? List.of() : Batch.decode(batch, Protocol.MAX_BATCH_WEIGHT);
    if (!steps.isEmpty() && story.shard().isBoundBy(node.caller())) {
      story.residency().use();
    }
    if (!steps.isEmpty() && copyRules.takesPledgesFrom(node.caller())) {
      lateEdits.noteArchiving();
      pledgeRound.adopt(votes.getFirst(), admission.wholeOf(node, steps));
    }
    pledgeRound.pledge(votes);
    voter.repeatPledges(node, votes);
    story.settle();
  }

  public void onAskedForFirmVotes(NodeSender node, List<Vote> votes) {
    passiveHome.onAsked(node);
    voter.voteFirmly(votes);
    story.settle();
  }

  public void onAskedToQuarantine(NodeSender node, Author author) {
    equivocations.onAskedToQuarantine(node, author);
  }

  public void onSavedNotice(NodeSender node, List<Vote> saved) {
    passiveHome.onNotice(node, saved);
  }

  /// A guest says that `user` has an editor's token.
  public void onEditor(String user) {
    spaceLimits.addEditor(user);
  }

  public void onSubscribed(NodeSender node) {
    voter.repeatVotes(node);
  }

  /// What the subscription held goes with it. Its sender still has that (R7).
  public void forget(EditSender sender) {
    admission.forget(sender);
    undecidedWrites.forget(sender);
  }

  /// Whether `sender` is in the middle of a large transaction.
  public boolean hasPartsFrom(EditSender sender) {
    return admission.hasPartsFrom(sender);
  }

  public void onFollowing() {
    passiveHome.onFollowing();
  }

  public void onNodeLeft() {
    passiveHome.onSenderLeft();
  }

  /// A read is waiting for all that is unsaved now, so a late third vote must not hold that up.
  public void hurry() {
    replica.unsettled().forEach(pledgeRound::markAwaited);
  }

  /// The same for a standby, whose laptops' own node may be losing what it forwards.
  public void standIn() {
    hurry();
    forwarder.relayWhatNoOtherHomeHas();
    long now = clock.nowMillis();
    if (writeQuorum.hasEarlyVotes() && now >= probeAtMillis) {
      // A passive home passes on the steps that it has only once it is asked about them.
      probeAtMillis = now + STAND_IN_PROBE_MILLIS;
      upstreams.probeAll();
    }
  }

  /// Tells the passive homes what is saved now, and not at the next sweep.
  public void tellSaved() {
    savedNotices.send();
  }

  public Report report(int subscriptionId, long probe) {
    lateEdits.noteArchiving();
    return voter.report(subscriptionId, probe);
  }

  public void reportToSelf(long probe) {
    lateEdits.noteArchiving();
    voter.reportToSelf(probe);
  }

  // What the homes say.

  public void onSecondVote(AuthorProgress progress, int from, int to) {
    pledgeRound.onSecondVote(progress, from, to);
    voter.resume();
  }

  public void onSecondFirmVote(AuthorProgress progress, int from, int to) {
    pledgeRound.onSecondFirmVote(progress, from, to);
  }

  public void onContradicted(int slot, Author author, int step) {
    equivocations.onContradicted(slot, author, step);
  }

  public void onQuarantinedBy(int slot, Author author, int count) {
    equivocations.onQuarantinedBy(slot, author, count);
  }

  /// A home has refused, for good, steps that this guest took before it knew the story well enough.
  /// They stay on their laptop. If another home took them, they will still come back as saved.
  public void withdraw(Author author, int number, String reason) {
    AuthorProgress progress = replica.find(author);
    if (progress != null
        && !replica.takeBack(progress, Math.max(number, progress.saved())).isEmpty()) {
      writeQuorum.forget(progress);
      senders.onTakenBack(author, reason);
      story.settle();
    }
  }

  /// No vote so far counts any more.
  public void forgetVotes() {
    writeQuorum.clear();
  }

  // What happens on this node.

  /// This node's disk now has these authors this far, and these pledges.
  public void onDurable(List<Vote> reached, List<Vote> pledged) {
    for (int i = 0; i < reached.size(); i++) {
      Vote vote = reached.get(i);
      AuthorProgress progress = replica.find(vote.author());
      if (progress != null) {
        progress.markDurable(vote.count());
      }
    }
    for (int i = 0; i < pledged.size(); i++) {
      replica.get(pledged.get(i).author()).markPledgeDurable(pledged.get(i).count());
    }
    voter.vote(reached);
    voter.pledge(pledged);
    if (writeQuorum.hasDecided() || sync.awaitsProof()) {
      story.settle();
    }
  }

  /// The replica has been given edits, saved or not, of which this is the last.
  public void onApplied(Edit last) {
    undecidedWrites.onApplied(last);
  }

  /// The replica has applied or saved more of `author`, which may free votes and held edits.
  public void onProgress(Author author) {
    undecidedWrites.onProgress(author);
    voter.resume();
    writeQuorum.onProgress(author);
    equivocations.onProgress(author);
    admission.wake(author);
  }

  public void saveWhatTheVotesAllow() {
    writeQuorum.takeRivalVotes().forEach(pledgeRound::onRivalVote);
    writeQuorum.settle();
  }

  public void onSaved(Author author) {
    savedNotices.onSaved(replica.get(author));
  }

  public void onSetAside(Author author) {
    copyRules.onSetAside(author);
    voter.resume();
    forgetVotes();
  }

  /// This home has come into sync, or must show again that it is.
  public void onSyncChanged() {
    voter.announceAll();
  }

  /// Whether any edit waits for others (R7).
  public boolean isHolding() {
    return admission.isHolding();
  }

  /// Whether steps that another home forwarded are still unsaved or held.
  public boolean hasForwardedWork() {
    return passiveHome.hasWork();
  }

  /// Does what is overdue, and says whether anything may still become so.
  public boolean tick() {
    if (!replica.hasUnsavedSince(clock.nowMillis() - PledgeRound.OVERDUE_MILLIS)) {
      return story.hasUnsaved();
    }
    boolean relaying = forwarder.relayOverdue();
    return pledgeRound.tick() || relaying;
  }

  /// Called each second.
  public void sweep() {
    savedNotices.send();
    passiveHome.sweep();
    undecidedWrites.sweep();
    voter.resume();
  }

  /// Whether this home will have to cancel a script's write, unless that is decided first (R22).
  public boolean hasOpenWrites() {
    return undecidedWrites.areAnyOpen();
  }

  public boolean hasOverdueWrites() {
    return undecidedWrites.areAnyOverdue();
  }

  public void cancelOverdueWrites() {
    undecidedWrites.cancelOverdue();
    story.settle();
  }

  /// The story has left memory.
  public void onDropped() {
    undecidedWrites.onDropped();
  }
}
