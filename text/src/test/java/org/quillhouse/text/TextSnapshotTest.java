package org.quillhouse.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Side;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

class TextSnapshotTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 2);

  @Test
  void itStaysAsItWasWhileTheStoryGrows() {
    Seeds.forEach(
        200,
        random -> {
          var history = new History();
          var replica = new Replica();
          var texts = new IdentityHashMap<TextSnapshot, String>();
          for (Edit edit : HostileHistory.recut(random, HostileHistory.generate(random, 100))) {
            history.apply(edit);
            replica.apply(edit);
            if (random.nextInt(10) == 0) {
              texts.put(TextSnapshot.of(history), replica.text());
            }
          }
          texts.forEach((snapshot, text) -> assertThat(snapshot.text()).isEqualTo(text));
        });
  }

  @Test
  void aTreeAsWideAsItHasSpansIsReadInTheMemoryThatItAsksFor() {
    assertReadWithinItsEstimate(step -> new Edit.Insert(ANA, step, null, null, Side.RIGHT, "x"));
  }

  @Test
  void aTreeAsDeepAsItHasSpansIsReadInTheMemoryThatItAsksFor() {
    assertReadWithinItsEstimate(
        step -> new Edit.Insert(ANA, step, null, new Id(ANA, step - 1), Side.LEFT, "x"));
  }

  /// A node borrows the estimate from its heap budget, and dies if the read takes far more.
  @ParameterizedTest
  @ValueSource(strings = {"x", "é", "ж", "東", "😀", "“guilty” "})
  void aLongTextInAnyScriptIsReadInTheMemoryThatItAsksFor(String letters) {
    String text = letters.repeat(500_000);
    var replica = new Replica();
    replica.insert(ANA, 0, text, 0);

    assertReadWithinItsEstimate(TextSnapshot.of(replica.history()), text);
  }

  @Test
  void aTextThatIsMostlyDeletedAsksForLittleMoreThanItsHistory() {
    var replica = new Replica();
    replica.insert(ANA, 0, "😀".repeat(1_000_000), 0);
    replica.delete(ANA, 0, 990_000, 0);
    TextSnapshot snapshot = TextSnapshot.of(replica.history());

    assertThat(snapshot.bytesToRead(snapshot.visibleCount())).isLessThan(4_000_000);
    assertReadWithinItsEstimate(snapshot, "😀".repeat(10_000));
  }

  private static void assertReadWithinItsEstimate(IntFunction<Edit> afterTheFirst) {
    int spans = 200_000;
    var history = new History();
    history.apply(new Edit.Insert(ANA, 0, null, null, Side.RIGHT, "x"));
    IntStream.range(1, spans).mapToObj(afterTheFirst).forEach(history::apply);
    assertReadWithinItsEstimate(TextSnapshot.of(history), "x".repeat(spans));
  }

  private static void assertReadWithinItsEstimate(TextSnapshot snapshot, String text) {
    // The first read also loads classes.
    assertThat(snapshot.text().equals(text)).isTrue();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    snapshot.text();

    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .isLessThan(snapshot.bytesToRead())
        .isLessThan(snapshot.bytesToRead(snapshot.visibleCount()));
  }

  @Test
  void everyScriptComesOutAsUtf8AndIsCutByCharacters() {
    String text = "a\u007f\u0080é߿ࠀ東\uffff😀z";
    var replica = new Replica();
    replica.insert(ANA, 0, text, 0);
    TextSnapshot snapshot = TextSnapshot.of(replica.history());

    assertThat(snapshot.utf8()).isEqualTo(text.getBytes(UTF_8));
    assertThat(snapshot.text(8, 99)).isEqualTo("😀z");
    assertThat(snapshot.text(-1, 1)).isEqualTo("a");
    assertThat(snapshot.text(Integer.MAX_VALUE, Integer.MIN_VALUE)).isEmpty();
  }

  @Test
  void thereIsNoTextWithAWordButWithoutTheOneThatItFollows() {
    var replica = new Replica();
    replica.insert(ANA, 0, "not ", 0);
    replica.insert(BEN, 4, "guilty", 0);

    assertThat(TextSnapshot.of(replica.history()).at(Version.of(Map.of(BEN, 6)))).isEmpty();
  }
}
