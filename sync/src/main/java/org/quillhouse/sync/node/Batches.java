package org.quillhouse.sync.node;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.text.Edit;

/// Weighs lists of edits, and cuts them to fit messages.
final class Batches {
  private static final int MESSAGE_WEIGHT = 32 << 10;

  private Batches() {}

  static int weight(List<Edit> edits) {
    int weight = 0;
    for (Edit edit : edits) {
      weight += edit.weight();
    }
    return weight;
  }

  /// Cuts only between edits, since each came here in a message and so fits in one.
  static List<List<Edit>> cut(List<Edit> edits) {
    var parts = new ArrayList<List<Edit>>(1);
    int from = 0;
    int weight = 0;
    for (int i = 0; i < edits.size(); i++) {
      int next = edits.get(i).weight();
      if (i > from && weight + next > MESSAGE_WEIGHT) {
        parts.add(edits.subList(from, i));
        from = i;
        weight = 0;
      }
      weight += next;
    }
    if (from < edits.size()) {
      parts.add(edits.subList(from, edits.size()));
    }
    return parts;
  }
}
