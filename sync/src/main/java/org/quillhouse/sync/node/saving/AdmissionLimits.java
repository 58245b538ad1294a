package org.quillhouse.sync.node.saving;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.Meters;
import org.quillhouse.sync.node.memory.HeavyWriters;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.MeasuredParts;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.replica.UserShareLimits;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quotas;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Says whether one story, its node and the edit's user have room for an offered edit (R17).
final class AdmissionLimits {
  private static final long MAX_STORY_UNSAVED_BYTES = 24L << 20;
  private static final long MAX_NODE_UNSAVED_BYTES = 64L << 20;

  /// A story with less than this unsaved is not what has filled the node, and is let through.
  private static final long FAIR_SHARE_BYTES = 16L << 10;

  /// An offer no heavier than this is somebody typing, who will not fill the memory.
  private static final int TYPING_WEIGHT = 512;

  private final LoadedStory story;
  private final UserShareLimits spaceLimits;
  private final HeapBudget heapBudget;
  private final HeavyWriters heavyWriters;
  private final Quotas quotas;
  private final Meters meters;
  private final StoryReplica replica;

  AdmissionLimits(
      LoadedStory story,
      UserShareLimits spaceLimits,
      HeapBudget heapBudget,
      HeavyWriters heavyWriters,
      Quotas quotas,
      Meters meters) {
    this.story = story;
    this.spaceLimits = spaceLimits;
    this.heapBudget = heapBudget;
    this.heavyWriters = heavyWriters;
    this.quotas = quotas;
    this.meters = meters;
    this.replica = story.replica();
  }

  /// Other homes are not refused for this: they must be able to catch up for anything to be saved.
  boolean isFullFor(EditSender sender) {
    if (sender.isFromStorer() || replica.unsavedBytes() < FAIR_SHARE_BYTES) {
      return false;
    }
    // A guest has already accepted the edits, so refusing it costs more than refusing a laptop.
    int slack = sender.isLaptop() ? 1 : 2;
    return replica.unsavedBytes() > slack * MAX_STORY_UNSAVED_BYTES
        || meters.get(Meter.UNSAVED_BYTES) > slack * MAX_NODE_UNSAVED_BYTES;
  }

  boolean lacksMemoryFor(EditSender sender, List<Edit> edits) {
    if (isTyping(edits)) {
      return !sender.isFromStorer() && heapBudget.isOverfull();
    }
    return heapBudget.awaitsLoans() || (!sender.isFromStorer() && heapBudget.isExhausted());
  }

  boolean isDiskBehindFor(List<Edit> edits) {
    return story.isDiskBehind() && !isTyping(edits);
  }

  boolean hasRoomFor(EditSender sender, MeasuredParts page) {
    return judge(sender, page) == null
        && !mustPause(sender, page.edits().getLast())
        && !wouldNotLoadAgain(sender, page);
  }

  /// Refuses the transaction if it passes a limit, and otherwise returns null.
  @Nullable OfferOutcome refuseIfOver(EditSender sender, MeasuredParts whole) {
    Edit first = whole.edits().getFirst();
    UserShareLimits.Excess excess = judge(sender, whole);
    if (excess != null) {
      return refuse(sender, first, excess);
    }
    if (mustPause(sender, whole.edits().getLast())) {
      sender.refuse(true, quotas.refuse(Limit.STORY_BYTES, first.author().user()));
      return OfferOutcome.NOT_NOW;
    }
    if (wouldNotLoadAgain(sender, whole)) {
      sender.refuse(true, "this node is short of memory");
      return OfferOutcome.NOT_NOW;
    }
    return null;
  }

  private static boolean isTyping(List<Edit> edits) {
    return EditLists.weight(edits) <= TYPING_WEIGHT;
  }

  /// Only with a heap far below the default can one transaction be too much.
  private boolean wouldNotLoadAgain(EditSender sender, MeasuredParts parts) {
    Edit last = parts.edits().getLast();
    return !sender.isFromStorer()
        && last.end() > replica.count(last.author())
        && !story.reservation().couldLoadWith(parts);
  }

  /// Only an idle story can be evicted, so a user who has filled the memory may not keep one busy.
  private boolean mustPause(EditSender sender, Edit last) {
    return story.residency().isInTheWay()
        && !sender.isFromStorer()
        && last.end() > replica.count(last.author())
        && !(last instanceof Edit.SignOff)
        && heavyWriters.contains(last.author().user());
  }

  /// Another home's edits are on its disk, and reads wait until they are saved. So they are taken.
  private UserShareLimits.@Nullable Excess judge(EditSender sender, MeasuredParts parts) {
    if (sender.isFromStorer()) {
      return null;
    }
    Author author = parts.edits().getFirst().author();
    return spaceLimits.judge(
        parts,
        sender instanceof LaptopSender laptop
            ? laptop.hasEditorsShare(author)
            : spaceLimits.editors().contains(author.user()));
  }

  private OfferOutcome refuse(EditSender sender, Edit first, UserShareLimits.Excess excess) {
    String reason = quotas.refuse(excess.limit(), first.author().user());
    if (excess.retryable()) {
      sender.refuse(
          true, "this user is near a limit of the story, and has edits waiting to be saved");
      return OfferOutcome.NOT_NOW;
    }
    if (sender.isLaptop()) {
      sender.refuse(false, reason);
    } else {
      sender.send(
          new ReplicationReply.OverLimit(sender.id(), first.author(), first.number(), reason));
    }
    return OfferOutcome.REFUSED;
  }
}
