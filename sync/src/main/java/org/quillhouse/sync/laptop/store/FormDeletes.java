package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// What the deletes of a character's forms meant. Whoever deletes a double means no more than that,
/// and a [Mending] means nothing at all. It reads the history when first asked, and again for each
/// delete.
final class FormDeletes {
  private final History history;
  private final Remakes remakes;
  private final Map<Map.Entry<Author, Integer>, Map<Author, Integer>> pasts = new HashMap<>();

  /// By the user who typed the character, and then by the character.
  private final Map<String, Map<Id, List<Id>>> deletes = new HashMap<>();

  private @Nullable List<Edit> allEdits;

  FormDeletes(History history, Remakes remakes) {
    this.history = history;
    this.remakes = remakes;
  }

  List<Edit> edits() {
    if (allEdits == null) {
      allEdits = history.lacking(Version.EMPTY, Integer.MAX_VALUE);
    }
    return allEdits;
  }

  List<Id> formsHere(Id step) {
    return remakes.formsOf(step).stream().filter(this::isHere).toList();
  }

  boolean isHere(Id character) {
    return history.areCharacters(character.author(), character.number(), character.number() + 1);
  }

  /// Whether a person deleted the last form that they saw.
  boolean wasDeleted(List<Id> forms) {
    return forms.stream()
        .flatMap(form -> of(form).stream())
        .anyMatch(deletion -> isPersons(deletion) && leftNone(deletion, forms));
  }

  /// Whether each of `forms` was unknown to the maker of `deletion`, or is meant to go too.
  boolean leftNone(Id deletion, List<Id> forms) {
    // A mending is one transaction, which begins at step 1.
    return forms.stream()
        .allMatch(form ->
            of(form).stream()
                    .anyMatch(
                        each -> isPersons(each) || hadSeen(deletion, new Id(each.author(), 1)))
                || !hadSeen(deletion, form));
  }

  boolean isPersons(Id deletion) {
    return !remakes.isMender(deletion.author());
  }

  List<Id> of(Id form) {
    return deletes
        .computeIfAbsent(form.author().user(), this::deletesOfWordsBy)
        .getOrDefault(form, List.of());
  }

  /// For each author, how many steps `author`'s first `steps` build on.
  Map<Author, Integer> pastOf(Author author, int steps) {
    return pasts.computeIfAbsent(
        Map.entry(author, steps), _ -> Withdrawal.pastOf(edits(), author, steps));
  }

  /// The first question is shared by all of an author's deletes, and mostly settles it.
  private boolean hadSeen(Id step, Id other) {
    return other.number() < pastOf(step.author(), Integer.MAX_VALUE).getOrDefault(other.author(), 0)
        && other.number()
            < pastOf(step.author(), step.number() + 1).getOrDefault(other.author(), 0);
  }

  private Map<Id, List<Id>> deletesOfWordsBy(String user) {
    var found = new HashMap<Id, List<Id>>();
    for (Edit edit : edits()) {
      if (edit instanceof Edit.Delete delete && delete.target().author().user().equals(user)) {
        for (Id target : Remakes.idsIn(delete.target())) {
          found
              .computeIfAbsent(target, _ -> new ArrayList<>())
              .add(new Id(edit.author(), edit.number()));
        }
      }
    }
    return found;
  }
}
