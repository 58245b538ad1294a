package org.quillhouse.sync.node.serving;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.OfferQueue;
import org.quillhouse.sync.node.pacing.UnsavedPages;
import org.quillhouse.sync.node.replica.CheckedBatch;
import org.quillhouse.sync.node.serving.LaptopSubscriber.LaptopCaller;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// Takes one laptop's offers to the story's saver, in their order. On the way each is decoded,
/// checked against what its user may do, and made to wait for any note of an embargo.
final class OfferIntake {
  /// A laptop sends standalone offers long before its table has this many.
  private static final int MAX_TABLE_AUTHORS = 10_000;

  private static final int MAX_AHEAD_BYTES = 128;

  private record Decoded(Request.Offer offer, CheckedBatch keys) {}

  private final LaptopSubscriber laptop;
  private final LaptopCaller session;
  private final NodeContext context;
  private final SubscriptionMemory memory;
  private final boolean isForStandby;
  private final AuthorTable offerAuthors = new AuthorTable();

  /// What the laptop last said of a large transaction, and what it had said before the offer that
  /// is being taken.
  private long toldFingerprint;

  private long uploadFingerprint;
  private @Nullable Decoded ahead;
  private @Nullable UnsavedPages unsavedPages;
  private @Nullable EmbargoNotes embargoNotes;

  OfferIntake(
      LaptopSubscriber laptop,
      LaptopCaller session,
      NodeContext context,
      SubscriptionMemory memory,
      boolean isForStandby) {
    this.laptop = laptop;
    this.session = session;
    this.context = context;
    this.memory = memory;
    this.isForStandby = isForStandby;
  }

  long uploadFingerprint() {
    return uploadFingerprint;
  }

  /// Whether an offer waits for the note of an embargo, and so later requests must too.
  boolean isWaiting() {
    return embargoNotes != null && embargoNotes.isWaiting();
  }

  boolean mustPausePages(ServedStory story) {
    return unsavedPages != null
        && unsavedPages.isFull(story.replica(), context.clock().nowMillis());
  }

  void onUpload(Request.Upload upload) {
    toldFingerprint = upload.fingerprint();
  }

  void onOffer(ServedStory story, Request.Offer offer) {
    // An offer that adds to the subscription's table must be decoded even to be refused.
    if (offer.standalone() && refuseIfTooFast()) {
      return;
    }
    long fingerprint = toldFingerprint;
    if (offer.standalone() && OfferQueue.isPage(offer.batch())) {
      laptop
          .offers(story)
          .addPage(
              offer.batch(),
              checked -> {
                if (!refuseIfTooFast()) {
                  take(story, checked, fingerprint);
                }
              });
      return;
    }
    CheckedBatch batch = ahead != null && ahead.offer() == offer ? ahead.keys() : decode(offer);
    ahead = null;
    if (offerAuthors.size() > MAX_TABLE_AUTHORS) {
      throw new MalformedException("too many authors on one subscription");
    }
    if (!memory.tryKeepTable(offerAuthors.size())) {
      laptop.decline(Limit.KEPT_BYTES);
      return;
    }
    if (laptop.hasWaitingOffers()) {
      laptop.offers(story).addEdits(batch, _ -> take(story, batch, fingerprint));
    } else {
      take(story, batch, fingerprint);
    }
  }

  /// `offer` will be the next to come to [#onOffer], once there is news. Plain typing goes to the
  /// other homes meanwhile.
  void onOfferAhead(ServedStory story, Request.Offer offer) {
    if (offer.standalone() || offer.batch().length > MAX_AHEAD_BYTES || embargoNotes != null) {
      return;
    }
    CheckedBatch keys = decode(offer);
    ahead = new Decoded(offer, keys);
    if (areTyping(keys.edits()) && session.wouldTake(laptop, keys.edits())) {
      story.saver().offerAhead(laptop, keys);
    }
  }

  private static boolean areTyping(List<Edit> edits) {
    for (int i = 0; i < edits.size(); i++) {
      if (!(edits.get(i) instanceof Edit.Insert || edits.get(i) instanceof Edit.Delete)) {
        return false;
      }
    }
    return true;
  }

  private CheckedBatch decode(Request.Offer offer) {
    return CheckedBatch.of(
        offer.standalone()
            ? Batch.decode(offer.batch(), Protocol.MAX_BATCH_WEIGHT)
            : Batch.decode(offer.batch(), offerAuthors, Protocol.MAX_BATCH_WEIGHT),
        context.checksum());
  }

  private boolean refuseIfTooFast() {
    Limit exceededLimit = session.exceededLimit();
    if (exceededLimit != null) {
      laptop.refuse(exceededLimit);
    }
    return exceededLimit != null;
  }

  private void take(ServedStory story, CheckedBatch batch, long fingerprint) {
    List<Edit> edits = batch.edits();
    uploadFingerprint = fingerprint;
    if (!session.mayOffer(laptop, edits)) {
      return;
    }
    if (embargoNotes == null && !session.isEditor() && EmbargoNotes.areNeededFor(edits)) {
      embargoNotes = new EmbargoNotes(laptop, story, context);
    }
    if (embargoNotes == null) {
      save(story, batch);
    } else {
      embargoNotes.before(
          session.isEditor() ? List.of() : edits, () -> session.guard(() -> save(story, batch)));
    }
  }

  private void save(ServedStory story, CheckedBatch batch) {
    List<Edit> edits = batch.edits();
    if (isForStandby && !edits.isEmpty() && laptop.tryKeepAuthor(edits.getFirst().author())) {
      // It begins at the first unacknowledged step, so it vouches for the rest as an Open does.
      laptop.verified().raiseTo(edits.getFirst().author(), edits.getFirst().number());
    }
    if (batch.isPage()) {
      unsavedPages = unsavedPages == null ? new UnsavedPages() : unsavedPages;
      unsavedPages.add(batch, context.clock().nowMillis());
    }
    story.saver().offer(laptop, batch);
  }
}
