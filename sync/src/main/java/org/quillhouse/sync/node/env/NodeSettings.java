package org.quillhouse.sync.node.env;

import java.util.List;
import java.util.Map;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.quota.Limit;

/// What a node knows before it has read its disk or met anyone.
///
/// @param founders the nodes given to `init`, from which the first placement follows
/// @param members whom to dial until the disk or the cluster says otherwise
/// @param receiptKeys the one that signs, and then all others that are honoured
/// @param heapBytes all the memory that the node has
/// @param limits those that differ from their defaults
/// @param largeAudience from this many readers, a story's broadcasts are batched
/// @param restoresSnapshots whether this machine may ever be put back from a snapshot (R16)
/// @param hasAccessLease whether edits wait for recent word of the access list (R20). Every real
///   node has. Tests of the other rules go without, so that this wait cannot hide the lack of one.
public record NodeSettings(
    Member self,
    Shards shards,
    List<Member> founders,
    Founding founding,
    List<Member> members,
    List<ReceiptKey> receiptKeys,
    long heapBytes,
    Map<Limit, Long> limits,
    int largeAudience,
    ClusterIdentity identity,
    boolean restoresSnapshots,
    boolean hasAccessLease) {
  public static final int LARGE_AUDIENCE = 10;
}
