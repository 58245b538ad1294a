package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;

/// The author under which withdrawn steps are made again (R8). It follows from the first of them,
/// so a laptop and its backups all use the same one, and the story can take only one remake. The
/// browser's `remake-author.ts` has the same rules.
///
/// A remake is either a [StepCopy], which is the same wherever it is made, or a [Rebase], which is
/// not. The latter begins with a note, so that the two differ from their first step.
final class RemakeAuthor {
  private static final String RETYPED = "retyped ";
  private static final Pattern NOTE = Pattern.compile(RETYPED + "(\\d{1,9})");

  private RemakeAuthor() {}

  /// @param first the first step of an edit
  static Author of(History history, Id first) {
    Author typist = first.author();
    long nonce =
        history.editsOf(typist, first.number(), first.number() + 1).stream()
            .map(it -> first.number() + Math.max(1, it.transactionSteps()))
            .flatMap(end -> history.editsOf(typist, first.number(), end).stream())
            .mapToLong(new Checksum(0)::of)
            .sum();
    return new Author(typist.user(), nonce);
  }

  /// The first step of a remake that retypes the steps from `first` on.
  static Edit noteOfRetyping(Author author, Id first) {
    return new Edit.Annotation(author, 0, null, false, RETYPED + first.number());
  }

  static boolean hasRetyped(History history, Author author) {
    return history.editsOf(author, 0, 1).stream()
        .anyMatch(it -> it instanceof Edit.Annotation note && NOTE.matcher(note.body()).matches());
  }

  /// The steps of `typists` from which `start`, an author's first edit, begins a remake. A copy
  /// names the step before its original, and a note names the original.
  static List<Id> originalsOf(Edit start, Set<Author> typists, History history) {
    var numbers = new ArrayList<>(List.of(0));
    if (start.stamp() != null) {
      start.stamp().saw().forEach(step -> numbers.add(step.number() + 1));
    }
    if (start instanceof Edit.Annotation annotation) {
      Matcher note = NOTE.matcher(annotation.body());
      if (note.matches()) {
        numbers.add(Integer.parseInt(note.group(1)));
      }
    }
    return typists.stream()
        .filter(typist -> typist.user().equals(start.author().user()))
        .flatMap(typist -> numbers.stream().map(number -> new Id(typist, number)))
        .filter(step -> step.number() < history.count(step.author()))
        .filter(step -> of(history, step).equals(start.author()))
        .toList();
  }
}
