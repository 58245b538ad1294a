package org.quillhouse.cli.backup;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quillhouse.cli.backup.TextRuns.Run;
import org.quillhouse.cli.backup.TextRuns.Step;
import org.quillhouse.node.search.index.Phrase;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.StampSearch;

/// Looks for some words in every version that a laptop can have shown, whichever of its colleagues'
/// edits it had got by then. Case, accents and punctuation do not count, but endings do.
///
/// It goes through the text with its tombstones, and at the end of each match in one run tries the
/// next runs. A run that is passed over must be deleted or not yet typed. The earliest version with
/// all the matched letters follows from their stamps, and decides whether that can be so.
final class PossibleTexts {
  /// How many runs may lie between two letters.
  private static final int MAX_PASSED = 64;

  /// For each run in which a match may begin. Only a text of one repeated letter needs so many.
  private static final int MAX_TRIES = 20_000;

  private record Part(Run run, int from, int to) {
    Stream<Integer> ends() {
      return Stream.of(from, to - 1);
    }
  }

  private final String wanted;
  private final StampSearch stamps;
  private final List<Run> runs;
  private final List<Part> shown = new ArrayList<>();
  private final List<Part> passed = new ArrayList<>();
  private final Map<Integer, String> spelled = new HashMap<>();
  private final int[] lastAfter;
  private int triesLeft;

  private PossibleTexts(String wanted, StampSearch stamps, List<Run> runs) {
    this.wanted = wanted;
    this.stamps = stamps;
    this.runs = runs;
    lastAfter = new int[runs.size()];
  }

  static boolean have(TextSnapshot story, String words) {
    String wanted = spelling(words).strip();
    var stamps = new StampSearch(story.frozenLogs(), story.stamps());
    var text = new TextRuns(story);
    return !wanted.isEmpty()
        && Stream.of(Section.values())
            .anyMatch(it -> new PossibleTexts(wanted, stamps, text.in(it)).search());
  }

  private static String spelling(String text) {
    return Phrase.plain(text).replaceAll("[^\\p{L}\\p{M}\\p{N}]+", " ");
  }

  private boolean search() {
    for (int run = 0; run < runs.size(); run++) {
      for (int from = 0; from < runs.get(run).letters().length; from++) {
        triesLeft = MAX_TRIES;
        if (goesOn(run, from, 0)) {
          return true;
        }
      }
    }
    return false;
  }

  /// Whether the rest of the words can be read from this letter on.
  private boolean goesOn(int index, int from, int matched) {
    Run run = runs.get(index);
    int done = matched;
    for (int to = from + 1; to <= run.letters().length; to++) {
      done = after(done, run.letters()[to - 1]);
      if (done <= 0 || --triesLeft < 0) {
        return false;
      }
      shown.add(new Part(run, from, to));
      boolean isFirstLetter = to == from + 1;
      if ((isFirstLetter || done == wanted.length()) && shown.size() > 1 && !isPossible()) {
        shown.removeLast();
        return false;
      }
      boolean isFound = done == wanted.length() || goesOnAfter(index, to, done);
      shown.removeLast();
      if (isFound) {
        return true;
      }
    }
    return false;
  }

  private boolean goesOnAfter(int index, int to, int matched) {
    int known = passed.size();
    pass(runs.get(index), to, runs.get(index).letters().length);
    boolean isFound = false;
    for (int next = index + 1; !isFound && next <= lastAfter(index); next++) {
      Run run = runs.get(next);
      for (int from = 0; !isFound && from < run.possibleStarts(); from++) {
        if (after(matched, run.letters()[from]) > 0) {
          int before = passed.size();
          pass(run, 0, from);
          isFound = goesOn(next, from, matched);
          passed.subList(before, passed.size()).clear();
        }
      }
      pass(run, 0, run.letters().length);
    }
    passed.subList(known, passed.size()).clear();
    return isFound;
  }

  private void pass(Run run, int from, int to) {
    if (from < to) {
      passed.add(new Part(run, from, to));
    }
  }

  /// The furthest run that can have come next. None can beyond one that its writer saw, and that
  /// still stands.
  private int lastAfter(int index) {
    if (lastAfter[index] == 0) {
      Map<Integer, Step> own = Map.of(0, runs.get(index).typed(0));
      int end = Math.min(runs.size() - 1, index + MAX_PASSED);
      int next = Math.min(end, index + 1);
      while (next < end
          && !(runs.get(next).deletes().isEmpty() && has(own, runs.get(next).typed(0)))) {
        next++;
      }
      lastAfter[index] = next;
    }
    return lastAfter[index];
  }

  /// How much of the words is matched with this character, or -1.
  private int after(int matched, int character) {
    String letters = spelled.computeIfAbsent(character, it -> spelling(Character.toString(it)));
    if (letters.equals(" ") && matched > 0 && wanted.charAt(matched - 1) == ' ') {
      return matched;
    }
    return wanted.startsWith(letters, matched) ? matched + letters.length() : -1;
  }

  private boolean isPossible() {
    // The latest step of each author that the version must have.
    NavigableMap<Integer, Step> needed = new TreeMap<>();
    shown.forEach(it -> need(needed, it.run.typed(it.to - 1)));
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (Part part : passed) {
        for (int at : part.ends().toList()) {
          if (has(needed, part.run.typed(at)) && !isDeleted(needed, part.run, at)) {
            if (part.run.deletes().isEmpty()) {
              return false;
            }
            // Of several who deleted it, any may be the one that came in time.
            if (part.run.deletes().size() == 1) {
              need(needed, part.run.deleted(at).getFirst());
              hasGrown = true;
            }
          }
        }
      }
    }
    return shown.stream().noneMatch(it -> it.ends().anyMatch(at -> isDeleted(needed, it.run, at)));
  }

  private static void need(Map<Integer, Step> needed, Step step) {
    needed.merge(
        step.log().index, step, (one, other) -> one.number() > other.number() ? one : other);
  }

  private boolean isDeleted(Map<Integer, Step> needed, Run run, int at) {
    return run.deleted(at).stream().anyMatch(it -> has(needed, it));
  }

  private boolean has(Map<Integer, Step> needed, Step step) {
    return needed.values().stream()
        .anyMatch(it -> stamps.hadSeen(it.log(), it.number(), step.log(), step.number()));
  }
}
