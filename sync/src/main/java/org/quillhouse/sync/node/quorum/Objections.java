package org.quillhouse.sync.node.quorum;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.quillhouse.text.edit.Author;

/// What the homes have said against the unsaved steps that this node has of one story (R5).
public final class Objections {
  /// For each author, the slots that have objected to this node's content, and from which step.
  private Map<Author, Map<Integer, Integer>> contradicted = Collections.emptyMap();

  /// For each author, the slots that have quarantined it with nothing unsaved, and at how many
  /// steps.
  private final Map<Author, Map<Integer, Integer>> quarantinedAt = new HashMap<>();

  /// The home in `slot` objects from the step `number` on, and `saved` steps are saved here.
  public void onContradicted(int slot, Author author, int number, int saved) {
    contradicted = contradicted.isEmpty() ? new HashMap<>() : contradicted;
    var homes = contradicted.computeIfAbsent(author, _ -> new HashMap<>());
    // A difference over a step that has since been saved is over.
    homes.values().removeIf(from -> from < saved);
    homes.merge(slot, number, Math::min);
  }

  /// The first step after the `saved` ones to which a home still objects.
  public Optional<Integer> firstContradicted(Author author, int saved) {
    return contradicted.getOrDefault(author, Map.of()).values().stream()
        .filter(from -> from >= saved)
        .min(Integer::compare);
  }

  /// Whether a home objects to one of the author's first `count` steps.
  public boolean isContradictedBefore(Author author, int count) {
    var homes = contradicted.get(author);
    return homes != null && Collections.min(homes.values()) < count;
  }

  public void onQuarantinedBy(int slot, Author author, int count) {
    quarantinedAt.computeIfAbsent(author, _ -> new HashMap<>()).put(slot, count);
  }

  /// The slots that have quarantined the author, and at how many steps.
  public Map<Integer, Integer> quarantinesOf(Author author) {
    return quarantinedAt.getOrDefault(author, Map.of());
  }

  /// A home's objections end with its subscription, as its votes do. It may come back with another
  /// disk (R15).
  public void forget(int slot) {
    contradicted.values().removeIf(homes -> homes.remove(slot) != null && homes.isEmpty());
    quarantinedAt.values().removeIf(homes -> homes.remove(slot) != null && homes.isEmpty());
  }
}
