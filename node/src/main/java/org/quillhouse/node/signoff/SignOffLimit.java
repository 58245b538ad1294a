package org.quillhouse.node.signoff;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffWeights;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireItem;

/// Bounds one story's sign-offs. If no node could load them, each would be delayed for ever, and
/// would stop every customer's cursor.
///
/// Words are taken up to `wordsWeight`, and holds and kills that stop an item up to 3.5 times that.
/// A live item can always be killed. From then on the reason must be short, so that a kill weighs
/// little more than the words which it follows.
///
/// @param wordsWeight from which no more words are taken
/// @param keptWeight what the others together may always have, whatever the heaviest user has sent.
///   As much again is divided among them, for when some have used that up.
record SignOffLimit(long wordsWeight, long keptWeight) {
  private static final long MAX_WORDS_WEIGHT = 16 << 20;
  private static final int SHORT_REASON_LENGTH = 100;

  /// A share may be passed by one sign-off, so the number of shares needs a bound too.
  private static final int SMALLEST_SHARE_WEIGHT = 256;

  /// A node keeps two bytes for each unit of weight, and loads no story above 3/8 of its heap.
  static SignOffLimit forHeap(long heapBytes) {
    return new SignOffLimit(
        Math.min(MAX_WORDS_WEIGHT, heapBytes / 32),
        Math.min(MAX_WORDS_WEIGHT / 2, heapBytes / 512));
  }

  /// @throws HttpProblem if the story has no room for `request`. For words that is a 422, which is
  ///   final. For a hold or a kill it is a 413: another attempt may have been filed, and that must
  ///   go out if a loss takes the verdict, which could have been a 200.
  void check(SignOffRequest request, String user, SignOffs signOffs, Instant now) {
    if (signOffs.weight() < wordsWeight || hasKeptRoom(user, signOffs.signOffWeights())) {
      return;
    }
    WireItem.@Nullable State state =
        request
            .followedIdIn(signOffs)
            .flatMap(signOffs::find)
            .map(it -> signOffs.itemOf(it.id(), now).state())
            .orElse(null);
    boolean stopsAnItem =
        state != WireItem.State.KILLED
            && (request.kind() == SignOffKind.KILL
                || (request.kind() == SignOffKind.HOLD && state != WireItem.State.HELD));
    if (!stopsAnItem) {
      throw new HttpProblem(
          request.kind().hasWords() ? 422 : 413,
          "This story has so many sign-offs that its live items can only be held or killed."
              + " Send more words from a new story.");
    } else if (!isFull(signOffs)) {
      return;
    }
    // Each character of a short reason may be escaped once.
    if (request.kind() != SignOffKind.KILL
        || Json.MAPPER.writeValueAsString(request.reason()).length()
            > 2 * SHORT_REASON_LENGTH + 2) {
      throw new HttpProblem(
          413,
          "This story has room only for kills whose reason is at most %d characters."
              .formatted(SHORT_REASON_LENGTH));
    }
  }

  /// Whether it has room only for kills with short reasons.
  boolean isFull(SignOffs signOffs) {
    return signOffs.weight() >= 7 * wordsWeight / 2;
  }

  /// Refusals are entries too. They have a quarter as much room as words, of which a user may take
  /// no more than is left for the others.
  ///
  /// @throws HttpProblem 503 if `refusal` cannot be recorded, and so is not final
  void checkRoomToRefuse(String user, SignOffs signOffs, HttpProblem refusal) {
    SignOffWeights weights = signOffs.refusalWeights();
    if (weights.of(user) >= wordsWeight / 4 - weights.total()) {
      throw HttpProblem.notNow(
          "This story has no room to record more of your refusals. " + refusal.detail());
    }
  }

  private boolean hasKeptRoom(String user, SignOffWeights weights) {
    long heaviest = weights.ofHeaviestUser();
    if (weights.of(user) < heaviest && weights.total() - heaviest < keptWeight) {
      return true;
    }
    // The second heaviest user has 1/2, the third 1/6, the fourth 1/12. Such shares add up to 1.
    long ahead = weights.usersAsHeavyAs(user);
    long share = ahead == 0 ? 0 : keptWeight / (ahead * (ahead + 1));
    return share >= SMALLEST_SHARE_WEIGHT && weights.of(user) < share;
  }
}
