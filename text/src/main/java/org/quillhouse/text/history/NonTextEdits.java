package org.quillhouse.text.history;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;

/// One story's edits that are not text: field changes, sign-offs and annotations, kept whole. Of
/// two, the later is the one with the higher Lamport time, and then the higher id.
public final class NonTextEdits {
  private record TimedEdit(Edit edit, int lamport) {}

  private static final Comparator<TimedEdit> EARLIEST_FIRST =
      Comparator.comparingInt(TimedEdit::lamport)
          .thenComparing(timed -> new Id(timed.edit().author(), timed.edit().number()));

  private static final int OBJECTS_BYTES = 240;
  private static final int SEEN_BYTES = 80;

  private static final TimedEdit[] NONE = {};

  /// In the order of their arrival. It is only appended to, so frozen copies share it.
  private TimedEdit[] byArrival = NONE;

  private int size;
  private final Map<String, TimedEdit> winners = new TreeMap<>();
  private long sizeBytes;

  /// About the memory that keeping `edit` takes. It may be all that keeps the names in it alive.
  static int bytesToKeep(Edit edit) {
    int bytes = OBJECTS_BYTES + 2 * edit.weight() + 2 * edit.author().user().length();
    CausalStamp stamp = edit.stamp();
    for (Id seen : stamp == null ? List.<Id>of() : stamp.saw()) {
      bytes += SEEN_BYTES + 2 * seen.author().user().length();
    }
    return bytes;
  }

  NonTextEdits copy() {
    var copy = new NonTextEdits();
    copy.byArrival = byArrival;
    copy.size = size;
    copy.sizeBytes = sizeBytes;
    copy.winners.putAll(winners);
    return copy;
  }

  /// See [History#thaw].
  void thaw() {
    byArrival = Arrays.copyOf(byArrival, size);
  }

  public int size() {
    return size;
  }

  /// Of the two that arrived at these indexes, the earlier is the less.
  public int compare(int index, int other) {
    return EARLIEST_FIRST.compare(byArrival[index], byArrival[other]);
  }

  private List<TimedEdit> all() {
    return Arrays.asList(byArrival).subList(0, size);
  }

  /// About the memory that they all take. [#frozen] keeps that alive.
  public long sizeBytes() {
    return sizeBytes;
  }

  /// @param index in the order of their arrival
  public Edit get(int index) {
    return byArrival[index].edit();
  }

  void add(Edit edit, int lamport) {
    var timed = new TimedEdit(edit, lamport);
    if (size == byArrival.length) {
      byArrival = Arrays.copyOf(byArrival, size + size / 2 + 4);
    }
    byArrival[size++] = timed;
    sizeBytes += bytesToKeep(edit);
    if (edit instanceof Edit.Field field) {
      winners.merge(field.name(), timed, BinaryOperator.maxBy(EARLIEST_FIRST));
    }
  }

  Edit.@Nullable Field winner(String name) {
    TimedEdit timed = winners.get(name);
    return timed == null ? null : (Edit.Field) timed.edit();
  }

  SortedMap<String, String> fields() {
    var fields = new TreeMap<String, String>();
    winners.forEach((name, timed) -> fields.put(name, ((Edit.Field) timed.edit()).value()));
    return Collections.unmodifiableSortedMap(fields);
  }

  List<Edit> signOffs() {
    return all().stream().map(TimedEdit::edit).filter(Edit.SignOff.class::isInstance).toList();
  }

  /// In the order of their arrival.
  public List<Edit.Annotation> annotations() {
    return annotationsAmong(all());
  }

  private static List<Edit.Annotation> annotationsAmong(List<TimedEdit> edits) {
    return edits.stream()
        .map(TimedEdit::edit)
        .filter(Edit.Annotation.class::isInstance)
        .map(Edit.Annotation.class::cast)
        .toList();
  }

  List<Edit.Field> fieldChanges() {
    return fieldChangesAmong(all());
  }

  /// The edits as they are now, to be sorted later and on any thread.
  public Frozen frozen() {
    return new Frozen(all());
  }

  public static final class Frozen {
    private final List<TimedEdit> edits;

    private Frozen(List<TimedEdit> edits) {
      this.edits = edits;
    }

    public List<Edit.Field> fieldChanges() {
      return fieldChangesAmong(edits);
    }

    public List<Edit.Annotation> annotations() {
      return annotationsAmong(edits);
    }
  }

  private static List<Edit.Field> fieldChangesAmong(List<TimedEdit> edits) {
    return edits.stream()
        .filter(timed -> timed.edit() instanceof Edit.Field)
        .sorted(EARLIEST_FIRST)
        .map(timed -> (Edit.Field) timed.edit())
        .toList();
  }
}
