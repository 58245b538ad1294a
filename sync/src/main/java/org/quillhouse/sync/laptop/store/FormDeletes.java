package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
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
final class FormDeletes {
  /// A stamp that had too many bursts to name has at least this many, or follows one that has.
  private static final int SAW_IN_A_CROWD = 4;

  private final History history;
  private final Remakes remakes;
  private final Map<Map.Entry<Author, Integer>, Map<Author, Integer>> pasts = new HashMap<>();

  /// By the user who typed the character, and then by the character.
  private final Map<String, Map<Id, List<Id>>> deletes = new HashMap<>();

  private final Map<Id, Predicate<Id>> doubts = new HashMap<>();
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

  /// Whether a person deleted the last form that they saw, and cannot have seen more than they
  /// said.
  boolean wasDeleted(List<Id> forms) {
    return byPersons(forms)
        .anyMatch(deletion -> leftNone(deletion, forms, form -> mayHaveSeen(deletion, form)));
  }

  /// Whether persons have deleted several forms, and by their stamps one of them left none.
  boolean wasDeletedAgain(List<Id> forms) {
    return forms.stream().filter(form -> of(form).stream().anyMatch(this::isPersons)).count() > 1
        && byPersons(forms).anyMatch(deletion -> leftNone(deletion, forms));
  }

  private Stream<Id> byPersons(List<Id> forms) {
    return forms.stream().flatMap(form -> of(form).stream()).filter(this::isPersons);
  }

  /// Whether each of `forms` was unknown to the maker of `deletion`, or is meant to go too.
  boolean leftNone(Id deletion, List<Id> forms) {
    return leftNone(deletion, forms, form -> hadSeen(deletion, form));
  }

  private boolean leftNone(Id deletion, List<Id> forms, Predicate<Id> wasKnown) {
    // A mending is one transaction, which begins at step 1.
    return forms.stream()
        .allMatch(form ->
            of(form).stream()
                    .anyMatch(
                        each -> isPersons(each) || hadSeen(deletion, new Id(each.author(), 1)))
                || !wasKnown.test(form));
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

  private boolean mayHaveSeen(Id deletion, Id form) {
    return hadSeen(deletion, form) || doubts.computeIfAbsent(deletion, this::doubtOf).test(form);
  }

  /// The steps that the maker of `deletion` may have had without room to name them. There are none
  /// unless enough authors were at work beside it to fill a stamp.
  private Predicate<Id> doubtOf(Id deletion) {
    int named =
        history.editsOf(deletion.author(), 0, deletion.number() + 1).stream()
            .map(Edit::stamp)
            .filter(Objects::nonNull)
            .mapToInt(stamp -> stamp.saw().size())
            .max()
            .orElse(0);
    // A recovery deletes every form that it has, and then writes its notes.
    boolean isRecovery =
        history.editsOf(deletion.author(), deletion.number(), Integer.MAX_VALUE).stream()
            .anyMatch(Remakes::isRemake);
    if (named < SAW_IN_A_CROWD || isRecovery) {
      return _ -> false;
    }
    Map<Author, Integer> past = pastOf(deletion.author(), deletion.number() + 1);
    var later = new Withdrawal(edits(), Map.of(deletion.author(), deletion.number()));
    long unnamed =
        history.version().counts().entrySet().stream()
            .filter(each ->
                past.getOrDefault(each.getKey(), 0)
                    < Math.min(each.getValue(), later.firstStep(each.getKey())))
            .count();
    return form -> named + unnamed > CausalStamp.MAX_SAW && !later.has(form);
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
