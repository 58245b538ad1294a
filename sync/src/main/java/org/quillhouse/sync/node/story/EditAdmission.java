package org.quillhouse.sync.node.story;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.MeasuredParts;
import org.quillhouse.sync.node.replica.SenderChecksums;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.replica.UserShareLimits;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quotas;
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
///
/// The node that a laptop is connected to sends its edits to every home at once, so normally each
/// home hears of an edit once. If that node dies halfway, whoever has the edit finds it still
/// unsaved a moment later, and relays it.
final class EditAdmission {
  /// A vote may be as late as this without anything being wrong.
  private static final int RELAY_AFTER_MILLIS = Connection.MAX_DEFERRAL_MILLIS + 150;

  private static final long MAX_STORY_UNSAVED_BYTES = 24L << 20;
  private static final long MAX_NODE_UNSAVED_BYTES = 64L << 20;

  /// A story with less than this unsaved is not what has filled the node, and is let through.
  private static final long FAIR_SHARE_BYTES = 16L << 10;

  /// An offer no heavier than this is somebody typing, who will not fill the memory.
  private static final int TYPING_WEIGHT = 512;

  /// A laptop's offer cuts one transaction, at its end. Each upload costs far more than its edit.
  private static final int MAX_UPLOADS_AN_OFFER = 16;

  private enum Outcome {
    /// Applied, held, or here already.
    TAKEN,
    NOT_NOW,
    REFUSED
  }

  private final HostedStory story;
  private final NodeContext context;
  private final HeapBudget heapBudget;
  private final Quotas quotas;
  private final PartialUploads uploads;
  private final StoryCache stories;
  private final StoryReplica replica;
  private final Set<Subscriber> holding = new LinkedHashSet<>();
  private final List<Edit> outbox = new ArrayList<>();
  private final CoalescingTimer forwarding;
  private long relayedBeforeMillis = Long.MIN_VALUE;

  EditAdmission(
      HostedStory story,
      NodeContext context,
      HeapBudget heapBudget,
      Quotas quotas,
      PartialUploads uploads,
      StoryCache stories) {
    this.story = story;
    this.context = context;
    this.heapBudget = heapBudget;
    this.quotas = quotas;
    this.uploads = uploads;
    this.stories = stories;
    this.replica = story.replica;
    this.forwarding = new CoalescingTimer(context.clock(), this::forward);
  }

  void offer(Subscriber subscriber, List<Edit> edits, SenderChecksums checksums) {
    story.passiveHome.onAsked(subscriber);
    if (subscriber.isFromEditor() && story.spaceLimits.addEditor(subscriber.caller())) {
      story.upstreams.introduceEditor(subscriber.caller());
    }
    if (isFullFor(subscriber)) {
      subscriber.refuse(true, "too many edits are waiting to be saved");
    } else if (story.isCopying() && !story.equivocations.takesStepsFrom(subscriber)) {
      subscriber.refuse(true, "this home is still copying the story");
      if (subscriber.isLaptop()) {
        // The other two homes can save it, so any other node will do better.
        subscriber.send(new Reply.Elsewhere(subscriber.id()));
      }
    } else if (lacksMemoryFor(subscriber, edits)) {
      subscriber.refuse(true, "this node is short of memory");
    } else if (story.upstreams.isDiskBehind() && !isTyping(edits)) {
      subscriber.refuse(true, "this node's disk is behind");
    } else {
      admitAll(subscriber, edits, checksums);
      story.settle();
    }
  }

  /// The replica has applied or saved more of `author`.
  void wake(Author author) {
    if (story.equivocations.isContradictedBefore(author, Integer.MAX_VALUE)) {
      story.equivocations.offerAgain(author);
    }
    if (holding.isEmpty()) {
      return;
    }
    for (Subscriber subscriber : List.copyOf(holding)) {
      List<Edit> woken =
          subscriber.held.wake(author, replica.count(author), replica.saved().count(author));
      admitAll(subscriber, woken, subscriber.heldChecksums);
      if (subscriber.held.isEmpty()) {
        holding.remove(subscriber);
      }
    }
  }

  /// A home has refused, for good, steps that this guest took before it knew the story well enough.
  /// They stay on their laptop. If another home took them, they will still come back as saved.
  void withdraw(Author author, int number, String reason) {
    AuthorProgress progress = replica.find(author);
    if (progress != null
        && !replica.takeBack(progress, Math.max(number, progress.saved())).isEmpty()) {
      story.writeQuorum.forget(progress);
      story.pledgeRound.forget(progress);
      story.audience.onTakenBack(author);
      story.audience.refuseForGood(author.user(), reason);
      story.settle();
    }
  }

  boolean isHolding() {
    return !holding.isEmpty();
  }

  void forget(Subscriber subscriber) {
    holding.remove(subscriber);
    uploads.forget(subscriber);
  }

  /// The transactions that a node's consecutive `edits` hold or complete.
  List<Edit> wholeOf(Subscriber subscriber, List<Edit> edits) {
    var whole = new ArrayList<Edit>();
    forEachWhole(
        subscriber,
        edits,
        parts -> {
          whole.addAll(parts.edits());
          return Outcome.TAKEN;
        });
    return whole;
  }

  /// Relays what has stayed unsaved for too long, once. Says whether more may need it.
  boolean relayOverdue() {
    if (replica.unsettled().isEmpty()) {
      return false;
    }
    long from = relayedBeforeMillis;
    long to =
        Math.max(from, context.clock().nowMillis() - RELAY_AFTER_MILLIS - context.slackMillis());
    relayedBeforeMillis = to;
    ToLongFunction<AuthorProgress.Unsaved> since =
        entry -> entry.arrivedMillis() + entry.graceMillis();
    story.upstreams.relay(
        replica.unsaved(
            entry -> from <= since.applyAsLong(entry) && since.applyAsLong(entry) < to));
    return replica.unsettled().stream()
        .flatMap(progress -> progress.unsaved().stream())
        .anyMatch(entry -> since.applyAsLong(entry) >= to);
  }

  /// Other homes are not refused for this: they must be able to catch up for anything to be saved.
  private boolean isFullFor(Subscriber subscriber) {
    if (subscriber.isFromStorer() || replica.unsavedBytes() < FAIR_SHARE_BYTES) {
      return false;
    }
    // A guest has already accepted the edits, so refusing it costs more than refusing a laptop.
    int slack = subscriber.isLaptop() ? 1 : 2;
    return replica.unsavedBytes() > slack * MAX_STORY_UNSAVED_BYTES
        || context.meters().get(Meter.UNSAVED_BYTES) > slack * MAX_NODE_UNSAVED_BYTES;
  }

  private boolean lacksMemoryFor(Subscriber subscriber, List<Edit> edits) {
    return !subscriber.isFromStorer()
        && (isTyping(edits) ? heapBudget.isOverfull() : heapBudget.isExhausted());
  }

  private static boolean isTyping(List<Edit> edits) {
    return EditLists.weight(edits) <= TYPING_WEIGHT;
  }

  private void admitAll(Subscriber subscriber, List<Edit> edits, SenderChecksums checksums) {
    // A transaction's first part may already show that it is in dispute.
    boolean isDisputed =
        !edits.isEmpty()
            && !Transactions.isWhole(edits.subList(0, Transactions.endIndex(edits, 0)))
            && objectTo(subscriber, replica.measure(edits.subList(0, 1)));
    if (!isDisputed || !subscriber.isLaptop()) {
      forEachWhole(
          subscriber,
          edits,
          parts -> admit(subscriber, parts, checksums.remove(parts.edits().getLast())));
    }
  }

  /// Gives `take` each transaction that `edits` hold or complete. A laptop's first refusal ends it.
  /// A node that must offer an edit again is told so once, and not for each that follows from it.
  private void forEachWhole(
      Subscriber subscriber, List<Edit> edits, Function<MeasuredParts, Outcome> take) {
    Outcome outcome = Outcome.TAKEN;
    int begun = 0;
    for (int from = 0, to;
        from < edits.size() && (outcome == Outcome.TAKEN || !subscriber.isLaptop());
        from = to) {
      PartialUploads.Upload upload = uploads.continuedBy(subscriber, edits.get(from));
      to =
          upload == null
              ? Transactions.endIndex(edits, from)
              : Transactions.endIndex(edits, from, upload.transaction.end());
      List<Edit> parts = edits.subList(from, to);
      if (upload == null && !Transactions.isWhole(parts)) {
        if (++begun > MAX_UPLOADS_AN_OFFER && subscriber.isLaptop()) {
          subscriber.refuse(true, "too many of this user's large edits are unfinished");
          return;
        }
        upload = uploads.begin(subscriber, story.id, parts.getFirst());
      }
      outcome =
          upload == null
              ? take.apply(replica.measure(parts))
              : gather(subscriber, upload, parts, take);
      while (outcome == Outcome.NOT_NOW && to < edits.size() && follows(edits, to)) {
        to++;
      }
    }
  }

  private static boolean follows(List<Edit> edits, int index) {
    Edit before = edits.get(index - 1);
    Edit edit = edits.get(index);
    return edit.number() == before.end() && edit.author().equals(before.author());
  }

  private Outcome gather(
      Subscriber subscriber,
      PartialUploads.Upload upload,
      List<Edit> parts,
      Function<MeasuredParts, Outcome> take) {
    if (!uploads.add(upload, parts)) {
      return Outcome.REFUSED;
    }
    replica.compareWithSaved(upload.parts);
    PartialTransaction transaction = upload.transaction;
    if (subscriber.isLaptop()) {
      subscriber.send(
          new Reply.Receipt(
              subscriber.id(),
              transaction.first().author().nonce(),
              Math.min(transaction.reached(), transaction.end()),
              StoryReplica.graceMillis(transaction.sizeBytes())));
    }
    if (!transaction.isComplete()) {
      return Outcome.TAKEN;
    }
    Outcome outcome = take.apply(upload.parts);
    // A laptop that is told to try again need then offer only the first part.
    if (outcome != Outcome.NOT_NOW || !subscriber.isLaptop()) {
      uploads.finish(upload);
    }
    return outcome;
  }

  /// @param whole one transaction
  /// @param sendersContent what the node that passed them on has of their author, up to their end
  private Outcome admit(Subscriber subscriber, MeasuredParts whole, @Nullable Vote sendersContent) {
    List<Edit> parts = whole.edits();
    Author author = parts.getFirst().author();
    if (subscriber.isLaptop() && !subscriber.tryKeepAuthor(author)) {
      subscriber.refuse(Limit.KEPT_BYTES);
      return Outcome.NOT_NOW;
    }
    if (objectTo(subscriber, whole)) {
      return Outcome.REFUSED;
    }
    if (subscriber.isLaptop()
        && subscriber.verified.followsUnverified(parts.getFirst())
        && parts.getFirst().number() <= replica.count(author)) {
      subscriber.refuse(true, "earlier edits have not been taken");
      return Outcome.NOT_NOW;
    }
    if (!subscriber.isLaptop() && wouldMixContents(whole, sendersContent)) {
      // The sender is told where the two differ when its earlier steps are verified.
      return Outcome.REFUSED;
    }
    UserShareLimits.Excess excess = judge(subscriber, whole);
    if (excess != null) {
      return refuse(subscriber, parts.getFirst(), excess);
    }
    if (mustPause(subscriber, parts.getLast())) {
      subscriber.refuse(true, quotas.refuse(Limit.STORY_BYTES, author.user()));
      return Outcome.NOT_NOW;
    }
    if (wouldNotLoadAgain(subscriber, whole)) {
      subscriber.refuse(true, "this node is short of memory");
      return Outcome.NOT_NOW;
    }
    ApplyResult result =
        replica.addUnsaved(whole, context.clock().nowMillis(), subscriber.isLaptop());
    if (result instanceof ApplyResult.Applied(Edit fresh)) {
      // The last part may have been here in part.
      subscriber.chargeWritten(whole.weight() - parts.getLast().weight() + fresh.weight());
      if (!subscriber.mayOfferOldEdits) {
        story.onNewEdit();
      }
    }
    return switch (result) {
      case ApplyResult.Applied _, ApplyResult.Duplicate _ -> {
        if (subscriber.isLaptop()) {
          onTakenFromLaptop(subscriber, parts);
        }
        // A guest counts the votes on its own offers, but misses any that were cast before.
        if (subscriber.isLaptop()
            || (!subscriber.isFromStorer() && result instanceof ApplyResult.Duplicate)) {
          story.pledgeRound.markAwaited(replica.get(author));
        }
        yield Outcome.TAKEN;
      }
      case ApplyResult.Missing(Id missing) -> hold(subscriber, parts, missing, sendersContent);
      case ApplyResult.Invalid(String reason) -> {
        subscriber.refuse(false, reason);
        yield Outcome.REFUSED;
      }
    };
  }

  /// Only with a heap far below the default can one transaction be too much.
  private boolean wouldNotLoadAgain(Subscriber subscriber, MeasuredParts parts) {
    Edit last = parts.edits().getLast();
    return !subscriber.isFromStorer()
        && last.end() > replica.count(last.author())
        && !story.reservation.couldLoadWith(parts);
  }

  /// Only an idle story can be evicted, so a user who has filled the memory may not keep one busy.
  private boolean mustPause(Subscriber subscriber, Edit last) {
    return story.isInTheWay()
        && !subscriber.isFromStorer()
        && last.end() > replica.count(last.author())
        && !(last instanceof Edit.SignOff)
        && stories.isHeavyWriter(last.author().user());
  }

  /// Whether `parts` would add steps on top of other ones than their sender has before them.
  private boolean wouldMixContents(MeasuredParts parts, @Nullable Vote sendersContent) {
    Edit first = parts.edits().getFirst();
    int count = replica.count(first.author());
    return first.number() <= count
        && count < parts.edits().getLast().end()
        && (sendersContent == null || !replica.leadsTo(sendersContent, parts));
  }

  private void onTakenFromLaptop(Subscriber subscriber, List<Edit> parts) {
    Edit last = parts.getLast();
    subscriber.verified.onCompared(last);
    int saved = replica.saved().count(last.author());
    if (parts.getFirst().number() < saved) {
      story.audience.onSavedAgain(last.author());
    }
    // A duplicate goes on too: the node that first took it may have died before telling all homes.
    if (last.end() > saved) {
      outbox.addAll(parts);
      forwarding.runSoon();
    }
  }

  /// Tells the sender if a step has other content here or is quarantined, and says whether one has.
  private boolean objectTo(Subscriber subscriber, MeasuredParts parts) {
    if (subscriber.isAfterFork(parts.edits().getFirst())) {
      // It cannot be taken, so it must not use up the room for held edits.
      return true;
    }
    int disputed = firstUnacceptable(parts);
    if (disputed >= 0) {
      story.use();
      story.equivocations.object(subscriber, parts.edits(), disputed);
    }
    return disputed >= 0;
  }

  /// The first step that has other content here or is quarantined, or -1.
  private int firstUnacceptable(MeasuredParts parts) {
    Edit first = parts.edits().getFirst();
    int different = replica.firstDifference(parts);
    if (different >= 0 || !story.equivocations.refuses(first.author())) {
      return different;
    }
    int firstNew = Math.max(first.number(), replica.count(first.author()));
    return firstNew < parts.edits().getLast().end() ? firstNew : -1;
  }

  private Outcome hold(
      Subscriber subscriber, List<Edit> parts, Id missing, @Nullable Vote sendersContent) {
    // There is no need to ask for what is missing: the homes stream all that is saved, unasked.
    if (subscriber.held.holdAll(parts, missing) == HoldBack.Outcome.FULL) {
      subscriber.refuse(true, "too many edits are waiting for others that have not come");
      return Outcome.NOT_NOW;
    }
    if (sendersContent != null) {
      subscriber.heldChecksums.add(sendersContent);
    }
    holding.add(subscriber);
    subscriber.verified.onSkipped();
    // Its author waits for this node's vote, so the votes that would free it must not be deferred.
    story.passiveHome.wake();
    story.upstreams.setAwaited(true);
    return Outcome.TAKEN;
  }

  /// Another home's edits are on its disk, and reads wait until they are saved. So they are taken.
  private UserShareLimits.@Nullable Excess judge(Subscriber subscriber, MeasuredParts parts) {
    if (subscriber.isFromStorer()) {
      return null;
    }
    String user = parts.edits().getFirst().author().user();
    return story.spaceLimits.judge(
        parts,
        subscriber.isLaptop()
            ? subscriber.isFromEditor()
            : story.spaceLimits.editors().contains(user));
  }

  private Outcome refuse(Subscriber subscriber, Edit first, UserShareLimits.Excess excess) {
    String reason = quotas.refuse(excess.limit(), first.author().user());
    if (excess.retryable()) {
      subscriber.refuse(
          true, "this user is near a limit of the story, and has edits waiting to be saved");
      return Outcome.NOT_NOW;
    }
    if (subscriber.isLaptop()) {
      subscriber.refuse(false, reason);
    } else {
      subscriber.send(
          new ReplicationReply.OverLimit(subscriber.id(), first.author(), first.number(), reason));
    }
    return Outcome.REFUSED;
  }

  private void forward() {
    List<Edit> round = EditLists.round(outbox);
    // Some may have been saved or taken back while they waited.
    var unsaved = new ArrayList<>(round);
    unsaved.removeIf(edit -> !replica.endsUnsaved(edit));
    story.upstreams.offer(unsaved);
    round.clear();
    if (!outbox.isEmpty()) {
      forwarding.runWithin(EditLists.ROUND_MILLIS);
    }
  }
}
