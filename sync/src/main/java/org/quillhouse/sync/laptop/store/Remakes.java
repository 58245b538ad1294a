package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.NonTextEdits;

/// What a story's annotations say of the lost steps that a [Recovery] has made again. From them a
/// laptop that returns later knows which words are back already, and under which ids.
///
/// Anybody may have written anything in an annotation. Only a user's own notes are believed to have
/// given up or copied that user's steps. `docs/encoding.md` has the bytes.
public final class Remakes {
  /// What became of some steps. The order is part of the format.
  enum Fate {
    /// They have been dealt with, and must be neither sent nor made again.
    GIVEN_UP,
    /// They were made again, from the writer's `step` on.
    COPIED,
    /// The writer's user had deleted these characters, or replaced this field's value. `step` is
    /// their [TypedDigests] number.
    DELETED,
    /// The writer placed its copies without these steps of another user's.
    LEFT_OUT,
    /// This character, which was left out, came just after what is now the writer's `step`.
    PRECEDED,
    /// These characters came next in the writer's row number `step`.
    IN_ORDER,
    /// This character of a colleague's, which the writer's user had deleted, was code point `step`.
    SPELT
  }

  private static final String PREFIX = NonTextEdits.REMAKE_PREFIX;
  private static final int NOTES_PER_ANNOTATION = 64;

  /// Only false notes give one character more forms than this.
  private static final int MAX_FORMS = 64;

  /// The first step of an author whose deletes take out forms, and say nothing of what a person
  /// wants.
  static final String MENDING = PREFIX + "AA==";

  /// The first step of a recovery that makes copies, so that whoever has one knows that it may be
  /// one.
  static final String COPYING = PREFIX;

  /// Lost characters, in the order in which the writer's laptop had them.
  record Row(Author writer, List<IdRange> characters) {}

  record Note(Author writer, IdRange steps, Fate fate, int step) {
    Note(Author writer, IdRange steps, Fate fate) {
      this(writer, steps, fate, 0);
    }
  }

  private final List<Note> notes = new ArrayList<>();

  private final Set<Author> menders = new HashSet<>();

  // Each is by the author at one end of a link, and then by the author at the other.
  private final Map<Author, SortedMap<Author, IdNumbering>> copies = new HashMap<>();
  private final Map<Author, SortedMap<Author, IdNumbering>> originals = new HashMap<>();

  public Remakes(History history) {
    for (Edit.Annotation annotation : history.nonTextEdits.annotations()) {
      if (isRemake(annotation)) {
        read(annotation).forEach(this::add);
        if (annotation.number() == 0 && annotation.body().equals(MENDING)) {
          menders.add(annotation.author());
        }
      }
    }
  }

  public static boolean isRemake(Edit edit) {
    return edit instanceof Edit.Annotation annotation && annotation.body().startsWith(PREFIX);
  }

  /// Whether a note is about any of `history`'s steps from these on.
  public boolean speakOf(Map<Author, Integer> firstSteps, History history) {
    return notes.stream()
        .filter(note -> note.fate() != Fate.IN_ORDER)
        .map(Note::steps)
        .anyMatch(steps ->
            Math.max(steps.from(), firstSteps.getOrDefault(steps.author(), Integer.MAX_VALUE))
                < Math.min(steps.to(), history.count(steps.author())));
  }

  /// For the authors whom `user`'s notes name, the end of the steps that they name.
  public Map<Author, Integer> stepsNotedBy(String user) {
    var ends = new HashMap<Author, Integer>();
    notesBy(user).forEach(note -> ends.merge(note.steps().author(), note.steps().to(), Math::max));
    return ends;
  }

  public List<Author> writersOf(String user) {
    return Stream.concat(notes.stream().map(Note::writer), menders.stream())
        .filter(writer -> writer.user().equals(user))
        .distinct()
        .toList();
  }

  List<Note> notes() {
    return notes;
  }

  List<Note> notesBy(String user) {
    return notes.stream().filter(note -> note.writer().user().equals(user)).toList();
  }

  /// Whether anybody's note says that some form of `character` was deleted.
  boolean wasNotedAsDeleted(Id character) {
    List<Id> forms = formsOf(character);
    return notes.stream()
        .filter(note -> note.fate() == Fate.DELETED)
        .map(Note::steps)
        .anyMatch(steps ->
            forms.stream()
                .anyMatch(form ->
                    form.author().equals(steps.author())
                        && steps.from() <= form.number()
                        && form.number() < steps.to()));
  }

  boolean isMender(Author author) {
    return menders.contains(author);
  }

  /// The longest first, since a mending goes by the first that is out of order.
  List<Row> rows() {
    var rows = new LinkedHashMap<Map.Entry<Author, Integer>, Row>();
    for (Note note : notes) {
      if (note.fate() == Fate.IN_ORDER) {
        rows.computeIfAbsent(
                Map.entry(note.writer(), note.step()),
                _ -> new Row(note.writer(), new ArrayList<>()))
            .characters()
            .add(note.steps());
      }
    }
    return rows.values().stream()
        .sorted(
            Comparator.comparingLong(
                row -> -row.characters().stream().mapToLong(IdRange::length).sum()))
        .toList();
  }

  /// All the *forms* of a step: the original, its copies, and theirs. Originals come first, and
  /// then the order is by id, so all replicas agree on it.
  List<Id> formsOf(Id step) {
    var forms = new ArrayList<>(List.of(step));
    for (int next = 0; next < forms.size() && forms.size() < MAX_FORMS; next++) {
      List<Id> found = linked(copies, forms.get(next));
      found.addAll(linked(originals, forms.get(next)));
      for (Id form : found) {
        if (forms.size() < MAX_FORMS && !forms.contains(form)) {
          forms.add(form);
        }
      }
    }
    forms.sort(
        Comparator.comparing(this::isCopy).thenComparing(Id::author).thenComparingInt(Id::number));
    return forms;
  }

  boolean isCopy(Id step) {
    return !linked(originals, step).isEmpty();
  }

  static List<Id> idsIn(IdRange range) {
    return IntStream.range(range.from(), range.to())
        .mapToObj(n -> new Id(range.author(), n))
        .toList();
  }

  /// Joins ids that follow each other.
  static List<IdRange> rangesOf(List<Id> ids) {
    var ranges = new ArrayList<IdRange>();
    for (Id id : ids) {
      boolean adjoins =
          !ranges.isEmpty()
              && ranges.getLast().to() == id.number()
              && ranges.getLast().author().equals(id.author());
      ranges.add(
          new IdRange(
              id.author(), adjoins ? ranges.removeLast().from() : id.number(), id.number() + 1));
    }
    return ranges;
  }

  private static List<Id> linked(Map<Author, SortedMap<Author, IdNumbering>> links, Id step) {
    var found = new ArrayList<Id>();
    links
        .getOrDefault(step.author(), Collections.emptySortedMap())
        .forEach((author, numbering) -> {
          int number = numbering.get(step.author(), step.number());
          if (number != IdNumbering.NONE) {
            found.add(new Id(author, number));
          }
        });
    return found;
  }

  private static void link(
      Map<Author, SortedMap<Author, IdNumbering>> links, IdRange from, IdRange to) {
    links
        .computeIfAbsent(from.author(), _ -> new TreeMap<>())
        .computeIfAbsent(to.author(), _ -> new IdNumbering())
        .put(from, to.from());
  }

  /// The bodies of the annotations that carry `notes`.
  static List<String> spell(List<Note> notes) {
    var bodies = new ArrayList<String>();
    for (int from = 0; from < notes.size(); from += NOTES_PER_ANNOTATION) {
      var out = new ByteWriter();
      ValueCodecs.writeList(
          out,
          notes.subList(from, Math.min(notes.size(), from + NOTES_PER_ANNOTATION)),
          (_, note) -> {
            ValueCodecs.writeId(out, new Id(note.steps().author(), note.steps().from()));
            out.writeVarint(note.steps().length());
            out.writeVarint(note.fate().ordinal());
            out.writeVarint(note.step());
          });
      bodies.add(PREFIX + Base64.getEncoder().encodeToString(out.toBytes()));
    }
    return bodies;
  }

  private void add(Note note) {
    notes.add(note);
    if (note.fate() == Fate.COPIED) {
      var copy = new IdRange(note.writer(), note.step(), note.step() + note.steps().length());
      link(copies, note.steps(), copy);
      link(originals, copy, note.steps());
    }
  }

  private static List<Note> read(Edit.Annotation annotation) {
    try {
      var in =
          new ByteReader(Base64.getDecoder().decode(annotation.body().substring(PREFIX.length())));
      return ValueCodecs.readList(in, _ -> readNote(in, annotation.author())).stream()
          .filter(note -> isBelievable(note, annotation))
          .toList();
    } catch (MalformedException | IllegalArgumentException _) {
      return List.of();
    }
  }

  private static Note readNote(ByteReader in, Author writer) {
    Id first = ValueCodecs.readId(in);
    var steps = new IdRange(first.author(), first.number(), first.number() + in.readInt());
    return new Note(writer, steps, ValueCodecs.readEnum(in, Fate.values()), in.readInt());
  }

  /// Copies come before the annotation that tells of them.
  private static boolean isBelievable(Note note, Edit.Annotation annotation) {
    boolean isOwn = note.steps().author().user().equals(note.writer().user());
    return switch (note.fate()) {
      case GIVEN_UP -> isOwn;
      case COPIED -> isOwn && note.step() <= annotation.number() - note.steps().length();
      case PRECEDED -> note.step() < annotation.number();
      case DELETED, LEFT_OUT, IN_ORDER, SPELT -> true;
    };
  }
}
