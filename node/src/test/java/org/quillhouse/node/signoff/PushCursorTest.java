package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.signoff.customer.FeedPlace;

final class PushCursorTest {
  private static final String LETTERS = "aZ09-_.~,";

  /// Each half is then checked as any cursor is, so damage must reach that check unchanged.
  @Test
  void anyTextIsSplitWithoutLosingOrAddingACharacter() {
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new SplittableRandom(seed);
      var text = new StringBuilder();
      random
          .ints(random.nextInt(12), 0, LETTERS.length())
          .forEach(it -> text.append(LETTERS.charAt(it)));

      PushCursor cursor = PushCursor.parse(text.toString());

      assertThat(cursor.encode()).as("seed %d", seed).isEqualTo(text.toString());
      assertThat(cursor.live()).as("seed %d", seed).doesNotContain(",");
    }
  }

  @Test
  void aNewBacklogBeginsAtTheFeedsStartAndASavedPlaceHasNone() {
    var place = new FeedPlace("AgA.c2ln", Instant.EPOCH);

    assertThat(PushCursor.parse(PushCursor.withBacklog(place).cursor()))
        .isEqualTo(new PushCursor(place.cursor(), Optional.of("")));
    assertThat(PushCursor.parse(place.cursor()).backlog()).isEmpty();
  }
}
