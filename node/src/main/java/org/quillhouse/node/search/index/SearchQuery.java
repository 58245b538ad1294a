package org.quillhouse.node.search.index;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.StoryState;

/// Which stories somebody wants to see. The answer is always the latest of them.
///
/// @param words all must occur, and those in quotation marks together; empty for any story
/// @param writer a user who has edited the story; empty for anybody
/// @param state null for any story that is not spiked, or is spiked but still out on the wire
/// @param urgency the least urgent that is wanted, from 1 to 9; 0 for any story, with one or not
public record SearchQuery(
    String words, String writer, @Nullable StoryState state, int urgency, int limit) {
  static final int MAX_WORDS_CHARS = 200;
  static final int MAX_LIMIT = 200;
  private static final int LEAST_URGENT = 9;

  public SearchQuery {
    if (words.length() > MAX_WORDS_CHARS) {
      throw new IllegalArgumentException("A search is at most " + MAX_WORDS_CHARS + " characters.");
    }
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException("The limit is from 1 to " + MAX_LIMIT + ".");
    }
    if (urgency < 0 || urgency > LEAST_URGENT) {
      throw new IllegalArgumentException("The urgency is from 1 to " + LEAST_URGENT + ".");
    }
    Objects.requireNonNull(writer);
    words = words.strip();
  }

  public boolean hasWords() {
    return !words.isEmpty();
  }

  /// Whether any edit to a story that is listed, and not only a new state, may change the matches.
  public boolean dependsOnEveryEdit() {
    return hasWords() || !writer.isEmpty() || urgency > 0;
  }

  /// Whether a story has the state and the urgency that are wanted.
  ///
  /// @param isOnWire whether customers may use a story, now or when its embargo ends
  public boolean admits(StorySummary story, Predicate<String> isOnWire) {
    return (urgency == 0 || urgencies().contains(story.urgency()))
        && (state == null
            ? story.state() != StoryState.SPIKED || isOnWire.test(story.id())
            : story.state() == state);
  }

  /// The values of the field `urgency` that are wanted, unless `urgency` is 0.
  List<String> urgencies() {
    return IntStream.rangeClosed(1, urgency).mapToObj(Integer::toString).toList();
  }
}
