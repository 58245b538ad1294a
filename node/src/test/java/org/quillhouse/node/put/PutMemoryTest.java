package org.quillhouse.node.put;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.EntityTags;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Preconditions;
import org.quillhouse.text.edit.Section;

/// Whatever a user has written in a story, a put asks for memory before it takes it.
class PutMemoryTest {
  private static final Author MALLORY = new Author("mallory", 1);
  private static final int MOST_BYTES = 8 << 20;

  private final Replica story = new Replica();

  @Test
  void beforeItJoinsThePartsOfAPlan() {
    choose("A".repeat(16_000 * 2_000));

    long before = allocatedBytes();
    assertThatThrownBy(this::takeTwoSteps).hasMessage("no room");
    assertThat(allocatedBytes() - before).isLessThan(32 << 20);
  }

  @Test
  void partsThatNoPlanCanHaveAreNotJoined() {
    String part = "part 7 ’" + "A".repeat(15_999);
    for (int parts = 0; parts < 4_120; parts++) {
      set(part);
    }
    choose("");

    long before = allocatedBytes();
    assertThat(takeTwoSteps()).isInstanceOf(PutAttempt.Write.class);
    assertThat(allocatedBytes() - before).isLessThan(32 << 20);
  }

  @Test
  void asItDecodesStampsThatNameMadeUpAuthors() {
    var plan = new ArrayList<Edit>();
    for (int number = 0; number < 3_000; number++) {
      int first = number * CausalStamp.MAX_SAW;
      List<Id> saw =
          IntStream.range(first, first + CausalStamp.MAX_SAW)
              .mapToObj(nonce -> new Id(new Author("x", nonce), 0))
              .toList();
      var stamp = new CausalStamp(0, saw, 0);
      plan.add(
          new Edit.Delete(MALLORY, number, stamp, new IdRange(new Author("x", 0), 0, 1), false));
    }
    choose(Base64.getEncoder().encodeToString(Batch.pack(plan)));

    assertThatThrownBy(this::takeTwoSteps).hasMessage("no room");
  }

  @Test
  void asItReadsTheVotes() {
    for (int turn = 1; turn <= 30_000; turn++) {
      set("vote " + turn + " 1 7");
    }

    assertThatThrownBy(this::takeTwoSteps).hasMessage("no room");
  }

  @Test
  void twiceForACharacterOfTwoUnits() {
    story.insert(MALLORY, 0, "新".repeat(1_000_000), 0);
    assertThat(takeTwoSteps()).isInstanceOf(PutAttempt.Write.class);
    story.delete(MALLORY, 0, story.length(), 0);
    story.insert(MALLORY, 0, "😀".repeat(1_000_000), 0);

    assertThat(story.utf16Length(Section.BODY)).isEqualTo(2_000_000);
    assertThatThrownBy(this::takeTwoSteps).hasMessage("no room");
  }

  @Test
  void aLongTextsTagIsFoundWithoutEncodingAllOfItAtOnce() {
    // The letter makes the slices end within a pair.
    String text = "x" + "😀".repeat(100_000);

    assertThat(new EntityTags(List.of(EntityTags.of(text.getBytes(UTF_8)))).lists(text)).isTrue();
  }

  /// As for a story that is too heavy to copy.
  private PutAttempt.Step takeTwoSteps() {
    LongConsumer loan = bytes -> Preconditions.checkState(bytes <= MOST_BYTES, "no room");
    var attempt =
        new PutAttempt(
            "mallory", Section.BODY, "Two", _ -> true, loan, new Random(1), InstantSource.system());
    attempt.nextIn(story.history().frozen());
    return attempt.nextIn(story.history().frozen());
  }

  private void choose(String base64) {
    for (int at = 0; at < base64.length(); at += 16_000) {
      set("part 7 " + base64.substring(at, Math.min(base64.length(), at + 16_000)));
    }
    set("vote 1 1 7");
    set("vote 1 2 7");
  }

  private void set(String value) {
    story.setField(MALLORY, PutAttempt.FIELD, value, 0);
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
