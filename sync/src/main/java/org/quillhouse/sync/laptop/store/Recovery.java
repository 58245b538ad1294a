package org.quillhouse.sync.laptop.store;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.laptop.store.Remakes.Fate;
import org.quillhouse.sync.laptop.store.Remakes.Note;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.Version;

/// Takes out of a replica the steps that the cluster has lost and that this laptop cannot send, and
/// makes its user's part of them again under a new author (R8).
///
/// Only the user's own words, deletes and fields are made again. Colleagues' are left to their own
/// laptops, so the text changes. The new author also writes [Remakes] notes. With those a colleague
/// who returns later puts their words between the same characters as before, and another laptop of
/// this user does not bring the same words twice. If nothing is lost, it makes the changes that a
/// [Mending] finds instead.
///
/// The new author's nonce is a hash of all that it writes. So two laptops that do the same make the
/// very same edits, which the story then has once. It costs O(story).
final class Recovery {
  /// How far back to look for a copy that has not been deleted since.
  private static final int MAX_DELETED_COPIES = 1_000;

  private static final int MAX_STEPS_COMPARED = 1 << 20;

  /// Each takes a note. A mending leaves the copies of any more.
  private static final int MAX_SPELT = 4_096;

  /// How many passages of colleagues' on each side of the user's own have their order noted.
  private static final int NEIGHBOURS = 4;

  private final Replica before;
  private final Withdrawal withdrawal;
  private final String user;

  /// What is left after the withdrawal. The edits are tried out on it, to find their hash.
  private final Replica draft;

  /// The writer of those edits, and of `notes`.
  private final Author placeholder;

  /// With those that are withdrawn, which may be all that links two forms.
  private final Remakes remakes;

  private final List<Note> standingNotes;
  private final VisibleText visible;
  private final TypedDigests digests;
  private final FormDeletes formDeletes;
  private final FieldRemake fields;

  // By offsets in the text that is left after the withdrawal.
  private final BitSet toDelete = new BitSet();
  private final TreeMap<Integer, List<Letter>> toInsert = new TreeMap<>();

  /// Characters that are left out, each with the one to be typed again that came just before it.
  private final Map<Id, Id> predecessors = new TreeMap<>();

  private final List<List<Id>> passages = new ArrayList<>();
  private final List<Note> notes = new ArrayList<>();
  private final IdNumbering copies = new IdNumbering();
  private final Author successor;
  private final Replica after;
  private int spelt;

  Recovery(Replica before, Withdrawal withdrawal, String user) {
    this.before = before;
    this.withdrawal = withdrawal;
    this.user = user;
    List<Edit> edits = before.history().lacking(Version.EMPTY, Integer.MAX_VALUE);
    draft = new Rebase(before, withdrawal.firstSteps()).replica();
    placeholder = unusedAuthor(before, user, 0);
    remakes = new Remakes(before.history());
    standingNotes = new Remakes(draft.history()).notes();
    visible = new VisibleText(draft);
    digests = new TypedDigests(before.history());
    formDeletes = new FormDeletes(before.history(), remakes);
    if (withdrawal.firstSteps().isEmpty()) {
      var mending = new Mending(draft, remakes, user);
      toDelete.or(mending.toDelete);
      toInsert.putAll(mending.toInsert);
    } else {
      before.history().authorsOf(user).stream().sorted().forEach(this::planSteps);
      planInserts(edits);
      noteOrder();
    }
    boolean isMending =
        withdrawal.firstSteps().isEmpty() && !(toDelete.isEmpty() && toInsert.isEmpty());
    String opening = isMending ? Remakes.MENDING : toInsert.isEmpty() ? "" : Remakes.COPYING;
    fields = planFields();
    List<TextSplice> splices = splices((opening.isEmpty() ? 0 : 1) + fields.losingSteps());
    noteWhatIsLeftOut();
    repeatWithdrawnNotes();
    // Not the present time, which no other laptop would share.
    long seconds =
        edits.stream()
            .filter(edit -> edit.author().user().equals(user))
            .map(Edit::stamp)
            .filter(Objects::nonNull)
            .mapToLong(CausalStamp::epochSeconds)
            .max()
            .orElse(0);
    write(draft, placeholder, opening, splices, seconds);
    byte[] written = Batch.encode(draft.history().editsOf(placeholder, 0, Integer.MAX_VALUE));
    successor =
        unusedAuthor(before, user, Shards.hash(new String(written, StandardCharsets.ISO_8859_1)));
    after = new Rebase(before, withdrawal.firstSteps()).replica();
    write(after, successor, opening, splices, seconds);
  }

  Author successor() {
    return successor;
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

  private static Author unusedAuthor(Replica replica, String user, long nonce) {
    var author = new Author(user, nonce);
    return replica.history().count(author) == 0 ? author : unusedAuthor(replica, user, nonce + 1);
  }

  private void write(
      Replica into, Author author, String opening, List<TextSplice> splices, long seconds) {
    if (!opening.isEmpty()) {
      into.apply(new Edit.Annotation(author, 0, null, false, opening));
    }
    fields.writeLosing(into, author, seconds);
    TextSplice.makeAll(into, splices, author, seconds);
    var allNotes = new ArrayList<>(notes);
    allNotes.addAll(redoFields(into, author, seconds));
    for (String body : Remakes.spell(allNotes)) {
      into.apply(new Edit.Annotation(author, into.history().count(author), null, false, body));
    }
  }

  /// Gives up `author`'s withdrawn steps, and deletes again what they deleted.
  private void planSteps(Author author) {
    int from = withdrawal.firstStep(author);
    int to = before.history().count(author);
    if (from >= to) {
      return;
    }
    notes.add(new Note(placeholder, new IdRange(author, from, to), Fate.GIVEN_UP));
    for (Edit edit : before.history().editsOf(author, from, to)) {
      if (edit instanceof Edit.Delete delete && !remakes.isMender(author)) {
        planDelete(delete);
      }
    }
  }

  /// The delete of a double is not made again, since that would take every form.
  private void planDelete(Edit.Delete delete) {
    var characters = new ArrayList<>(Remakes.idsIn(delete.target()));
    characters.removeIf(each -> {
      List<Id> forms = formDeletes.formsHere(each);
      return !formDeletes.areAllByPersons(forms) && !formDeletes.leftNone(delete, forms);
    });
    for (Id character : characters) {
      // A colleague's note can call any of that colleague's words a copy.
      var forms = new ArrayList<>(formDeletes.formsHere(character));
      forms.removeIf(form -> formDeletes.codePointOf(form) != formDeletes.codePointOf(character));
      visible.offsetsOf(forms).forEach(toDelete::set);
    }
    forEachRunOfForms(
        characters,
        (steps, index) -> {
          if (steps.to() > draft.history().count(steps.author())) {
            boolean isKnown = steps.to() <= before.history().count(steps.author());
            notes.add(
                new Note(placeholder, steps, Fate.DELETED, isKnown ? digests.through(steps) : 0));
            noteSpelling(steps, characters.subList(index, index + steps.length()));
          }
        });
  }

  /// The laptop is about to forget these characters, and a [Mending] has to know their copies.
  private void noteSpelling(IdRange steps, List<Id> characters) {
    if (steps.author().user().equals(user) || spelt + steps.length() > MAX_SPELT) {
      return;
    }
    spelt += steps.length();
    for (int i = 0; i < steps.length(); i++) {
      var step = new IdRange(steps.author(), steps.from() + i, steps.from() + i + 1);
      notes.add(
          new Note(placeholder, step, Fate.SPELT, formDeletes.codePointOf(characters.get(i))));
    }
  }

  /// Gives every form of `characters`, in runs, each with the index of the character that it begins
  /// at. Notes name them all, since another laptop may have one form and know of no other.
  private void forEachRunOfForms(List<Id> characters, ObjIntConsumer<IdRange> action) {
    List<List<Id>> forms = characters.stream().map(remakes::formsOf).toList();
    int ranks = forms.stream().mapToInt(List::size).max().orElse(0);
    for (int rank = 0; rank < ranks; rank++) {
      for (int from = 0, to = 1; from < forms.size(); from = to++) {
        if (rank < forms.get(from).size()) {
          Id first = forms.get(from).get(rank);
          while (to < forms.size()
              && rank < forms.get(to).size()
              && forms
                  .get(to)
                  .get(rank)
                  .equals(new Id(first.author(), first.number() + to - from))) {
            to++;
          }
          action.accept(
              new IdRange(first.author(), first.number(), first.number() + to - from), from);
        }
      }
    }
  }

  /// A *passage* is all between two characters that the cluster has kept, which are its *bounds*.
  private void planInserts(List<Edit> edits) {
    var placing = new Placing(edits);
    for (Section section : Section.values()) {
      int[] text = before.text(section).codePoints().toArray();
      ArrayDeque<Id> revived = revivedIn(section, edits);
      placing.start = visible.startOf(section);
      int position = 0;
      for (IdRange ids : before.idsBetween(section, 0, text.length)) {
        for (int step = ids.from(); step < ids.to(); step++, position++) {
          while (!revived.isEmpty()
              && before.positionAfter(section, revived.getFirst()) <= position) {
            placing.add(new Letter(revived.removeFirst(), 0));
          }
          placing.add(new Letter(new Id(ids.author(), step), text[position]));
        }
      }
      revived.forEach(character -> placing.add(new Letter(character, 0)));
      placing.endPassage(visible.startOf(section) + draft.length(section));
    }
  }

  /// The characters whose deletes are withdrawn, in their order.
  private ArrayDeque<Id> revivedIn(Section section, List<Edit> edits) {
    var revived = new TreeMap<Integer, Id>();
    for (Edit edit : edits) {
      if (edit instanceof Edit.Delete delete && withdrawal.has(edit.author(), edit.end() - 1)) {
        Remakes.idsIn(delete.target()).forEach(id -> revived.put(visible.offsetOf(id), id));
      }
    }
    int start = visible.startOf(section);
    return new ArrayDeque<>(revived.subMap(start, start + draft.length(section)).values());
  }

  /// Takes the old text a character at a time, and plans the inserts of each passage.
  private final class Placing {
    private final Map<Author, BitSet> settled = settledSteps();
    private final Map<Id, Integer> earliest = earliestOffsets();
    private final Withdrawal newer;
    private final Set<Id> misplaced;

    /// The originals of characters that have other forms, so that only one of those is copied.
    private final Set<Id> planned = new HashSet<>();

    private final List<Letter> passage = new ArrayList<>();
    private int start;

    Placing(List<Edit> edits) {
      newer = stepsSinceOthersRecovered(edits);
      misplaced = misplacedCopies();
    }

    void add(Letter letter) {
      if (withdrawal.has(letter.original()) || newer.has(letter.original())) {
        passage.add(letter);
      } else {
        endPassage(visible.offsetOf(letter.original()));
      }
    }

    /// Each character goes after the nearest one on its left that the new text has in some form.
    /// Others' notes count only between the bounds, where their writers could as well have typed.
    void endPassage(int end) {
      int afterOld = start;
      int afterAny = start;
      Id lastLetter = null;
      var old = new ArrayList<Id>();
      for (Letter letter : passage) {
        Id character = letter.original();
        if (!withdrawal.has(character)) {
          afterAny = visible.offsetOf(character) + 1;
          continue;
        }
        boolean isOld = !newer.has(character);
        if (remakes.isCopy(character) ? !misplaced.contains(character) : isOld) {
          old.add(character);
        }
        int least = earliest.getOrDefault(character, 0);
        if (isOld && afterOld < least && least <= end) {
          afterOld = least;
          afterAny = least;
        }
        List<Id> all = remakes.formsOf(character);
        List<Integer> forms = visible.offsetsOf(all);
        if (!forms.isEmpty()) {
          if (isOld && start <= forms.getFirst() && forms.getFirst() < end) {
            afterAny = forms.getFirst() + 1;
            afterOld = afterAny;
          }
        } else if (character.author().user().equals(user)
            && !settled.getOrDefault(character.author(), new BitSet(0)).get(character.number())
            && (all.size() == 1 || planned.add(all.getFirst()))) {
          afterAny = isOld ? afterOld : afterAny;
          toInsert.computeIfAbsent(afterAny, _ -> new ArrayList<>()).add(letter);
          lastLetter = character;
        } else if (lastLetter != null) {
          predecessors.put(character, lastLetter);
          lastLetter = null;
        }
      }
      if (!old.isEmpty()) {
        passages.add(old);
      }
      passage.clear();
      start = end + 1;
    }
  }

  /// The copies in the old text that an earlier crossing has left out of order.
  private Set<Id> misplacedCopies() {
    var shown = new VisibleText(before);
    var misplaced = new HashSet<Id>();
    // The notes may be anybody's, and name any number of steps.
    int budget = MAX_STEPS_COMPARED;
    for (Remakes.Row row : remakes.rows()) {
      var forms = new ArrayList<Id>();
      for (IdRange steps : row.characters()) {
        if (steps.length() <= budget) {
          budget -= steps.length();
          Remakes.idsIn(steps).forEach(step -> forms.addAll(remakes.formsOf(step)));
        }
      }
      forms.removeIf(form -> !withdrawal.has(form));
      List<Integer> offsets = shown.offsetsOf(forms);
      if (!offsets.equals(offsets.stream().sorted().toList())) {
        forms.stream().filter(remakes::isCopy).forEach(misplaced::add);
      }
    }
    return misplaced;
  }

  /// The laptop is about to forget this order, and a [Mending] may need it.
  private void noteOrder() {
    var nearOwn = new BitSet();
    for (int i = 0; i < passages.size(); i++) {
      if (passages.get(i).stream().anyMatch(character -> character.author().user().equals(user))) {
        // Passages become one if all that is between them is deleted.
        nearOwn.set(Math.max(0, i - NEIGHBOURS), Math.min(passages.size(), i + NEIGHBOURS + 1));
      }
    }
    List<Id> row =
        nearOwn.stream()
            .boxed()
            .flatMap(i -> passages.get(i).stream())
            .map(character -> remakes.formsOf(character).getFirst())
            .toList();
    if (row.size() > 1) {
      Remakes.rangesOf(row)
          .forEach(steps -> notes.add(new Note(placeholder, steps, Fate.IN_ORDER)));
    }
  }

  /// For characters that earlier recoveries left out, the place after the copies that precede them.
  private Map<Id, Integer> earliestOffsets() {
    var earliest = new HashMap<Id, Integer>();
    for (Note note : standingNotes) {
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
          if (from < to && !author.user().equals(user)) {
            notes.add(new Note(placeholder, new IdRange(author, from, to), Fate.LEFT_OUT));
          }
        });
    predecessors.forEach((character, letter) -> {
      var steps = new IdRange(character.author(), character.number(), character.number() + 1);
      notes.add(
          new Note(
              placeholder, steps, Fate.PRECEDED, copies.get(letter.author(), letter.number())));
    });
  }

  /// A second restore can take back an earlier recovery, whose notes other laptops still need.
  private void repeatWithdrawnNotes() {
    // Each only once, or they would double with every restore.
    List<List<IdRange>> rows =
        remakes.rows().stream()
            .filter(row -> isOwnAndWithdrawn(row.writer()))
            .map(Remakes.Row::characters)
            .distinct()
            .toList();
    for (int i = 0; i < rows.size(); i++) {
      for (IdRange steps : rows.get(i)) {
        notes.add(new Note(placeholder, steps, Fate.IN_ORDER, i + 1));
      }
    }
    remakes.notes().stream()
        .filter(note -> Set.of(Fate.GIVEN_UP, Fate.DELETED, Fate.SPELT).contains(note.fate()))
        .filter(note -> isOwnAndWithdrawn(note.writer()))
        .map(note -> new Note(placeholder, note.steps(), note.fate(), note.step()))
        .distinct()
        .forEach(notes::add);
  }

  private boolean isOwnAndWithdrawn(Author writer) {
    return writer.user().equals(user) && withdrawal.has(writer, before.history().count(writer) - 1);
  }

  /// Copies of withdrawn characters, and whatever was typed after them. They were placed with no
  /// regard to the lost words, so where they stand among those in the old text means nothing.
  private Withdrawal stepsSinceOthersRecovered(List<Edit> edits) {
    var writers = new HashMap<Author, Integer>();
    for (Note note : standingNotes) {
      Author author = note.steps().author();
      int end = Math.min(note.steps().to(), before.history().count(author));
      if (note.fate() != Fate.IN_ORDER && withdrawal.has(author, end - 1)) {
        writers.put(note.writer(), 0);
      }
    }
    return new Withdrawal(edits, writers);
  }

  /// The steps here that an earlier recovery has given up or deleted.
  private Map<Author, BitSet> settledSteps() {
    var settled = new HashMap<Author, BitSet>();
    for (Note note : standingNotes) {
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
        && (note.writer().user().equals(user)
            || (steps.to() <= before.history().count(steps.author())
                && note.step() == digests.through(steps)));
  }

  /// Also notes which of the successor's steps each copy will be. Inserts come first, so that each
  /// is placed after its neighbour even if that is to go.
  private List<TextSplice> splices(int firstStep) {
    var inserts = new ArrayList<TextSplice>();
    var deletes = new ArrayList<TextSplice>();
    int step = firstStep;
    for (Section section : Section.values()) {
      int start = visible.startOf(section);
      int end = start + draft.length(section);
      int inserted = 0;
      int deleted = 0;
      for (int offset = start; offset <= end; ) {
        List<Letter> letters = toInsert.getOrDefault(offset, List.of());
        if (!letters.isEmpty()) {
          var text = new StringBuilder();
          letters.forEach(letter -> text.appendCodePoint(letter.codePoint()));
          inserts.add(new TextSplice(section, offset - start + inserted, 0, text.toString()));
          noteCopies(letters, step);
          step += letters.size();
          inserted += letters.size();
        }
        Integer nextInsert = toInsert.higherKey(offset);
        int limit = nextInsert == null ? Integer.MAX_VALUE : nextInsert;
        int count = Math.min(toDelete.nextClearBit(offset), limit) - offset;
        if (count > 0) {
          deletes.add(new TextSplice(section, offset - start + inserted - deleted, count, ""));
          deleted += count;
        }
        int nextDelete = toDelete.nextSetBit(offset + Math.max(1, count));
        offset = nextDelete < 0 ? limit : Math.min(limit, nextDelete);
      }
    }
    inserts.addAll(deletes);
    return inserts;
  }

  private void noteCopies(List<Letter> letters, int firstStep) {
    List<Id> originals = letters.stream().map(Letter::original).toList();
    forEachRunOfForms(
        originals,
        (steps, index) -> {
          copies.put(steps, firstStep + index);
          notes.add(new Note(placeholder, steps, Fate.COPIED, firstStep + index));
        });
  }

  private FieldRemake planFields() {
    Map<Author, BitSet> settled = settledSteps();
    var remake =
        new FieldRemake(
            before.history(),
            it -> withdrawal.has(it.author(), it.number()),
            it ->
                it.author().user().equals(user)
                    && !settled.getOrDefault(it.author(), new BitSet()).get(it.number()));
    for (Edit.Field change : remake.replaced) {
      var step = new IdRange(change.author(), change.number(), change.end());
      notes.add(new Note(placeholder, step, Fate.DELETED, digests.through(step)));
    }
    return remake;
  }

  /// Returns the notes of the hand-ins' copies, by which a colleague can take those back.
  private List<Note> redoFields(Replica into, Author author, long epochSeconds) {
    var ofHandIns = new ArrayList<Note>();
    for (Edit.Field change : fields.replacing) {
      int step = into.setField(author, change.name(), valueNow(change), epochSeconds).number();
      if (StoryState.isHandIn(change)) {
        forEachRunOfForms(
            List.of(new Id(change.author(), change.number())),
            (steps, _) -> ofHandIns.add(new Note(placeholder, steps, Fate.COPIED, step)));
      }
    }
    return ofHandIns;
  }

  /// A change that takes back a lost hand-in has to name its copy, if it has one.
  private String valueNow(Edit.Field change) {
    return before.history().fieldChanges().stream()
        .filter(StoryState::isHandIn)
        .map(handIn -> new Id(handIn.author(), handIn.number()))
        .filter(handIn -> StoryState.takeBack(handIn).equals(change.value()))
        .flatMap(handIn -> remakes.formsOf(handIn).stream())
        .filter(form -> form.number() < before.history().count(form.author()))
        .filter(form -> !withdrawal.has(form.author(), form.number()))
        .map(StoryState::takeBack)
        .findFirst()
        .orElse(change.value());
  }
}
