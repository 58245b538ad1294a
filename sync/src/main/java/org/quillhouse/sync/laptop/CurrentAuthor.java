package org.quillhouse.sync.laptop;

import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;

/// The author under which a laptop edits one story until it stops. It is drawn at the first edit
/// and never read from disk (R8).
///
/// A machine that was cloned with its memory has the same author as its clone, and may draw the
/// same next one. So an author is given up as soon as the story has steps of it that were not made
/// here.
final class CurrentAuthor {
  private final String user;
  private final RandomGenerator random;
  private @Nullable Author author;
  private int stepsMade;

  CurrentAuthor(String user, RandomGenerator random) {
    this.user = user;
    this.random = random;
  }

  /// @param steps how many steps of an author the laptop has
  Author forNextEdit(ToIntFunction<Author> steps) {
    while (author == null || steps.applyAsInt(author) != stepsMade) {
      author = new Author(user, random.nextLong());
      stepsMade = 0;
    }
    return author;
  }

  void onMade(int count) {
    stepsMade = count;
  }

  void giveUp() {
    author = null;
  }
}
