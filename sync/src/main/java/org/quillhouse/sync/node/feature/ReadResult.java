package org.quillhouse.sync.node.feature;

/// The answer to a read. `NotNow` means that the node is not ready, is overloaded or had no quorum
/// in time, and that the caller should retry.
public sealed interface ReadResult<T> {
  record Found<T>(T content) implements ReadResult<T> {}

  record NoSuchStory<T>() implements ReadResult<T> {}

  record NotNow<T>() implements ReadResult<T> {}
}
