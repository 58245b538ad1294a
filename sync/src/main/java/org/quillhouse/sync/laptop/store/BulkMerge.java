package org.quillhouse.sync.laptop.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Receipt;
import org.quillhouse.text.CopyDifference;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.TransactionAssembler;

/// A copy of a laptop's replica with many deliveries applied, and its text put in order afresh.
/// That costs a quarter of placing their edits one by one, and any thread may do it, so the user
/// types on meanwhile. [PersistentReplica#adopt(BulkMerge)] then has it take the replica's place.
///
/// @param ends for each delivery, how far it takes each of its authors
/// @param receipts those of the deliveries that are worth keeping
public record BulkMerge(
    Replica replica,
    TransactionAssembler assembler,
    CopyDifference difference,
    List<Delivery> deliveries,
    List<SortedMap<Author, Integer>> ends,
    List<Receipt> receipts) {

  /// How much is made ready on the other thread. The rest is done if and when it is needed.
  public enum Goal {
    HISTORY,
    TEXT,
    DIFFERENCE
  }

  /// Returns nothing if a delivery is malformed or does not apply.
  ///
  /// @param parts those of transactions whose ends had not come
  static Optional<BulkMerge> of(
      History frozen, List<Edit> parts, List<Delivery> deliveries, long issuer, Goal goal) {
    frozen.thaw();
    var difference = new CopyDifference(frozen);
    var assembler = new TransactionAssembler(frozen);
    parts.forEach(assembler::add);
    var receipts = new Receipts(frozen::count);
    var ends = new ArrayList<SortedMap<Author, Integer>>();
    try {
      frozen.applyPages(
          deliveries.stream().map(Delivery::batch).toList(),
          Protocol.MAX_BATCH_WEIGHT,
          assembler,
          reached -> {
            receipts.expect(Receipt.allOf(issuer, reached, deliveries.get(ends.size()).tags()));
            ends.add(reached);
          });
    } catch (MalformedException _) {
      return Optional.empty();
    }
    var replica = new Replica(frozen);
    switch (goal) {
      case HISTORY -> {}
      case TEXT -> replica.putInOrder();
      case DIFFERENCE -> difference.prepare(replica);
    }
    return Optional.of(
        new BulkMerge(replica, assembler, difference, deliveries, ends, receipts.takeUnwritten()));
  }
}
