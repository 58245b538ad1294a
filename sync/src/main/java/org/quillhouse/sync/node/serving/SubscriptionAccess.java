package org.quillhouse.sync.node.serving;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.AccessLevel;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.AppliedAccess;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.OpenRecorder;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Applies a story's access list to one laptop's subscription (R20). It decides when the
/// subscription opens, and has it opened again if the answer would change. So a keystroke costs
/// only a check that the node has heard from the homes lately.
final class SubscriptionAccess {
  private static final String LIST_IS_OWED = "the story's access list has yet to come back";
  private static final long NOTHING = Long.MIN_VALUE;

  private final LaptopSubscriber laptop;
  private final LaptopSubscriber.LaptopCaller session;
  private final ServedStory story;
  private final NodeContext context;
  private final AppliedAccess records;

  /// The ids of the records that the laptop has.
  private final List<Long> held;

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
    level = records.applied().levelOf(session.pass(), held);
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
        story.awaitAccess(laptop);
        return false;
      }
      neededAsOfMillis = NOTHING;
    }
    return true;
  }

  /// Whether the laptop has a list that the story lacks, and for which nothing stands in. It must
  /// return that before any words.
  boolean owesAList() {
    if (held.isEmpty()) {
      return false;
    }
    StoryAccess access = records.applied();
    return held.stream()
        .anyMatch(it -> access.lacks(it) && !access.hasStandIn(it, laptop.caller()));
  }

  /// Refuses the edits of a laptop that [#owesAList]. Only an opening can take its word for that.
  void refuseForList() {
    if (isBelieved() && mayReturn()) {
      laptop.decline(LIST_IS_OWED);
    } else {
      laptop.refuse(true, LIST_IS_OWED);
    }
  }

  boolean isRestricted() {
    return isRestricted;
  }

  boolean mayWrite() {
    return level.includes(AccessLevel.WRITE);
  }

  /// Runs `serve`, or ends the subscription. Call it with a read quorum (R10).
  ///
  /// Every laptop is asked for its lost records first. Once it has caught up, its version no longer
  /// tells whether the story had changed.
  void admit(Runnable serve) {
    StoryAccess access = records.applied();
    level = access.levelOf(session.pass(), held);
    isRestricted = access.isRestricted();
    if (level == AccessLevel.NONE || (owesAList() && mayReturn())) {
      askForWhatIsLost(serve);
    } else {
      letIn(serve);
    }
  }

  private void letIn(Runnable serve) {
    if (level == AccessLevel.READ) {
      joinStandIns(records.applied());
    }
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
    if (access.levelOf(session.pass(), held) != level || access.isRestricted() != isRestricted) {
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

  /// Lets a reader whose laptop has a lost record read over HTTP too. It changes nobody else's
  /// level.
  private void joinStandIns(StoryAccess access) {
    access.standing().stream()
        .map(AccessRecord::standsFor)
        .filter(lost -> held.contains(lost) && !access.hasStandIn(lost, laptop.caller()))
        .distinct()
        .filter(lost -> AccessRecord.admitsOnlyHolders(lost, access.standing()))
        .map(lost ->
            AccessRecord.standIn(
                context.random().nextLong(), laptop.caller(), context.clock().epochMillis(), lost))
        .forEach(it -> story.saver().addOwn(it.asEdit()));
  }

  /// Records come first, and the words of an outsider's laptop only at a later opening.
  private void askForWhatIsLost(Runnable serve) {
    StoryAccess access = records.applied();
    boolean hasLostRecords = held.stream().anyMatch(access::lacks);
    Stream<Author> all =
        hasLostRecords
            ? held.stream().filter(access::lacks).map(id -> new Author(Names.ACCESS_USER, id))
            : laptop.versionAtOpening().stream()
                .filter(it -> it.getValue() > story.replica().saved().count(it.getKey()))
                .map(Map.Entry::getKey);
    List<Author> lost = all.limit(Protocol.RECEIPTS_PER_MESSAGE).toList();
    if (lost.isEmpty() || !mayReturn()) {
      turnAway(access);
      return;
    }
    lostList =
        new LostListReturn(
            laptop,
            session,
            story,
            context,
            lost,
            owesAList() && isBelieved(),
            this::prepareFor,
            isFinished -> onReturnEnded(hasLostRecords, isFinished, serve));
    lostList.begin();
  }

  private boolean mayReturn() {
    return context.mayHaveLostEdits() && !laptop.isStandby() && session.mayReturnEdits(laptop);
  }

  /// Whether the laptop's word is taken for a list, since a restore may lack the key to its
  /// receipt. A reader could close any story by lying about that. But all that a reader brings has
  /// receipts, and comes in the order in which it was saved, the list first.
  private boolean isBelieved() {
    return context.identity().isRestored()
        && session.pass().role().includes(UserAction.EDIT.leastRole())
        && records.applied().mayBeWriter(session.pass(), held);
  }

  /// A later record that took a user's access back may be lost too. So the present lists are made
  /// to stand beside any that would give the user more of a story that has changed, or by which an
  /// outsider would open it. To a laptop that has been admitted, every story counts as changed.
  List<Edit> prepareFor(List<Edit> proven) {
    List<AccessRecord> returned =
        proven.stream()
            .filter(AccessRecord::isOne)
            .map(AccessRecord::in)
            .filter(it -> records.applied().lacks(it.id()) || replacesAny(it))
            .toList();
    StoryAccess after =
        StoryAccess.of(
            laptop.storyId(),
            Stream.concat(records.applied().standing().stream(), returned.stream()).toList());
    boolean isOutsider = level == AccessLevel.NONE;
    boolean gains = isOutsider || !level.includes(after.levelOf(session.pass(), held));
    if (!returned.isEmpty()
        && gains
        && ((isOutsider && !after.isRestricted())
            || !laptop.versionAtOpening().covers(story.replica().saved().version()))) {
      Stream<String> users =
          Stream.concat(
              returned.stream().map(AccessRecord::by),
              story.replica().saved().version().stream().map(it -> it.getKey().user()));
      records
          .applied()
          .keeper(after, context.random().nextLong(), context.clock().epochMillis(), users)
          .ifPresent(it -> story.saver().addOwn(it.asEdit()));
    }
    // Or the story would be open between one record that opened it and the next.
    Predicate<Edit> restricts =
        it ->
            AccessRecord.isOne(it)
                && after.standing().contains(AccessRecord.in(it))
                && !AccessRecord.in(it).lists().isEmpty();
    return proven.stream().sorted(Comparator.comparing(restricts.negate()::test)).toList();
  }

  private boolean replacesAny(AccessRecord record) {
    return records.applied().standing().stream()
        .anyMatch(it -> record.replaces().contains(it.id()));
  }

  /// A laptop that is denied may not come back, so one whose words are still to come is not.
  private void onReturnEnded(boolean wasOfRecords, boolean isFinished, Runnable serve) {
    if (level == AccessLevel.NONE
        && (!wasOfRecords || held.stream().anyMatch(records.applied()::lacks))) {
      turnAway(records.applied());
    } else if (!owesAList()) {
      laptop.reopen();
    } else if (isBelieved() || !isFinished) {
      laptop.decline(LIST_IS_OWED);
    } else {
      // It cannot prove its list, so the present one governs it.
      release();
      letIn(serve);
    }
  }

  /// A copy is not erased on the word of a list that a restore may have taken back, nor if it may
  /// be the last to have some saved edits.
  private void turnAway(StoryAccess access) {
    if (records.areAllSaved()) {
      laptop.deny(
          !access.hasStandIns()
              && story.replica().saved().version().covers(laptop.versionAtOpening()));
    } else {
      laptop.decline("who may use the story is being changed");
    }
  }
}
