package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quillhouse.sync.laptop.store.Remakes.Fate;
import org.quillhouse.sync.laptop.store.Remakes.Note;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// Takes out of a replica the steps that the cluster has lost and that this laptop cannot send, and
/// makes its user's part of them again under a new author (R8).
///
/// Only the user's own words, deletes and fields are made again. Colleagues' are left to their own
/// laptops, so the text changes. The new author also writes [Remakes] notes. With those a colleague
/// who returns later puts their words between the same characters as before, and another laptop of
/// this user does not bring the same words twice. It costs O(story).
final class Recovery {
  /// How far back to look for a copy that has not been deleted since.
  private static final int MAX_DELETED_COPIES = 1_000;

  /// A character that is to be typed again.
  private record Letter(Id original, int codePoint) {}

  private final Replica before;
  private final Replica after;
  private final Withdrawal withdrawal;
  private final Author successor;
  private final Remakes remakes;
  private final VisibleText visible;
  private final TypedDigests digests;

  // By offsets in the text that is left after the withdrawal.
  private final BitSet toDelete;
  private final TreeMap<Integer, List<Letter>> toInsert = new TreeMap<>();

  /// Characters that are left out, each with the one to be typed again that came just before it.
  private final Map<Id, Id> predecessors = new TreeMap<>();

  private final List<Note> notes = new ArrayList<>();
  private final IdNumbering copies = new IdNumbering();

  Recovery(Replica before, Withdrawal withdrawal, Author successor, long epochSeconds) {
    this.before = before;
    this.withdrawal = withdrawal;
    this.successor = successor;
    after = new Rebase(before, withdrawal.firstSteps()).replica();
    remakes = new Remakes(after.history());
    visible = new VisibleText(after);
    digests = new TypedDigests(before.history());
    toDelete = surplusOf(after.history(), remakes, visible, successor.user());
    before.history().authorsOf(successor.user()).forEach(this::planSteps);
    planInserts();
    TextSplice.makeAll(after, splices(), successor, epochSeconds);
    redoFields(epochSeconds);
    noteWhatIsLeftOut();
    repeatWithdrawnNotes();
    for (String body : Remakes.spell(notes)) {
      after.apply(
          new Edit.Annotation(successor, after.history().count(successor), null, false, body));
    }
  }

  /// Whether a recovery of `user`'s has crossed with another, or with the lost steps themselves,
  /// and the text therefore has characters that another recovery would delete.
  static boolean hasSurplus(Replica replica, Remakes remakes, String user) {
    return !remakes.notesBy(user).isEmpty()
        && !surplusOf(replica.history(), remakes, new VisibleText(replica), user).isEmpty();
  }

  Replica replica() {
    return after;
  }

  /// What turns the old body into the new one.
  List<TextSplice> changes() {
    var now = new VisibleText(after);
    var changes = new ArrayList<TextSplice>();
    int at = 0;
    int deleted = 0;
    for (IdRange ids : before.idsBetween(0, before.length())) {
      for (int step = ids.from(); step < ids.to(); step++) {
        int copy = copies.get(ids.author(), step);
        int next = now.offsetOf(copy < 0 ? new Id(ids.author(), step) : new Id(successor, copy));
        if (next < at) {
          deleted++;
          continue;
        }
        if (deleted > 0 || next > at) {
          changes.add(new TextSplice(Section.BODY, at, deleted, after.text(at, next)));
        }
        at = next + 1;
        deleted = 0;
      }
    }
    if (deleted > 0 || at < after.length()) {
      changes.add(new TextSplice(Section.BODY, at, deleted, after.text(at, after.length())));
    }
    return changes;
  }

  /// Every laptop keeps the same form of a character, the first that is visible, so they never
  /// delete all of them between them.
  private static BitSet surplusOf(
      History history, Remakes remakes, VisibleText visible, String user) {
    var surplus = new BitSet();
    for (Note note : remakes.notesBy(user)) {
      Author author = note.steps().author();
      int forms =
          remakes.timesCopied(author) + (history.count(author) > note.steps().from() ? 1 : 0);
      int kept = note.fate() == Fate.DELETED ? 0 : 1;
      if (forms <= kept) {
        continue;
      }
      for (int step = note.steps().from(); step < note.steps().to(); step++) {
        offsetsOf(remakes.formsOf(author, step), visible).stream().skip(kept).forEach(surplus::set);
      }
    }
    return surplus;
  }

  private static List<Integer> offsetsOf(List<Id> characters, VisibleText visible) {
    return characters.stream().map(visible::offsetOf).filter(offset -> offset >= 0).toList();
  }

  /// Gives up `author`'s withdrawn steps, and deletes again what they deleted.
  private void planSteps(Author author) {
    int from = withdrawal.firstStep(author);
    int to = before.history().count(author);
    if (from >= to) {
      return;
    }
    notes.add(new Note(successor, new IdRange(author, from, to), Fate.GIVEN_UP));
    for (Edit edit : before.history().editsOf(author, from, to)) {
      if (edit instanceof Edit.Delete delete) {
        IdRange target = delete.target();
        for (int step = target.from(); step < target.to(); step++) {
          offsetsOf(remakes.formsOf(target.author(), step), visible).forEach(toDelete::set);
        }
        if (withdrawal.has(target.author(), target.to() - 1)) {
          notes.add(new Note(successor, target, Fate.DELETED, digests.through(target)));
        }
      }
    }
  }

  /// Each character goes after the nearest one on its left that the new text has in some form.
  private void planInserts() {
    Map<Author, BitSet> settled = settledSteps();
    Withdrawal newer = stepsSinceOthersRecovered();
    Map<Id, Integer> earliest = earliestOffsets();
    for (Section section : Section.values()) {
      int[] text = before.text(section).codePoints().toArray();
      int position = 0;
      int afterOld = visible.startOf(section);
      int afterAny = afterOld;
      Id lastLetter = null;
      for (IdRange ids : before.idsBetween(section, 0, text.length)) {
        Author author = ids.author();
        BitSet done = settled.getOrDefault(author, new BitSet());
        for (int step = ids.from(); step < ids.to(); step++, position++) {
          boolean isNewer = newer.has(author, step);
          if (!withdrawal.has(author, step)) {
            afterAny = visible.offsetOf(new Id(author, step)) + 1;
            afterOld = isNewer ? afterOld : afterAny;
            continue;
          }
          var character = new Id(author, step);
          int least = earliest.getOrDefault(character, 0);
          if (least > afterOld && isIn(section, least - 1)) {
            afterOld = least;
            afterAny = least;
          }
          List<Integer> forms = offsetsOf(remakes.formsOf(author, step), visible);
          if (!forms.isEmpty() && isIn(section, forms.getFirst())) {
            afterAny = forms.getFirst() + 1;
            afterOld = afterAny;
          } else if (author.user().equals(successor.user()) && !done.get(step)) {
            afterAny = isNewer ? afterAny : afterOld;
            toInsert
                .computeIfAbsent(afterAny, _ -> new ArrayList<>())
                .add(new Letter(character, text[position]));
            lastLetter = character;
          } else if (lastLetter != null) {
            predecessors.put(character, lastLetter);
            lastLetter = null;
          }
        }
      }
    }
  }

  /// For characters that earlier recoveries left out, the place after the copies that precede them.
  private Map<Id, Integer> earliestOffsets() {
    var earliest = new HashMap<Id, Integer>();
    for (Note note : remakes.notes()) {
      if (note.fate() == Fate.PRECEDED) {
        int offset = -1;
        int first = Math.max(0, note.step() - MAX_DELETED_COPIES);
        for (int step = note.step(); offset < 0 && step >= first; step--) {
          offset = visible.offsetOf(new Id(note.writer(), step));
        }
        earliest.merge(new Id(note.steps().author(), note.steps().from()), offset + 1, Math::max);
      }
    }
    return earliest;
  }

  private void noteWhatIsLeftOut() {
    if (toInsert.isEmpty()) {
      return;
    }
    new TreeMap<>(withdrawal.firstSteps())
        .forEach((author, from) -> {
          int to = before.history().count(author);
          if (from < to && !author.user().equals(successor.user())) {
            notes.add(new Note(successor, new IdRange(author, from, to), Fate.LEFT_OUT));
          }
        });
    predecessors.forEach((character, letter) -> {
      var steps = new IdRange(character.author(), character.number(), character.number() + 1);
      notes.add(
          new Note(successor, steps, Fate.PRECEDED, copies.get(letter.author(), letter.number())));
    });
  }

  /// A second restore can take back an earlier recovery, whose notes other laptops still need.
  private void repeatWithdrawnNotes() {
    for (Note note : new Remakes(before.history()).notes()) {
      Author writer = note.writer();
      if (!writer.user().equals(successor.user())
          || !withdrawal.has(writer, before.history().count(writer) - 1)) {
        continue;
      }
      switch (note.fate()) {
        case GIVEN_UP, DELETED ->
            notes.add(new Note(successor, note.steps(), note.fate(), note.step()));
        case COPIED -> noteCopiesOfCopies(note);
        case LEFT_OUT, PRECEDED -> {}
      }
    }
  }

  private void noteCopiesOfCopies(Note note) {
    IdRange originals = note.steps();
    for (int from = 0, to = 1; from < originals.length(); to++) {
      int first = copies.get(note.writer(), note.step() + from);
      if (first == IdNumbering.NONE) {
        from = to;
      } else if (to == originals.length()
          || copies.get(note.writer(), note.step() + to) != first + to - from) {
        var run = new IdRange(originals.author(), originals.from() + from, originals.from() + to);
        notes.add(new Note(successor, run, Fate.COPIED, first));
        from = to;
      }
    }
  }

  private boolean isIn(Section section, int offset) {
    int position = offset - visible.startOf(section);
    return 0 <= position && position < after.length(section);
  }

  /// Copies of withdrawn characters, and whatever was typed after them. They were placed with no
  /// regard to the lost words, so where they stand among those in the old text means nothing.
  private Withdrawal stepsSinceOthersRecovered() {
    var writers = new HashMap<Author, Integer>();
    for (Note note : remakes.notes()) {
      Author author = note.steps().author();
      int end = Math.min(note.steps().to(), before.history().count(author));
      if (withdrawal.has(author, end - 1)) {
        writers.put(note.writer(), 0);
      }
    }
    return new Withdrawal(before.history().lacking(Version.EMPTY, Integer.MAX_VALUE), writers);
  }

  /// The steps here that an earlier recovery has given up or deleted.
  private Map<Author, BitSet> settledSteps() {
    var settled = new HashMap<Author, BitSet>();
    for (Note note : remakes.notes()) {
      IdRange steps = note.steps();
      int end = Math.min(steps.to(), before.history().count(steps.author()));
      if (steps.from() < end && (note.fate() == Fate.GIVEN_UP || isProvenDelete(note))) {
        settled.computeIfAbsent(steps.author(), _ -> new BitSet()).set(steps.from(), end);
      }
    }
    return settled;
  }

  /// Without the proof, anybody could destroy words that they never saw and no history will have.
  private boolean isProvenDelete(Note note) {
    IdRange steps = note.steps();
    return note.fate() == Fate.DELETED
        && (note.writer().user().equals(successor.user())
            || (steps.to() <= before.history().count(steps.author())
                && note.step() == digests.through(steps)));
  }

  /// Also notes which of the successor's steps each copy will be.
  private List<TextSplice> splices() {
    var splices = new ArrayList<TextSplice>();
    int steps = 0;
    for (Section section : Section.values()) {
      int start = visible.startOf(section);
      int at = 0;
      for (int offset = start; offset <= start + after.length(section); ) {
        List<Letter> letters = toInsert.getOrDefault(offset, List.of());
        Integer nextInsert = toInsert.higherKey(offset);
        int limit = nextInsert == null ? Integer.MAX_VALUE : nextInsert;
        int deleted = Math.min(toDelete.nextClearBit(offset), limit) - offset;
        if (deleted > 0 || !letters.isEmpty()) {
          var text = new StringBuilder();
          letters.forEach(letter -> text.appendCodePoint(letter.codePoint()));
          splices.add(new TextSplice(section, at, deleted, text.toString()));
          noteCopies(letters, steps + deleted);
          steps += deleted + letters.size();
        }
        int nextDelete = toDelete.nextSetBit(offset + Math.max(1, deleted));
        int next = nextDelete < 0 ? limit : Math.min(limit, nextDelete);
        at += letters.size() + next - offset - deleted;
        offset = next;
      }
    }
    return splices;
  }

  private void noteCopies(List<Letter> letters, int firstStep) {
    for (int from = 0, to = 1; from < letters.size(); to++) {
      Id first = letters.get(from).original();
      Id next = to < letters.size() ? letters.get(to).original() : null;
      if (next == null
          || !next.author().equals(first.author())
          || next.number() != first.number() + to - from) {
        var originals = new IdRange(first.author(), first.number(), first.number() + to - from);
        notes.add(new Note(successor, originals, Fate.COPIED, firstStep + from));
        copies.put(originals, firstStep + from);
        from = to;
      }
    }
  }

  private void redoFields(long epochSeconds) {
    Map<Author, BitSet> settled = settledSteps();
    for (String name : before.history().fields().keySet()) {
      Edit.Field field = before.history().field(name);
      if (field != null
          && field.author().user().equals(successor.user())
          && withdrawal.has(field.author(), field.number())
          && !settled.getOrDefault(field.author(), new BitSet()).get(field.number())) {
        after.setField(successor, name, field.value(), epochSeconds);
      }
    }
  }
}
