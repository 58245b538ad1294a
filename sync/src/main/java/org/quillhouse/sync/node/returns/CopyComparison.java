package org.quillhouse.sync.node.returns;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;

/// Finds out whether a laptop has other content than is saved here, under the ids that its false
/// receipts speak of. A receipt does not name its key, so one that fits nothing may only be from a
/// key that this cluster lacks. The steps themselves decide.
final class CopyComparison {
  /// The steps of one author that both sides have, and that have yet to be compared.
  private record Rest(int from, int to) {}

  private final History saved;
  private final Checksum checksum;
  private final Map<Author, Rest> rests = new TreeMap<>();
  private final Set<Author> differing = new TreeSet<>();

  CopyComparison(History saved, Collection<Receipt> falseReceipts, Checksum checksum) {
    this.saved = saved;
    this.checksum = checksum;
    for (Receipt receipt : falseReceipts) {
      int shared = Math.min(receipt.count(), saved.count(receipt.author()));
      if (shared > 0) {
        rests.merge(receipt.author(), new Rest(0, shared), (a, b) -> a.to() > b.to() ? a : b);
      }
    }
  }

  /// Where the steps begin that the laptop must send.
  List<Id> firstSteps() {
    return rests.keySet().stream().map(it -> new Id(it, 0)).toList();
  }

  boolean expectsMore() {
    return differing.isEmpty() && !rests.isEmpty();
  }

  /// Compares the laptop's next batch. It may have later steps too.
  void compare(List<Edit> batch) {
    if (batch.isEmpty()) {
      // The laptop cannot show what its own receipts speak of.
      differing.addAll(rests.keySet());
    }
    for (Edit edit : batch) {
      Rest rest = rests.remove(edit.author());
      if (rest == null) {
        continue;
      } else if (edit.number() != rest.from()) {
        throw new MalformedException("returned edits are not the ones that were fetched");
      }
      int end = Math.min(edit.end(), rest.to());
      long savedSum =
          saved.editsOf(edit.author(), rest.from(), end).stream().mapToLong(checksum::of).sum();
      if (savedSum != checksum.of(edit.slice(rest.from(), end))) {
        differing.add(edit.author());
      } else if (end < rest.to()) {
        rests.put(edit.author(), new Rest(end, rest.to()));
      }
    }
  }

  /// Authors whose steps differ. The comparison ends with the first batch that shows any.
  List<Author> differing() {
    return List.copyOf(differing);
  }
}
