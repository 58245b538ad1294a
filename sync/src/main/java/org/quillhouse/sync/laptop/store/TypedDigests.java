package org.quillhouse.sync.laptop.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.History;

/// Numbers that only somebody who has seen an author's steps can give. The first question about an
/// author costs O(steps of that author), and later ones O(1).
final class TypedDigests {
  private static final int MASK = (1 << 30) - 1;

  private final History history;
  private final Map<Author, int[]> digests = new HashMap<>();

  TypedDigests(History history) {
    this.history = history;
  }

  /// Covers all that the author had typed or set by the last of `steps`, which the history must
  /// have.
  int through(IdRange steps) {
    return digests.computeIfAbsent(steps.author(), this::digestsOf)[steps.to() - 1];
  }

  private int[] digestsOf(Author author) {
    var byStep = new int[history.count(author)];
    int digest = 0;
    for (Edit edit : history.editsOf(author, 0, byStep.length)) {
      if (edit instanceof Edit.Insert insert) {
        int step = edit.number();
        for (int codePoint : insert.text().codePoints().toArray()) {
          digest = extend(digest, codePoint);
          byStep[step++] = digest;
        }
      } else {
        String value = edit instanceof Edit.Field field ? field.value() : "";
        int last = edit.number() == 0 ? 0 : byStep[edit.number() - 1];
        int proof = value.codePoints().reduce(last, TypedDigests::extend);
        Arrays.fill(byStep, edit.number(), edit.end(), proof);
      }
    }
    return byStep;
  }

  private static int extend(int digest, int codePoint) {
    return (31 * digest + codePoint) & MASK;
  }
}
