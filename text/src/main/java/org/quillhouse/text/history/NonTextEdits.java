package org.quillhouse.text.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// One story's edits that are not text: field changes, sign-offs and annotations, kept whole. Of
/// two, the later is the one with the higher Lamport time, and then the higher id.
public final class NonTextEdits {
  private record Note(Edit edit, int lamport) {}

  private static final Comparator<Note> EARLIEST_FIRST =
      Comparator.comparingInt(Note::lamport)
          .thenComparing(note -> new Id(note.edit().author(), note.edit().number()));

  private static final int OBJECTS_BYTES = 240;
  private static final int SEEN_BYTES = 80;

  private final List<Note> all = new ArrayList<>();
  private final Map<String, Note> winners = new TreeMap<>();

  /// About the memory that keeping `edit` takes. It may be all that keeps the names in it alive.
  static int bytesToKeep(Edit edit) {
    int bytes = OBJECTS_BYTES + 2 * edit.weight() + 2 * edit.author().user().length();
    CausalStamp stamp = edit.stamp();
    for (Id seen : stamp == null ? List.<Id>of() : stamp.saw()) {
      bytes += SEEN_BYTES + 2 * seen.author().user().length();
    }
    return bytes;
  }

  int size() {
    return all.size();
  }

  Edit get(int index) {
    return all.get(index).edit();
  }

  void add(Edit edit, int lamport) {
    var note = new Note(edit, lamport);
    all.add(note);
    if (edit instanceof Edit.Field field) {
      winners.merge(field.name(), note, BinaryOperator.maxBy(EARLIEST_FIRST));
    }
  }

  Edit.@Nullable Field winner(String name) {
    Note note = winners.get(name);
    return note == null ? null : (Edit.Field) note.edit();
  }

  SortedMap<String, String> fields() {
    var fields = new TreeMap<String, String>();
    winners.forEach((name, note) -> fields.put(name, ((Edit.Field) note.edit()).value()));
    return Collections.unmodifiableSortedMap(fields);
  }

  List<Edit> signOffs() {
    return all.stream().map(Note::edit).filter(Edit.SignOff.class::isInstance).toList();
  }

  List<Edit.Field> fieldChanges() {
    return fieldChangesAmong(all);
  }

  /// What `fieldChanges` would give now, sorted later and on any thread.
  public Supplier<List<Edit.Field>> fieldChangesNow() {
    var now = new ArrayList<>(all);
    return () -> fieldChangesAmong(now);
  }

  private static List<Edit.Field> fieldChangesAmong(List<Note> notes) {
    return notes.stream()
        .filter(note -> note.edit() instanceof Edit.Field)
        .sorted(EARLIEST_FIRST)
        .map(note -> (Edit.Field) note.edit())
        .toList();
  }
}
