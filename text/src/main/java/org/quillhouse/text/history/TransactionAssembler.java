package org.quillhouse.text.history;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.KnownSteps;

/// Buffers each saved transaction until its last step has come, and only then lets it be applied.
/// So a download that breaks off leaves no part of one in the text.
///
/// Several sources may feed it at once, each in an order in which its edits apply, and may repeat
/// each other. It trusts them, and so has no bound of its own: nodes save no transaction that is
/// too large. For one thread.
public final class TransactionAssembler {
  private final KnownSteps known;
  private final Map<Author, PartialTransaction> waiting = new LinkedHashMap<>();

  public TransactionAssembler(KnownSteps known) {
    this.known = known;
  }

  /// Returns the edits to apply now, and before the next call: usually `edit` itself, none while a
  /// transaction is unfinished, and all of it at its end.
  public List<Edit> add(Edit edit) {
    PartialTransaction partial = isEmpty() ? null : waiting.get(edit.author());
    if (partial != null && partial.isContinuedBy(edit)) {
      partial.add(edit);
      if (partial.isComplete()) {
        waiting.remove(edit.author());
        return partial.parts();
      }
      return List.of();
    }
    if (edit.needsSequel() && edit.number() == known.count(edit.author())) {
      waiting.put(edit.author(), new PartialTransaction(edit));
      return List.of();
    }
    return List.of(edit);
  }

  /// Whether nothing is kept back. It forgets what the history has meanwhile got in another way.
  public boolean isEmpty() {
    if (!waiting.isEmpty()) {
      waiting.values().removeIf(it -> known.count(it.first().author()) > it.first().number());
    }
    return waiting.isEmpty();
  }

  /// About the memory that the edits that are kept back take.
  public long sizeBytes() {
    return isEmpty() ? 0 : waiting.values().stream().mapToLong(PartialTransaction::sizeBytes).sum();
  }

  /// The edits that are kept back, each author's in order.
  public List<Edit> parts() {
    return isEmpty()
        ? List.of()
        : waiting.values().stream().flatMap(partial -> partial.parts().stream()).toList();
  }

  /// How far the edits that are kept back take their authors.
  public Version reach() {
    var counts = new HashMap<Author, Integer>();
    if (!isEmpty()) {
      waiting.forEach((author, partial) -> counts.put(author, partial.reached()));
    }
    return Version.of(counts);
  }
}
