package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.edit.Author;

/// A story's receipts on this laptop. For each author and issuer it keeps the highest receipt whose
/// steps the replica has, since a higher one would prove nothing. The browser's `receipts.ts` has
/// the same rules.
///
/// An earlier cluster's are kept for good, since a later restore may have only that cluster's key.
final class Receipts {
  private static final int MOST_PENDING = 1_024;

  private record Source(long issuer, Author author) {}

  /// What is pending of one source.
  private static final class Candidates {
    final int steps;
    @Nullable Receipt highestApplied;
    @Nullable Receipt latestIfAhead;

    Candidates(int steps) {
      this.steps = steps;
    }

    void add(Receipt receipt) {
      latestIfAhead = receipt.count() > steps ? receipt : null;
      if (latestIfAhead == null
          && (highestApplied == null || highestApplied.count() < receipt.count())) {
        highestApplied = receipt;
      }
    }
  }

  private final ToIntFunction<Author> stepsOf;
  private final Map<Source, Receipt> kept = new LinkedHashMap<>();
  private final Map<Source, Receipt> unwritten = new LinkedHashMap<>();

  /// Those that have come since the last [#settle], which is seldom: in a busy story most are
  /// outdone by their author's next before they are needed. Before them is each author's latest,
  /// until the replica has their steps.
  private final List<Receipt> pending = new ArrayList<>();

  private int settleAtSize = MOST_PENDING;

  /// @param stepsOf how many steps of an author the replica has
  Receipts(ToIntFunction<Author> stepsOf) {
    this.stepsOf = stepsOf;
  }

  /// Takes the receipts of a delivery, which need not have been applied yet.
  void expect(List<Receipt> receipts) {
    if (pending.size() >= settleAtSize) {
      settle();
    }
    pending.addAll(receipts);
  }

  /// Takes receipts from the file, once all before them has been applied.
  void restore(List<Receipt> receipts) {
    receipts.stream().filter(this::hasStepsOf).forEach(receipt -> raise(kept, receipt));
  }

  List<Receipt> all() {
    settle();
    return List.copyOf(kept.values());
  }

  /// Those that the file lacks. The file may have a delivery before the replica does.
  List<Receipt> takeUnwritten() {
    settle();
    var receipts = new ArrayList<>(unwritten.values());
    receipts.addAll(pending);
    unwritten.clear();
    return receipts;
  }

  private void settle() {
    var bySource = new LinkedHashMap<Source, Candidates>();
    for (Receipt receipt : pending) {
      bySource
          .computeIfAbsent(
              new Source(receipt.issuer(), receipt.author()),
              source -> new Candidates(stepsOf.applyAsInt(source.author())))
          .add(receipt);
    }
    pending.clear();
    for (Candidates candidates : bySource.values()) {
      if (candidates.highestApplied != null && raise(kept, candidates.highestApplied)) {
        raise(unwritten, candidates.highestApplied);
      }
      if (candidates.latestIfAhead != null) {
        pending.add(candidates.latestIfAhead);
      }
    }
    settleAtSize = 2 * pending.size() + MOST_PENDING;
  }

  private boolean hasStepsOf(Receipt receipt) {
    return receipt.count() <= stepsOf.applyAsInt(receipt.author());
  }

  /// Returns whether `receipt` is the highest so far.
  private static boolean raise(Map<Source, Receipt> highest, Receipt receipt) {
    var source = new Source(receipt.issuer(), receipt.author());
    Receipt before = highest.get(source);
    boolean isHigher = before == null || before.count() < receipt.count();
    if (isHigher) {
      highest.put(source, receipt);
    }
    return isHigher;
  }
}
