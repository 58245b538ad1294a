package org.quillhouse.sync.laptop;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.text.Author;
import org.quillhouse.text.Edit;

/// Numbers a laptop's own edits to one story from 1, across restarts, and knows which are saved.
///
/// The cluster counts each author's steps, and a restart brings a new author, so this keeps the
/// steps of every edit until it is saved: acknowledged, and durable here too (R8).
final class Ledger {
  /// The steps of one edit.
  record Steps(Author author, int from, int to) {}

  private final ArrayDeque<Steps> unsaved = new ArrayDeque<>();
  private final Map<Author, Integer> acknowledged = new HashMap<>();
  private long saved;
  private long durable;

  /// Returns the number of the edit that consists of `parts`.
  long add(List<? extends Edit> parts) {
    Edit first = parts.getFirst();
    unsaved.add(new Steps(first.author(), first.number(), parts.getLast().end()));
    acknowledged.putIfAbsent(first.author(), first.number());
    return last();
  }

  long last() {
    return saved + unsaved.size();
  }

  long saved() {
    return saved;
  }

  int unsavedCount() {
    return unsaved.size();
  }

  /// For each author with an unsaved edit, the step from which a node may lack it.
  Map<Author, Integer> firstUnacknowledged() {
    var first = new LinkedHashMap<Author, Integer>();
    unsaved.forEach(steps -> first.computeIfAbsent(steps.author(), acknowledged::get));
    return first;
  }

  void onAcknowledged(Author author, int count) {
    acknowledged.computeIfPresent(author, (_, before) -> Math.max(before, count));
  }

  void onDurable(long edit) {
    durable = Math.max(durable, edit);
  }

  /// Returns whether more edits have become saved.
  boolean settle() {
    long before = saved;
    while (saved < durable && !unsaved.isEmpty() && isAcknowledged(unsaved.getFirst())) {
      forgetUpTo(saved + 1);
    }
    return saved > before;
  }

  void forgetUpTo(long edit) {
    for (; saved < edit && !unsaved.isEmpty(); saved++) {
      Steps steps = unsaved.removeFirst();
      // One author's edits are all together, since an author ends before the next begins.
      if (unsaved.isEmpty() || !unsaved.getFirst().author().equals(steps.author())) {
        acknowledged.remove(steps.author());
      } else {
        onAcknowledged(steps.author(), steps.to());
      }
    }
  }

  Entry.Numbering numbering() {
    return new Entry.Numbering(saved, List.copyOf(unsaved));
  }

  void restore(Entry.Numbering numbering) {
    saved = numbering.saved();
    unsaved.addAll(numbering.unsaved());
    unsaved.forEach(steps -> acknowledged.putIfAbsent(steps.author(), steps.from()));
  }

  private boolean isAcknowledged(Steps steps) {
    return acknowledged.getOrDefault(steps.author(), 0) >= steps.to();
  }
}
