package org.quillhouse.sync.laptop.store;

import java.util.List;
import java.util.function.Predicate;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// Saved edits from a node, with the tags of their receipts (R8).
///
/// @param batch standalone
public record Delivery(byte[] batch, List<Long> tags) {
  /// The edits and the tags of only some of its authors.
  ///
  /// @param edits those of the batch
  public Delivery partOf(List<Edit> edits, Predicate<Author> isWanted) {
    List<Edit> wanted = edits.stream().filter(it -> isWanted.test(it.author())).toList();
    if (wanted.size() == edits.size()) {
      return this;
    }
    List<Long> wantedTags =
        Receipt.allOf(0, Version.endsOf(edits), tags).stream()
            .filter(it -> isWanted.test(it.author()))
            .map(Receipt::tag)
            .toList();
    return new Delivery(Batch.encode(wanted), wantedTags);
  }
}
