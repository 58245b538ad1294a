package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.History;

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
    /// The writer's user had deleted these characters. `step` is their [TypedDigests] number.
    DELETED,
    /// The writer placed its copies without these steps of another user's.
    LEFT_OUT,
    /// This character, which was left out, came just after what is now the writer's `step`.
    PRECEDED
  }

  private static final String PREFIX = "remade ";
  private static final int NOTES_PER_ANNOTATION = 64;

  record Note(Author writer, IdRange steps, Fate fate, int step) {
    Note(Author writer, IdRange steps, Fate fate) {
      this(writer, steps, fate, 0);
    }
  }

  private final List<Note> notes = new ArrayList<>();

  /// By the author of the originals, and then by the writer of the copies.
  private final Map<Author, SortedMap<Author, IdNumbering>> copies = new HashMap<>();

  public Remakes(History history) {
    for (Edit.Annotation annotation : history.nonTextEdits.annotations()) {
      if (isRemake(annotation)) {
        read(annotation).forEach(this::add);
      }
    }
  }

  public static boolean isRemake(Edit edit) {
    return edit instanceof Edit.Annotation annotation && annotation.body().startsWith(PREFIX);
  }

  /// Whether a note is about any of `history`'s steps from these on.
  public boolean speakOf(Map<Author, Integer> firstSteps, History history) {
    return notes.stream()
        .map(Note::steps)
        .anyMatch(steps ->
            Math.max(steps.from(), firstSteps.getOrDefault(steps.author(), Integer.MAX_VALUE))
                < Math.min(steps.to(), history.count(steps.author())));
  }

  /// The authors whose characters `user` has copied or deleted.
  public List<Author> authorsNotedBy(String user) {
    return notesBy(user).stream().map(note -> note.steps().author()).distinct().toList();
  }

  List<Note> notes() {
    return notes;
  }

  /// What `user` has copied or deleted.
  List<Note> notesBy(String user) {
    return notes.stream()
        .filter(note -> note.writer().user().equals(user))
        .filter(note -> note.fate() == Fate.COPIED || note.fate() == Fate.DELETED)
        .toList();
  }

  /// The step itself and then its copies, in an order that all replicas agree on.
  List<Id> formsOf(Author author, int step) {
    var forms = new ArrayList<>(List.of(new Id(author, step)));
    copies
        .getOrDefault(author, new TreeMap<>())
        .forEach((writer, numbering) -> {
          int number = numbering.get(author, step);
          if (number != IdNumbering.NONE) {
            forms.add(new Id(writer, number));
          }
        });
    return forms;
  }

  int timesCopied(Author author) {
    return copies.getOrDefault(author, new TreeMap<>()).size();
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
      copies
          .computeIfAbsent(note.steps().author(), _ -> new TreeMap<>())
          .computeIfAbsent(note.writer(), _ -> new IdNumbering())
          .put(note.steps(), note.step());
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
      case DELETED, LEFT_OUT -> true;
    };
  }
}
