package org.quillhouse.text.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.HostileHistory;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Prerequisites;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.edit.Transactions;

class PageNeedsTest {
  @Test
  void aPageIsReadyExactlyIfEachOfItsEditsWouldApply() {
    int ready = 0;
    for (int seed = 0; seed < 5_000; seed++) {
      var random = new Random(seed);
      List<Edit> edits = HostileHistory.generate(random, 40);
      var history = new History();
      edits.subList(0, random.nextBoolean() ? 40 : 36).forEach(history::apply);
      List<Edit> page = pageOn(edits, random);
      var needs = new PageNeeds(page);

      boolean applies = Transactions.allApply(page, history);

      assertThat(needs.areMetBy(history, history)).as("seed %d", seed).isEqualTo(applies);
      if (applies) {
        ready++;
        Version earlier = Version.endsOf(edits.subList(0, 30));
        assertThat(needs.areWithin(earlier))
            .as("seed %d", seed)
            .isEqualTo(earlier.covers(Version.of(Prerequisites.needsOf(page))));
      }
    }
    assertThat(ready).isBetween(500, 4_500);
  }

  /// One author's next edits, which aim at any steps, characters or not.
  private static List<Edit> pageOn(List<Edit> known, Random random) {
    Author author = known.get(random.nextInt(known.size())).author();
    int number = Version.endsOf(known).count(author);
    var all = new ArrayList<>(known);
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      Edit aim = all.get(random.nextBoolean() ? all.size() - 1 : random.nextInt(all.size()));
      Edit seen = known.get(random.nextInt(known.size()));
      CausalStamp stamp =
          seen.author().equals(author)
              ? null
              : new CausalStamp(0, List.of(new Id(seen.author(), seen.end() - 1)));
      var range =
          new IdRange(aim.author(), Math.max(0, aim.number() - random.nextInt(2)), aim.end());
      all.add(
          random.nextInt(4) == 0
              ? new Edit.Delete(author, number, stamp, range, false)
              : new Edit.Insert(
                  author, number, stamp, new Id(aim.author(), aim.number()), Side.LEFT, "ab"));
      number = all.getLast().end();
    }
    return all.subList(known.size(), all.size());
  }
}
