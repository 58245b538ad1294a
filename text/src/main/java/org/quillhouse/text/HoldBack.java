package org.quillhouse.text;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// Edits that came before something they refer to, indexed by the step that each waits for (R7).
/// This is the hold-back queue of causal delivery.
///
/// Every held edit is paid for from a [ByteBudget], so a sender that crashes mid-stream costs a
/// bounded amount until its owner calls `clear`. Holding or waking an edit costs O(log held). For
/// one thread.
public final class HoldBack {
  /// The objects that keep an edit in memory, beyond its weight.
  private static final int OVERHEAD_BYTES = 160;

  /// The memory for each step that a stamp names, since the edit may be all that keeps that step's
  /// author on the heap.
  private static final int SEEN_BYTES = 80;

  public enum Outcome {
    HELD,
    /// Nothing was kept. That loses nothing: a sender keeps each edit until it is saved.
    FULL
  }

  private record Held(Edit edit, Id missing, long arrival) implements Comparable<Held> {
    @Override
    public int compareTo(Held other) {
      int byStep = Integer.compare(missing.number(), other.missing.number());
      return byStep != 0 ? byStep : Long.compare(arrival, other.arrival);
    }
  }

  private final ByteBudget budget;

  /// Edits that wait for their own author, and those that wait for another, by that author.
  private final Map<Author, PriorityQueue<Held>> forOwn = new LinkedHashMap<>();

  private final Map<Author, PriorityQueue<Held>> forOthers = new LinkedHashMap<>();
  private long heldBytes;
  private long arrivals;

  public HoldBack(ByteBudget budget) {
    this.budget = budget;
  }

  public Outcome hold(Edit edit, Id missing) {
    if (!budget.tryTake(cost(edit))) {
      return Outcome.FULL;
    }
    heldBytes += cost(edit);
    file(edit, missing);
    return Outcome.HELD;
  }

  /// Holds all of a transaction's edits or none. They wake together, and in this order.
  public Outcome holdAll(List<Edit> parts, Id missing) {
    long bytes = parts.stream().mapToLong(HoldBack::cost).sum();
    if (!budget.tryTake(bytes)) {
      return Outcome.FULL;
    }
    heldBytes += bytes;
    parts.forEach(part -> file(part, missing));
    return Outcome.HELD;
  }

  /// Removes and returns the edits that waited for a step of `author` below `count`. Some may turn
  /// out to wait for something else as well.
  public List<Edit> wake(Author author, int count) {
    return wake(author, count, count);
  }

  /// As above, with two counts, because an author may build on its own unsaved steps and others may
  /// not (R6). Waking the others' edits at every step, only to hold them again, would cost the
  /// square of their number.
  public List<Edit> wake(Author author, int countForOwn, int countForOthers) {
    var woken = new ArrayList<Edit>();
    take(forOwn, author, countForOwn, woken);
    take(forOthers, author, countForOthers, woken);
    woken.forEach(this::refund);
    return woken;
  }

  /// For tests: the earliest step that each queue of held edits waits for.
  List<Id> missing() {
    return Stream.concat(forOwn.values().stream(), forOthers.values().stream())
        .map(queue -> queue.element().missing())
        .toList();
  }

  public boolean isEmpty() {
    return forOwn.isEmpty() && forOthers.isEmpty();
  }

  public long heldBytes() {
    return heldBytes;
  }

  /// Forgets every held edit, and gives the budget back.
  public void clear() {
    forOwn.clear();
    forOthers.clear();
    budget.giveBack(heldBytes);
    heldBytes = 0;
  }

  private void file(Edit edit, Id missing) {
    (missing.author().equals(edit.author()) ? forOwn : forOthers)
        .computeIfAbsent(missing.author(), _ -> new PriorityQueue<>(2))
        .add(new Held(edit, missing, arrivals++));
  }

  private static void take(
      Map<Author, PriorityQueue<Held>> waiting, Author author, int count, List<Edit> taken) {
    PriorityQueue<Held> queue = waiting.get(author);
    if (queue == null) {
      return;
    }
    while (!queue.isEmpty() && queue.element().missing().number() < count) {
      taken.add(queue.remove().edit());
    }
    if (queue.isEmpty()) {
      waiting.remove(author);
    }
  }

  private void refund(Edit edit) {
    heldBytes -= cost(edit);
    budget.giveBack(cost(edit));
  }

  private static long cost(Edit edit) {
    long bytes = (long) OVERHEAD_BYTES + edit.weight() + edit.author().user().length();
    CausalStamp stamp = edit.stamp();
    if (stamp != null) {
      for (Id seen : stamp.saw()) {
        bytes += SEEN_BYTES + seen.author().user().length();
      }
    }
    return bytes;
  }
}
