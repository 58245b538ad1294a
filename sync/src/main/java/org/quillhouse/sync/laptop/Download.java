package org.quillhouse.sync.laptop;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.laptop.connection.NodeConnection;
import org.quillhouse.sync.laptop.store.BulkMerge;
import org.quillhouse.sync.laptop.store.Delivery;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// The saved edits that come on one [Subscription], on their way into the replica.
///
/// Typing is applied at once. Chunks and the pages of a backlog wait here, as bytes, until they
/// stop coming or somebody needs them, and typing that does not build on them passes them. Many are
/// then merged on another thread, as a [BulkMerge]. A few are applied in slices, between which the
/// thread serves the user. Nothing is in the history before it is in the text, so no stamp names
/// words that its author was not shown.
///
/// A key that is typed after a merge has been shown needs that merge on every other laptop. So a
/// finished merge is kept back while slower laptops finish theirs, unless such a key comes first.
///
/// What waits is dropped with the subscription, and the next one asks for it again.
final class Download {
  /// Pages that have paused for this long, and for a quarter of the time for which they came, have
  /// stopped coming. Each merge costs as much as the story is long, so a false end is dear.
  private static final int QUIET_MILLIS = 100;

  private static final int LONGEST_WAIT_MILLIS = 4_000;

  /// A first download is not put in order until its end, so it can be merged often. A connection
  /// that breaks then loses little of it. So is any catch-up that follows one which broke.
  private static final int FIRST_DOWNLOAD_MILLIS = 200;

  /// A merge is kept back for so many times as long as it took, within the next two bounds.
  private static final int SLOWEST_COLLEAGUE = 20;

  private static final int LONGEST_KEPT_MILLIS = 1_000;
  private static final int OLDEST_KEPT_PAGE_MILLIS = 2_500;

  private static final int MAX_WAITING_BYTES = 32 << 20;
  private static final int SLICE_EDITS = 1024;

  /// Placing one edit costs about as much as putting so many spans in order afresh.
  private static final int SPANS_PER_EDIT = 16;

  /// A backlog's page has an edit for each 13 units of an offer's weight, and a paste has hardly
  /// any.
  private static final int OFFER_WEIGHT_PER_EDIT = 128;

  private record Waiting(Delivery delivery, int edits, long sinceMillis) {}

  private final Clock clock;
  private final NodeConnection connection;
  private final int subscriptionId;
  private final LocalStory localStory;
  private final int backlogEdits;
  private final CoalescingTimer timer;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
  private long waitingEdits;
  private long waitingBytes;
  private long pageAtMillis;

  /// How many of the first that wait are holding up some typing, and how many the end of the
  /// catch-up.
  private int beforeTyping;

  private int beforeLive;
  private @Nullable Runnable whenCaughtUp;
  private boolean isCaughtUp;

  /// The first that wait, while another thread is merging them.
  private @Nullable List<Delivery> merging;

  /// The first that wait, once they have been merged and until that is shown.
  private @Nullable BulkMerge merged;

  private long showAtMillis;
  private long bytes;

  Download(
      LaptopContext context, NodeConnection connection, int subscriptionId, LocalStory localStory) {
    this.connection = connection;
    this.subscriptionId = subscriptionId;
    this.localStory = localStory;
    clock = context.clock();
    backlogEdits = context.settings().offerWeight() / OFFER_WEIGHT_PER_EDIT;
    timer = new CoalescingTimer(clock, () -> connection.guard(this::review));
  }

  /// The size of the catch-up so far.
  long bytes() {
    return bytes;
  }

  /// Whether edits have come that are not yet in the replica.
  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  void onChunk(Reply.Chunk chunk) {
    bytes += chunk.batch().length;
    // Before the chunk is applied, so that the next one travels meanwhile.
    connection.askToCatchUp(new Request.More(subscriptionId));
    if (hasWaiting() || Batch.countOf(chunk.batch()) >= backlogEdits) {
      add(new Delivery(chunk.batch(), chunk.tags()));
    } else if (isRead()) {
      localStory.onDelivery(new Delivery(chunk.batch(), chunk.tags()));
    } else {
      // Nobody has the text yet, so it is put in order only once, at the end.
      localStory.applyPage(chunk.batch(), chunk.tags());
    }
  }

  /// Runs `then` once every chunk is in the replica, which may be at once.
  void onLive(Runnable then) {
    whenCaughtUp = then;
    beforeLive = waiting.size();
    review();
  }

  void onEdits(byte[] batch, List<Long> tags, AuthorTable table) {
    boolean isPage = Batch.isPacked(batch);
    if (!isPage && !hasWaiting()) {
      localStory.onEdits(batch, tags, table);
    } else if (isPage && Batch.countOf(batch) >= backlogEdits) {
      add(new Delivery(batch, tags));
    } else {
      List<Edit> edits = localStory.stored().decodeOutOfTurn(batch, table);
      var typing = new Delivery(isPage ? batch : Batch.encode(edits), tags);
      if (isCaughtUp && beforeTyping == 0 && localStory.stored().mayApplyOutOfTurn(edits)) {
        localStory.onDelivery(typing);
        localStory.stored().recordCaughtUp(0);
      } else {
        beforeTyping = waiting.size() + 1;
        add(typing);
      }
    }
  }

  /// Applies all that has come, now.
  void finish() {
    merging = null;
    if (merged != null) {
      show(merged);
    }
    while (hasWaiting()) {
      applySlice();
    }
  }

  void abandon() {
    if (isCaughtUp || hasWaiting()) {
      localStory.setCatchUpBroke(!isCaughtUp);
    }
    waiting.clear();
    merging = null;
    merged = null;
    whenCaughtUp = null;
  }

  private void add(Delivery delivery) {
    var last = new Waiting(delivery, Batch.countOf(delivery.batch()), clock.nowMillis());
    waiting.add(last);
    if (last.edits() >= backlogEdits) {
      pageAtMillis = last.sinceMillis();
    }
    waitingEdits += last.edits();
    waitingBytes += delivery.batch().length;
    if (waitingBytes > MAX_WAITING_BYTES) {
      finish();
    } else if (merging == null) {
      timer.runWithin(Math.max(1, millisUntilDue()));
    }
  }

  private void review() {
    if (merging == null && hasWaiting() && millisUntilDue() <= 0) {
      if (merged != null) {
        show(merged);
      } else if (isWorthMerging()) {
        startMerge();
      } else {
        applySlice();
      }
    }
    tellIfCaughtUp();
    if (merging == null && hasWaiting()) {
      timer.runWithin(Math.max(1, millisUntilDue()));
    }
  }

  private long millisUntilDue() {
    // A user who has a text and is catching up would soon have to merge again.
    boolean mayWait = !isCaughtUp && isRead() && merged == null && isWorthMerging();
    if ((beforeTyping > 0 || beforeLive > 0) && !mayWait) {
      return 0;
    } else if (merged != null) {
      return showAtMillis - clock.nowMillis();
    }
    long first = waiting.getFirst().sinceMillis();
    boolean isFragile = !isCaughtUp && localStory.hasCatchUpBroken();
    int longestMillis = isRead() && !isFragile ? LONGEST_WAIT_MILLIS : FIRST_DOWNLOAD_MILLIS;
    long quietMillis = QUIET_MILLIS + (pageAtMillis - first) / 4;
    return Math.min(pageAtMillis + quietMillis, first + longestMillis) - clock.nowMillis();
  }

  private boolean isWorthMerging() {
    return waitingEdits * SPANS_PER_EDIT > history().spanCount()
        && waitingEdits >= backlogEdits
        && !localStory.awaitsLostEdits();
  }

  private void applySlice() {
    for (int edits = 0; edits < SLICE_EDITS && hasWaiting(); ) {
      Waiting first = removeFirst();
      edits += first.edits();
      localStory.onDelivery(first.delivery());
      onApplied();
    }
  }

  private void startMerge() {
    List<Delivery> deliveries = waiting.stream().map(Waiting::delivery).toList();
    merging = deliveries;
    long beganMillis = clock.nowMillis();
    clock.inBackground(
        localStory.stored().prepareMerge(deliveries, connection.cluster().issuer(), goal()),
        merge -> {
          if (merging == deliveries) {
            // One that is malformed is found again, once those before it have been applied.
            connection.guard(
                () -> merge.ifPresentOrElse(it -> onMerged(it, beganMillis), this::finish));
          }
        });
  }

  private BulkMerge.Goal goal() {
    if (localStory.isWatched()) {
      return BulkMerge.Goal.DIFFERENCE;
    }
    return isRead() || beforeLive > 0 || isCaughtUp ? BulkMerge.Goal.TEXT : BulkMerge.Goal.HISTORY;
  }

  private boolean isRead() {
    return localStory.isWatched() || localStory.stored().isWhole();
  }

  private void onMerged(BulkMerge merge, long beganMillis) {
    long now = clock.nowMillis();
    merging = null;
    merged = merge;
    long keptMillis = isCaughtUp ? SLOWEST_COLLEAGUE * (now - beganMillis) : 0;
    showAtMillis =
        Math.min(
            now + Math.min(keptMillis, LONGEST_KEPT_MILLIS),
            waiting.getFirst().sinceMillis() + OLDEST_KEPT_PAGE_MILLIS);
    review();
  }

  private void show(BulkMerge merge) {
    merged = null;
    merge.deliveries().forEach(_ -> removeFirst());
    localStory.onMerged(merge);
    onApplied();
  }

  private Waiting removeFirst() {
    Waiting first = waiting.remove();
    waitingEdits -= first.edits();
    waitingBytes -= first.delivery().batch().length;
    beforeTyping = Math.max(0, beforeTyping - 1);
    beforeLive = Math.max(0, beforeLive - 1);
    return first;
  }

  private void onApplied() {
    if (isCaughtUp) {
      // These may be the first edits of a story that was empty when it caught up.
      localStory.stored().recordCaughtUp(0);
    }
    tellIfCaughtUp();
  }

  private void tellIfCaughtUp() {
    Runnable then = whenCaughtUp;
    if (then != null && beforeLive == 0) {
      whenCaughtUp = null;
      isCaughtUp = true;
      then.run();
    }
  }

  private History history() {
    return localStory.stored().replica().history();
  }
}
