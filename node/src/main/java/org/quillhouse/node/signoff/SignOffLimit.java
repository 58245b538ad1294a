package org.quillhouse.node.signoff;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.WireItem;

/// Bounds one story's sign-offs. If no node could load them, each would be delayed for ever, and
/// would stop every customer's cursor.
///
/// Words get a quarter of the room. The rest is kept for holds and kills that stop an item.
///
/// @param wordsWeight from which no more words are taken
record SignOffLimit(long wordsWeight) {
  private static final long MAX_WORDS_WEIGHT = 16 << 20;

  /// A node keeps two bytes for each unit of weight, and loads no story above 3/8 of its heap.
  static SignOffLimit forHeap(long heapBytes) {
    return new SignOffLimit(Math.min(MAX_WORDS_WEIGHT, heapBytes / 32));
  }

  /// @throws HttpProblem 422 if the story has no room for `request`
  void check(SignOffRequest request, SignOffs signOffs, Instant now) {
    if (signOffs.weight() < wordsWeight) {
      return;
    }
    WireItem.@Nullable State state =
        request.follows() == null
            ? null
            : signOffs
                .find(request.follows())
                .map(it -> signOffs.itemOf(it, now).state())
                .orElse(null);
    boolean stopsAnItem =
        state != WireItem.State.KILLED
            && (request.kind() == SignOffKind.KILL
                || (request.kind() == SignOffKind.HOLD && state != WireItem.State.HELD));
    if (signOffs.weight() >= 4 * wordsWeight) {
      throw new HttpProblem(422, "This story has no room for any more sign-offs.");
    } else if (!stopsAnItem) {
      throw new HttpProblem(
          422,
          "This story has so many sign-offs that its live items can only be held or killed."
              + " Send more words from a new story.");
    }
  }
}
