package org.quillhouse.text.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Seeds;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Author;

class VersionTest {
  @Test
  void authorsAreOrderedAsABrowserWouldOrderTheirBytes() {
    assertThat(
            List.of(
                new Author("a", 1),
                new Author("a", -1),
                new Author("ab", 0),
                new Author("\uFFFF", 0),
                new Author("😀", 0)))
        .isSorted();
  }

  @Test
  void versionsBehaveAsMapsOfCounts() {
    Seeds.forEach(
        1000,
        random -> {
          Map<Author, Integer> mine = counts(random);
          Map<Author, Integer> theirs = counts(random);
          var higher = new HashMap<>(mine);
          theirs.forEach((author, count) -> higher.merge(author, count, Math::max));
          var out = new ByteWriter();
          Version.of(mine).write(out);

          assertThat(Version.of(mine).union(Version.of(theirs)).counts()).isEqualTo(higher);
          assertThat(Version.of(mine).covers(Version.of(theirs))).isEqualTo(higher.equals(mine));
          assertThat(Version.read(new ByteReader(out.toBytes()))).isEqualTo(Version.of(mine));
        });
  }

  private static Map<Author, Integer> counts(Random random) {
    var counts = new HashMap<Author, Integer>();
    for (int i = random.nextInt(6); i > 0; i--) {
      counts.put(new Author("ana", random.nextInt(-2, 2)), 1 + random.nextInt(3));
    }
    return counts;
  }
}
