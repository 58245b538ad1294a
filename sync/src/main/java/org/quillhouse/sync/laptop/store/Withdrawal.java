package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// Some steps of a history together with all that builds on them, in whole transactions. What is
/// left without them is a history too.
final class Withdrawal {
  private final Map<Author, Integer> firstSteps;

  /// @param edits the whole history, in an order in which it applies
  /// @param seeds for some authors, the step from which theirs go
  Withdrawal(List<Edit> edits, Map<Author, Integer> seeds) {
    firstSteps = new HashMap<>(seeds);
    var transactions = new HashMap<Author, Edit>();
    for (Edit edit : edits) {
      if (edit.transactionSteps() > 0) {
        transactions.put(edit.author(), edit);
      }
      if (!has(edit.author(), edit.number()) && referencesOf(edit).stream().anyMatch(this::has)) {
        Edit first = transactions.getOrDefault(edit.author(), edit);
        boolean isInside = edit.number() < first.number() + first.transactionSteps();
        firstSteps.put(edit.author(), isInside ? first.number() : edit.number());
      }
    }
  }

  Map<Author, Integer> firstSteps() {
    return firstSteps;
  }

  int firstStep(Author author) {
    return firstSteps.getOrDefault(author, Integer.MAX_VALUE);
  }

  boolean has(Author author, int step) {
    return step >= firstStep(author);
  }

  boolean has(Id step) {
    return has(step.author(), step.number());
  }

  /// For each author, how many steps `writer`'s first `steps` build on.
  static Map<Author, Integer> pastOf(List<Edit> edits, Author writer, int steps) {
    var seen = new HashMap<>(Map.of(writer, steps));
    for (Edit edit : edits.reversed()) {
      if (edit.number() < seen.getOrDefault(edit.author(), 0)) {
        referencesOf(edit).forEach(id -> seen.merge(id.author(), id.number() + 1, Math::max));
      }
    }
    return seen;
  }

  /// The latest steps that `edit` needs, apart from the one before it.
  private static List<Id> referencesOf(Edit edit) {
    CausalStamp stamp = edit.stamp();
    var steps = new ArrayList<Id>(stamp == null ? List.of() : stamp.saw());
    Id target =
        switch (edit) {
          case Edit.Insert insert -> insert.parent();
          case Edit.Delete delete -> new Id(delete.target().author(), delete.target().to() - 1);
          case Edit.Field _, Edit.SignOff _, Edit.Annotation _ -> null;
        };
    if (target != null) {
      steps.add(target);
    }
    return steps;
  }
}
