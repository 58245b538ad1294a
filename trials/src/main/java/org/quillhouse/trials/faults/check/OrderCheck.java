package org.quillhouse.trials.faults.check;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/// Checks that one order of all a story's letters, deleted ones too, explains all that anybody saw.
///
/// Each text, and each insert with its two neighbours, says that some letters come before others.
/// Such an order exists exactly if those claims form no circle. This is the strong list
/// specification of Attiya and others (PODC 2016), and takes linear time.
final class OrderCheck {
  private final String story;
  private final Findings findings;

  OrderCheck(String story, Findings findings) {
    this.story = story;
    this.findings = findings;
  }

  static void sawInOrder(List<Letter> text) {
    for (int i = 1; i < text.size(); i++) {
      List<Letter> followers = text.get(i - 1).followers;
      if (!followers.contains(text.get(i))) {
        followers.add(text.get(i));
      }
    }
  }

  void run(Collection<Letter> letters) {
    findings.checked(Promise.RIGHT_PLACE, letters.size());
    Map<Letter, Integer> waitingFor = new HashMap<>();
    letters.forEach(letter -> letter.followers.forEach(f -> waitingFor.merge(f, 1, Integer::sum)));
    var placed = new ArrayDeque<Letter>();
    letters.stream().filter(letter -> !waitingFor.containsKey(letter)).forEach(placed::add);
    while (!placed.isEmpty()) {
      for (Letter follower : placed.remove().followers) {
        if (waitingFor.computeIfPresent(follower, (_, n) -> n == 1 ? null : n - 1) == null) {
          placed.add(follower);
        }
      }
    }
    if (!waitingFor.isEmpty()) {
      Letter letter = onCircle(letters.stream().filter(waitingFor::containsKey).toList());
      findings.broken(Promise.RIGHT_PLACE, story + ": copies disagree on the place of " + letter);
    }
  }

  /// Every letter that could not be placed follows another such, so going back comes round.
  private static Letter onCircle(List<Letter> unplaced) {
    Map<Letter, Letter> before = new HashMap<>();
    unplaced.forEach(letter -> letter.followers.forEach(follower -> before.put(follower, letter)));
    var visited = new HashSet<Letter>();
    Letter letter = unplaced.getFirst();
    while (visited.add(letter)) {
      letter = Objects.requireNonNull(before.get(letter));
    }
    return letter;
  }
}
