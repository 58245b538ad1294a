package org.quillhouse.trials.faults.check;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.quillhouse.text.edit.Section;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.StoryHistory;
import org.quillhouse.trials.faults.history.StoryHistory.FieldChange;
import org.quillhouse.trials.faults.history.StoryHistory.FieldsRead;

/// Checks that one order of a field's values explains all that was seen of it. The headline and the
/// note are merged and not replaced, and go to [HeadlineAndNoteCheck].
///
/// The load never gives a field the same value twice. A value comes after the one that its author
/// saw; and what a read gives comes after every value that was saved, or read, before it. Such an
/// order exists exactly if those constraints form no cycle. The cost is reads times changes.
final class FieldCheck {
  private static final String UNSET = "";

  private final StoryHistory story;
  private final Findings findings;

  FieldCheck(StoryHistory story, Findings findings) {
    this.story = story;
    this.findings = findings;
  }

  void run() {
    var names = new TreeSet<String>();
    story.fieldChanges.forEach(change -> names.add(change.name()));
    story.fieldsRead.forEach(read -> names.addAll(read.fields().propertyNames()));
    for (String name : names) {
      if (Section.ofField(name).isPresent()) {
        new HeadlineAndNoteCheck(story, name, findings).run();
      } else {
        check(name);
      }
    }
    findings.checked(Guarantee.FIELDS, story.fieldChanges.size());
  }

  private void check(String name) {
    List<FieldChange> changes =
        story.fieldChanges.stream().filter(change -> change.name().equals(name)).toList();
    Map<String, Set<String>> later = new HashMap<>();
    var values = new HashSet<>(Set.of(UNSET));
    for (FieldChange change : changes) {
      values.add(change.value());
      claim(later, UNSET, change.value());
      claim(later, change.was(), change.value());
    }
    for (FieldsRead read : story.fieldsRead) {
      String value = valueIn(read, name);
      changes.stream()
          .filter(change -> change.edit().savedMicros < read.askedMicros())
          .forEach(change -> claim(later, change.value(), value));
      story.fieldsRead.stream()
          .filter(earlier -> earlier.answeredMicros() < read.askedMicros())
          .forEach(earlier -> claim(later, valueIn(earlier, name), value));
      claim(later, UNSET, value);
    }
    Map<String, Integer> waitingFor = new HashMap<>();
    later.values().forEach(all -> all.forEach(value -> waitingFor.merge(value, 1, Integer::sum)));
    if (!values.containsAll(waitingFor.keySet()) || !values.containsAll(later.keySet())) {
      findings.broken(
          Guarantee.FIELDS, story.id + ": " + name + " had a value that nobody gave it");
      return;
    }
    var placed = new ArrayDeque<>(values.stream().filter(v -> !waitingFor.containsKey(v)).toList());
    while (!placed.isEmpty()) {
      for (String value : later.getOrDefault(placed.remove(), Set.of())) {
        if (waitingFor.computeIfPresent(value, (_, n) -> n == 1 ? null : n - 1) == null) {
          placed.add(value);
        }
      }
    }
    if (!waitingFor.isEmpty()) {
      findings.broken(
          Guarantee.FIELDS,
          "%s: %s was read with an old value, among %s"
              .formatted(story.id, name, waitingFor.keySet().stream().sorted().limit(4).toList()));
    }
  }

  private static String valueIn(FieldsRead read, String name) {
    return read.fields().path(name).asString(UNSET);
  }

  private static void claim(Map<String, Set<String>> later, String first, String second) {
    if (!first.equals(second)) {
      later.computeIfAbsent(first, _ -> new HashSet<>()).add(second);
    }
  }
}
