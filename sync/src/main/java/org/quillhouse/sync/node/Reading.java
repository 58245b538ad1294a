package org.quillhouse.sync.node;

/// A node's answer when asked for something of a story.
public sealed interface Reading<T> {
  record Found<T>(T content) implements Reading<T> {}

  record NoSuchStory<T>() implements Reading<T> {}

  record NotNow<T>() implements Reading<T> {}
}
