package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.InstantSource;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Section;
import org.quillhouse.trials.KnownBug;

/// A story that is within one reporter's share should still take a PUT.
class HeavyStoryPutTest {
  /// A tenth of the default, so each number here stands for ten times as many.
  private static final long HEAP_BYTES = (512L << 20) / 10;

  private final Replica story = new Replica();
  private final Author mallory = new Author("mallory", 1);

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
  void andALongTextThatIsStillThere() {
    story.insert(mallory, 0, "x".repeat(4_000_000), 0);

    put("Two");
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

  /// Takes the steps as [SharedHistoryPut] does, beside the node's own copy.
  private void put(String wanted) {
    var heap = new HeapBudget(HEAP_BYTES);
    assertThat(heap.tryBorrow(story.history().sizeBytes())).isTrue();
    var eve = new Author("eve", 1);
    try (var loan = new MemoryLoans(heap, HEAP_BYTES, () -> 0).open("eve")) {
      var random = new SplittableRandom(1);
      var attempt =
          new PutAttempt(
              "eve", Section.BODY, wanted, _ -> true, loan::growTo, random, InstantSource.system());
      PutAttempt.Step step;
      do {
        loan.keep(story.history().sizeBytes());
        step = attempt.nextIn(story.history().frozen());
        if (step instanceof PutAttempt.Write write) {
          write.values().forEach(it -> story.setField(eve, PutAttempt.FIELD, it, 0));
        } else if (step instanceof PutAttempt.Send send) {
          send.edits().forEach(story::apply);
        }
      } while (!(step instanceof PutAttempt.Outcome));
    }
    assertThat(story.text()).isEqualTo(wanted);
  }
}
