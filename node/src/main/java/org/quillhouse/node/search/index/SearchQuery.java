package org.quillhouse.node.search.index;

import java.util.Objects;

/// Which stories somebody wants to see. The answer is always the latest of them.
///
/// @param words all must occur, and those in quotation marks together; empty for any story
/// @param writer a user who has edited the story; empty for anybody
public record SearchQuery(String words, String writer, int limit) {
  static final int MAX_WORDS_CHARS = 200;
  static final int MAX_LIMIT = 200;

  public SearchQuery {
    if (words.length() > MAX_WORDS_CHARS) {
      throw new IllegalArgumentException("A search is at most " + MAX_WORDS_CHARS + " characters.");
    }
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException("The limit is from 1 to " + MAX_LIMIT + ".");
    }
    Objects.requireNonNull(writer);
    words = words.strip();
  }

  public boolean hasWords() {
    return !words.isEmpty();
  }
}
