package org.quillhouse.sync;

/// Makes connections to nodes.
public interface Network {
  /// Returns at once, without calling `receiver`. What is sent meanwhile waits for the connection
  /// to be made. A dial may hang for ever, so the caller keeps its own time.
  ///
  /// @param url the node's [Member#url]
  Connection dial(String url, Receiver receiver);
}
