package org.quillhouse.sync.laptop.store;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.Version;

/// Numbers a laptop's own edits to one story from 1, across restarts, and knows which are saved.
///
/// The cluster counts each author's steps, and a restart brings a new author, so this keeps the
/// steps of every edit until it is saved: acknowledged, and durable here too (R8).
public final class UnsavedEdits {
  /// The steps of one edit.
  record Steps(Author author, int from, int to) {}

  /// How many of an author's steps have been made here, and how many acknowledged.
  private static final class StepCounts {
    int made;
    int acknowledged;

    StepCounts(int acknowledged) {
      this.acknowledged = acknowledged;
    }
  }

  private final ArrayDeque<Steps> unsaved = new ArrayDeque<>();

  /// The authors with unsaved edits, oldest first.
  private final Map<Author, StepCounts> countsByAuthor = new LinkedHashMap<>();

  /// How many steps of these authors the cluster must acknowledge, though they belong to no edit
  /// that is unsaved: it has lost them.
  private final Map<Author, Integer> owed = new HashMap<>();

  /// Whether any were owed when the edits were last settled, or have been since.
  private boolean wasOwing;

  private long saved;
  private long durable;

  /// Returns the number of the edit that consists of `parts`.
  long add(List<? extends Edit> parts) {
    Edit first = parts.getFirst();
    add(new Steps(first.author(), first.number(), parts.getLast().end()));
    return last();
  }

  public long last() {
    return saved + unsaved.size();
  }

  public long saved() {
    return saved;
  }

  /// Steps that are owed count as one edit.
  public int unsavedCount() {
    return unsaved.size() + (wasOwing ? 1 : 0);
  }

  /// For each author with an unsaved edit, the step from which a node may lack it.
  public Map<Author, Integer> firstUnacknowledged() {
    var first = new LinkedHashMap<Author, Integer>();
    countsByAuthor.forEach((author, counts) -> first.put(author, counts.acknowledged));
    return first;
  }

  /// How many of the steps that were made here have yet to be acknowledged.
  public long unacknowledgedSteps() {
    long steps = 0;
    for (StepCounts counts : countsByAuthor.values()) {
      steps += Math.max(0, counts.made - counts.acknowledged);
    }
    return steps;
  }

  /// Whether any step from `from` up to `to` was made here and has yet to be acknowledged.
  public boolean isUnacknowledged(Author author, int from, int to) {
    StepCounts counts = countsByAuthor.get(author);
    return counts != null && Math.max(from, counts.acknowledged) < Math.min(to, counts.made);
  }

  boolean hasEditsOf(String user) {
    return !unsaved.isEmpty() && unsaved.getFirst().author().user().equals(user);
  }

  /// Whether an earlier author has steps that are not acknowledged. This one's may refer to those,
  /// and a node would take that for a reference to whatever a clone has saved under the same ids.
  boolean mustWait(Author author) {
    if (countsByAuthor.size() < 2 || !countsByAuthor.containsKey(author)) {
      return false;
    }
    return countsByAuthor.entrySet().stream()
        .takeWhile(earlier -> !earlier.getKey().equals(author))
        .anyMatch(earlier -> earlier.getValue().acknowledged < earlier.getValue().made);
  }

  public void onAcknowledged(Author author, int count) {
    if (wasOwing) {
      owed.computeIfPresent(author, (_, wanted) -> wanted > count ? wanted : null);
    }
    StepCounts counts = countsByAuthor.get(author);
    if (counts != null) {
      counts.acknowledged = Math.max(counts.acknowledged, count);
    }
  }

  public void onDurable(long edit) {
    durable = Math.max(durable, edit);
  }

  Version owed() {
    return Version.of(owed);
  }

  /// Replaces what was owed.
  void owe(Version counts) {
    owed.clear();
    owed.putAll(counts.counts());
    wasOwing |= !owed.isEmpty();
  }

  /// As [#owe], when the file says so.
  void restoreOwed(Version counts) {
    wasOwing = false;
    owe(counts);
  }

  boolean isOwing() {
    return wasOwing;
  }

  /// Returns whether more edits have become saved, or the same ones have again.
  public boolean settle() {
    if (!owed.isEmpty()) {
      return false;
    }
    boolean isSavedAgain = wasOwing;
    wasOwing = false;
    long before = saved;
    while (saved < durable && !unsaved.isEmpty() && isAcknowledged(unsaved.getFirst())) {
      forgetUpTo(saved + 1);
    }
    return saved > before || isSavedAgain;
  }

  void forgetUpTo(long edit) {
    for (; saved < edit && !unsaved.isEmpty(); saved++) {
      Steps steps = unsaved.removeFirst();
      // One author's edits are all together, since an author ends before the next begins.
      if (unsaved.isEmpty() || !unsaved.getFirst().author().equals(steps.author())) {
        countsByAuthor.remove(steps.author());
      } else {
        onAcknowledged(steps.author(), steps.to());
      }
    }
  }

  /// The number of the unsaved edit that took `step`.
  long editWith(Id step) {
    return saved
        + 1
        + unsaved.stream()
            .takeWhile(it -> !it.author().equals(step.author()) || it.to() <= step.number())
            .count();
  }

  /// The number of the first unsaved edit with any step from these on, or else of the next edit.
  long firstEditWith(Map<Author, Integer> firstSteps) {
    return saved
        + 1
        + unsaved.stream()
            .takeWhile(it -> it.to() <= firstSteps.getOrDefault(it.author(), Integer.MAX_VALUE))
            .count();
  }

  /// For each author of `edit` or of a later one, the first step that those edits took.
  SequencedMap<Author, Integer> stepsFrom(long edit) {
    var first = new LinkedHashMap<Author, Integer>();
    unsaved.stream()
        .skip(edit - saved - 1)
        .forEach(it -> first.putIfAbsent(it.author(), it.from()));
    return first;
  }

  /// `edit` and all later ones have been made again, as `remade` says. They keep their numbers.
  void replaceFrom(long edit, UnaryOperator<Steps> remade) {
    var replacements = new ArrayDeque<Steps>();
    while (last() >= edit) {
      Steps withdrawn = unsaved.removeLast();
      replacements.addFirst(remade.apply(withdrawn));
      if (unsaved.isEmpty() || !unsaved.getLast().author().equals(withdrawn.author())) {
        countsByAuthor.remove(withdrawn.author());
      } else {
        countsOf(withdrawn).made = withdrawn.from();
      }
    }
    replacements.forEach(this::add);
    durable = Math.min(durable, edit - 1);
  }

  StoryFileEntry.Numbering numbering() {
    return new StoryFileEntry.Numbering(saved, List.copyOf(unsaved));
  }

  void restore(StoryFileEntry.Numbering numbering) {
    saved = numbering.saved();
    numbering.unsaved().forEach(this::add);
  }

  private void add(Steps steps) {
    unsaved.add(steps);
    countsOf(steps).made = steps.to();
  }

  private StepCounts countsOf(Steps steps) {
    return countsByAuthor.computeIfAbsent(steps.author(), _ -> new StepCounts(steps.from()));
  }

  private boolean isAcknowledged(Steps steps) {
    return countsOf(steps).acknowledged >= steps.to();
  }
}
