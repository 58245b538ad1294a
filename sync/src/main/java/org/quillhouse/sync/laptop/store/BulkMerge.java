package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.TransactionAssembler;

/// A copy of a laptop's replica with many deliveries applied, and its text put in order afresh.
/// That costs a quarter of placing their edits one by one, and any thread may do it, so the user
/// types on meanwhile. [PersistentReplica#adopt(BulkMerge, long)] then has it take the replica's
/// place.
///
/// @param ends for each delivery, how far it takes each of its authors
public record BulkMerge(
    Replica replica,
    TransactionAssembler assembler,
    List<Delivery> deliveries,
    List<SortedMap<Author, Integer>> ends) {

  /// Returns nothing if a delivery is malformed or does not apply.
  ///
  /// @param parts those of transactions whose ends had not come
  static Optional<BulkMerge> of(History frozen, List<Edit> parts, List<Delivery> deliveries) {
    frozen.thaw();
    var replica = new Replica(frozen);
    var assembler = new TransactionAssembler(frozen);
    parts.forEach(assembler::add);
    var ends = new ArrayList<SortedMap<Author, Integer>>();
    try {
      for (Delivery delivery : deliveries) {
        ends.add(frozen.applyPage(delivery.batch(), Protocol.MAX_BATCH_WEIGHT, assembler));
      }
    } catch (MalformedException _) {
      return Optional.empty();
    }
    replica.putInOrder();
    return Optional.of(new BulkMerge(replica, assembler, deliveries, ends));
  }
}
