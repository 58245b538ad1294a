package org.quillhouse.node.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.replica.HeapLoan;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.AuthorLogs;

/// What reads of the largest stories do to a node's memory.
class LongReadsTest {
  /// Stands for a megabyte, so that the heap stands for the default one.
  private static final int UNIT = 64 << 10;

  private final HeapBudget heap = new HeapBudget(512L * UNIT);
  private final TextAnswers answers = new TextAnswers(heap);

  @Test
  void aSlowReaderOfAFullStoryKeepsNobodyFromALongText() {
    TextSnapshot wanted = loaded(125);
    tryToSend("ana", wanted).orElseThrow().run();

    assertThat(tryToSend("slow", textOf(170 * UNIT))).isPresent();

    assertThat(tryToSend("ana", wanted)).as("a text beside a slow reader's").isPresent();
  }

  @Test
  void twoSlowReadersLeaveRoomForOtherStories() {
    assertThat(tryToSend("slow", loaded(170))).isPresent();

    assertThat(tryToSend("slower", loaded(170))).isEmpty();
  }

  @Test
  void aStoryThatLeavesMemoryWhileItIsReadIsStillCounted() {
    TextSnapshot story = loaded(170);
    long restBytes = 384L * UNIT - story.keptBytes();
    assertThat(heap.tryBorrow(restBytes)).isTrue();
    var first = new HeapLoan(heap);
    var second = new HeapLoan(heap);
    assertThat(first.tryKeep(story.frozenLogs(), story.keptBytes()))
        .as("a read in a full heap")
        .isTrue();
    assertThat(second.tryKeep(story.frozenLogs(), story.keptBytes())).isTrue();

    drop(story);
    heap.giveBack(restBytes);

    assertThat(hasRoomFor(200)).as("whether it is counted only once").isTrue();
    first.close();
    assertThat(hasRoomFor(220))
        .as("whether the memory of a story that is being read is lent")
        .isFalse();
    second.close();
    assertThat(hasRoomFor(384)).isTrue();
    assertThat(hasRoomFor(385)).isFalse();
  }

  @Test
  void aReadOfAStoryThatHasLeftMemoryAlreadyNeedsRoom() {
    var readTwice = new AuthorLogs();
    assertThat(new HeapLoan(heap).tryKeep(new AuthorLogs(), 170L * UNIT)).isTrue();
    assertThat(new HeapLoan(heap).tryKeep(readTwice, 170L * UNIT)).isTrue();

    assertThat(new HeapLoan(heap).tryKeep(new AuthorLogs(), 170L * UNIT)).isFalse();
    assertThat(new HeapLoan(heap).tryKeep(readTwice, 170L * UNIT)).isTrue();
    assertThat(new HeapLoan(heap).tryKeep(new AuthorLogs(), 32L * UNIT)).isTrue();
  }

  /// A loan stands for the story's reservation.
  private TextSnapshot loaded(int units) {
    TextSnapshot text = textOf(units * UNIT);
    assertThat(heap.tryBorrow(text.keptBytes())).isTrue();
    heap.readers().onLoaded(text.frozenLogs().origin());
    return text;
  }

  private void drop(TextSnapshot text) {
    heap.readers().onDropped(text.frozenLogs().origin());
    heap.giveBack(text.keptBytes());
  }

  private boolean hasRoomFor(int units) {
    try (var loan = new HeapLoan(heap)) {
      return loan.tryGrowTo((long) units * UNIT);
    }
  }

  private Optional<Runnable> tryToSend(String user, TextSnapshot text) {
    return requireNonNull(answers.plain(user, text, Section.BODY).answer().longBody())
        .tryHold()
        .get();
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
