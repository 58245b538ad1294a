package org.quillhouse.sync.node.replica;

/// The disk gave a story's entries without an error, but they do not make a story.
public final class UnreadableStoryException extends RuntimeException {
  UnreadableStoryException(RuntimeException cause) {
    super(cause.getMessage(), cause);
  }
}
