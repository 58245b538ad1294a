package org.quillhouse.sync.node.returns;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// Takes one laptop's lost edits of any author, as far as it shows true receipts for them (R8).
///
/// A receipt can be checked only once all its steps have been seen, and those may be a whole story.
/// So the node fetches them twice, a batch at a time. The first pass checks the receipts, and keeps
/// a checksum of each batch. The second gives each batch that is still the same to the story's
/// ordinary admission, and waits until it is saved. No more than one batch is ever in memory. If
/// any receipts were false, a [CopyComparison] comes last.
///
/// A round that cannot go on is begun again later, from what is saved by then. For the node's
/// thread.
public final class EditReturn {
  private static final int SUM_WEIGHT = 64 << 10;

  /// Summing saved steps is this much cheaper than taking an offer of the same weight.
  private static final int SUMS_PER_OFFER = 8;

  private static final int POLL_MILLIS = 5;
  private static final int WAIT_MILLIS = 100;

  /// Offered edits that are neither saved nor on their way for this long have been refused.
  private static final int REFUSED_MILLIS = 1_000;

  private static final int LONGEST_PAUSE_MILLIS = 30_000;
  private static final int RECEIPT_BYTES = 640;
  private static final int BATCH_BYTES = 32;

  /// The laptop's subscription.
  public interface Laptop {
    int subscriptionId();

    String user();

    void send(Reply reply);

    /// Has edits admitted as if the laptop had offered them, whoever their authors are.
    void offer(List<Edit> edits);

    /// How many of the author's steps are known to be the same on the laptop and here.
    int verifiedSteps(Author author);

    void onVerified(Author author, int count);

    /// Counts work done for the laptop, in the units of an edit's weight.
    void charge(long weight);

    boolean isOverRate();

    /// Asks for memory until [#release], and ends the subscription at once if there is none.
    boolean tryKeep(long bytes);

    /// Gives back all that was kept. The subscription's end does so too.
    void release();

    boolean isOpen();
  }

  /// Each leads to the next, and SAVING back to TAKING. Any leads to SUMMING, for a new round.
  private enum Phase {
    SUMMING,
    CHECKING,
    TAKING,
    SAVING,
    COMPARING,
    /// Some edits build on steps for which this laptop has no true receipt.
    WAITING,
    /// The round has failed.
    PAUSED,
    DONE
  }

  private record Source(long issuer, Author author) {}

  private final String story;
  private final StoryReplica replica;
  private final NodeContext context;
  private final Laptop laptop;
  private final CoalescingTimer timer;
  private final Map<Source, Receipt> receipts = new LinkedHashMap<>();

  /// Of the batches of the first pass that the second has yet to bring.
  private final ArrayDeque<Long> batchChecksums = new ArrayDeque<>();

  /// How far the last batch takes each author, until that is saved.
  private final Map<Author, Integer> unsaved = new HashMap<>();

  private Phase phase = Phase.DONE;
  private ReceiptCheck check;
  private ProvenSteps proven;
  private CopyComparison comparison;
  private boolean areMoreReceiptsComing;

  /// What the next Fetch names: where to begin, or nothing to go on.
  private List<Id> fetchFrom = List.of();

  private boolean isFetching;
  private long dueMillis;
  private int pauseMillis = WAIT_MILLIS;
  private @Nullable Edit alert;

  public EditReturn(String story, StoryReplica replica, NodeContext context, Laptop laptop) {
    this.story = story;
    this.replica = replica;
    this.context = context;
    this.laptop = laptop;
    timer = new CoalescingTimer(context.clock(), this::advance);
    forgetReceipts();
  }

  private void forgetReceipts() {
    receipts.clear();
    check = new ReceiptCheck(story, replica.saved(), List.of(), context);
    proven = new ProvenSteps(replica.saved(), List.of(), context.identity().issuer());
    comparison = new CopyComparison(replica.saved(), List.of(), context.checksum());
  }

  /// Receipts that come while a round is under way count from the next.
  public void onReceipts(Request.ShowReceipts shown) {
    if (laptop.tryKeep((long) RECEIPT_BYTES * shown.receipts().size())) {
      shown.receipts().forEach(it -> receipts.put(new Source(it.issuer(), it.author()), it));
      areMoreReceiptsComing = shown.more();
      if (!shown.more() && phase == Phase.DONE) {
        beginRound();
      }
    }
  }

  public void onReturn(Request.Return returned) {
    if (!isFetching) {
      return;
    }
    isFetching = false;
    List<Edit> batch = Batch.decode(returned.batch(), Protocol.MAX_BATCH_WEIGHT);
    laptop.charge(EditLists.weight(batch));
    if (phase == Phase.COMPARING) {
      comparison.compare(batch);
    } else {
      onLacked(batch);
    }
    advance();
  }

  private void onLacked(List<Edit> batch) {
    List<Edit> edits = check.claimedOf(batch);
    long checksum = edits.stream().mapToLong(context.checksum()::of).sum();
    if (phase == Phase.CHECKING) {
      onChecked(edits, checksum, batch.isEmpty());
    } else if (checksum == batchChecksums.remove()) {
      take(proven.pick(edits));
    } else {
      pause();
    }
  }

  private void beginRound() {
    laptop.charge((long) Edit.BASE_WEIGHT * receipts.size());
    check = new ReceiptCheck(story, replica.saved(), receipts.values(), context);
    batchChecksums.clear();
    unsaved.clear();
    phase = Phase.SUMMING;
    timer.runSoon();
  }

  private void advance() {
    if (!laptop.isOpen() || isFetching || phase == Phase.DONE) {
      return;
    }
    if (laptop.isOverRate()) {
      timer.runWithin(WAIT_MILLIS);
      return;
    }
    switch (phase) {
      case SUMMING -> sum();
      case CHECKING -> fetch();
      case TAKING -> fetchOrCompare();
      case SAVING -> awaitSave();
      case COMPARING -> compareOrEnd();
      case WAITING -> beginRoundIf(proven.couldPickMore());
      case PAUSED -> beginRoundIf(context.clock().nowMillis() >= dueMillis);
      case DONE -> {}
    }
  }

  private void sum() {
    laptop.charge(SUM_WEIGHT / SUMS_PER_OFFER);
    if (!check.sumSaved(SUM_WEIGHT)) {
      beginPass(Phase.CHECKING);
      if (!check.expectsMore()) {
        endCheck();
      }
    }
    timer.runWithin(1);
  }

  private void beginPass(Phase pass) {
    phase = pass;
    fetchFrom = check.firstLacked();
  }

  private void fetch() {
    isFetching = true;
    laptop.send(new Reply.Fetch(laptop.subscriptionId(), fetchFrom));
    fetchFrom = List.of();
  }

  private void onChecked(List<Edit> edits, long checksum, boolean isLast) {
    check.sumLacked(edits);
    batchChecksums.add(checksum);
    if (laptop.tryKeep(BATCH_BYTES) && (isLast || !check.expectsMore())) {
      endCheck();
    }
  }

  private void endCheck() {
    List<Receipt> trueReceipts = check.trueReceipts();
    proven = new ProvenSteps(replica.saved(), trueReceipts, context.identity().issuer());
    for (Id first : check.firstLacked()) {
      // A true receipt shows that the saved steps before this one are those that the laptop has.
      if (proven.covers(first)) {
        laptop.onVerified(first.author(), first.number());
      }
    }
    beginPass(Phase.TAKING);
  }

  private void fetchOrCompare() {
    if (batchChecksums.isEmpty() || proven.areAllSaved()) {
      phase = Phase.COMPARING;
      comparison = new CopyComparison(replica.saved(), check.falseReceipts(), context.checksum());
      fetchFrom = comparison.firstSteps();
      compareOrEnd();
    } else {
      fetch();
    }
  }

  private void compareOrEnd() {
    if (comparison.expectsMore()) {
      fetch();
      return;
    }
    List<Id> firstUnsaved =
        check.firstLacked().stream()
            .map(it -> new Id(it.author(), replica.saved().count(it.author())))
            .toList();
    laptop.send(new Reply.Returned(laptop.subscriptionId(), firstUnsaved, comparison.differing()));
    phase = proven.wereAnyLeftBehind() ? Phase.WAITING : Phase.DONE;
    if (phase == Phase.WAITING) {
      timer.runWithin(WAIT_MILLIS);
    } else if (!areMoreReceiptsComing) {
      forgetReceipts();
      laptop.release();
    }
  }

  private void take(List<Edit> picked) {
    var edits = new ArrayList<>(picked);
    edits.forEach(edit -> unsaved.put(edit.author(), proven.wholeSteps(edit.author())));
    if (picked.stream().anyMatch(this::isAnothersLostEdit) && proven.mayHaveChangedSinceRestore()) {
      edits.addFirst(alert());
      unsaved.put(alert().author(), alert().end());
    }
    phase = Phase.SAVING;
    dueMillis = context.clock().nowMillis() + REFUSED_MILLIS;
    laptop.offer(edits);
  }

  private boolean isAnothersLostEdit(Edit edit) {
    return !edit.author().user().equals(laptop.user())
        && !AccessRecord.isOne(edit)
        && edit.end() > replica.count(edit.author());
  }

  /// Opens a card in the editor, since the lost words may have been written again meanwhile. It is
  /// offered ahead of each batch, and saved once.
  private Edit alert() {
    if (alert == null) {
      var author = new Author(laptop.user(), context.random().nextLong());
      String body = "{\"alert\":\"returned\",\"at\":" + context.clock().epochMillis() + "}";
      alert = new Edit.Annotation(author, 0, null, false, body);
    }
    return alert;
  }

  private void awaitSave() {
    long now = context.clock().nowMillis();
    unsaved.entrySet().removeIf(it -> savedAndSame(it.getKey()) >= it.getValue());
    if (unsaved.isEmpty()) {
      phase = Phase.TAKING;
      fetchOrCompare();
      return;
    }
    if (unsaved.keySet().stream().anyMatch(it -> replica.count(it) > replica.saved().count(it))) {
      dueMillis = now + REFUSED_MILLIS;
    } else if (now >= dueMillis) {
      pause();
    }
    timer.runWithin(POLL_MILLIS);
  }

  private int savedAndSame(Author author) {
    return Math.min(replica.saved().count(author), laptop.verifiedSteps(author));
  }

  /// Pauses grow only while rounds save nothing. Near a story's limit, each saves just a little.
  private void pause() {
    if (check.firstLacked().stream()
        .anyMatch(it -> replica.saved().count(it.author()) > it.number())) {
      pauseMillis = WAIT_MILLIS;
    }
    phase = Phase.PAUSED;
    dueMillis = context.clock().nowMillis() + pauseMillis;
    pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
  }

  private void beginRoundIf(boolean isDue) {
    if (isDue) {
      beginRound();
    } else {
      timer.runWithin(WAIT_MILLIS);
    }
  }
}
