package org.quillhouse.sync.laptop.store;

import java.util.EnumMap;
import java.util.Map;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;

/// Where each visible character of a replica was when this was made. An *offset* counts through the
/// sections in turn, with one more between two, so each place has its own.
final class VisibleText {
  private final IdNumbering offsets = new IdNumbering();
  private final Map<Section, Integer> starts = new EnumMap<>(Section.class);

  VisibleText(Replica replica) {
    int offset = 0;
    for (Section section : Section.values()) {
      starts.put(section, offset);
      for (IdRange ids : replica.idsBetween(section, 0, replica.length(section))) {
        offsets.put(ids, offset);
        offset += ids.length();
      }
      offset++;
    }
  }

  /// Negative if it is deleted, or no character here.
  int offsetOf(Id character) {
    return offsets.get(character.author(), character.number());
  }

  int startOf(Section section) {
    return starts.getOrDefault(section, 0);
  }
}
