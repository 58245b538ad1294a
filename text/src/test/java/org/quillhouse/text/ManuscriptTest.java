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

class ManuscriptTest {
  private static final Author ANA = new Author("ana", 1);
  private static final Author BEN = new Author("ben", 2);

  @Test
  void itStaysAsItWasWhileTheStoryGrows() {
    Seeds.forEach(
        200,
        random -> {
          var history = new History();
          var replica = new Replica();
          var texts = new IdentityHashMap<Manuscript, String>();
          for (Edit edit : HostileHistory.recut(random, HostileHistory.generate(random, 100))) {
            history.apply(edit);
            replica.apply(edit);
            if (random.nextInt(10) == 0) {
              texts.put(Manuscript.of(history), replica.text());
            }
          }
          texts.forEach((manuscript, text) -> assertThat(manuscript.text()).isEqualTo(text));
        });
  }

  @Test
  void aTreeAsWideAsItHasSpansIsReadInTheMemoryThatItAsksFor() {
    assertReadWithinItsEstimate(step -> new Edit.Insert(ANA, step, null, null, Side.RIGHT, "x"));
  }

  @Test
  void soIsOneAsDeep() {
    assertReadWithinItsEstimate(
        step -> new Edit.Insert(ANA, step, null, new Id(ANA, step - 1), Side.LEFT, "x"));
  }

  private static void assertReadWithinItsEstimate(IntFunction<Edit> afterTheFirst) {
    int spans = 200_000;
    var history = new History();
    history.apply(new Edit.Insert(ANA, 0, null, null, Side.RIGHT, "x"));
    IntStream.range(1, spans).mapToObj(afterTheFirst).forEach(history::apply);
    Manuscript manuscript = Manuscript.of(history);
    // The first read also loads classes.
    assertThat(manuscript.text()).hasSize(spans);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    manuscript.text();

    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .isLessThan(manuscript.bytesToRead());
  }

  @Test
  void everyScriptComesOutAsUtf8AndIsCutByCharacters() {
    String text = "a\u007f\u0080é߿ࠀ東\uffff😀z";
    var replica = new Replica();
    replica.insert(ANA, 0, text, 0);
    Manuscript manuscript = Manuscript.of(replica.history());

    assertThat(manuscript.utf8()).isEqualTo(text.getBytes(UTF_8));
    assertThat(manuscript.text(8, 99)).isEqualTo("😀z");
    assertThat(manuscript.text(-1, 1)).isEqualTo("a");
    assertThat(manuscript.text(Integer.MAX_VALUE, Integer.MIN_VALUE)).isEmpty();
  }

  @Test
  void thereIsNoTextWithAWordButWithoutTheOneThatItFollows() {
    var replica = new Replica();
    replica.insert(ANA, 0, "not ", 0);
    replica.insert(BEN, 4, "guilty", 0);

    assertThat(Manuscript.of(replica.history()).at(Version.of(Map.of(BEN, 6)))).isEmpty();
  }
}
