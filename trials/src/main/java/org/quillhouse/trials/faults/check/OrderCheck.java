package org.quillhouse.trials.faults.check;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.quillhouse.trials.faults.history.Findings;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.TrackedCharacter;

/// Checks that one order of all a story's characters, deleted ones too, explains all that anybody
/// saw.
///
/// Each text, and each insert with its two neighbours, says that some characters come before
/// others. Such an order exists exactly if those constraints form no cycle. This is the strong list
/// specification of Attiya and others (PODC 2016), and takes linear time.
final class OrderCheck {
  private final String story;
  private final Findings findings;

  OrderCheck(String story, Findings findings) {
    this.story = story;
    this.findings = findings;
  }

  static void sawInOrder(List<TrackedCharacter> text) {
    for (int i = 1; i < text.size(); i++) {
      List<TrackedCharacter> followers = text.get(i - 1).followers;
      if (!followers.contains(text.get(i))) {
        followers.add(text.get(i));
      }
    }
  }

  void run(Collection<TrackedCharacter> characters) {
    findings.checked(Guarantee.RIGHT_PLACE, characters.size());
    Map<TrackedCharacter, Integer> waitingFor = new HashMap<>();
    characters.forEach(
        character -> character.followers.forEach(f -> waitingFor.merge(f, 1, Integer::sum)));
    var placed = new ArrayDeque<TrackedCharacter>();
    characters.stream()
        .filter(character -> !waitingFor.containsKey(character))
        .forEach(placed::add);
    while (!placed.isEmpty()) {
      for (TrackedCharacter follower : placed.remove().followers) {
        if (waitingFor.computeIfPresent(follower, (_, n) -> n == 1 ? null : n - 1) == null) {
          placed.add(follower);
        }
      }
    }
    if (!waitingFor.isEmpty()) {
      TrackedCharacter character =
          onCycle(characters.stream().filter(waitingFor::containsKey).toList());
      findings.broken(
          Guarantee.RIGHT_PLACE, story + ": copies disagree on the place of " + character);
    }
  }

  /// Finds a character on a cycle. Each one that could not be sorted follows another such, so a
  /// walk backwards must repeat itself.
  private static TrackedCharacter onCycle(List<TrackedCharacter> unplaced) {
    Map<TrackedCharacter, TrackedCharacter> before = new HashMap<>();
    unplaced.forEach(
        character -> character.followers.forEach(follower -> before.put(follower, character)));
    var visited = new HashSet<TrackedCharacter>();
    TrackedCharacter character = unplaced.getFirst();
    while (visited.add(character)) {
      character = Objects.requireNonNull(before.get(character));
    }
    return character;
  }
}
