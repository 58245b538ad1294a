package org.quillhouse.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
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
    var asked = new AtomicLong();
    TextSnapshot borrowing =
        TextSnapshot.of(replica.history())
            .borrowingFrom(bytes -> asked.accumulateAndGet(bytes, Math::max));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThat(borrowing.text().length()).isEqualTo(text.length());
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(asked.get());
  }

  @Test
  void aTextThatIsMostlyDeletedAsksForLittleMoreThanItsHistory() {
    var replica = new Replica();
    replica.insert(ANA, 0, "😀".repeat(1_000_000), 0);
    replica.delete(ANA, 0, 990_000, 0);
    TextSnapshot snapshot = TextSnapshot.of(replica.history());

    assertThat(snapshot.keptBytes() + bytesAskedBy(snapshot)).isLessThan(4_000_000);
    assertReadWithinItsEstimate(snapshot, "😀".repeat(10_000));
  }

  @Test
  void theFieldChangesThatItKeepsAliveAreCounted() {
    var history = new History();
    for (int i = 0; i < 100; i++) {
      history.apply(history.nextField(ANA, "byline", "x".repeat(10_000), 0));
    }

    assertThat(TextSnapshot.of(history).keptBytes()).isBetween(1_000_000L, history.sizeBytes());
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
        .isLessThan(snapshot.keptBytes() + bytesAskedBy(snapshot));
  }

  private static long bytesAskedBy(TextSnapshot snapshot) {
    var asked = new AtomicLong();
    snapshot.borrowingFrom(bytes -> asked.accumulateAndGet(bytes, Math::max)).text();
    return asked.get();
  }

  @Test
  void aReadAsksForWhatItTakesAndDeletedLettersTakeABitEach() {
    var story = new Replica();
    story.insert(ANA, 0, "0".repeat(4_000_000), 0);
    story.delete(ANA, 0, 4_000_000, 0);
    for (int key = 0; key < 100_000; key++) {
      story.insert(ANA, 0, key % 2 == 0 ? "é" : "東", 0);
    }
    var asked = new AtomicLong();
    TextSnapshot snapshot =
        TextSnapshot.of(story.history())
            .borrowingFrom(bytes -> asked.accumulateAndGet(bytes, Math::max));
    assertThat(snapshot.text()).isEqualTo(story.text());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    snapshot.body(0, Integer.MAX_VALUE);

    // The first block of pieces leaves garbage as it grows.
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(asked.get() + 250_000);
    assertThat(asked.get()).isLessThan(4_000_000 / 8 + 30 * 100_000);
  }

  @Test
  void everyScriptComesOutAsUtf8AndIsCutByCharacters() {
    String text = "a\u007f\u0080é߿ࠀ東\uffff😀z";
    var replica = new Replica();
    replica.insert(ANA, 0, text, 0);
    TextSnapshot snapshot = TextSnapshot.of(replica.history());

    assertThat(snapshot.body(0, Integer.MAX_VALUE).utf8Slices().next())
        .isEqualTo(text.getBytes(UTF_8));
    assertThat(snapshot.body(0, Integer.MAX_VALUE).utf8Length())
        .isEqualTo(text.getBytes(UTF_8).length);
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
