package org.quillhouse.text.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;

/// Counts the steps of a [History] that inserted or deleted a character of each [Section]. If one
/// history has all of another and the same count, nobody has typed in that section in between.
///
/// It does nothing while the history grows. A question costs O(authors), and a binary search for
/// each span that has come since the last one. It keeps a byte for each span. For one thread.
public final class SectionSteps {
  private static final byte UNKNOWN = 0;

  private static final class Counted {
    int steps;

    /// For each span that inserts: one more than the number of its section, once that is known.
    byte[] sections = {};
  }

  /// All that has been counted.
  private record Counts(List<Counted> byAuthor, long[] totals) {
    Counts() {
      this(new ArrayList<>(), new long[Section.COUNT]);
    }

    boolean areWithin(AuthorLogs logs) {
      return byAuthor.size() <= logs.size()
          && IntStream.range(0, byAuthor.size())
              .allMatch(index -> byAuthor.get(index).steps <= logs.get(index).count());
    }
  }

  private final AuthorLogs logs;
  private final List<Counted> counted;
  private final long[] totals;

  public SectionSteps(History history) {
    this(history, new Counts());
  }

  private SectionSteps(History history, Counts counts) {
    logs = history.logs;
    counted = counts.byAuthor();
    totals = counts.totals();
  }

  /// The steps in all of `sections`. It goes on from the counts among the history's [Summaries].
  public static long countIn(History history, Set<Section> sections) {
    Counts kept = history.summaries().take(Counts.class, Section.class);
    Counts counts = kept != null && kept.areWithin(history.logs) ? kept : new Counts();
    long steps = sections.stream().mapToLong(new SectionSteps(history, counts)::in).sum();
    history.summaries().keep(counts, Section.class);
    return steps;
  }

  public long in(Section section) {
    for (int index = 0; index < logs.size(); index++) {
      countNewSteps(logs.get(index));
    }
    return totals[section.number()];
  }

  /// How many steps `edits` would add to the counts of these sections.
  ///
  /// @param edits one author's next ones, which need nothing else that the history lacks
  public long addedBy(List<Edit> edits, Set<Section> sections) {
    var steps = new long[Section.COUNT];
    var inserts = new TreeMap<Integer, Integer>();
    for (Edit edit : edits) {
      switch (edit) {
        case Edit.Insert insert -> {
          int section = sectionOf(insert, inserts);
          inserts.put(insert.number(), section);
          steps[section] += insert.length();
        }
        case Edit.Delete delete -> addDeleted(delete, inserts, steps);
        case Edit.Field _, Edit.SignOff _, Edit.Annotation _ -> {}
      }
    }
    return sections.stream().mapToLong(it -> steps[it.number()]).sum();
  }

  /// @param inserts the section of each of its author's inserts that the history lacks, by number
  private int sectionOf(Edit.Insert insert, NavigableMap<Integer, Integer> inserts) {
    Id parent = insert.parent();
    if (parent == null) {
      return Objects.requireNonNull(insert.root()).number();
    }
    var own = parent.author().equals(insert.author()) ? inserts.floorEntry(parent.number()) : null;
    if (own != null) {
      return own.getValue();
    }
    AuthorLog log = Objects.requireNonNull(logs.find(parent.author()));
    return sectionOf(log, log.spanOf(parent.number()));
  }

  private void addDeleted(
      Edit.Delete delete, NavigableMap<Integer, Integer> inserts, long[] bySection) {
    IdRange target = delete.target();
    int to = target.to();
    if (target.author().equals(delete.author())) {
      for (var own = inserts.lowerEntry(to);
          own != null && to > target.from();
          own = inserts.lowerEntry(to)) {
        int from = Math.max(target.from(), own.getKey());
        bySection[own.getValue()] += to - from;
        to = from;
      }
    }
    addCharacters(target.author(), target.from(), to, bySection);
  }

  private void countNewSteps(AuthorLog log) {
    Counted own = countedOf(log);
    if (own.steps == log.count()) {
      return;
    }
    for (int span = log.spanOf(own.steps); own.steps < log.count(); span++) {
      int end = Math.min(log.count(), log.end(span));
      if (log.isInsert(span)) {
        totals[sectionOf(log, span)] += end - own.steps;
      } else if (log.isDelete(span)) {
        int lowest = log.lowestDeleted(span, own.steps, end);
        addCharacters(logs.get(log.targetAuthor(span)), lowest, lowest + end - own.steps, totals);
      }
      own.steps = end;
    }
  }

  private void addCharacters(Author author, int from, int to, long[] bySection) {
    AuthorLog log = logs.find(author);
    if (log != null) {
      addCharacters(log, from, Math.min(to, log.count()), bySection);
    }
  }

  /// Characters with consecutive ids can be in different sections.
  private void addCharacters(AuthorLog log, int from, int to, long[] bySection) {
    for (int step = from; step < to; ) {
      int span = log.spanOf(step);
      int end = Math.min(to, log.end(span));
      bySection[sectionOf(log, span)] += end - step;
      step = end;
    }
  }

  private int sectionOf(AuthorLog log, int span) {
    int section = climb(log, span, UNKNOWN);
    climb(log, span, (byte) (section + 1));
    return section;
  }

  /// Goes up from a span that inserts, to a root or a span whose section is known, and marks those
  /// on the way. It is done twice since a tree can be too deep for a stack.
  private int climb(AuthorLog start, int startSpan, byte mark) {
    AuthorLog log = start;
    for (int span = startSpan; ; ) {
      Counted own = countedOf(log);
      if (span >= own.sections.length) {
        own.sections = Arrays.copyOf(own.sections, log.spanCount() + log.spanCount() / 8);
      }
      if (own.sections[span] != UNKNOWN) {
        return own.sections[span] - 1;
      }
      own.sections[span] = mark;
      int step = log.targetStep(span);
      if (log.targetAuthor(span) == AuthorLog.NOBODY) {
        return step;
      }
      log = logs.get(log.targetAuthor(span));
      span = log.spanOf(step);
    }
  }

  private Counted countedOf(AuthorLog log) {
    while (counted.size() <= log.index) {
      counted.add(new Counted());
    }
    return counted.get(log.index);
  }
}
