package org.quillhouse.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Id;

/// Finds whose words, near one typist's edits, none of that typist's stamps has named.
///
/// The editor's review takes such words for unseen, and sees no clash if somebody deletes them
/// meanwhile. So the edit needs a stamp that names them. This costs one number for each author
/// named, and belongs to its replica's thread.
final class UnnamedWords {
  final Author typist;

  /// For each other author, the latest step that the typist has named.
  private final Map<Author, Integer> named = new HashMap<>();

  private final List<Author> found = new ArrayList<>();
  private long searchedSeconds = -1;

  UnnamedWords(Author typist) {
    this.typist = typist;
  }

  /// Begins a search, unless a key only goes on from one that had a search in the same second.
  /// Nobody can have read what came between those two.
  boolean beginSearch(long epochSeconds, boolean isNextKey) {
    boolean isDue = !isNextKey || epochSeconds != searchedSeconds;
    searchedSeconds = epochSeconds;
    found.clear();
    return isDue;
  }

  void onNear(Author author, int step) {
    if (found.size() < CausalStamp.MAX_SAW
        && !author.equals(typist)
        && step > named.getOrDefault(author, -1)
        && !found.contains(author)) {
      found.add(author);
    }
  }

  /// As many authors as one stamp can name. The rest are left to the next.
  List<Author> found() {
    return List.copyOf(found);
  }

  void onStamped(CausalStamp stamp) {
    for (Id step : stamp.saw()) {
      named.put(step.author(), step.number());
    }
  }
}
