package org.quillhouse.text.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.HostileHistory;
import org.quillhouse.text.Replica;
import org.quillhouse.text.ReplicaGroup;
import org.quillhouse.text.Seeds;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Side;

class HistoryTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 1);

  private final History history = new History();

  @Test
  void aCountInsideATransactionIsRoundedDownToItsStart() {
    var replica = new Replica();
    var author = new Author("ana", 9);
    replica.insert(author, 0, "a", 0);
    replica.insert(author, 0, "paste", 0);
    replica.insert(author, 5, "z", 0);

    assertThat(IntStream.rangeClosed(0, 8).map(n -> replica.history().wholeStepsWithin(author, n)))
        .containsExactly(0, 1, 1, 1, 1, 1, 6, 7, 7);
  }

  @Test
  void aResendAddsOnlyWhatIsNew() {
    Edit hello = new Edit.Insert(ANA, 0, null, null, Side.RIGHT, "Hello");

    history.apply(hello.slice(0, 3));

    assertThat(history.apply(hello.slice(1, 3))).isEqualTo(new ApplyResult.Duplicate());
    assertThat(history.apply(hello)).isEqualTo(new ApplyResult.Applied(hello.slice(3, 5)));
    assertThat(history.lacking(Version.EMPTY, 100)).containsExactly(hello);
  }

  @Test
  void anEarlyEditSaysWhatItWaitsFor() {
    var stamp = new CausalStamp(0, List.of(new Id(ANA, 7)));

    assertThat(history.apply(new Edit.SignOff(BEN, 4, null, ""))).isEqualTo(missing(BEN, 3));
    assertThat(history.apply(new Edit.SignOff(BEN, 0, stamp, ""))).isEqualTo(missing(ANA, 7));
    assertThat(history.apply(new Edit.Insert(BEN, 0, null, new Id(ANA, 2), Side.LEFT, "x")))
        .isEqualTo(missing(ANA, 2));
    assertThat(history.apply(new Edit.Delete(BEN, 0, null, new IdRange(ANA, 1, 6), false)))
        .isEqualTo(missing(ANA, 5));
    assertThat(history.version()).isEqualTo(Version.EMPTY);
  }

  @Test
  void onlyCharactersCanBeTypedAfterOrDeleted() {
    history.apply(new Edit.Insert(ANA, 0, null, null, Side.RIGHT, "a"));
    history.apply(new Edit.Field(ANA, 1, null, "slug", "x"));
    history.apply(new Edit.Insert(ANA, 2, null, null, Side.RIGHT, "b"));

    assertThat(history.apply(new Edit.Insert(BEN, 0, null, new Id(ANA, 1), Side.RIGHT, "x")))
        .isInstanceOf(ApplyResult.Invalid.class);
    assertThat(history.apply(new Edit.Delete(BEN, 0, null, new IdRange(ANA, 0, 3), false)))
        .isInstanceOf(ApplyResult.Invalid.class);
    assertThat(history.count(BEN)).isZero();
  }

  @Test
  void anEditThatCouldNeverBeValidCannotBeMade() {
    var own = new Id(ANA, 5);
    List<Runnable> mistakes =
        List.of(
            () -> history.apply(new Edit.Insert(ANA, 5, null, null, Side.LEFT, "x")),
            () -> history.apply(new Edit.Insert(ANA, 5, null, own, Side.RIGHT, "x")),
            () ->
                history.apply(new Edit.Insert(ANA, Id.MAX_STEPS - 1, null, own, Side.RIGHT, "xy")),
            () -> history.apply(new Edit.Delete(ANA, 5, null, new IdRange(ANA, 4, 6), false)),
            () -> history.apply(new Edit.SignOff(ANA, 6, new CausalStamp(0, List.of(own)), "")),
            () -> history.count(new Author("é".repeat(65), 1)));

    mistakes.forEach(mistake -> assertThatIllegalArgumentException().isThrownBy(mistake::run));
  }

  @Test
  void keystrokesStillMakeRunsWhenTypistsTakeTurns() {
    ReplicaGroup group = ReplicaGroup.withText("[]");
    ReplicaGroup.Person ana = group.person("ana");
    ReplicaGroup.Person ben = group.person("ben");
    for (int key = 0; key < 20; key++) {
      ben.replica.apply(ana.type(key, "a"));
      ana.replica.apply(ben.type(ben.replica.length(), "b"));
    }
    for (int key = 20; key > 10; key--) {
      ana.delete(key - 1, key).forEach(ben.replica::apply);
    }

    assertThat(ReplicaGroup.everything(ben.replica))
        .extracting(Edit::length)
        .containsExactly(2, 20, 20, 10);
  }

  @Test
  void aTransferCanStopAndResumeAfterAnyChunk() {
    Seeds.forEach(
        200,
        random -> {
          List<Edit> edits = HostileHistory.recut(random, HostileHistory.generate(random, 200));
          var source = new History();
          edits.forEach(source::apply);
          var copy = new History();
          edits.subList(0, random.nextInt(edits.size())).forEach(copy::apply);
          int maxWeight = random.nextInt(300);

          while (!copy.version().equals(source.version())) {
            List<Edit> chunk = source.lacking(copy.version(), maxWeight);
            assertThat(chunk).isNotEmpty();
            if (chunk.stream().mapToInt(Edit::length).sum() > 1) {
              assertThat(chunk.stream().mapToInt(Edit::weight).sum())
                  .isLessThanOrEqualTo(maxWeight);
            }
            chunk.forEach(
                edit -> assertThat(copy.apply(edit)).isEqualTo(new ApplyResult.Applied(edit)));
          }

          assertThat(source.lacking(copy.version(), maxWeight)).isEmpty();
          assertThat(steps(copy))
              .isEqualTo(steps(source))
              .containsExactlyInAnyOrderElementsOf(steps(edits));
        });
  }

  @Test
  void aLaptopCanAskForItsOwnUsersEditsAlone() {
    var secondTab = new Author("ana", -1);
    for (Author author : List.of(secondTab, BEN, new Author("an", 1), ANA)) {
      history.apply(new Edit.Insert(author, 0, null, null, Side.RIGHT, "x"));
    }

    assertThat(history.authorsOf("ana")).containsExactly(ANA, secondTab);
    assertThat(history.lackingOf(Map.of(ANA, 0, secondTab, 0), 100))
        .extracting(Edit::author)
        .containsExactly(secondTab, ANA);
  }

  private static ApplyResult missing(Author author, int number) {
    return new ApplyResult.Missing(new Id(author, number));
  }

  private static List<Edit> steps(History history) {
    var edits = new ArrayList<Edit>();
    history.version().counts().forEach((author, n) -> edits.addAll(history.editsOf(author, 0, n)));
    return steps(edits);
  }

  private static List<Edit> steps(List<Edit> edits) {
    var steps = new ArrayList<Edit>();
    for (Edit edit : edits) {
      for (int number = edit.number(); number < edit.end(); number++) {
        steps.add(edit.slice(number, number + 1));
      }
    }
    return steps;
  }
}
