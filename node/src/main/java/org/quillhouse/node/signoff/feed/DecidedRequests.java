package org.quillhouse.node.signoff.feed;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireEntry;

/// The requests that have a verdict in any of many ledgers, in about 50 bytes each. For one thread.
final class DecidedRequests {
  private final Set<Long> names = new HashSet<>();

  /// Ids and keys are hashes, so their first half tells them apart.
  static long shortened(String name) {
    return HexFormat.fromHexDigitsToLong(name, 0, 16);
  }

  void addAllIn(SignOffs signOffs) {
    for (WireEntry entry : signOffs.entries()) {
      switch (entry) {
        case WireEntry.Taken it -> add(it.id());
        case WireEntry.Refused it -> add(it.key());
        case WireEntry.Ended _, WireEntry.Gap _ -> {}
      }
    }
  }

  /// Returns false if it was there already.
  boolean add(String name) {
    return names.add(shortened(name));
  }

  boolean has(String name) {
    return names.contains(shortened(name));
  }
}
