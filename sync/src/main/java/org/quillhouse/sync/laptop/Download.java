package org.quillhouse.sync.laptop;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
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
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// The saved edits that come on one [Subscription], on their way into the replica.
///
/// Typing is applied at once. Chunks and the pages of a backlog wait here until they stop coming or
/// somebody needs them, and each author's typing passes them unless it builds on them. Many are
/// read on another thread as they come, into a [BulkMerge], which is put in order at their end. A
/// few are applied in slices, between which the thread serves the user. Nothing is in the history
/// before it is in the text, so no stamp names words that its author was not shown.
///
/// A key that is typed after a merge has been shown needs that merge on every other laptop. So a
/// finished merge is kept back while slower laptops finish theirs, unless such a key comes first.
///
/// What waits is dropped with the subscription, and the next one asks for it again.
final class Download {
  /// Pages that have paused for this long, and for a tenth of the time for which they came, have
  /// stopped coming. A false end costs one ordering of the text, which is then not shown.
  private static final int QUIET_MILLIS = 100;

  private static final int LONGEST_WAIT_MILLIS = 4_000;

  /// A first download is not put in order until its end, so it can be merged often. A connection
  /// that breaks then loses little of it. So is any catch-up that follows one which broke.
  private static final int FIRST_DOWNLOAD_MILLIS = 200;

  /// A merge is kept back for so many times as long as it took, within the next two bounds.
  private static final int SLOWEST_COLLEAGUE = 20;

  private static final int LONGEST_KEPT_MILLIS = 1_000;
  private static final int OLDEST_KEPT_PAGE_MILLIS = 4_500;

  private static final int MAX_WAITING_BYTES = 32 << 20;
  private static final int SLICE_EDITS = 1024;

  /// So much is worth handing to the other thread before the pages have stopped.
  private static final int STEP_BYTES = 64 << 10;

  /// Placing one edit costs about as much as putting so many spans in order afresh.
  private static final int SPANS_PER_EDIT = 16;

  /// A backlog's page has an edit for each 13 units of an offer's weight, and a paste has hardly
  /// any.
  private static final int OFFER_WEIGHT_PER_EDIT = 128;

  private record Waiting(Delivery delivery, int edits, long sinceMillis) {}

  /// ```text
  /// NONE ─> WORKING <─> IDLE
  ///            │         ^ more pages have come
  ///            └─> READY ┴─> NONE, once it is shown
  /// ```
  private enum MergeState {
    NONE,
    WORKING,
    IDLE,
    READY
  }

  private enum Outcome {
    APPLIED,
    MALFORMED,
    OUT_OF_MEMORY
  }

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
  private boolean isAbandoned;
  private boolean hasRoomToMerge = true;

  private MergeState state = MergeState.NONE;

  /// It has been given the first that wait.
  private @Nullable BulkMerge merge;

  // Of the rest.
  private long unmergedBytes;
  private boolean hasUnmergedPage;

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
      onTyping(new Delivery(isPage ? batch : Batch.encode(edits), tags), edits);
    }
  }

  private void onTyping(Delivery typing, List<Edit> edits) {
    Set<Author> ready = isCaughtUp ? authorsWhoMayPass(edits) : Set.of();
    List<Edit> rest = edits.stream().filter(it -> !ready.contains(it.author())).toList();
    if (ready.isEmpty()) {
      if (!isCaughtUp || !isRestOfBacklog(edits)) {
        beforeTyping = waiting.size() + 1;
      }
      add(typing);
      return;
    }
    localStory.onDelivery(typing.partOf(edits, ready::contains));
    localStory.stored().recordCaughtUp(0);
    if (!rest.isEmpty() && !isAbandoned) {
      onTyping(typing.partOf(edits, author -> !ready.contains(author)), rest);
    }
  }

  private Set<Author> authorsWhoMayPass(List<Edit> edits) {
    Map<Author, List<Edit>> byAuthor = edits.stream().collect(groupingBy(Edit::author));
    if (!localStory.stored().mayApplyOutOfTurn(edits)) {
      byAuthor.values().removeIf(own -> !localStory.stored().mayApplyOutOfTurn(own));
    }
    return byAuthor.keySet();
  }

  /// Edits that follow their own author's waiting steps are no sign that anybody was shown a page.
  private boolean isRestOfBacklog(List<Edit> edits) {
    return edits.stream().allMatch(it -> it.number() > localStory.stored().stepsOf(it.author()));
  }

  /// Applies all that has come, now.
  void finish() {
    if (state == MergeState.READY) {
      show();
    }
    dropMerge();
    while (hasWaiting()) {
      applySlice();
    }
  }

  void abandon() {
    if (isCaughtUp || hasWaiting()) {
      localStory.setCatchUpBroke(!isCaughtUp);
    }
    waiting.clear();
    waitingEdits = 0;
    waitingBytes = 0;
    dropMerge();
    isAbandoned = true;
    whenCaughtUp = null;
  }

  private void add(Delivery delivery) {
    var last = new Waiting(delivery, Batch.countOf(delivery.batch()), clock.nowMillis());
    waiting.add(last);
    if (last.edits() >= backlogEdits) {
      pageAtMillis = last.sinceMillis();
      hasUnmergedPage = true;
    }
    waitingEdits += last.edits();
    waitingBytes += delivery.batch().length;
    unmergedBytes += delivery.batch().length;
    if (waitingBytes > MAX_WAITING_BYTES) {
      finish();
    } else {
      reviewWhenDue();
    }
  }

  private void review() {
    if (state == MergeState.READY && haveOnlyPaused()) {
      state = MergeState.IDLE;
    }
    if (state != MergeState.WORKING && hasWaiting() && millisUntilDue() <= 0) {
      if (state == MergeState.READY) {
        show();
      } else if (state == MergeState.IDLE || isWorthMerging()) {
        startStep(goal());
      } else {
        applySlice();
      }
    } else if (isWorthAStep()) {
      startStep(BulkMerge.Goal.MORE);
    }
    tellIfCaughtUp();
    reviewWhenDue();
  }

  private void reviewWhenDue() {
    if (state != MergeState.WORKING && hasWaiting()) {
      boolean hasWork = isWorthAStep() || (state == MergeState.READY && haveOnlyPaused());
      timer.runWithin(hasWork ? 1 : Math.max(1, millisUntilDue()));
    }
  }

  /// If half of a crowd's pages were shown, the next key here would have every laptop merge them.
  private boolean haveOnlyPaused() {
    return hasUnmergedPage
        && isCaughtUp
        && beforeTyping == 0
        && clock.nowMillis() < waiting.getFirst().sinceMillis() + LONGEST_WAIT_MILLIS;
  }

  private boolean isWorthAStep() {
    return unmergedBytes >= STEP_BYTES
        && (state == MergeState.IDLE || (state == MergeState.NONE && isWorthMerging()));
  }

  private long millisUntilDue() {
    boolean isReady = state == MergeState.READY;
    // A user who has a text and is catching up would soon have to merge again.
    boolean mayWait = !isCaughtUp && isRead() && !isReady && isWorthMerging();
    if ((beforeTyping > 0 || beforeLive > 0) && !mayWait) {
      return 0;
    } else if (isReady) {
      return showAtMillis - clock.nowMillis();
    }
    long first = waiting.getFirst().sinceMillis();
    boolean isFragile = !isCaughtUp && localStory.hasCatchUpBroken();
    int longestMillis = isRead() && !isFragile ? LONGEST_WAIT_MILLIS : FIRST_DOWNLOAD_MILLIS;
    long quietMillis = QUIET_MILLIS + (pageAtMillis - first) / 10;
    return Math.min(pageAtMillis + quietMillis, first + longestMillis) - clock.nowMillis();
  }

  private boolean isWorthMerging() {
    return hasRoomToMerge
        && waitingEdits * SPANS_PER_EDIT > history().spanCount()
        && waitingEdits >= backlogEdits
        && !localStory.awaitsLostEdits();
  }

  private void applySlice() {
    for (int edits = 0; edits < SLICE_EDITS && hasWaiting(); ) {
      Waiting first = removeFirst();
      unmergedBytes = waitingBytes;
      edits += first.edits();
      localStory.onDelivery(first.delivery());
      onApplied();
    }
  }

  private void startStep(BulkMerge.Goal goal) {
    BulkMerge begun =
        merge != null ? merge : localStory.stored().beginMerge(connection.cluster().issuer());
    List<Delivery> more =
        waiting.stream().skip(begun.deliveries().size()).map(Waiting::delivery).toList();
    merge = begun;
    state = MergeState.WORKING;
    unmergedBytes = 0;
    hasUnmergedPage = false;
    long beganMillis = clock.nowMillis();
    Supplier<Boolean> step = localStory.stored().nextStep(begun, more, goal);
    clock.inBackground(
        () -> outcomeOf(step),
        outcome -> {
          if (merge == begun) {
            connection.guard(
                switch (outcome) {
                  case APPLIED -> () -> onStepped(goal, beganMillis);
                  // It is found again, once those before it have been applied.
                  case MALFORMED -> this::finish;
                  case OUT_OF_MEMORY -> this::giveUpMerging;
                });
          }
        });
  }

  private static Outcome outcomeOf(Supplier<Boolean> step) {
    try {
      return step.get() ? Outcome.APPLIED : Outcome.MALFORMED;
    } catch (OutOfMemoryError _) {
      // Only the copy is harmed.
      return Outcome.OUT_OF_MEMORY;
    }
  }

  /// Placing the edits one by one needs no copy. That begins in a later turn, when the copy is
  /// free.
  private void giveUpMerging() {
    hasRoomToMerge = false;
    dropMerge();
    reviewWhenDue();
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

  private void onStepped(BulkMerge.Goal goal, long beganMillis) {
    long now = clock.nowMillis();
    state = goal == BulkMerge.Goal.MORE ? MergeState.IDLE : MergeState.READY;
    long keptMillis = isCaughtUp ? SLOWEST_COLLEAGUE * (now - beganMillis) : 0;
    showAtMillis =
        Math.min(
            now + Math.min(keptMillis, LONGEST_KEPT_MILLIS),
            waiting.getFirst().sinceMillis() + OLDEST_KEPT_PAGE_MILLIS);
    review();
  }

  private void show() {
    BulkMerge ready = requireNonNull(merge);
    ready.deliveries().forEach(_ -> removeFirst());
    dropMerge();
    localStory.onMerged(ready);
    onApplied();
  }

  private void dropMerge() {
    merge = null;
    state = MergeState.NONE;
    unmergedBytes = waitingBytes;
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
