package org.quillhouse.sync.node.story;

/// Who is waiting for a story, which decides its place in the [MemoryQueue]. The last goes first.
enum Need {
  /// It is only watched, by laptops that lack nothing.
  NONE,
  /// A read, a sign-off or a repair. One user can have thousands of reads waiting.
  REQUEST,
  /// A laptop that has an edit, or may lack something. [StoryNeeds] allows each user a few.
  LAPTOP;

  Need max(Need other) {
    return isAbove(other) ? this : other;
  }

  boolean isAbove(Need other) {
    return compareTo(other) > 0;
  }
}
