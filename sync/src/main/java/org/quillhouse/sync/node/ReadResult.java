package org.quillhouse.sync.node;

/// A node's answer when asked for something of a story.
public sealed interface ReadResult<T> {
  record Found<T>(T content) implements ReadResult<T> {}

  record NoSuchStory<T>() implements ReadResult<T> {}

  record NotNow<T>() implements ReadResult<T> {}
}
