package org.quillhouse.sync.laptop.store;

import java.util.HashMap;
import java.util.Map;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.History;

/// Numbers that only somebody who has seen an author's characters can give. The first question
/// about an author costs O(steps of that author), and later ones O(1).
final class TypedDigests {
  private static final int MASK = (1 << 30) - 1;

  private final History history;
  private final Map<Author, int[]> digests = new HashMap<>();

  TypedDigests(History history) {
    this.history = history;
  }

  /// Covers all that the author had typed by the last of `characters`, which the history must have.
  int through(IdRange characters) {
    return digests.computeIfAbsent(characters.author(), this::digestsOf)[characters.to() - 1];
  }

  private int[] digestsOf(Author author) {
    var byStep = new int[history.count(author)];
    int digest = 0;
    for (Edit edit : history.editsOf(author, 0, byStep.length)) {
      if (edit instanceof Edit.Insert insert) {
        int step = edit.number();
        for (int codePoint : insert.text().codePoints().toArray()) {
          digest = (31 * digest + codePoint) & MASK;
          byStep[step++] = digest;
        }
      }
    }
    return byStep;
  }
}
