package org.quillhouse.text.history;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.KnownSteps;
import org.quillhouse.text.edit.Transactions;

/// All that one author's page of edits asks of a story (R3). Any thread can work that out, and the
/// thread that has the story then checks it in a tenth of the time that the edits would take.
///
/// It is a record of the questions that [Transactions#allApply] asks, so it has no rule of its own.
public final class PageNeeds {
  /// What is needed of one author.
  private static final class Steps {
    int count;

    /// Pairs of a first step and the one after the last, which must all be characters.
    int[] ranges = new int[8];

    int size;

    void add(int from, int to) {
      if (size == ranges.length) {
        ranges = Arrays.copyOf(ranges, 2 * size);
      }
      ranges[size++] = from;
      ranges[size++] = to;
      count = Math.max(count, to);
    }
  }

  private final Author writer;
  private final Steps own = new Steps();

  /// Only ever searched for an unmet need, so its order does not matter.
  private final Map<Author, Steps> others = new HashMap<>();

  private final boolean isValid;

  /// @param edits which [Transactions#areWholeAndConsecutive]
  public PageNeeds(List<Edit> edits) {
    writer = edits.getFirst().author();
    own.count = edits.getFirst().number();
    isValid = Transactions.allApply(edits, new Recorder());
    for (Edit edit : edits) {
      CausalStamp stamp = edit.stamp();
      for (Id seen : stamp == null ? List.<Id>of() : stamp.saw()) {
        Steps steps = stepsOf(seen.author());
        steps.count = Math.max(steps.count, seen.number() + 1);
      }
    }
  }

  /// Whether the page is its author's very next steps, and all of it applies.
  ///
  /// @param ofWriter knows that author's steps
  /// @param ofOthers has everybody else's that the page may build on
  public boolean areMetBy(KnownSteps ofWriter, History ofOthers) {
    boolean areMet = isValid && ofWriter.count(writer) == own.count;
    for (int i = 0; areMet && i < own.size; i += 2) {
      areMet = ofWriter.areCharacters(writer, own.ranges[i], own.ranges[i + 1]);
    }
    return areMet
        && others.entrySet().stream()
            .allMatch(it -> areIn(ofOthers.logs.find(it.getKey()), it.getValue()));
  }

  /// Whether `version` has every step that the page builds on.
  public boolean areWithin(Version version) {
    return own.count <= version.count(writer)
        && others.entrySet().stream()
            .allMatch(it -> it.getValue().count <= version.count(it.getKey()));
  }

  private static boolean areIn(@Nullable AuthorLog log, Steps steps) {
    if (log == null || log.count() < steps.count) {
      return false;
    }
    boolean areCharacters = true;
    for (int i = 0; i < steps.size; i += 2) {
      areCharacters &= log.areCharacters(steps.ranges[i], steps.ranges[i + 1]);
    }
    return areCharacters;
  }

  private Steps stepsOf(Author author) {
    return author.equals(writer) ? own : others.computeIfAbsent(author, _ -> new Steps());
  }

  /// A story that has whatever is asked for.
  private final class Recorder implements KnownSteps {
    @Override
    public int count(Author author) {
      return author.equals(writer) ? own.count : Integer.MAX_VALUE;
    }

    @Override
    public boolean areCharacters(Author author, int from, int to) {
      stepsOf(author).add(from, to);
      return true;
    }
  }
}
