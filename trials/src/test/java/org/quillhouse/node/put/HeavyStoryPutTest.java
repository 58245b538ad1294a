package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.node.http.Conditions;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.format.Mark;
import org.quillhouse.text.format.Style;
import org.quillhouse.trials.KnownBug;

/// A story that is within one reporter's share should still take a PUT.
class HeavyStoryPutTest {
  /// A tenth of the default, so each number here stands for ten times as many.
  private static final long HEAP_BYTES = (512L << 20) / 10;

  private final Replica story = new Replica();
  private final Author mallory = new Author("mallory", 1);
  private int writes;

  @Test
  void allTheLettersThatAUserCanTypeApartLeaveRoomForAPut() {
    typeApart(300_000);

    put(story.text() + " Two");
  }

  @Test
  void soDoMoreIfTheyAreDeleted() {
    typeApart(450_000);
    story.insert(mallory, 0, "One ", 0);
    hideAllButTheFirstWord();

    put("Two");
  }

  @Test
  void soDoesALongTextThatWasDeleted() {
    story.insert(mallory, 0, "One " + "x".repeat(12_000_000), 0);
    story.delete(mallory, 4, story.length(), 0);

    put("Two");
  }

  @Test
  @KnownBug("needs more memory than this node gives one user")
  void aPutIsTakenInAVeryLongText() {
    story.insert(mallory, 0, "x".repeat(4_000_000), 0);

    put("Two");
  }

  @Test
  void aPatchCanReplaceEvenThat() {
    story.insert(mallory, 0, "x".repeat(4_000_000), 0);
    String version = VersionName.of(story.history().version());
    var body = new PatchBody(version, List.of(new Splice(0, 4_000_000, "Two")));

    write("Two", planner -> new Patch(body, planner));
  }

  @Test
  void aCharacterOfTwoUnitsIsCountedTwiceBeforeItIsCopied() {
    story.insert(mallory, 0, "😀".repeat(2_000_000), 0);

    assertThatThrownBy(() -> put("Two")).hasMessageContaining("needs more memory");
  }

  @Test
  @KnownBug("needs more memory than this node gives one user")
  void aPutIsTakenInAFormattedTableWhoseRowsKeepMoving() {
    List<String> rows = IntStream.range(0, 2_000).mapToObj("Ward %04d: 12\n"::formatted).toList();
    story.insert(mallory, 0, String.join("", rows), 0);
    for (int at = 0; at < story.length(); at += rows.getFirst().length()) {
      var name =
          new Mark(
              Style.BOLD,
              "+",
              new Id(mallory, at + 5),
              new Id(mallory, at + 7),
              true,
              new Id(mallory, at + 8));
      story.setField(mallory, Mark.FIELD, name.spelled(), 0);
    }

    var random = new Random(1);
    var shuffled = new ArrayList<>(rows);
    for (int count = 0; count < 30; count++) {
      Collections.shuffle(shuffled, random);
      put(String.join("", shuffled));
    }
  }

  @Test
  void aRobotsWriteCostsNoMoreLateInTheNight() {
    story.insert(mallory, 0, "Dead: 100000", 0);
    long early = bytesForAWriteAfter(1_000);

    assertThat(bytesForAWriteAfter(20_000))
        .as("the memory that a write takes")
        .isLessThan(2 * early);
  }

  @Test
  @KnownBug("the memory that a PATCH takes")
  void norDoesItsPatch() {
    story.insert(mallory, 0, "Dead: 100000", 0);
    long early = bytesForAPatchAfter(1_000);

    assertThat(bytesForAPatchAfter(20_000))
        .as("the memory that a PATCH takes")
        .isLessThan(2 * early);
  }

  private long bytesForAPatchAfter(int more) {
    bytesForAWriteAfter(more);
    String version = VersionName.of(story.history().version());
    var body = new PatchBody(version, List.of(new Splice(6, 6, "999997")));
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    write("Dead: 999997", planner -> new Patch(body, planner));
    return thread.getCurrentThreadAllocatedBytes() - before;
  }

  private long bytesForAWriteAfter(int more) {
    for (int dead = 100_001; dead <= 100_000 + more; dead++) {
      story.setField(mallory, PutField.NAME, PutField.recordPrefix("body") + dead, 0);
      story.delete(mallory, 6, 12, 0);
      story.insert(mallory, 6, "" + dead, 0);
    }
    put("Dead: 999998");
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Conditions read = conditionsOfAReader();
    long before = thread.getCurrentThreadAllocatedBytes();
    put("Dead: 999999", read);
    return thread.getCurrentThreadAllocatedBytes() - before;
  }

  private void typeApart(int letters) {
    for (int pieces = 0; pieces < letters; pieces++) {
      story.insert(mallory, 0, "x", 0);
    }
  }

  private void hideAllButTheFirstWord() {
    int count = story.history().count(mallory);
    story.apply(new Edit.Delete(mallory, count, null, new IdRange(mallory, 0, count - 4), false));
  }

  private void put(String wanted) {
    put(wanted, conditionsOfAReader());
  }

  private Conditions conditionsOfAReader() {
    WriteCount count = WriteCount.inStoryAlone(Section.BODY, story.history().fieldChanges());
    return new Conditions(List.of(count.tag(TextHash.sha256(story.text()))), List.of());
  }

  private void put(String wanted, Conditions conditions) {
    write(wanted, planner -> new Replacement(Section.BODY, wanted, conditions, false, planner));
  }

  /// Plans the write beside the node's own copy of the story.
  private void write(String wanted, Function<Planner, ScriptWrite> request) {
    var heap = new HeapBudget(HEAP_BYTES);
    assertThat(heap.tryBorrow(story.history().sizeBytes())).isTrue();
    var eve = new Author("eve", ++writes);
    try (var loan = new MemoryLoans(heap, HEAP_BYTES, () -> 0).open("eve")) {
      loan.keep(story.history().sizeBytes());
      var planner = new Planner(eve, 0, new PutMemory(wanted.length(), loan::growTo));
      List<Edit> plan = Plans.of(request.apply(planner), story.history().frozen());
      story.setField(eve, PutField.NAME, "", 0);
      plan.forEach(story::apply);
    }
    assertThat(story.text()).isEqualTo(wanted);
  }
}
