package org.quillhouse.sync.node.saving;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.copying.CopyRules;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.Meters;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.following.FollowedStory;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.quorum.Objections;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.MeasuredParts;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Handles *equivocation* in one story: an author giving one id two contents, which only a cloned
/// or hostile laptop does (R5).
///
/// The node keeps the content that it has until another home has pledged or saved a different one,
/// or has objected to it. It also *quarantines* the author, and from then on takes only that
/// author's pledged or saved steps.
///
/// One objection is enough because no home objects to steps that three votes have saved. A home
/// that voted has them, and one that stands in for it is not in sync until it has them too: see
/// [CopyRules].
final class Equivocations {
  /// Objections that come within this are acted on together. Acting reopens every subscription to
  /// the story, so one at a time would cost the square of their number.
  private static final int GATHER_MILLIS = 10;

  private final Upstreams upstreams;
  private final EditSenders senders;
  private final GroupCommit commit;
  private final LoadedStory story;
  private final StorySync sync;
  private final CopyRules copyRules;
  private final Objections objections;
  private final StoryReplica replica;
  private final Meters meters;
  private final Set<Author> newlyContradicted = new LinkedHashSet<>();
  private final CoalescingTimer resolving;

  Equivocations(
      Upstreams upstreams,
      EditSenders senders,
      GroupCommit commit,
      FollowedStory followed,
      NodeContext context) {
    this.upstreams = upstreams;
    this.senders = senders;
    this.commit = commit;
    this.story = followed.story();
    this.sync = followed.sync();
    this.copyRules = followed.copyRules();
    this.objections = followed.objections();
    this.replica = story.replica();
    this.meters = context.meters();
    this.resolving = new CoalescingTimer(context.clock(), this::resolve);
  }

  /// Tells the sender if a step has other content here or is quarantined, and says whether one has.
  boolean objectTo(EditSender sender, MeasuredParts parts) {
    Edit first = parts.edits().getFirst();
    if (sender instanceof NodeSender node && node.isAfterFork(first)) {
      // It cannot be taken, so it must not use up the room for held edits.
      return true;
    }
    int disputed = firstUnacceptable(parts);
    if (disputed >= 0) {
      story.residency().use();
      switch (sender) {
        case LaptopSender laptop -> objectToLaptop(laptop, first, disputed);
        case NodeSender node -> objectToNode(node, parts.edits(), disputed);
      }
    }
    return disputed >= 0;
  }

  /// The first step that has other content here or is quarantined, or -1.
  private int firstUnacceptable(MeasuredParts parts) {
    Edit first = parts.edits().getFirst();
    int different = replica.firstDifference(parts);
    if (different >= 0 || !copyRules.refuses(first.author())) {
      return different;
    }
    int firstNew = Math.max(first.number(), replica.count(first.author()));
    return firstNew < parts.edits().getLast().end() ? firstNew : -1;
  }

  /// Answers an offer whose step `number` has other content here, or is quarantined.
  ///
  /// @param parts the transaction that has that step, or its first part
  private void objectToNode(NodeSender node, List<Edit> parts, int number) {
    Author author = parts.getFirst().author();
    if (sync.isCopying() && !copyRules.isTrusted(node.caller())) {
      // Only a source may make it drop steps, since it may have caught up with its sources already.
      return;
    }
    if (node.isFromStorer()) {
      copyRules.onFork(author, number);
    } else if (number < replica.count(author)) {
      node.onForked(author, number);
    }
    var objection = new ReplicationReply.Differs(node.id(), author, number);
    if (!sync.isInSync()) {
      copyRules.noteRefusedStep(node, parts, number);
    } else if (story.hasDisputesOnDisk()) {
      story.shard().whenWitnessed(() -> node.send(objection));
    } else {
      // The other home will drop its steps, so no restart or snapshot may let this one vote for
      // them after all.
      commit.after(() -> story.shard().whenWitnessed(() -> node.send(objection)));
    }
  }

  void onAskedToQuarantine(NodeSender node, Author author) {
    // A home that is copying may have yet to take steps that its slot has voted for.
    if (story.isHome() && !sync.isCopying()) {
      story.residency().use();
      replica.quarantine(author);
      ifQuarantineIsFinal(
          author, count -> node.send(new ReplicationReply.Quarantined(node.id(), author, count)));
    }
  }

  void onQuarantinedBy(int slot, Author author, int count) {
    objections.onQuarantinedBy(slot, author, count);
    if (isQuarantinedEverywhere(author, count)) {
      // A laptop that was told to try again would otherwise hear this up to a second later.
      senders.laptops().stream()
          .filter(laptop -> laptop.caller().equals(author.user()))
          .filter(laptop -> laptop.verified().count(author) == count)
          .forEach(laptop -> laptop.send(new Reply.Forked(laptop.id(), author.nonce(), count)));
    }
  }

  /// The home in `slot` will not take what this node offered it for a step of `author`.
  void onContradicted(int slot, Author author, int step) {
    int saved = replica.saved().count(author);
    if (step < saved) {
      offerAgain(author);
      return;
    }
    if (step >= replica.count(author) || (story.shard().isRestored() && copyRules.isTooEarly())) {
      // An old disk learns of a true dispute again, from what its two sources offer and report.
      return;
    }
    int number = replica.get(author).roundDown(step);
    copyRules.onFork(author, number);
    objections.onContradicted(slot, author, number, saved);
    newlyContradicted.add(author);
    resolving.runWithin(GATHER_MILLIS);
    story.settle();
  }

  /// Drops the steps that a home still objects to, unless they are pledged.
  private void resolve() {
    if (story.isDropped()) {
      return;
    }
    for (Author author : newlyContradicted) {
      AuthorProgress progress = replica.get(author);
      objections
          .firstContradicted(author, progress.saved())
          .ifPresent(from -> replica.setAside(author, Math.max(from, progress.bound())));
    }
    newlyContradicted.clear();
    story.settle();
  }

  /// The replica has applied or saved more of `author`.
  void onProgress(Author author) {
    if (objections.isContradictedBefore(author, Integer.MAX_VALUE)) {
      offerAgain(author);
    }
  }

  /// Objections to steps that have since been saved no longer count, so the homes are asked afresh.
  private void offerAgain(Author author) {
    AuthorProgress progress = replica.find(author);
    if (progress != null && progress.saved() < progress.applied()) {
      upstreams.relay(
          List.of(progress.next().edit().slice(progress.saved(), progress.saved() + 1)));
    }
  }

  /// A laptop that hears Forked makes its edit again under other ids. So it hears that only once
  /// the edit can never be saved under these, or its words might be in the story twice.
  private void objectToLaptop(LaptopSender laptop, Edit first, int number) {
    Author author = first.author();
    if (!PutField.decidesWrite(first)) {
      meters.count(Meter.DISPUTES_TOTAL);
    }
    String step = "step " + number + " of " + author;
    if (!laptop.verified().followsUnverified(first)
        && (number < replica.saved().count(author) || isQuarantinedEverywhere(author, number))) {
      laptop.send(new Reply.Forked(laptop.id(), author.nonce(), number));
      laptop.refuse(false, step + " has other content");
      return;
    }
    if (replica.quarantined().contains(author)) {
      upstreams.askToQuarantine(author);
      int slot = story.shard().slot();
      ifQuarantineIsFinal(author, count -> objections.onQuarantinedBy(slot, author, count));
    }
    laptop.refuse(true, step + " is in dispute");
  }

  /// Whether no home has the step `number`, or will ever vote for it. Two would not do: the third
  /// may have pledged it.
  private boolean isQuarantinedEverywhere(Author author, int number) {
    var counts = new HashMap<>(objections.quarantinesOf(author));
    if (!hasFinalQuarantine(author)) {
      counts.remove(story.shard().slot());
    } else if (story.shard().isWitnessed()) {
      counts.put(story.shard().slot(), replica.count(author));
    }
    return replica.saved().count(author) == number
        && Collections.frequency(counts.values(), number) == Placement.HOMES;
  }

  /// Gives `then` the steps that this home has kept, once no snapshot can bring more back (R18).
  private void ifQuarantineIsFinal(Author author, IntConsumer then) {
    if (hasFinalQuarantine(author)) {
      int count = replica.count(author);
      story.shard().whenWitnessed(() -> then.accept(count));
    }
  }

  /// A newcomer's is not final until it is complete. After a restart it would copy again, and might
  /// take over a pledge of the home that it replaces.
  private boolean hasFinalQuarantine(Author author) {
    return sync.isInSync()
        && !story.shard().votesProvisionally()
        && replica.quarantined().contains(author)
        && story.hasDisputesOnDisk()
        && hasNothingUnsaved(author);
  }

  private boolean hasNothingUnsaved(Author author) {
    return replica.count(author) == replica.saved().count(author);
  }
}
