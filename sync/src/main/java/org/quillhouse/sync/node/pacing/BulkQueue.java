package org.quillhouse.sync.node.pacing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.sync.node.replica.SavedPage;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Prerequisites;

/// The pages and large transactions that a [FanOut] has yet to send, and the edits that must stay
/// behind them, in the order in which they were saved. It is thrown away once it is empty.
final class BulkQueue {
  /// @param before the edits that were added between the page before and this one
  record Page(List<Edit> before, byte[] batch, List<Long> tags, Vote end) {}

  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private final List<Edit> afterPages = new ArrayList<>();

  /// Each author's first step that has been in this queue. It is only ever looked up.
  private final Map<Author, Integer> firstSteps = new HashMap<>();

  /// A change to the story's access list must reach a node before the words after it do (R20).
  private boolean beginsOnlyWithText = true;

  /// Whether one author's `edits` are text that builds on nothing here.
  boolean mayBePassedBy(List<Edit> edits) {
    return beginsOnlyWithText
        && !firstSteps.containsKey(edits.getFirst().author())
        && edits.stream().allMatch(edit -> isText(edit) && !refersToAnyHere(edit));
  }

  void add(List<Edit> edits) {
    note(edits.getFirst());
    afterPages.addAll(edits);
  }

  void add(SavedPage page, List<Long> tags) {
    note(page.edits().getFirst());
    pages.add(new Page(new ArrayList<>(afterPages), page.batch(), tags, page.end()));
    afterPages.clear();
  }

  boolean hasPage() {
    return !pages.isEmpty();
  }

  Page firstPage() {
    return pages.element();
  }

  void removeFirstPage() {
    pages.remove();
  }

  /// The caller takes out those that it sends.
  List<Edit> afterPages() {
    return afterPages;
  }

  private void note(Edit first) {
    firstSteps.putIfAbsent(first.author(), first.number());
    beginsOnlyWithText &= isText(first);
  }

  private boolean refersToAnyHere(Edit edit) {
    return Prerequisites.referencesOf(edit).stream()
        .anyMatch(
            step -> step.number() >= firstSteps.getOrDefault(step.author(), Integer.MAX_VALUE));
  }

  private static boolean isText(Edit edit) {
    return edit instanceof Edit.Insert || edit instanceof Edit.Delete;
  }
}
