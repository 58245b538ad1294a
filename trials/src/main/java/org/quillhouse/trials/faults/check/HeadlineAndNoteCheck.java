package org.quillhouse.trials.faults.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.RecordedEdit;
import org.quillhouse.trials.faults.history.StoryHistory;
import org.quillhouse.trials.faults.history.StoryHistory.FieldChange;
import org.quillhouse.trials.faults.history.StoryHistory.FieldsRead;

/// Checks a headline or a note, which is shared text.
///
/// The load sets it to values that are all different, and end in a semicolon. Setting it deletes
/// the values that the laptop had, and no others. So the text must be a row of whole values: all
/// those that were saved and that nobody had seen and replaced, in the same order in every read.
/// The cost is reads times changes and reads.
final class HeadlineAndNoteCheck {
  private static final Pattern VALUE = Pattern.compile("[^;]*;|[^;]+");

  private record Read(long askedMicros, long answeredMicros, List<String> values) {}

  private final StoryHistory story;
  private final String name;
  private final Findings findings;
  private final Map<String, FieldChange> given = new HashMap<>();

  /// For each value, when the first change that replaced it was sent, and when one was first saved.
  private final Map<String, Long> replacementSentMicros = new HashMap<>();

  private final Map<String, Long> replacementSavedMicros = new HashMap<>();

  HeadlineAndNoteCheck(StoryHistory story, String name, Findings findings) {
    this.story = story;
    this.name = name;
    this.findings = findings;
  }

  void run() {
    List<FieldChange> changes =
        story.fieldChanges.stream().filter(change -> change.name().equals(name)).toList();
    changes.forEach(change -> given.put(change.value(), change));
    changes.forEach(this::noteReplaced);
    List<Read> reads = story.fieldsRead.stream().map(this::parse).toList();
    for (Read read : reads) {
      check(read);
      reads.stream()
          .filter(earlier -> earlier.answeredMicros() < read.askedMicros())
          .forEach(earlier -> compare(earlier, read));
    }
  }

  private void noteReplaced(FieldChange change) {
    RecordedEdit edit = change.edit();
    if (edit.repliedMicros == RecordedEdit.NEVER) {
      // The laptop was killed before it replied, so it may have replaced any value sent before the
      // kill.
      given.values().stream()
          .filter(other -> other.edit() != edit && other.edit().sentMicros < edit.life.killedMicros)
          .forEach(other -> replacementSentMicros.merge(other.value(), edit.sentMicros, Math::min));
      return;
    }
    for (String value : checkedValues(change.was())) {
      replacementSentMicros.merge(value, edit.sentMicros, Math::min);
      replacementSavedMicros.merge(value, edit.savedMicros, Math::min);
    }
  }

  private void check(Read read) {
    given.forEach((value, change) -> {
      if (!read.values().contains(value)) {
        if (change.edit().savedMicros < read.askedMicros()) {
          checkReplaced(value, read);
        }
      } else if (replacementSavedMicros.getOrDefault(value, RecordedEdit.NEVER)
          < read.askedMicros()) {
        broken("was read with " + value + ", which had been replaced");
      }
    });
  }

  private void compare(Read earlier, Read later) {
    earlier.values().stream()
        .filter(value -> !later.values().contains(value))
        .forEach(value -> checkReplaced(value, later));
    for (String value : later.values()) {
      FieldChange change = given.get(value);
      if (change != null && !earlier.values().contains(value) && hadArrived(change, earlier)) {
        broken("was read with " + value + " again, after it had gone");
      }
    }
    if (!shared(earlier, later).equals(shared(later, earlier))) {
      broken("was read in two orders");
    }
  }

  /// Whether `change` was saved before `read`, or was seen by one whose value the read gave.
  private boolean hadArrived(FieldChange change, Read read) {
    return change.edit().savedMicros < read.askedMicros()
        || read.values().stream()
            .map(given::get)
            .anyMatch(shown -> shown != null && valuesIn(shown.was()).contains(change.value()));
  }

  private void checkReplaced(String value, Read without) {
    if (replacementSentMicros.getOrDefault(value, RecordedEdit.NEVER) > without.answeredMicros()) {
      broken("lost " + value + ", which nobody had replaced");
    }
  }

  private static List<String> shared(Read read, Read other) {
    return read.values().stream().filter(other.values()::contains).toList();
  }

  private Read parse(FieldsRead read) {
    return new Read(
        read.askedMicros(),
        read.answeredMicros(),
        checkedValues(read.fields().path(name).asString("")));
  }

  private List<String> checkedValues(String text) {
    List<String> values = valuesIn(text);
    if (!given.keySet().containsAll(values) || Set.copyOf(values).size() < values.size()) {
      broken("had a value that nobody gave it: " + text);
    }
    return values;
  }

  private static List<String> valuesIn(String text) {
    return VALUE.matcher(text).results().map(MatchResult::group).toList();
  }

  private void broken(String how) {
    findings.broken(Guarantee.FIELDS, story.id + ": the " + name + " " + how);
  }
}
