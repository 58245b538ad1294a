package org.quillhouse.sync.node.env;

import java.util.function.Consumer;

/// Records for the audit that a laptop has opened a story. Called on the node's thread, so it must
/// not block.
@FunctionalInterface
public interface OpenRecorder {
  OpenRecorder NONE = (_, _, _, mayGoOn) -> mayGoOn.accept(true);

  /// @param mayGoOn is answered on the node's thread. It says whether the record is saved, or for
  ///   an open story at least durable on this node.
  void record(String user, String story, boolean isRestricted, Consumer<Boolean> mayGoOn);
}
