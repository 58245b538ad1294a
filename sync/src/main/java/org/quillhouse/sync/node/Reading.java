package org.quillhouse.sync.node;

import java.util.List;

/// A node's answer when asked for a story's text.
public sealed interface Reading {
  /// @param batches for [org.quillhouse.text.Replica#load], which is too slow for the node's thread
  record Found(List<byte[]> batches) implements Reading {}

  record NoSuchStory() implements Reading {}

  record NotNow() implements Reading {}
}
