package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.laptop.store.Remakes.Fate;
import org.quillhouse.sync.laptop.store.Remakes.Note;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// What must change for a text to agree with one user's own notes. It is nothing, unless a recovery
/// has crossed with another, or with the lost steps themselves.
///
/// The rule is that a character is shown in one form, or in none once a person has deleted it, and
/// in the order in which the user's laptop had it. A laptop deletes and moves only its own user's
/// characters, and those that she had deleted. It costs O(story).
public final class Mending {
  /// A character with this many forms is not moved again, so that false notes cannot keep it
  /// moving.
  private static final int MAX_FORMS_TO_MOVE = 24;

  /// A visible character of a row.
  ///
  /// @param start where a character goes that is to precede it: before letters added to its word
  /// @param end where one goes that is to follow it: after those, and whatever its author typed on
  private record Placed(Id form, int offset, int start, int end, boolean isMovable) {}

  // By offsets in the text.
  final BitSet toDelete = new BitSet();
  final TreeMap<Integer, List<Letter>> toInsert = new TreeMap<>();

  private final Set<Author> doubledAuthors = new HashSet<>();
  private final Replica replica;
  private final History history;
  private final Remakes remakes;
  private final VisibleText visible;
  private final String user;
  private final FormDeletes deletes;
  private final Set<Id> settled = new HashSet<>();
  private final Map<Id, Integer> spellings = new HashMap<>();
  private @Nullable Set<Id> parents;

  public Mending(Replica replica, Remakes remakes, String user) {
    this.replica = replica;
    this.remakes = remakes;
    this.user = user;
    history = replica.history();
    visible = new VisibleText(replica);
    deletes = new FormDeletes(history, remakes);
    for (Note note : remakes.notesBy(user)) {
      if (note.fate() == Fate.SPELT) {
        spellings.put(new Id(note.steps().author(), note.steps().from()), note.step());
      }
    }
    for (Note note : remakes.notesBy(user)) {
      if (note.fate() == Fate.COPIED || note.fate() == Fate.DELETED) {
        Remakes.idsIn(note.steps()).forEach(step -> dropSurplus(step, note.fate() == Fate.DELETED));
      }
    }
    var moved = new BitSet();
    for (Remakes.Row row : remakes.rows()) {
      if (row.writer().user().equals(user)) {
        passagesOf(row).forEach(passage -> putInOrder(passage, moved));
      }
    }
  }

  public boolean isNeeded() {
    return !toDelete.isEmpty() || !toInsert.isEmpty();
  }

  /// The authors of characters that the history has in more than one form.
  public Set<Author> doubledAuthors() {
    return doubledAuthors;
  }

  /// Every laptop keeps the first visible form, so they never delete all of them between them.
  private void dropSurplus(Id step, boolean isDeleted) {
    List<Id> forms = deletes.formsHere(step);
    if (forms.size() > 1) {
      forms.forEach(form -> doubledAuthors.add(form.author()));
    }
    List<Integer> offsets =
        visible.offsetsOf(forms.stream().filter(form -> isTrueForm(form, step)).toList());
    boolean mayBeDeleted = !offsets.isEmpty() && offsets.size() < forms.size();
    int kept = isDeleted || (mayBeDeleted && deletes.wasDeleted(forms)) ? 0 : 1;
    offsets.stream().skip(kept).forEach(toDelete::set);
    if (forms.size() > 1 && offsets.isEmpty()) {
      bringBack(forms);
    }
  }

  /// A colleague's note can call any of that colleague's words a copy.
  private boolean isTrueForm(Id form, Id step) {
    return form.author().user().equals(user)
        || form.equals(step)
        || spellings.getOrDefault(step, -1) == deletes.codePointOf(form);
  }

  /// A person may delete one double while a mending deletes the other. Neither meant both to go.
  private void bringBack(List<Id> forms) {
    Id first = forms.getFirst();
    if (!first.author().user().equals(user)
        || !settled.add(first)
        || forms.size() >= MAX_FORMS_TO_MOVE) {
      return;
    }
    List<Id> dropped = forms.stream().filter(this::isDropped).toList();
    if (!dropped.isEmpty()
        && dropped.size() < forms.size()
        && !deletes.wereDeletedTogether(forms)
        && !remakes.wasNotedAsDeleted(first)) {
      retype(dropped.getLast(), offsetAfter(dropped.getLast()));
    }
  }

  private boolean isDropped(Id form) {
    return deletes.of(form).stream()
        .allMatch(each -> !deletes.isPersons(each) && each.author().user().equals(user));
  }

  private void retype(Id form, int offset) {
    toInsert
        .computeIfAbsent(offset, _ -> new ArrayList<>())
        .add(new Letter(remakes.formsOf(form).getFirst(), deletes.codePointOf(form)));
  }

  private Edit.Insert insertOf(Id character) {
    return (Edit.Insert)
        history.firstEditOf(character.author(), character.number(), character.number() + 1);
  }

  /// Of the place after a character, which may be deleted.
  private int offsetAfter(Id character) {
    Section section = replica.sectionOf(character);
    return visible.startOf(section) + replica.positionAfter(section, character);
  }

  private boolean isInsideWord(int offset) {
    return isLetter(offset - 1) && isLetter(offset);
  }

  private boolean isLetter(int offset) {
    Id character = visible.characterAt(offset);
    return character != null && Character.isLetterOrDigit(deletes.codePointOf(character));
  }

  /// Splits a row at each character that its writer had in the text and placed its copies by.
  /// Nothing is moved past those, so no colleague's note can draw words away from their place.
  private List<List<Placed>> passagesOf(Remakes.Row row) {
    Map<Integer, Placed> byOffset = placedIn(row);
    List<Integer> sorted = List.copyOf(new TreeSet<>(byOffset.keySet()));
    if (sorted.equals(List.copyOf(byOffset.keySet()))) {
      return List.of();
    }
    IntPredicate isInTheWay = obstaclesFor(row.writer());
    var passages = new ArrayList<List<Placed>>();
    var numbers = new HashMap<Integer, Integer>();
    int next = Integer.MAX_VALUE;
    for (int offset : sorted) {
      while (next < offset && !isInTheWay.test(next)) {
        next++;
      }
      if (next != offset) {
        passages.add(new ArrayList<>());
      }
      numbers.put(offset, passages.size() - 1);
      next = offset + 1;
    }
    IntPredicate isNew = offset -> !byOffset.containsKey(offset) && !isInTheWay.test(offset);
    for (Placed placed : byOffset.values()) {
      IntPredicate isTyped = isNew.and(offset -> wasTypedSince(offset, placed.form()));
      int start = placed.start();
      int end = placed.end();
      while (!placed.isMovable() && isNew.test(end) && isBy(end, placed.form().author())) {
        end++;
      }
      while (isTyped.test(end) && isInsideWord(end)) {
        end++;
      }
      while (isTyped.test(start - 1) && isInsideWord(start)) {
        start--;
      }
      passages
          .get(numbers.getOrDefault(placed.offset(), 0))
          .add(new Placed(placed.form(), placed.offset(), start, end, placed.isMovable()));
    }
    return passages;
  }

  private boolean wasTypedSince(int offset, Id copy) {
    Id character = visible.characterAt(offset);
    return character != null
        && !remakes.isCopy(character)
        && remakes.isCopy(copy)
        && deletes.pastOf(character.author(), Integer.MAX_VALUE).containsKey(copy.author());
  }

  /// What an author typed on may have been made again, under another author of the same user.
  private boolean isBy(int offset, Author author) {
    Id character = visible.characterAt(offset);
    return character != null
        && character.author().user().equals(author.user())
        && (character.author().equals(author) || remakes.isCopy(character));
  }

  /// By offset, in the row's order.
  private Map<Integer, Placed> placedIn(Remakes.Row row) {
    List<Id> steps = row.characters().stream().flatMap(ids -> Remakes.idsIn(ids).stream()).toList();
    var taken = new BitSet();
    steps.forEach(step -> visible.offsetsOf(remakes.formsOf(step)).forEach(taken::set));
    var byOffset = new LinkedHashMap<Integer, Placed>();
    for (Id step : steps) {
      List<Id> forms = remakes.formsOf(step);
      Id form = forms.stream().filter(each -> visible.offsetOf(each) >= 0).findFirst().orElse(null);
      boolean isMovable =
          form != null
              && form.author().user().equals(user)
              && remakes.isCopy(form)
              && forms.size() < MAX_FORMS_TO_MOVE;
      form = form == null ? standInFor(step, taken) : form;
      if (form != null) {
        int offset = visible.offsetOf(form);
        byOffset.putIfAbsent(offset, new Placed(form, offset, offset, offset + 1, isMovable));
      }
    }
    return byOffset;
  }

  /// For an original that came back and was deleted, what its author typed on from it.
  private @Nullable Id standInFor(Id step, BitSet taken) {
    int offset = deletes.isHere(step) ? offsetAfter(step) : -1;
    Id form = visible.characterAt(offset);
    return form != null
            && form.author().equals(step.author())
            && form.number() > step.number()
            && !taken.get(offset)
        ? form
        : null;
  }

  private IntPredicate obstaclesFor(Author writer) {
    Map<Author, Integer> seen = deletes.pastOf(writer, Integer.MAX_VALUE);
    // A writer of notes alone has no stamp to say what it had.
    boolean isUnstamped =
        deletes.edits().stream()
            .noneMatch(edit -> edit.author().equals(writer) && edit.stamp() != null);
    return offset -> {
      Id character = visible.characterAt(offset);
      return character == null
          || ((isUnstamped || character.number() < seen.getOrDefault(character.author(), 0))
              && !remakes.isCopy(character));
    };
  }

  /// Moves the user's copies among the rest. A passage that overlaps a move waits for next time.
  private void putInOrder(List<Placed> all, BitSet moved) {
    if (all.stream().anyMatch(placed -> moved.get(placed.offset()))) {
      return;
    }
    List<Placed> passage = all.stream().filter(placed -> !toDelete.get(placed.offset())).toList();
    // For each, the first offset of those after it that this laptop cannot move.
    var limits = new int[passage.size()];
    for (int i = passage.size() - 1, limit = Integer.MAX_VALUE; i >= 0; i--) {
      limits[i] = limit;
      limit = passage.get(i).isMovable() ? limit : Math.min(limit, passage.get(i).offset());
    }
    var moves = new LinkedHashMap<Placed, Integer>();
    int after = 0;
    int first = Integer.MAX_VALUE;
    for (int i = 0; i < passage.size(); i++) {
      Placed placed = passage.get(i);
      if (!placed.isMovable() || (after <= placed.offset() && placed.offset() < limits[i])) {
        after = Math.max(after, placed.end());
        first = Math.min(first, placed.start());
      } else if (after <= limits[i] || placed.offset() < after) {
        moves.put(placed, after);
      } else {
        // The rest are out of order among themselves, so it only keeps behind those that come
        // before.
        after = placed.end();
      }
    }
    // What was typed beside a copy would stay behind, so the colleague's laptop has to move
    // instead.
    if (moves.isEmpty() || moves.keySet().stream().anyMatch(each -> isTypedBeside(each.form()))) {
      return;
    }
    passage.forEach(placed -> moved.set(placed.offset()));
    for (Map.Entry<Placed, Integer> move : moves.entrySet()) {
      retype(move.getKey().form(), move.getValue() == 0 ? first : move.getValue());
      toDelete.set(move.getKey().offset());
    }
  }

  private boolean isTypedBeside(Id form) {
    if (parents == null) {
      parents = new HashSet<>();
      for (Edit edit : deletes.edits()) {
        if (edit instanceof Edit.Insert insert
            && !remakes.isCopy(new Id(edit.author(), edit.number()))
            && !visible
                .offsetsOf(Remakes.idsIn(new IdRange(edit.author(), edit.number(), edit.end())))
                .isEmpty()) {
          holdParent(insert.parent(), parents);
        }
      }
    }
    return parents.contains(form);
  }

  /// What was typed on a deleted character hangs on its parent, or on a copy's neighbours.
  private void holdParent(@Nullable Id first, Set<Id> held) {
    for (Id parent = first;
        parent != null && held.add(parent) && visible.offsetOf(parent) < 0;
        parent = insertOf(parent).parent()) {
      if (remakes.isCopy(parent)) {
        holdNeighbour(parent, -1, held);
        holdNeighbour(parent, 1, held);
        return;
      }
    }
  }

  private void holdNeighbour(Id copy, int way, Set<Id> held) {
    for (int number = copy.number() + way; number >= 0; number += way) {
      var next = new Id(copy.author(), number);
      if (!remakes.isCopy(next) || !held.add(next) || visible.offsetOf(next) >= 0) {
        return;
      }
    }
  }
}
