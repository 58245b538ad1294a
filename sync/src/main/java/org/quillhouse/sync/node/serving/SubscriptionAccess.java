package org.quillhouse.sync.node.serving;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.AppliedAccess;
import org.quillhouse.sync.node.access.LostList;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.OpenRecorder;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Applies a story's access list to one laptop's subscription (R20). It decides when the
/// subscription opens, and has it opened again if the answer would change. So a keystroke costs
/// only a check that the node has heard from the homes lately.
///
/// A laptop that has records which the story lacks must first return them, or have an admin account
/// for them. Until then none of its words is taken, since they were written under those (R21).
final class SubscriptionAccess {
  private static final long NOTHING = Long.MIN_VALUE;

  /// At one opening. Their receipts must fit one message, and each may have a few.
  private static final int MAX_AUTHORS_ASKED = Protocol.RECEIPTS_PER_MESSAGE / 4;

  private final LaptopSubscriber laptop;
  private final LaptopSubscriber.LaptopCaller session;
  private final ServedStory story;
  private final NodeContext context;
  private final AppliedAccess records;

  /// The ids of the records that the laptop has.
  private final List<Long> held;

  /// The authors of `archive` that it has. The first step of one may be a successor's record.
  private final List<Author> beginnings;

  /// Those of `held` that it cannot prove, and for which an admin has accounted.
  private Set<Long> accountedFor = Set.of();

  private AccessLevel level;
  private boolean isRestricted;
  private boolean isAdmitted;
  private @Nullable LostListReturn lostList;
  private long neededAsOfMillis = NOTHING;

  SubscriptionAccess(
      LaptopSubscriber laptop,
      LaptopSubscriber.LaptopCaller session,
      ServedStory story,
      NodeContext context) {
    this.laptop = laptop;
    this.session = session;
    this.story = story;
    this.context = context;
    records = story.loaded().access();
    held =
        laptop.versionAtOpening().stream()
            .map(Map.Entry::getKey)
            .filter(it -> it.user().equals(Names.ACCESS_USER) && it.nonce() != 0)
            .map(Author::nonce)
            .toList();
    beginnings =
        laptop.versionAtOpening().stream()
            .map(Map.Entry::getKey)
            .filter(it -> it.user().equals(AccessPolicy.ARCHIVE_USER))
            .toList();
    level = records.applied().levelOf(session.pass());
    isRestricted = records.applied().isRestricted();
  }

  /// Until then, offers and presences wait. A story that is not restricted needs no read quorum.
  boolean takesRequests() {
    return isAdmitted || (!isRestricted && held.isEmpty());
  }

  /// Edits have come from the laptop.
  void onEdits() {
    if (context.hasAccessLease()) {
      neededAsOfMillis = context.freshness().since(AccessRecord.LEASE_MILLIS);
    }
  }

  /// Whether the node has every record that was acknowledged before the laptop's last edits came.
  /// If not, those must wait, and the laptop is resumed when that may have changed.
  boolean mayTakeEdits() {
    if (neededAsOfMillis != NOTHING) {
      if (!story.upstreams().knowsAccessAsOf(neededAsOfMillis)) {
        story.resumeSoon(laptop);
        return false;
      }
      neededAsOfMillis = NOTHING;
    }
    return true;
  }

  /// Whether the laptop has a record that the story lacks, and for which nobody has accounted.
  boolean owesAList() {
    return !held.isEmpty()
        && held.stream().anyMatch(it -> records.applied().lacks(it) && !accountedFor.contains(it));
  }

  /// Whether the story is a successor whose first step a loss has taken. Only a comment can be
  /// saved without that step, and it must not go into a story that looks open.
  boolean awaitsItsBeginning() {
    return !beginnings.isEmpty()
        && !AccessPolicy.isArchiver(session.pass())
        && beginnings.stream().anyMatch(it -> story.replica().count(it) == 0);
  }

  boolean mayWrite() {
    return level.includes(AccessLevel.WRITE);
  }

  /// Runs `serve`, or ends the subscription. Call it with a read quorum (R10).
  void admit(Runnable serve) {
    StoryAccess access = records.applied();
    level = access.levelOf(session.pass());
    isRestricted = access.isRestricted();
    if (owesAList() && mayReturn()) {
      askFor(
          held.stream().filter(access::lacks).map(id -> new Author(Names.ACCESS_USER, id)),
          unproven -> onRecordsShown(unproven, serve));
    } else if (level != AccessLevel.NONE) {
      letIn(serve);
    } else if (context.mayHaveLostEdits() && mayReturn() && hasLostWords()) {
      // The other authors' receipts show whether the story has changed since the loss.
      askFor(
          laptop.versionAtOpening().stream()
              .sorted(Comparator.comparing(it -> !isLost(it)))
              .map(Map.Entry::getKey),
          _ -> turnAway());
    } else {
      turnAway();
    }
  }

  private void letIn(Runnable serve) {
    OpenRecorder recorder =
        laptop.isStandby() && !isRestricted ? OpenRecorder.NONE : context.openRecorder();
    Runnable goOn =
        () -> {
          isAdmitted = true;
          serve.run();
          laptop.handleEarlyRequests();
        };
    if (isRestricted || story.replica().saved().steps() > 0 || story.loaded().hasUnsaved()) {
      record(recorder, goOn);
    } else {
      // Anybody may open any number of unused ids, and each would get an audit of its own.
      story.onFirstEdit().put(this, () -> record(recorder, () -> {}));
      goOn.run();
    }
  }

  private void record(OpenRecorder recorder, Runnable then) {
    recorder.record(
        laptop.caller(),
        laptop.storyId(),
        isRestricted,
        mayGoOn -> {
          if (!mayGoOn) {
            laptop.decline("the audit record could not be saved");
          } else if (laptop.isOpen()) {
            then.run();
          }
        });
  }

  /// The story's records, or the user's token, have changed.
  void recheck() {
    StoryAccess access = records.applied();
    if (access.levelOf(session.pass()) != level || access.isRestricted() != isRestricted) {
      laptop.reopen();
    }
  }

  /// Returns whether the request is part of a [LostListReturn].
  boolean takeIfOfLostList(Request.OnSubscription request) {
    return lostList != null && lostList.take(request);
  }

  void release() {
    if (lostList != null) {
      lostList.release();
      lostList = null;
    }
  }

  private boolean mayReturn() {
    return !laptop.isStandby() && session.mayReturnEdits(laptop);
  }

  private boolean hasLostWords() {
    return laptop.versionAtOpening().stream().anyMatch(this::isLost);
  }

  private boolean isLost(Map.Entry<Author, Integer> steps) {
    return steps.getValue() > story.replica().saved().count(steps.getKey());
  }

  private void askFor(Stream<Author> authors, Consumer<List<AccessRecord>> then) {
    List<Author> asked = authors.limit(MAX_AUTHORS_ASKED).toList();
    lostList = new LostListReturn(laptop, session, story, context, asked, this::beforeTaking, then);
    lostList.begin();
  }

  /// Lost records replace those that stand, so these are noted first for the [ListProposal].
  void beforeTaking(List<Edit> proven, Runnable take) {
    StoryAccess access = records.applied();
    List<Long> returned =
        proven.stream()
            .filter(it -> AccessRecord.isOne(it) && story.replica().count(it.author()) == 0)
            .map(it -> it.author().nonce())
            .toList();
    if (isAdmitted && owesAList()) {
      laptop.decline(LaptopSubscriber.LIST_IS_OWED);
    } else if (returned.isEmpty() || access.loss().equals(LossStamp.NONE)) {
      take.run();
    } else {
      List<Long> stood = access.standing().stream().map(AccessRecord::id).toList();
      note(new LostList.Returned(laptop.caller(), now(), returned, stood), take);
    }
  }

  private void onRecordsShown(List<AccessRecord> unproven, Runnable serve) {
    StoryAccess access = records.applied();
    if (unproven.isEmpty()) {
      laptop.reopen();
      return;
    }
    // All the laptop's words could be read under its latest lists, so the earlier ones say nothing.
    List<AccessRecord> latest = StoryAccess.of("", unproven, LossStamp.NONE).standing();
    List<Long> earlier =
        unproven.stream().filter(it -> !latest.contains(it)).map(AccessRecord::id).toList();
    List<LostList.Claimed> claims =
        latest.stream().map(it -> claimOf(it, earlier, access)).toList();
    List<LostList.Claimed> pending = claims.stream().filter(it -> it.isPendingIn(access)).toList();
    if (claims.isEmpty() || access.loss().equals(LossStamp.NONE)) {
      laptop.decline(LaptopSubscriber.LIST_IS_OWED);
    } else if (!pending.isEmpty()) {
      noteAndKeepWaiting(pending);
    } else if (level == AccessLevel.NONE) {
      turnAway();
    } else {
      accountedFor = unproven.stream().map(AccessRecord::id).collect(Collectors.toSet());
      release();
      letIn(serve);
    }
  }

  private void noteAndKeepWaiting(List<LostList.Claimed> claims) {
    if (claims.isEmpty()) {
      laptop.keepWaiting();
    } else {
      note(claims.getFirst(), () -> noteAndKeepWaiting(claims.subList(1, claims.size())));
    }
  }

  private LostList.Claimed claimOf(AccessRecord record, List<Long> earlier, StoryAccess access) {
    long digest = context.checksum().of(record.asEdit());
    return new LostList.Claimed(
        laptop.caller(), now(), access.loss(), record.id(), digest, record.lists(), earlier);
  }

  private void note(LostList note, Runnable then) {
    session.record(
        laptop.storyId(),
        note,
        isSaved -> {
          if (!isSaved) {
            laptop.decline(LaptopSubscriber.LIST_IS_OWED);
          } else if (laptop.isOpen()) {
            session.guard(then);
          }
        });
  }

  private long now() {
    return context.clock().epochMillis();
  }

  /// A copy is not erased while the story is closed, nor if it may be the last to have some saved
  /// edits. That takes a loss, and otherwise the answer would tell an outsider how much was typed.
  private void turnAway() {
    StoryAccess access = records.applied();
    if (!records.areAllSaved()) {
      laptop.decline("who may use the story is being changed");
    } else if (access.keepsWaiting(session.pass())) {
      laptop.keepWaiting();
    } else {
      laptop.deny(!access.isClosed() && !(context.mayHaveLostEdits() && hasLostWords()));
    }
  }
}
