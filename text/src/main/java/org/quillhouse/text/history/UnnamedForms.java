package org.quillhouse.text.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;

/// Finds the authors whom one typist's delete must name, so that its stamps say exactly which other
/// forms of the deleted characters the typist had (R8). A mending takes "not named" for "not had".
///
/// All the forms of a character are by one user, who has then written a recovery's notes. So it is
/// enough to name the latest step of each of that user's authors, or steps that build on those. It
/// costs O(those authors) for each delete of such a user's words, and nothing otherwise. It belongs
/// to its history's thread.
public final class UnnamedForms {
  public final Author typist;

  private final History history;

  /// For each other author, how many steps the typist has named.
  private final Map<Author, Integer> named = new HashMap<>();

  /// By user, those that the present delete has yet to name.
  private final Map<String, ArrayDeque<Author>> waiting = new HashMap<>();

  public UnnamedForms(History history, Author typist) {
    this.history = history;
    this.typist = typist;
  }

  public void beginDelete() {
    waiting.clear();
  }

  /// Whom the next stamp must name, for a range of `user`'s characters. If there are more than it
  /// can hold, it is filled with them, which tells a mending not to go by it.
  public List<Author> take(String user) {
    if (history.nonTextEdits.writersOfNotes(user).isEmpty()) {
      return List.of();
    }
    ArrayDeque<Author> authors =
        waiting.computeIfAbsent(user, _ -> new ArrayDeque<>(fewest(find(user))));
    var taken = new ArrayList<Author>();
    while (!authors.isEmpty() && taken.size() < CausalStamp.MAX_SAW) {
      taken.add(authors.removeFirst());
      named.put(taken.getLast(), history.count(taken.getLast()));
    }
    return taken;
  }

  /// Many authors would leave the stamp no room for colleagues' latest edits, which a review needs.
  private Collection<Author> fewest(List<Author> authors) {
    if (authors.size() <= CausalStamp.MAX_SAW / 2) {
      return authors;
    }
    Set<Author> leaders = history.causalIndex.leadingTo(authors);
    leaders.remove(typist);
    if (leaders.size() >= Math.min(authors.size(), CausalStamp.MAX_SAW)) {
      return authors;
    }
    authors.forEach(author -> named.put(author, history.count(author)));
    return leaders;
  }

  /// Writers first, since a mending that is left out would seem to have crossed with the delete.
  private List<Author> find(String user) {
    Set<Author> writers = history.nonTextEdits.writersOfNotes(user);
    return history.authorsOf(user).stream()
        .filter(author -> !author.equals(typist))
        .filter(author -> history.logs.of(author).lastBurst() != CausalIndex.NONE)
        .filter(author -> history.count(author) > named.getOrDefault(author, 0))
        .sorted(Comparator.comparing(author -> !writers.contains(author)))
        .toList();
  }
}
