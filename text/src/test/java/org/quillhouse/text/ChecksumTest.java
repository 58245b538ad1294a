package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.History;

class ChecksumTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 1);

  private final Checksum checksum = new Checksum(42);

  @Test
  void itDoesNotDependOnHowEditsWereCutOrJoined() {
    Seeds.forEach(
        200,
        random -> {
          List<Edit> edits = HostileHistory.generate(random, 200);
          List<Edit> cut = HostileHistory.recut(random, edits);
          var history = new History();
          cut.forEach(history::apply);

          long joined =
              history.version().counts().entrySet().stream()
                  .flatMap(entry -> history.editsOf(entry.getKey(), 0, entry.getValue()).stream())
                  .mapToLong(checksum::of)
                  .sum();
          assertThat(joined)
              .isEqualTo(edits.stream().mapToLong(checksum::of).sum())
              .isEqualTo(cut.stream().mapToLong(checksum::of).sum());
        });
  }

  @Test
  void everyWayToSpendFiveStepsOnDeletingFiveCharactersHasItsOwnSum() {
    var sums = new HashSet<Long>();
    for (int way = 0; way < 5 * 5 * 5 * 5 * 5; way++) {
      long sum = 0;
      for (int step = 0, rest = way; step < 5; step++, rest /= 5) {
        var target = new IdRange(BEN, rest % 5, rest % 5 + 1);
        sum += checksum.of(new Edit.Delete(ANA, step, null, target, false));
      }
      assertThat(sums.add(sum)).isTrue();
    }
  }

  @Test
  void anyDifferenceUnderTheSameIdsShows() {
    var own = new Id(ANA, 4);
    var bens = new Id(BEN, 4);
    List<Edit> rivals =
        List.of(
            new Edit.Insert(ANA, 5, null, own, Side.RIGHT, "no"),
            new Edit.Insert(ANA, 5, null, own, Side.RIGHT, "on"),
            new Edit.Insert(ANA, 5, null, own, Side.LEFT, "no"),
            new Edit.Insert(ANA, 5, null, bens, Side.RIGHT, "no"),
            new Edit.Insert(ANA, 5, null, bens, Side.LEFT, "no"),
            new Edit.Insert(ANA, 5, null, new Id(ANA, 3), Side.RIGHT, "no"),
            new Edit.Insert(ANA, 5, null, null, Side.RIGHT, "no"),
            new Edit.Insert(ANA, 5, new CausalStamp(1, List.of()), own, Side.RIGHT, "no"),
            new Edit.Insert(ANA, 5, new CausalStamp(2, List.of()), own, Side.RIGHT, "no"),
            new Edit.Insert(ANA, 5, new CausalStamp(1, List.of(bens)), own, Side.RIGHT, "no"),
            new Edit.Delete(ANA, 5, null, new IdRange(ANA, 0, 2), false),
            new Edit.Delete(ANA, 5, null, new IdRange(ANA, 0, 2), true),
            new Edit.Delete(ANA, 5, null, new IdRange(BEN, 0, 2), false),
            new Edit.Field(ANA, 5, null, "n", "o"),
            new Edit.Field(ANA, 5, null, "no", ""),
            new Edit.Annotation(ANA, 5, null, false, "no"),
            new Edit.Annotation(ANA, 5, null, true, "no"),
            new Edit.Annotation(ANA, 5, null, true, "on"),
            new Edit.SignOff(ANA, 5, null, "no"));

    assertThat(rivals.stream().map(checksum::of)).doesNotHaveDuplicates();
    assertThat(new Checksum(43).of(rivals.getFirst())).isNotEqualTo(checksum.of(rivals.getFirst()));
  }
}
