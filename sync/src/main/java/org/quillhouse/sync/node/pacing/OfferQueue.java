package org.quillhouse.sync.node.pacing;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.replica.CheckedBatch;
import org.quillhouse.text.ByteBudget;
import org.quillhouse.text.codec.Batch;

/// One subscription's offers that wait for [PageChecks], and those that must stay behind them. They
/// are taken in the order in which they came, while other subscriptions' keystrokes pass them.
///
/// They count as held edits (R7), and are discarded with the subscription. With no room to wait
/// they are all taken at once, which slows the sender down and refuses nothing. For the node's
/// thread.
public final class OfferQueue {
  /// No laptop makes an offer that takes more to build. A larger one is decoded on the node's
  /// thread, where its sender is charged for the time.
  private static final int MAX_PAGE_BYTES_TO_BUILD = 512 << 10;

  private static final int OBJECTS_BYTES = 100;
  private static final int LONGEST_PAUSE_MILLIS = 64;

  /// The connection on which the offers came.
  public interface Owner {
    /// The laptop's user, or the node's name.
    String caller();

    /// The bound on edits that wait for others (R7), which the connection's subscriptions share.
    ByteBudget holdBudget();

    /// Runs work on the caller's input, and ends the connection if that proves malformed.
    void guard(Runnable work);
  }

  /// @param batch null if there is nothing to check
  private record Offer(
      byte @Nullable [] batch,
      long bytes,
      Supplier<CheckedBatch> now,
      Consumer<CheckedBatch> take) {}

  private final PageChecks checks;
  private final Clock clock;
  private final Owner owner;
  private final BooleanSupplier mustPause;
  private final ArrayDeque<Offer> waiting = new ArrayDeque<>();

  /// Whether it waits for its turn, for a check or for the end of a pause.
  private boolean isActive;

  private int pauseMillis;

  /// @param mustPause whether the next page should wait until more of the story is saved
  public OfferQueue(PageChecks checks, Clock clock, Owner owner, BooleanSupplier mustPause) {
    this.checks = checks;
    this.clock = clock;
    this.owner = owner;
    this.mustPause = mustPause;
  }

  /// @throws MalformedException if the batch's first bytes are bad
  public static boolean isPage(byte[] batch) {
    return Batch.isPacked(batch) && Batch.bytesToBuild(batch) <= MAX_PAGE_BYTES_TO_BUILD;
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  public void addPage(byte[] batch, Consumer<CheckedBatch> take) {
    add(
        new Offer(
            batch, (long) OBJECTS_BYTES + batch.length, () -> checks.check(batch).get(), take));
  }

  /// For edits that have been decoded, and must not pass the pages before them.
  public void addEdits(CheckedBatch checked, Consumer<CheckedBatch> take) {
    long bytes = EditLists.weight(checked.edits()) + OBJECTS_BYTES * (checked.edits().size() + 1L);
    add(new Offer(null, bytes, () -> checked, take));
  }

  public void takeAllNow() {
    while (!isEmpty()) {
      takeFirstNow();
    }
  }

  public void clear() {
    waiting.forEach(offer -> owner.holdBudget().giveBack(offer.bytes()));
    waiting.clear();
  }

  void onTurn() {
    Offer first = waiting.peek();
    byte[] batch = first == null ? null : first.batch();
    if (batch == null || mustPause.getAsBoolean()) {
      pauseMillis = Math.min(pauseMillis + 1, LONGEST_PAUSE_MILLIS);
      clock.schedule(pauseMillis, this::goOn);
      return;
    }
    pauseMillis = 0;
    checks.checkInBackground(
        batch,
        result -> {
          if (!isEmpty() && waiting.element().batch() == batch) {
            owner.guard(() -> removeFirst().take().accept(result.get()));
          }
          goOn();
        });
  }

  private void add(Offer offer) {
    if (!owner.holdBudget().tryTake(offer.bytes())) {
      waiting.add(new Offer(null, 0, offer.now(), offer.take()));
      takeAllNow();
      return;
    }
    waiting.add(offer);
    if (!isActive) {
      goOn();
    }
  }

  private void goOn() {
    while (!isEmpty() && waiting.element().batch() == null) {
      owner.guard(this::takeFirstNow);
    }
    isActive = !isEmpty();
    if (isActive) {
      checks.awaitTurn(owner.caller(), this);
    }
  }

  private void takeFirstNow() {
    Offer first = removeFirst();
    first.take().accept(first.now().get());
  }

  private Offer removeFirst() {
    Offer first = waiting.remove();
    owner.holdBudget().giveBack(first.bytes());
    return first;
  }
}
