package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// What the deletes of a character's forms meant. Whoever deletes a double means no more than that,
/// and a [Mending] means nothing at all. It reads the history when first asked, and again for each
/// delete.
///
/// A delete's stamps name every form that its maker had, or else show that they could not
/// (`UnnamedForms`). So nothing here is a guess.
final class FormDeletes {
  private final History history;
  private final Remakes remakes;
  private final Map<Map.Entry<Author, Integer>, Map<Author, Integer>> pasts = new HashMap<>();

  /// By the user who typed the character, and then by the character.
  private final Map<String, Map<Id, List<Edit>>> deletes = new HashMap<>();

  private final Map<Id, List<Id>> named = new HashMap<>();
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

  int codePointOf(Id character) {
    Edit edit = history.firstEditOf(character.author(), character.number(), character.number() + 1);
    return ((Edit.Insert) edit).text().codePointAt(0);
  }

  /// Whether a person deleted the last form that they had. Only then may a laptop delete the rest.
  boolean wasDeleted(List<Id> forms) {
    return byPersons(forms).anyMatch(deletion -> leftNone(deletion, forms));
  }

  /// Whether persons have between them deleted all the forms that one of them had.
  boolean wereDeletedTogether(List<Id> forms) {
    List<Id> others = forms.stream().filter(form -> !areAllByPersons(List.of(form))).toList();
    return byPersons(forms).anyMatch(deletion -> leftNone(deletion, others));
  }

  boolean areAllByPersons(List<Id> forms) {
    return forms.stream().allMatch(form -> of(form).stream().anyMatch(this::isPersons));
  }

  private Stream<Edit> byPersons(List<Id> forms) {
    return forms.stream().flatMap(form -> of(form).stream()).filter(this::isPersons);
  }

  /// Whether the maker of `deletion` knew each of `forms` to be deleted, or did not have it.
  boolean leftNone(Edit deletion, List<Id> forms) {
    return forms.stream()
        .allMatch(form ->
            of(form).stream().anyMatch(other -> hadSeenDelete(deletion, other))
                || !(hadSeen(deletion, form) || hadNoRoom(deletion, form.author().user())));
  }

  private boolean hadSeenDelete(Edit deletion, Edit other) {
    if (other.author().equals(deletion.author())) {
      return other.number() <= deletion.number();
    }
    // A mending is one transaction, which begins at step 1.
    return hadSeen(deletion, new Id(other.author(), isPersons(other) ? other.end() - 1 : 1));
  }

  boolean isPersons(Edit deletion) {
    return !remakes.isMender(deletion.author());
  }

  List<Edit> of(Id form) {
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
  private boolean hadSeen(Edit step, Id other) {
    return other.number() < pastOf(step.author(), Integer.MAX_VALUE).getOrDefault(other.author(), 0)
        && other.number()
            < pastOf(step.author(), step.number() + 1).getOrDefault(other.author(), 0);
  }

  /// Whether its stamp is full of `user`'s authors, so that it may have left some out.
  private boolean hadNoRoom(Edit deletion, String user) {
    List<Id> saw =
        named.computeIfAbsent(new Id(deletion.author(), deletion.number()), this::namedAt);
    return saw.size() == CausalStamp.MAX_SAW
        && saw.stream().allMatch(step -> step.author().user().equals(user));
  }

  private List<Id> namedAt(Id step) {
    return history.editsOf(step.author(), 0, step.number() + 1).reversed().stream()
        .map(Edit::stamp)
        .filter(Objects::nonNull)
        .findFirst()
        .map(CausalStamp::saw)
        .orElse(List.of());
  }

  private Map<Id, List<Edit>> deletesOfWordsBy(String user) {
    var found = new HashMap<Id, List<Edit>>();
    for (Edit edit : edits()) {
      if (edit instanceof Edit.Delete delete && delete.target().author().user().equals(user)) {
        for (Id target : Remakes.idsIn(delete.target())) {
          found.computeIfAbsent(target, _ -> new ArrayList<>()).add(edit);
        }
      }
    }
    return found;
  }
}
