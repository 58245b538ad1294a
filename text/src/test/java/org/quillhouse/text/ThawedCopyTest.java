package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.History;

/// A laptop merges many edits into a copy of its history, while the original goes on growing.
class ThawedCopyTest {
  private static final List<String> KEYS = List.of("a", "é", "語", "😀", "word ".repeat(70));

  @Test
  void theCopyGetsTheSameTextAndTellsTheExactDifference() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      var ana = new Replica();
      for (int round = 0; round <= seed % 8; round++) {
        type(ana, "ana", random);
      }
      var ben = Replica.load(List.of(ana.snapshot()));
      type(ben, "ben", random);

      History copy = ana.history().frozen();
      var difference = new CopyDifference(ana.history(), copy);
      type(ana, "ana", random);
      // Some of what is being merged reaches the original in another way.
      ben.history().lacking(ana.history().version(), random.nextInt(200)).forEach(ana::apply);
      type(ana, "cy", random);
      String anasText = ana.text();
      copy.thaw();
      var merged = new Replica(copy);

      giveAll(ben, merged);
      if (seed % 5 > 0) {
        difference.prepare(merged);
      }
      merged.checkInvariants();
      giveAll(ana, merged);
      giveAll(ana, ben);
      var screen = new StringBuilder(anasText);
      difference.tell(
          ana,
          merged,
          (at, deleted, inserted) ->
              screen.replace(
                  screen.offsetByCodePoints(0, at),
                  screen.offsetByCodePoints(0, at + deleted),
                  inserted));

      assertThat(screen.toString())
          .as("seed %d", seed)
          .isEqualTo(ben.text())
          .isEqualTo(merged.text());
      assertThat(ana.text()).isEqualTo(anasText);
      merged.checkInvariants();
      ana.checkInvariants();
    }
  }

  private static void giveAll(Replica from, Replica to) {
    from.history().lacking(to.history().version(), Integer.MAX_VALUE).forEach(to::apply);
  }

  private static void type(Replica replica, String user, SplittableRandom random) {
    var author = new Author(user, 1);
    int caret = replica.length();
    for (int left = random.nextInt(60); left > 0; left--) {
      caret = random.nextInt(4) == 0 ? random.nextInt(replica.length() + 1) : caret;
      if (caret > 0 && random.nextBoolean()) {
        int count = random.nextInt(8) == 0 ? 1 + random.nextInt(caret) : 1;
        replica.delete(author, caret - count, caret, 0);
        caret -= count;
      } else {
        caret += replica.insert(author, caret, KEYS.get(random.nextInt(KEYS.size())), 0).length();
      }
    }
  }
}
