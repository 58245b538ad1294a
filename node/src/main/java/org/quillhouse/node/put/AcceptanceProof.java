package org.quillhouse.node.put;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.history.History;

/// Checks a claim to have accepted a [Suggestion]. It is true if its author typed exactly the new
/// words and deleted exactly the old ones, at the suggestion's place. The browser's
/// `acceptance-proof.ts` has the same rule.
final class AcceptanceProof {
  /// The first character of each run that one author typed, and of each that it deleted.
  private record Touched(List<Id> typed, List<Id> deleted) {}

  private AcceptanceProof() {}

  /// O(story) if any of them changed the right words, however many did.
  static boolean isMadeByAny(
      List<Author> claimants, Suggestion suggestion, History history, TextSnapshot story) {
    List<Touched> changes =
        claimants.stream().flatMap(it -> ifRightWords(it, suggestion, history).stream()).toList();
    if (changes.isEmpty()) {
      return false;
    }
    Stream<Id> touched =
        changes.stream().flatMap(it -> Stream.concat(it.typed.stream(), it.deleted.stream()));
    Stream<Id> named =
        Stream.of(suggestion.first(), suggestion.last(), suggestion.left(), suggestion.right())
            .filter(Objects::nonNull);
    Map<Id, Long> ranks = ranksOf(Stream.concat(touched, named), story);
    return changes.stream().anyMatch(it -> isInPassage(it, suggestion, ranks));
  }

  private static Optional<Touched> ifRightWords(
      Author author, Suggestion suggestion, History history) {
    var touched = new Touched(new ArrayList<>(), new ArrayList<>());
    var typed = new StringBuilder();
    var deleted = new StringBuilder();
    String newWords = suggestion.change().inserted();
    String oldWords = suggestion.oldWords();
    int most = newWords.length() + oldWords.length();
    int count = history.count(author);
    for (int step = 0; step < count && typed.length() + deleted.length() <= most; ) {
      Edit edit = history.firstEditOf(author, step, Math.min(count, step + most + 1));
      if (edit instanceof Edit.Insert insert) {
        touched.typed.add(new Id(author, step));
        typed.append(insert.text());
      } else if (edit instanceof Edit.Delete delete) {
        IdRange target = delete.target();
        touched.deleted.add(new Id(target.author(), target.from()));
        for (Edit old : history.editsOf(target.author(), target.from(), target.to())) {
          deleted.append(((Edit.Insert) old).text());
        }
      }
      step = edit.end();
    }
    return Optional.of(touched)
        .filter(_ -> newWords.contentEquals(typed) && oldWords.contentEquals(deleted));
  }

  /// New words may lie beyond an end of the passage if the change reaches that end.
  private static boolean isInPassage(Touched touched, Suggestion suggestion, Map<Id, Long> ranks) {
    long first = ranks.getOrDefault(suggestion.first(), Long.MAX_VALUE);
    long last = ranks.getOrDefault(suggestion.last(), -1L);
    first = Math.max(first, ranks.getOrDefault(suggestion.left(), -1L) + 1);
    last = Math.min(last, ranks.getOrDefault(suggestion.right(), Long.MAX_VALUE) - 1);
    long from = suggestion.change().at() == 0 ? 0 : first;
    long to = suggestion.reachesEnd() ? Long.MAX_VALUE : last;
    return areBetween(first, last, touched.deleted, ranks)
        && areBetween(from, to, touched.typed, ranks);
  }

  private static boolean areBetween(long first, long last, List<Id> ids, Map<Id, Long> ranks) {
    return ids.stream()
        .mapToLong(it -> ranks.getOrDefault(it, -1L))
        .allMatch(rank -> first <= rank && rank <= last);
  }

  /// How many characters of the body, deleted or not, come before each of these.
  private static Map<Id, Long> ranksOf(Stream<Id> ids, TextSnapshot story) {
    var wanted = new HashMap<Author, TreeSet<Integer>>();
    ids.forEach(it -> wanted.computeIfAbsent(it.author(), _ -> new TreeSet<>()).add(it.number()));
    var ranks = new HashMap<Id, Long>();
    long[] passed = {0};
    story.visitBody(
        story.version()::count,
        (run, _, _) -> {
          TreeSet<Integer> numbers = wanted.get(run.author());
          if (numbers != null) {
            for (int number : numbers.subSet(run.from(), run.to())) {
              ranks.put(new Id(run.author(), number), passed[0] + number - run.from());
            }
          }
          passed[0] += run.length();
        });
    return ranks;
  }
}
