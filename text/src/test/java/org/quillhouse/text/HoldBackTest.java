package org.quillhouse.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.History;

class HoldBackTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 1);
  private static final Edit TYPED =
      new Edit.Insert(ANA, 0, null, null, Side.RIGHT, "x".repeat(1000));

  private final ByteBudget node = new ByteBudget(3000);
  private final HoldBack connection = new HoldBack(new ByteBudget(2000, node));

  @Test
  void aSenderThatSkippedAnEditIsRefusedAtItsBound() {
    int held = fill(connection);

    assertThat(held).isPositive();
    assertThat(connection.heldBytes()).isLessThanOrEqualTo(2000).isEqualTo(node.usedBytes());
    assertThat(connection.missing()).containsExactly(new Id(ANA, 0));
  }

  @Test
  void allConnectionsTogetherStayWithinTheNodesBound() {
    var otherBudget = new ByteBudget(2000, node);
    var other = new HoldBack(otherBudget);
    fill(connection);
    fill(other);

    assertThat(node.usedBytes()).isLessThanOrEqualTo(3000);
    assertThat(otherBudget.usedBytes()).isEqualTo(other.heldBytes()).isLessThan(1500);
  }

  @Test
  void aKeystrokeThatNamesManyUnknownAuthorsPaysForTheirNames() {
    var unknown =
        IntStream.range(0, CausalStamp.MAX_SAW)
            .mapToObj(nonce -> new Id(new Author("n".repeat(Author.MAX_USER_BYTES), nonce), 0))
            .toList();
    var key = new Edit.Insert(ANA, 0, new CausalStamp(0, unknown), null, Side.RIGHT, "x");

    assertThat(connection.hold(key, unknown.getFirst())).isEqualTo(HoldBack.Outcome.FULL);
  }

  @Test
  void aCrashedSendersEditsGoWithItsConnection() {
    fill(connection);

    connection.clear();

    assertThat(node.usedBytes()).isZero();
    assertThat(connection.isEmpty()).isTrue();
  }

  @Test
  void anEditIsWokenOnlyByWhatItWaitsFor() {
    connection.hold(key(9), new Id(ANA, 8));
    connection.hold(key(3), new Id(ANA, 2));

    assertThat(connection.wake(BEN, 100)).isEmpty();
    assertThat(connection.wake(ANA, 2)).isEmpty();
    assertThat(connection.wake(ANA, 8)).containsExactly(key(3));
    assertThat(connection.missing()).containsExactly(new Id(ANA, 8));
  }

  @Test
  void theMissingEditReleasesAllThatQueuedBehindIt() {
    var history = new History();
    int held = fill(connection);

    history.apply(key(0));
    release(connection, key(0), history::apply);

    assertThat(history.count(ANA)).isEqualTo(held + 1);
    assertThat(node.usedBytes()).isZero();
  }

  /// Holds keystrokes from the second on until one is refused, and returns how many fitted.
  private static int fill(HoldBack holdBack) {
    int held = 0;
    while (holdBack.hold(key(held + 1), new Id(ANA, held)) == HoldBack.Outcome.HELD) {
      held++;
    }
    return held;
  }

  private static Edit key(int number) {
    return TYPED.slice(number, number + 1);
  }

  /// Applies the edits that waited for the one just `applied`, and those that waited for them.
  static void release(HoldBack holdBack, Edit applied, Function<Edit, ApplyResult> apply) {
    var ready = new ArrayDeque<>(holdBack.wake(applied.author(), applied.end()));
    while (!ready.isEmpty()) {
      Edit edit = ready.remove();
      if (apply.apply(edit) instanceof ApplyResult.Missing missing) {
        holdBack.hold(edit, missing.id());
      } else {
        ready.addAll(holdBack.wake(edit.author(), edit.end()));
      }
    }
  }
}
