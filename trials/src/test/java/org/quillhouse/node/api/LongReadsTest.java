package org.quillhouse.node.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;
import org.quillhouse.trials.KnownBug;

/// What reads of the largest stories do to a node's memory.
class LongReadsTest {
  /// Stands for a megabyte, so that the heap stands for the default one.
  private static final int UNIT = 64 << 10;

  private final HeapBudget heap = new HeapBudget(512L * UNIT);
  private final TextAnswers answers = new TextAnswers(heap);

  @Test
  @KnownBug("a text beside a slow reader's")
  void aSlowReaderOfAFullStoryKeepsNobodyFromALongText() {
    TextSnapshot wanted = textOf(125 * UNIT);
    // Stands for the wanted story itself, which is in memory.
    assertThat(heap.tryBorrow(wanted.keptBytes())).isTrue();
    tryToSend("ana", wanted).orElseThrow().run();

    assertThat(tryToSend("slow", textOf(170 * UNIT))).isPresent();

    assertThat(tryToSend("ana", wanted)).as("a text beside a slow reader's").isPresent();
  }

  @Test
  @KnownBug("the memory of a story that is being read")
  void aStoryThatLeavesMemoryWhileItIsReadIsStillCounted() {
    assertThat(heap.tryBorrow(384L * UNIT)).isTrue();
    new WaitingReads(heap).join("verdict", 170L * UNIT);

    // Stands for its eviction, and that of all the others.
    heap.giveBack(384L * UNIT);

    assertThat(heap.tryBorrow(384L * UNIT))
        .as("whether the memory of a story that is being read is lent")
        .isFalse();
  }

  private Optional<Runnable> tryToSend(String user, TextSnapshot text) {
    return requireNonNull(answers.plain(user, text, Section.BODY).longBody()).tryHold().get();
  }

  private static TextSnapshot textOf(int letters) {
    var story = new Replica();
    String paste = "x".repeat(UNIT);
    for (int at = 0; at < letters; at += UNIT) {
      story.insert(new Author("ana", 1), at, paste, 0);
    }
    return TextSnapshot.of(story.history());
  }
}
