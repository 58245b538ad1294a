package org.quillhouse.sync.laptop.store;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;

/// Where each visible character of a replica was when this was made. An *offset* counts through the
/// sections in turn, with one more between two, so each place has its own.
final class VisibleText {
  private final IdNumbering offsets = new IdNumbering();
  private final TreeMap<Integer, IdRange> runs = new TreeMap<>();
  private final Map<Section, Integer> starts = new EnumMap<>(Section.class);

  VisibleText(Replica replica) {
    int offset = 0;
    for (Section section : Section.values()) {
      starts.put(section, offset);
      for (IdRange ids : replica.idsBetween(section, 0, replica.length(section))) {
        offsets.put(ids, offset);
        runs.put(offset, ids);
        offset += ids.length();
      }
      offset++;
    }
  }

  /// Negative if it is deleted, or no character here.
  int offsetOf(Id character) {
    return offsets.get(character.author(), character.number());
  }

  /// Of those that are visible.
  List<Integer> offsetsOf(List<Id> characters) {
    return characters.stream().map(this::offsetOf).filter(offset -> offset >= 0).toList();
  }

  /// Null between two sections.
  @Nullable Id characterAt(int offset) {
    Map.Entry<Integer, IdRange> run = runs.floorEntry(offset);
    return run == null || offset - run.getKey() >= run.getValue().length()
        ? null
        : new Id(run.getValue().author(), run.getValue().from() + offset - run.getKey());
  }

  int startOf(Section section) {
    return starts.getOrDefault(section, 0);
  }
}
