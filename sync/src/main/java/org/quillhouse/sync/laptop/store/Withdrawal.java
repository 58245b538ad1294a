package org.quillhouse.sync.laptop.store;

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
      if (!has(edit.author(), edit.number()) && buildsOnIt(edit)) {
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

  /// An edit of the same author's comes after whatever it refers to, and goes with it anyway.
  private boolean buildsOnIt(Edit edit) {
    CausalStamp stamp = edit.stamp();
    if (stamp != null && stamp.saw().stream().anyMatch(id -> has(id.author(), id.number()))) {
      return true;
    }
    Id target =
        switch (edit) {
          case Edit.Insert insert -> insert.parent();
          case Edit.Delete delete -> new Id(delete.target().author(), delete.target().to() - 1);
          case Edit.Field _, Edit.SignOff _, Edit.Annotation _ -> null;
        };
    return target != null && has(target.author(), target.number());
  }
}
