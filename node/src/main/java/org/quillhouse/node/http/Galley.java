package org.quillhouse.node.http;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Replica;
import org.quillhouse.text.Version;

/// One story's replica, which takes in each read of the story at the cost of the batches that the
/// last read lacked. Pages never change, so that is mostly the tail. For one thread.
final class Galley {
  /// @param reach the version of this batch and all before it
  private record Taken(byte[] batch, Version reach) {}

  final Replica replica = new Replica();
  private final List<Taken> taken = new ArrayList<>();

  /// Returns the version of `batches`. The replica has more if an earlier read had.
  Version take(List<byte[]> batches) {
    int same = 0;
    while (same < Math.min(taken.size(), batches.size())
        && Arrays.equals(taken.get(same).batch(), batches.get(same))) {
      same++;
    }
    taken.subList(same, taken.size()).clear();
    Version reach = same == 0 ? Version.EMPTY : taken.getLast().reach();
    for (byte[] batch : batches.subList(same, batches.size())) {
      List<Edit> edits = Batch.decode(batch, Integer.MAX_VALUE);
      edits.forEach(replica::load);
      reach = reach.with(edits);
      taken.add(new Taken(batch, reach));
    }
    return reach;
  }
}
