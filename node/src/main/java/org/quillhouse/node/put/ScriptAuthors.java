package org.quillhouse.node.put;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.security.SecureRandom;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;

/// The authors under which this process makes one user's writes to one part of a story, as a laptop
/// has one for its typing. Each author is in every version and report of its story for ever.
///
/// **An author is lent to one request at a time, and comes back only if that has landed or written
/// nothing.** It is never read from a disk, so no id is used twice. Any thread may call it.
final class ScriptAuthors {
  /// One that is forgotten costs its story one more author.
  private static final int MOST_KEPT = 10_000;

  record Writer(String story, String user, Part part) {}

  private final SecureRandom random = new SecureRandom();
  private final Cache<Writer, Id> free = CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build();

  /// The id of the next write's opening.
  Id take(Writer writer) {
    Id next = free.asMap().remove(writer);
    return next == null ? fresh(writer.user()) : next;
  }

  /// The first step of a new author.
  Id fresh(String user) {
    return new Id(new Author(user, random.nextLong()), 0);
  }

  /// @param next the step after all that its author has had saved
  void giveBack(Writer writer, Id next) {
    // One write may take many steps, and an author has only so many.
    if (0 < next.number() && next.number() < Id.MAX_STEPS / 2) {
      free.put(writer, next);
    }
  }
}
