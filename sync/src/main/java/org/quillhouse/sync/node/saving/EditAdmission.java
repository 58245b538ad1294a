package org.quillhouse.sync.node.saving;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.copying.CopyRules;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.following.FollowedStory;
import org.quillhouse.sync.node.following.Upstreams;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.CheckedBatch;
import org.quillhouse.sync.node.replica.MeasuredParts;
import org.quillhouse.sync.node.replica.SenderChecksums;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.replica.UserShareLimits;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.HoldBack;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Transactions;
import org.quillhouse.text.history.PartialTransaction;

/// Admits a story's offered edits, a whole transaction at a time: applies each, holds it (R7) or
/// refuses it, and passes it on. One that comes in several offers is gathered in [PartialUploads]
/// first.
final class EditAdmission {
  /// A laptop's offer cuts one transaction, at its end. Each upload costs far more than its edit.
  private static final int MAX_UPLOADS_AN_OFFER = 16;

  private final AdmissionLimits limits;
  private final Equivocations equivocations;
  private final UndecidedWrites undecidedWrites;
  private final LateEdits lateEdits;
  private final PledgeRound pledgeRound;
  private final PassiveHome passiveHome;
  private final EditForwarder forwarder;
  private final Upstreams upstreams;
  private final EditSenders senders;
  private final PartialUploads uploads;
  private final Clock clock;
  private final LoadedStory story;
  private final StorySync sync;
  private final CopyRules copyRules;
  private final UserShareLimits spaceLimits;
  private final StoryReplica replica;
  private Set<EditSender> holding = Collections.emptySet();

  EditAdmission(
      AdmissionLimits limits,
      Equivocations equivocations,
      UndecidedWrites undecidedWrites,
      LateEdits lateEdits,
      PledgeRound pledgeRound,
      PassiveHome passiveHome,
      EditForwarder forwarder,
      Upstreams upstreams,
      EditSenders senders,
      PartialUploads uploads,
      Clock clock,
      FollowedStory followed) {
    this.limits = limits;
    this.equivocations = equivocations;
    this.undecidedWrites = undecidedWrites;
    this.lateEdits = lateEdits;
    this.pledgeRound = pledgeRound;
    this.passiveHome = passiveHome;
    this.forwarder = forwarder;
    this.upstreams = upstreams;
    this.senders = senders;
    this.uploads = uploads;
    this.clock = clock;
    this.story = followed.story();
    this.sync = followed.sync();
    this.copyRules = followed.copyRules();
    this.spaceLimits = followed.spaceLimits();
    this.replica = story.replica();
  }

  /// Takes a batch in one go if nothing at all stands in its way. Otherwise its transactions are
  /// admitted one by one, so that only those rules ever hold, dispute or refuse an edit.
  ///
  /// @param sendersChecksum a node's, of the author's steps up to the batch's end. It means nothing
  ///   for a laptop.
  void offer(EditSender sender, CheckedBatch batch, long sendersChecksum) {
    if (!hears(sender, batch.edits())) {
      return;
    }
    if (!lateEdits.onOffered(batch.edits())
        && batch.isWhole()
        && isPlain(sender, batch, sendersChecksum)) {
      take(sender, batch);
    } else if (sender.isLaptop()) {
      admitAll(sender, batch.edits(), new SenderChecksums());
    } else if (batch.isWhole() && isRepeat(sender, batch, sendersChecksum)) {
      onRepeatedByNode(sender, batch.author());
    } else {
      admitAll(sender, batch.edits(), replica.checksumsLeadingTo(sendersChecksum, batch.edits()));
    }
    story.settle();
  }

  /// Forwards a laptop's keys if nothing stands in their way but the news that they wait for (R9).
  /// They are offered again once it has come.
  void offerAhead(LaptopSender laptop, CheckedBatch keys) {
    if (keys.isWhole()
        && sync.isInSync()
        && replica.quarantined().isEmpty()
        && replica.count(keys.author()) > 0
        && !limits.isFullFor(laptop)
        && !limits.lacksMemoryFor(laptop, keys.edits())
        && isPlain(laptop, keys, 0)) {
      forwarder.forwardAhead(keys);
      // The other homes can save them though the laptop hangs up before this one takes them.
      if (keys.wasSentAhead()) {
        laptop.chargeWritten(keys.parts().weight());
      }
    }
  }

  private boolean isPlain(EditSender sender, CheckedBatch batch, long sendersChecksum) {
    Edit first = batch.edits().getFirst();
    boolean followsSameSteps =
        switch (sender) {
          case LaptopSender laptop ->
              laptop.tryKeepAuthor(batch.author()) && !laptop.verified().followsUnverified(first);
          case NodeSender node ->
              replica.checksumWith(batch) == sendersChecksum
                  && !node.isAfterFork(batch.edits().getLast());
        };
    return followsSameSteps
        && !copyRules.refuses(batch.author())
        && !PutField.isStep(first)
        && uploads.continuedBy(sender, first) == null
        && limits.hasRoomFor(sender, batch.parts())
        && replica.isReadyFor(batch);
  }

  /// Whether a node's batch ends among the unsaved steps here, and has the same content.
  private boolean isRepeat(EditSender sender, CheckedBatch batch, long sendersChecksum) {
    return replica.awaitsSave(batch.edits().getLast())
        && replica.has(new Vote(batch.author(), batch.end(), sendersChecksum))
        && uploads.continuedBy(sender, batch.edits().getFirst()) == null;
  }

  /// A guest counts the votes on its own offers, but misses any that were cast before.
  private void onRepeatedByNode(EditSender node, Author author) {
    if (!node.isFromStorer()) {
      pledgeRound.markAwaited(replica.get(author));
    }
  }

  private void take(EditSender sender, CheckedBatch batch) {
    long now = clock.nowMillis();
    boolean wentAhead = upstreams.wentAhead(batch, now);
    AuthorProgress progress =
        replica.addUnsaved(batch, wentAhead ? batch.sentAheadMillis() : now, sender.isLaptop());
    onNewSteps(sender, batch.wasSentAhead() ? 0 : batch.parts().weight());
    if (sender instanceof LaptopSender laptop) {
      introduceIfEditor(laptop, batch.author());
      laptop.verified().onCompared(batch.edits().getLast());
      if (!wentAhead) {
        forwarder.forward(batch);
      }
      pledgeRound.markAwaited(progress);
    }
  }

  private void introduceIfEditor(LaptopSender laptop, Author author) {
    if (laptop.hasEditorsShare(author) && spaceLimits.addEditor(author.user())) {
      upstreams.introduceEditor(author.user());
    }
  }

  private void onNewSteps(EditSender sender, long weight) {
    if (sender instanceof LaptopSender laptop) {
      laptop.chargeWritten(weight);
    }
    if (!(sender instanceof NodeSender peer && peer.mayOfferOldEdits())) {
      story.onNewEdit();
    }
  }

  /// Says whether the story takes an offer from `sender` now, and if not refuses it.
  private boolean hears(EditSender sender, List<Edit> edits) {
    passiveHome.onAsked(sender);
    if (limits.isFullFor(sender)) {
      sender.refuse(true, "too many edits are waiting to be saved");
    } else if (sync.isCopying() && (sender.isLaptop() || !copyRules.isTrusted(sender.caller()))) {
      sender.refuse(true, "this home is still copying the story");
      if (sender.isLaptop() && upstreams.healthyHomes() >= 2) {
        // The other two homes can save it, so any other node will do better.
        sender.send(new Reply.Elsewhere(sender.id()));
      }
    } else if (limits.lacksMemoryFor(sender, edits)) {
      sender.refuse(true, "this node is short of memory");
    } else if (limits.isDiskBehindFor(edits)) {
      sender.refuse(true, "this node's disk is behind");
    } else {
      return true;
    }
    return false;
  }

  /// The replica has applied or saved more of `author`.
  void wake(Author author) {
    if (holding.isEmpty()) {
      return;
    }
    for (EditSender sender : List.copyOf(holding)) {
      List<Edit> woken =
          sender.held().wake(author, replica.count(author), replica.saved().count(author));
      admitAll(
          sender,
          woken,
          sender instanceof NodeSender node ? node.heldChecksums() : new SenderChecksums());
      if (sender.held().isEmpty()) {
        holding.remove(sender);
      }
    }
  }

  boolean isHolding() {
    return !holding.isEmpty();
  }

  void forget(EditSender sender) {
    holding.remove(sender);
    uploads.forget(sender);
  }

  boolean hasPartsFrom(EditSender sender) {
    return uploads.hasAnyFrom(sender);
  }

  /// The transactions that a node's consecutive `edits` hold or complete.
  List<Edit> wholeOf(EditSender sender, List<Edit> edits) {
    var whole = new ArrayList<Edit>();
    forEachWhole(
        sender,
        edits,
        parts -> {
          whole.addAll(parts.edits());
          return OfferOutcome.TAKEN;
        });
    return whole;
  }

  private void admitAll(EditSender sender, List<Edit> edits, SenderChecksums checksums) {
    // A transaction's first part may already show that it is in dispute.
    boolean isDisputed =
        !edits.isEmpty()
            && edits.getFirst().needsSequel()
            && !Transactions.isWhole(edits.subList(0, Transactions.endIndex(edits, 0)))
            && equivocations.objectTo(sender, replica.measure(edits.subList(0, 1)));
    if (!isDisputed || !sender.isLaptop()) {
      forEachWhole(
          sender, edits, parts -> admit(sender, parts, checksums.remove(parts.edits().getLast())));
    }
  }

  /// Gives `take` each transaction that `edits` hold or complete. A laptop's first refusal ends it.
  /// A node that must offer an edit again is told so once, and not for each that follows from it.
  private void forEachWhole(
      EditSender sender, List<Edit> edits, Function<MeasuredParts, OfferOutcome> take) {
    OfferOutcome outcome = OfferOutcome.TAKEN;
    int begun = 0;
    for (int from = 0, to;
        from < edits.size() && (outcome == OfferOutcome.TAKEN || !sender.isLaptop());
        from = to) {
      PartialUploads.Upload upload = uploads.continuedBy(sender, edits.get(from));
      to =
          upload == null
              ? Transactions.endIndex(edits, from)
              : Transactions.endIndex(edits, from, upload.transaction.end());
      List<Edit> parts = to - from == edits.size() ? edits : edits.subList(from, to);
      if (upload == null && !Transactions.isWhole(parts)) {
        if (++begun > MAX_UPLOADS_AN_OFFER && sender.isLaptop()) {
          sender.refuse(true, "too many of this user's large edits are unfinished");
          return;
        }
        upload = uploads.begin(sender, story.id(), parts.getFirst());
      }
      outcome =
          upload == null ? take.apply(replica.measure(parts)) : gather(sender, upload, parts, take);
      while (outcome == OfferOutcome.NOT_NOW && to < edits.size() && follows(edits, to)) {
        to++;
      }
    }
  }

  private static boolean follows(List<Edit> edits, int index) {
    Edit before = edits.get(index - 1);
    Edit edit = edits.get(index);
    return edit.number() == before.end() && edit.author().equals(before.author());
  }

  private OfferOutcome gather(
      EditSender sender,
      PartialUploads.Upload upload,
      List<Edit> parts,
      Function<MeasuredParts, OfferOutcome> take) {
    if (!uploads.add(upload, parts)) {
      return OfferOutcome.REFUSED;
    }
    replica.compareWithSaved(upload.parts);
    PartialTransaction transaction = upload.transaction;
    if (sender.isLaptop()) {
      sender.send(
          new Reply.Uploaded(
              sender.id(),
              transaction.first().author().nonce(),
              Math.min(transaction.reached(), transaction.end()),
              StoryReplica.graceMillis(transaction.sizeBytes())));
    }
    if (!transaction.isComplete()) {
      return OfferOutcome.TAKEN;
    }
    OfferOutcome outcome = take.apply(upload.parts);
    // A laptop that is told to try again need then offer only the first part.
    if (outcome != OfferOutcome.NOT_NOW || !sender.isLaptop()) {
      uploads.finish(upload);
    }
    return outcome;
  }

  /// @param whole one transaction
  /// @param sendersContent what the node that passed them on has of their author, up to their end
  private OfferOutcome admit(
      EditSender sender, MeasuredParts whole, @Nullable Vote sendersContent) {
    List<Edit> parts = whole.edits();
    Author author = parts.getFirst().author();
    if (sender instanceof LaptopSender laptop && !laptop.tryKeepAuthor(author)) {
      laptop.refuse(Limit.KEPT_BYTES);
      return OfferOutcome.NOT_NOW;
    }
    // It may have been held since before an archiving.
    boolean isLate = lateEdits.onOffered(parts);
    isLate |= undecidedWrites.onOffered(sender, parts.getFirst());
    if (isLate && !copyRules.refuses(author) && copyRules.putsOffLateSteps()) {
      sender.refuse(true, "this home is still copying the story");
      return OfferOutcome.NOT_NOW;
    }
    if (undecidedWrites.awaitsVoteOf(sender, parts.getFirst())) {
      story.residency().use();
      return OfferOutcome.REFUSED;
    }
    if (equivocations.objectTo(sender, whole)) {
      return OfferOutcome.REFUSED;
    }
    if (sender instanceof LaptopSender laptop
        && laptop.verified().followsUnverified(parts.getFirst())
        && parts.getFirst().number() <= replica.count(author)) {
      sender.refuse(true, "earlier edits have not been taken");
      return OfferOutcome.NOT_NOW;
    }
    if (!sender.isLaptop() && wouldMixContents(whole, sendersContent)) {
      // The sender is told where the two differ when its earlier steps are verified.
      return OfferOutcome.REFUSED;
    }
    if (sender instanceof LaptopSender laptop) {
      introduceIfEditor(laptop, author);
    }
    OfferOutcome refusal = limits.refuseIfOver(sender, whole);
    if (refusal != null) {
      return refusal;
    }
    ApplyResult result = replica.addUnsaved(whole, clock.nowMillis(), sender.isLaptop());
    if (result instanceof ApplyResult.Applied(Edit fresh)) {
      // The last part may have been here in part.
      onNewSteps(sender, whole.weight() - parts.getLast().weight() + fresh.weight());
    }
    return switch (result) {
      case ApplyResult.Applied _, ApplyResult.Duplicate _ -> {
        if (sender instanceof LaptopSender laptop) {
          onTakenFromLaptop(laptop, parts);
          pledgeRound.markAwaited(replica.get(author));
        } else if (result instanceof ApplyResult.Duplicate) {
          onRepeatedByNode(sender, author);
        }
        yield OfferOutcome.TAKEN;
      }
      case ApplyResult.Missing(Id missing) -> hold(sender, parts, missing, sendersContent);
      case ApplyResult.Invalid(String reason) -> {
        sender.refuse(false, reason);
        yield OfferOutcome.REFUSED;
      }
    };
  }

  /// Whether `parts` would add steps on top of other ones than their sender has before them.
  private boolean wouldMixContents(MeasuredParts parts, @Nullable Vote sendersContent) {
    Edit first = parts.edits().getFirst();
    int count = replica.count(first.author());
    return first.number() <= count
        && count < parts.edits().getLast().end()
        && (sendersContent == null || !replica.leadsTo(sendersContent, parts));
  }

  private void onTakenFromLaptop(LaptopSender laptop, List<Edit> parts) {
    Edit last = parts.getLast();
    laptop.verified().onCompared(last);
    int saved = replica.get(last.author()).saved();
    if (parts.getFirst().number() < saved) {
      senders.onSavedAgain(last.author());
    }
    // A duplicate goes on too: the node that first took it may have died before telling all homes.
    if (last.end() > saved) {
      forwarder.forwardSoon(parts);
    }
  }

  private OfferOutcome hold(
      EditSender sender, List<Edit> parts, Id missing, @Nullable Vote sendersContent) {
    // There is no need to ask for what is missing: the homes stream all that is saved, unasked.
    if (sender.held().holdAll(parts, missing) == HoldBack.Outcome.FULL) {
      sender.refuse(true, "too many edits are waiting for others that have not come");
      return OfferOutcome.NOT_NOW;
    }
    if (sender instanceof LaptopSender laptop) {
      laptop.verified().onSkipped();
    } else if (sender instanceof NodeSender node && sendersContent != null) {
      node.heldChecksums().add(sendersContent);
    }
    holding = holding.isEmpty() ? new LinkedHashSet<>() : holding;
    holding.add(sender);
    // Its author waits for this node's vote, so the votes that would free it must not be deferred.
    passiveHome.wake();
    upstreams.setAwaited(true);
    return OfferOutcome.TAKEN;
  }
}
