package org.quillhouse.trials.cost;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// Some edits, and the smallest standalone batch that holds them.
record EncodedEdits(List<Edit> edits, byte[] bytes) {
  static EncodedEdits of(List<? extends Edit> edits) {
    return new EncodedEdits(List.copyOf(edits), Batch.pack(edits));
  }

  /// `edits` in offers that each weigh at most `maxWeight`, or are one edit.
  static List<EncodedEdits> cut(List<Edit> edits, int maxWeight) {
    var offers = new ArrayList<EncodedEdits>();
    for (int from = 0, to; from < edits.size(); from = to) {
      int weight = edits.get(from).weight();
      for (to = from + 1; to < edits.size() && weight + edits.get(to).weight() <= maxWeight; to++) {
        weight += edits.get(to).weight();
      }
      offers.add(of(edits.subList(from, to)));
    }
    return offers;
  }
}
