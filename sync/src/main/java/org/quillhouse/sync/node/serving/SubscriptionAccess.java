package org.quillhouse.sync.node.serving;

import java.util.List;
import java.util.Map;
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

/// Applies a story's access list to one laptop's subscription (R20). It decides when the
/// subscription opens, and has it opened again if the answer would change. So a keystroke costs
/// only a check that the node has heard from the homes lately.
final class SubscriptionAccess {
  /// A laptop that names more lost records is not believed about the rest.
  private static final int MAX_STAND_INS = 8;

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
    return !held.isEmpty()
        && !context.mayHaveLostEdits()
        && held.stream().anyMatch(records.applied()::lacks);
  }

  boolean isRestricted() {
    return isRestricted;
  }

  boolean mayWrite() {
    return level.includes(AccessLevel.WRITE);
  }

  /// Runs `serve`, or ends the subscription. Call it with a read quorum (R10).
  void admit(Runnable serve) {
    StoryAccess access = records.applied();
    if (access.levelOf(session.pass(), held) == AccessLevel.NONE) {
      askForLostListOrTurnAway(access);
      return;
    }
    level = access.levelOf(session.pass(), held);
    isRestricted = access.isRestricted();
    standInForLostRecords(access);
    if (!laptop.isOpen()) {
      return;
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
    }
  }

  /// If a returned record admits the user, [#recheck] has the subscription opened again.
  private void askForLostListOrTurnAway(StoryAccess access) {
    List<Author> lost =
        held.stream()
            .filter(access::lacks)
            .limit(Protocol.RECEIPTS_PER_MESSAGE)
            .map(id -> new Author(Names.ACCESS_USER, id))
            .toList();
    if (lost.isEmpty() || !context.mayHaveLostEdits() || laptop.isStandby()) {
      turnAway(access);
    } else {
      lostList =
          new LostListReturn(
              laptop, session, story, context, lost, () -> turnAway(records.applied()));
      lostList.begin();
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

  /// Restricts the story before the laptop can bring back what was written under a lost list. A
  /// reader could close any story by lying about that. But all that a reader brings has receipts,
  /// and comes in the order in which it was saved, the list first. Nobody is believed in a cluster
  /// that has lost nothing.
  private void standInForLostRecords(StoryAccess access) {
    if (!context.mayHaveLostEdits()
        || !session.pass().role().includes(UserAction.EDIT.leastRole())
        || !mayWrite()) {
      return;
    }
    held.stream()
        .filter(access::lacks)
        .limit(MAX_STAND_INS)
        .filter(lost -> !access.hasStandIn(lost, laptop.caller()))
        .map(lost ->
            AccessRecord.standIn(
                    context.random().nextLong(),
                    laptop.caller(),
                    context.clock().epochMillis(),
                    lost)
                .asEdit())
        .forEach(edit -> {
          session.charge(edit.weight());
          session.chargeWritten(edit.weight());
          story.saver().addOwn(edit);
        });
  }
}
