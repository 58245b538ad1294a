package org.quillhouse.sync.node;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.quillhouse.text.Author;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Version;

/// The authors of a story that have given one id two contents, which only a hostile or cloned
/// laptop does.
///
/// Mostly two homes have the same content, save it, and the third learns so from their stream. This
/// class is for the rest: a node whose content two homes contradict can never get a second vote for
/// it. It sets that content aside and takes no other in its place, unless saved. So no home ever
/// votes for two contents of an id that could both win.
final class Disputes {
  /// For each author, the homes that have other content than this node, and from which step. They
  /// go by seat, so that a home and the one that replaces it do not count as two.
  private final Map<Author, Map<Integer, Integer>> contradicted = new HashMap<>();

  private final Map<Author, Integer> barredFrom = new HashMap<>();

  /// Returns the step from which this node's content is now known to be hopeless, if there is one.
  OptionalInt note(Author author, int seat, int number, int saved) {
    var homes = contradicted.computeIfAbsent(author, _ -> new HashMap<>());
    // A difference over a step that has since been saved is over.
    homes.values().removeIf(from -> from < saved);
    homes.merge(seat, number, Math::min);
    if (homes.size() < 2) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(barredFrom.merge(author, Collections.max(homes.values()), Math::min));
  }

  /// A home's objections go with its link, as its votes do. Whoever comes back may not keep to
  /// them.
  void forget(int seat) {
    contradicted.values().removeIf(homes -> homes.remove(seat) != null && homes.isEmpty());
  }

  /// The first step of `edit` that this node will not take unsaved, or -1.
  int firstBarred(Edit edit, int saved) {
    Integer from = barredFrom.get(edit.author());
    if (from == null) {
      return -1;
    }
    int first = Math.max(from, Math.max(saved, edit.number()));
    return first < edit.end() ? first : -1;
  }

  /// As much of `version` as this node can take without its being saved.
  Version withoutBarred(Version version) {
    var counts = new HashMap<>(version.counts());
    counts.replaceAll((author, count) -> Math.min(count, barredFrom.getOrDefault(author, count)));
    return Version.of(counts);
  }

  /// The steps from which other homes have other content. What comes before may be common ground.
  List<Integer> partings(Author author) {
    var homes = contradicted.get(author);
    return homes == null ? List.of() : homes.values().stream().distinct().sorted().toList();
  }

  /// Whether the user's unsaved edits may never be saved, so that nobody should wait for them.
  boolean involves(String user) {
    return !contradicted.isEmpty()
        && contradicted.keySet().stream().anyMatch(author -> author.user().equals(user));
  }
}
