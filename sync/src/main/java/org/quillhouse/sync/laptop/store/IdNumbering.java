package org.quillhouse.sync.laptop.store;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.IdRange;

/// Gives consecutive numbers to ranges of ids that do not overlap. A look-up costs O(log ranges).
final class IdNumbering {
  static final int NONE = -1;

  private record Run(int to, int firstNumber) {}

  private final Map<Author, TreeMap<Integer, Run>> runs = new HashMap<>();

  void put(IdRange ids, int firstNumber) {
    runs.computeIfAbsent(ids.author(), _ -> new TreeMap<>())
        .put(ids.from(), new Run(ids.to(), firstNumber));
  }

  int get(Author author, int step) {
    TreeMap<Integer, Run> own = runs.get(author);
    Map.Entry<Integer, Run> run = own == null ? null : own.floorEntry(step);
    return run == null || step >= run.getValue().to()
        ? NONE
        : run.getValue().firstNumber() + step - run.getKey();
  }
}
