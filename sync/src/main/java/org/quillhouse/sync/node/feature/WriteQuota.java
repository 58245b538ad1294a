package org.quillhouse.sync.node.feature;

import java.util.Optional;

/// A user's daily writes, for what a node writes at their request. For the core's thread.
@FunctionalInterface
public interface WriteQuota {
  /// Counts bytes that are about to be written, or returns why the user must wait.
  Optional<String> charge(String user, long bytes);
}
