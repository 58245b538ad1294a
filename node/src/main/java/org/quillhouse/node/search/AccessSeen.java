package org.quillhouse.node.search;

import java.util.Map;
import java.util.Set;

/// The access lists that an answer went by. It passes only between nodes: no user may be given it.
///
/// @param digests for each shard with restricted matches, a digest of them and their lists
/// @param withheldFrom the labels of the readers of stories that the index offered, and that were
///   left out for a different list on the disk
record AccessSeen(Map<Integer, Long> digests, Set<String> withheldFrom) {
  static final AccessSeen NONE = new AccessSeen(Map.of(), Set.of());
}
