package org.quillhouse.sync.node.replica;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// One author's steps in a [StoryReplica]: how many are saved, the unsaved ones that follow without
/// a gap, and the checksum at any point among those. Each operation is logarithmic in the unsaved
/// edits.
public final class AuthorProgress {
  /// An edit that is applied and not yet saved.
  ///
  /// @param order of its transaction's arrival in the replica, which is an order in which they
  ///   apply
  /// @param fromLaptop whether it entered the cluster at this node
  /// @param sumAfter the author's checksum, up to the end of this edit
  /// @param graceMillis how much longer than usual its transaction may take, because of its size
  /// @param isLarge whether it is part of a large transaction, which typing need not wait for (R17)
  /// @param insertsFrom the step after the last edit up to this one that is no insert
  public record Unsaved(
      Edit edit,
      long order,
      long arrivedMillis,
      boolean fromLaptop,
      long sumAfter,
      int graceMillis,
      boolean isLarge,
      int insertsFrom) {
    /// Whether the time that it takes says how long saving takes at this node.
    public boolean isTimed() {
      return fromLaptop && graceMillis == 0;
    }

    Unsaved from(int number) {
      Edit rest = edit.slice(number, edit.end());
      return new Unsaved(
          rest, order, arrivedMillis, fromLaptop, sumAfter, graceMillis, isLarge, insertsFrom);
    }

    Unsaved upTo(int count, long sumAt) {
      Edit kept = edit.slice(edit.number(), count);
      return new Unsaved(
          kept,
          order,
          arrivedMillis,
          fromLaptop,
          sumAt,
          graceMillis,
          isLarge,
          Math.min(insertsFrom, count));
    }
  }

  /// A list of so few entries is used again, and a longer one gives its memory back.
  private static final int FEW_ENTRIES = 10;

  /// Their array is made with this object, so that it lies next to it in memory.
  private static final int USUAL_ENTRIES = 6;

  public final Author author;
  final StoryUsageByUser.Account usage = new StoryUsageByUser.Account();

  /// The sums for all the authors of the same user.
  final StoryUsageByUser.Account userUsage;

  private final Checksum checksum;

  /// The unsaved edits, in order, from the index `head` on. Those before it are saved.
  private ArrayList<Unsaved> entries = new ArrayList<>(USUAL_ENTRIES);

  private int head;

  /// That of the last entry, which may be in cold memory.
  private int lastInsertsFrom;

  /// Where each unsaved transaction starts, and where it ends. Null while there is none.
  private @Nullable TreeMap<Integer, Integer> transactions;

  private @Nullable Ballot ballot;

  // The latest stretch of steps that are known to insert. A typist's next key builds on the last.
  private int charactersFrom;
  private int charactersTo;

  // This author's last place in each kind of AuthorSet.
  private int unsettledPlace;
  private int progressedPlace;
  private int decidedPlace;
  private int untoldPlace;
  private int unwrittenPlace;
  private int pledgingPlace;
  private int unacknowledgedPlace;

  /// The pages among the unsaved edits, in order. One that is cut is forgotten, and its edits stay.
  private List<CheckedBatch> pages = Collections.emptyList();

  private int saved;
  private long savedSum;
  private int applied;
  private long appliedSum;
  private int durable;

  private int pledged;
  private int pledgedOnDisk;
  private int awaited;

  AuthorProgress(Author author, StoryUsageByUser.Account userUsage, Checksum checksum) {
    this.author = author;
    this.userUsage = userUsage;
    this.checksum = checksum;
  }

  public int saved() {
    return saved;
  }

  public int applied() {
    return applied;
  }

  long appliedSum() {
    return appliedSum;
  }

  /// How many steps are on this node's disk. It may be below [#saved], since the other two homes
  /// can save steps without this one.
  int durable() {
    return durable;
  }

  public void markDurable(int count) {
    checkState(count <= applied, "only applied steps are logged");
    durable = Math.max(durable, count);
  }

  /// How many steps this home has promised to give up only for saved ones (R5).
  public int pledged() {
    return pledged;
  }

  public int pledgedOnDisk() {
    return pledgedOnDisk;
  }

  public void pledge(int count) {
    checkState(count <= applied, "only applied steps are pledged");
    pledged = Math.max(pledged, count);
  }

  public void markPledgeDurable(int count) {
    pledge(count);
    pledgedOnDisk = Math.max(pledgedOnDisk, count);
  }

  /// Whether the disk has all that has been pledged of the first `count` steps.
  public boolean isPledgeDurable(int count) {
    return pledgedOnDisk >= Math.min(pledged, count);
  }

  /// How many steps this node is bound to, because they are saved or pledged.
  public int bound() {
    return Math.max(saved, pledged);
  }

  /// How many steps somebody has waited for, here or on a node that asked this one.
  public int awaited() {
    return awaited;
  }

  public void awaitAll() {
    awaited = applied;
  }

  public Ballot ballot() {
    if (ballot == null) {
      ballot = new Ballot();
    }
    return ballot;
  }

  public void forgetVotes() {
    ballot = null;
  }

  int placeIn(AuthorSet.Kind kind) {
    return switch (kind) {
      case UNSETTLED -> unsettledPlace;
      case PROGRESSED -> progressedPlace;
      case DECIDED -> decidedPlace;
      case UNTOLD -> untoldPlace;
      case UNWRITTEN -> unwrittenPlace;
      case PLEDGING -> pledgingPlace;
      case UNACKNOWLEDGED -> unacknowledgedPlace;
    };
  }

  void setPlaceIn(AuthorSet.Kind kind, int place) {
    switch (kind) {
      case UNSETTLED -> unsettledPlace = place;
      case PROGRESSED -> progressedPlace = place;
      case DECIDED -> decidedPlace = place;
      case UNTOLD -> untoldPlace = place;
      case UNWRITTEN -> unwrittenPlace = place;
      case PLEDGING -> pledgingPlace = place;
      case UNACKNOWLEDGED -> unacknowledgedPlace = place;
    }
  }

  /// Whether these steps are among the latest to be applied, and all insert. False says nothing.
  boolean areRecentCharacters(int from, int to) {
    return charactersFrom <= from && to <= charactersTo;
  }

  public Collection<Unsaved> unsaved() {
    return entries.subList(head, entries.size());
  }

  /// The first unsaved edit, of which there must be one.
  public Unsaved next() {
    return entries.get(head);
  }

  /// The edit with the step `number`, which must be applied and unsaved.
  public Unsaved at(int number) {
    return entries.get(indexOf(number));
  }

  /// The unsaved steps below `count`, of which there must be some.
  public List<Edit> unsavedUpTo(int count) {
    return between(saved, count).stream()
        .map(Unsaved::edit)
        .map(edit -> edit.slice(edit.number(), Math.min(edit.end(), count)))
        .toList();
  }

  /// The unsaved edits that have any step from `from` up to `to`, which must be applied and
  /// unsaved.
  Collection<Unsaved> between(int from, int to) {
    return entries.subList(indexOf(from), indexOf(to - 1) + 1);
  }

  /// Whether the steps from `from` up to `to`, which must be applied and unsaved, all insert.
  boolean areInserts(int from, int to) {
    return at(to - 1).insertsFrom() <= from;
  }

  /// `count`, or the start of the unsaved transaction that it would cut.
  public int roundDown(int count) {
    var cut = transactions == null ? null : transactions.lowerEntry(count);
    return cut != null && count < cut.getValue() ? cut.getKey() : count;
  }

  /// `count`, or the end of the unsaved transaction that it would cut.
  int roundUp(int count) {
    var cut = transactions == null ? null : transactions.lowerEntry(count);
    return cut == null ? count : Math.max(count, cut.getValue());
  }

  /// Whether the first `count` steps cut no unsaved transaction.
  public boolean isBoundary(int count) {
    return roundDown(count) == count;
  }

  /// The checksum of the first `count` steps, where `saved() <= count <= applied()`.
  public long sumAt(int count) {
    if (count == saved) {
      return savedSum;
    }
    if (count == applied) {
      return appliedSum;
    }
    Unsaved last = at(count - 1);
    Edit edit = last.edit();
    return last.sumAfter() - (count == edit.end() ? 0 : checksum.of(edit.slice(count, edit.end())));
  }

  void addUnsaved(
      MeasuredParts parts, long order, long nowMillis, boolean fromLaptop, int graceMillis) {
    List<Edit> edits = parts.edits();
    entries.ensureCapacity(entries.size() + edits.size());
    int insertsFrom = entries.isEmpty() ? 0 : lastInsertsFrom;
    for (int i = 0; i < edits.size(); i++) {
      Edit edit = edits.get(i);
      checkState(edit.number() == applied, "an author's steps apply in order");
      if (edit.transactionSteps() > 0) {
        transactions = transactions == null ? new TreeMap<>() : transactions;
        transactions.put(edit.number(), edit.number() + edit.transactionSteps());
      }
      applied = edit.end();
      appliedSum += parts.sumOf(i);
      if (edit instanceof Edit.Insert) {
        charactersFrom = charactersTo == edit.number() ? charactersFrom : edit.number();
        charactersTo = applied;
      }
      insertsFrom = edit instanceof Edit.Insert ? insertsFrom : applied;
      entries.add(
          new Unsaved(
              edit,
              order,
              nowMillis,
              fromLaptop,
              appliedSum,
              graceMillis,
              parts.isLarge(graceMillis),
              insertsFrom));
    }
    lastInsertsFrom = insertsFrom;
  }

  /// The edits that were added last are those of `page`.
  void markPage(CheckedBatch page) {
    pages = pages.isEmpty() ? new ArrayList<>() : pages;
    pages.add(page);
  }

  public int unsavedPages() {
    return pages.size();
  }

  /// The page that begins at the first unsaved step, if any does.
  @Nullable CheckedBatch nextPage() {
    return !pages.isEmpty() && pages.getFirst().from() == saved ? pages.getFirst() : null;
  }

  /// The unsaved page whose edits are the first of `edits`, if there is one.
  public @Nullable CheckedBatch pageAtStartOf(List<Edit> edits) {
    for (CheckedBatch page : pages) {
      int size = page.edits().size();
      if (page.from() == edits.getFirst().number()) {
        return size <= edits.size() && page.edits().equals(edits.subList(0, size)) ? page : null;
      }
    }
    return null;
  }

  /// Counts all of [#nextPage] as saved.
  void saveNextPage() {
    CheckedBatch page = pages.removeFirst();
    saved = page.end();
    savedSum += page.parts().sum();
    if (transactions != null) {
      transactions.headMap(saved).clear();
      transactions = transactions.isEmpty() ? null : transactions;
    }
    head += page.edits().size();
    dropSavedEntries();
  }

  /// Adds the unsaved edits to `unlogged`, in order.
  void addUnsavedTo(UnloggedEdits unlogged) {
    int index = head;
    for (CheckedBatch page : pages) {
      for (int first = indexOf(page.from()); index < first; index++) {
        unlogged.add(entries.get(index).edit());
      }
      unlogged.add(page.parts());
      index += page.edits().size();
    }
    entries.subList(index, entries.size()).forEach(entry -> unlogged.add(entry.edit()));
  }

  /// Adds edits that are already saved, when no step is unsaved.
  void addSaved(MeasuredParts parts) {
    checkState(
        saved == applied && parts.edits().getFirst().number() == saved, "saved steps have no gap");
    addSaved(new Vote(author, parts.edits().getLast().end(), appliedSum + parts.sum()));
  }

  /// The same for the steps up to `end`.
  void addSaved(Vote end) {
    applied = end.count();
    appliedSum = end.checksum();
    saved = applied;
    savedSum = appliedSum;
  }

  /// Counts the steps of [#next] as saved, stopping at `count` if that comes first.
  void saveNext(int count) {
    if (nextPage() != null) {
      pages.removeFirst();
    }
    Unsaved first = next();
    int end = Math.min(count, first.edit().end());
    savedSum = end == first.edit().end() ? first.sumAfter() : sumAt(end);
    saved = end;
    if (transactions != null && first.edit().transactionSteps() > 0) {
      transactions.remove(first.edit().number());
      transactions = transactions.isEmpty() ? null : transactions;
    }
    if (end < first.edit().end()) {
      entries.set(head, first.from(end));
    } else {
      head++;
      dropSavedEntries();
    }
  }

  public Vote voteAt(int count) {
    return new Vote(author, count, sumAt(count));
  }

  /// Recomputes all that is kept up to date, in O(unsaved edits). For tests.
  void checkInvariants() {
    int end = saved;
    int insertsFrom = saved;
    long sum = savedSum;
    for (Unsaved entry : unsaved()) {
      Edit edit = entry.edit();
      checkState(edit.number() == end, "the unsaved edits have a gap");
      end = edit.end();
      insertsFrom = edit instanceof Edit.Insert ? insertsFrom : end;
      checkState(Math.max(entry.insertsFrom(), saved) == insertsFrom, "a kind is misfiled");
      sum += checksum.of(edit);
      checkState(entry.sumAfter() == sum, "an edit's running checksum is wrong");
    }
    checkState(end == applied && sum == appliedSum, "the edits do not add up to what is applied");
    checkState(durable <= applied && pledged <= applied, "a vote is past the last step");
    for (CheckedBatch page : pages) {
      checkState(
          between(page.from(), page.end()).stream()
              .map(Unsaved::edit)
              .toList()
              .equals(page.edits()),
          "a page has other edits than are unsaved");
    }
    checkState(pledgedOnDisk <= pledged, "a pledge is durable before it is made");
    checkState(isBoundary(saved) && isBoundary(applied), "a transaction is cut");
  }

  /// Takes out the steps from `number` on, which must be applied and unsaved.
  List<Edit> removeFrom(int number) {
    checkState(number >= saved, "a saved step is never taken back");
    List<Unsaved> removed = List.copyOf(between(number, applied));
    appliedSum = sumAt(number);
    applied = number;
    if (transactions != null) {
      transactions.tailMap(number).clear();
    }
    // Other content may come under the same ids.
    forgetVotes();
    charactersFrom = 0;
    charactersTo = 0;
    pages.removeIf(page -> page.end() > number);
    durable = Math.min(durable, number);
    pledged = Math.min(pledged, number);
    pledgedOnDisk = Math.min(pledgedOnDisk, number);
    awaited = Math.min(awaited, number);
    entries.subList(entries.size() - removed.size(), entries.size()).clear();
    Unsaved first = removed.getFirst();
    if (first.edit().number() < number) {
      entries.add(first.upTo(number, appliedSum));
    }
    dropSavedEntries();
    entries.trimToSize();
    lastInsertsFrom = entries.isEmpty() ? 0 : entries.getLast().insertsFrom();
    return removed.stream().map(Unsaved::edit).toList();
  }

  /// Only once they are half of the list, so that saving an edit costs O(1) on average.
  private void dropSavedEntries() {
    if (head == entries.size() && head <= FEW_ENTRIES) {
      entries.clear();
      head = 0;
    } else if (2 * head >= entries.size()) {
      entries = new ArrayList<>(unsaved());
      head = 0;
    }
  }

  private int indexOf(int step) {
    // Each edit has a step or more, so among single keys these bounds meet.
    int low = Math.max(head, entries.size() - Math.max(1, applied - step));
    for (int high = Math.min(entries.size(), head + step - saved + 1); high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).edit().number() <= step) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
