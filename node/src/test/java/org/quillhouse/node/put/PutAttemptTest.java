package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.text.Replica;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.IdRange;
import org.quillhouse.text.edit.Preconditions;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.Version;

/// Tries of one `put` on machines that stall and die, against a cluster that promises no more than
/// R5 and R10 do. `ScriptsTest` runs the real thing.
class PutAttemptTest {
  private static final String BEFORE = "The jury is out. More follows.";
  private static final String WANTED = "The jury is back: not guilty. More soon follows.";
  private static final InstantSource CLOCK = InstantSource.fixed(Instant.EPOCH);

  /// One run of the command. Each call of `advance` is one thing that the cluster does for it.
  private final class Try {
    final PutAttempt attempt = new PutAttempt("robot", WANTED, random, CLOCK);
    final Author author = new Author("robot", random.nextLong());
    final Replica replica = new Replica();
    final ArrayDeque<Edit> unsaved = new ArrayDeque<>();
    boolean reading;
    boolean done;

    void advance() {
      if (!unsaved.isEmpty() && (reading || random.nextBoolean())) {
        save(unsaved.remove());
      } else if (!reading) {
        reading = true;
        saved.history().lacking(Version.EMPTY, Integer.MAX_VALUE).forEach(replica::apply);
      } else {
        reading = false;
        catchSomeLaterEdits();
        act();
      }
    }

    /// What is saved while a read is under way may be in its answer, and not in the order of
    /// saving.
    private void catchSomeLaterEdits() {
      for (Edit edit : saved.history().lacking(replica.history().version(), Integer.MAX_VALUE)) {
        if (random.nextInt(3) > 0) {
          replica.apply(edit);
        }
      }
    }

    private void act() {
      switch (attempt.next(replica)) {
        case PutAttempt.LookAgain _ -> {}
        case PutAttempt.Write write ->
            write
                .values()
                .forEach(it -> unsaved.add(replica.setField(author, PutAttempt.FIELD, it, 0)));
        case PutAttempt.Send send -> {
          assertThat(send.edits().getFirst().transactionSteps())
              .as("one put is one transaction")
              .isEqualTo(send.edits().getLast().end());
          send.edits().forEach(replica::apply);
          unsaved.addAll(send.edits());
        }
        case PutAttempt.Conflict _, PutAttempt.Wait _, PutAttempt.Overtaken _ ->
            throw new AssertionError("a conflict, with seed " + seed);
        case PutAttempt.Done _ -> {
          done = true;
          assertThat(saved.text()).as("seed %d", seed).isEqualTo(WANTED);
        }
      }
    }
  }

  private final Random random = new Random(0);
  private final Map<String, Edit> contents = new HashMap<>();
  private Replica saved = new Replica();
  private int seed;

  @Test
  void howeverTriesOverlapOrDieTheChangeIsMadeOnceAndNoIdHasTwoContents() {
    for (seed = 0; seed < 20_000; seed++) {
      random.setSeed(seed);
      contents.clear();
      saved = new Replica();
      saved.insert(new Author("ana", 1), 0, BEFORE, 0);
      var tries = new ArrayList<>(List.of(new Try(), new Try(), new Try()));
      for (int spells = random.nextInt(60); spells > 0; spells--) {
        Try running = tries.get(random.nextInt(tries.size()));
        for (int steps = 1 + random.nextInt(8); steps > 0 && !running.done; steps--) {
          running.advance();
        }
      }

      // Those have died. Their last edits lie on a home that comes back only after the repeat.
      runToTheEnd(new Try());
      tries.forEach(dead -> dead.unsaved.forEach(this::save));
      assertThat(saved.text()).as("seed %d", seed).isEqualTo(WANTED);
      runToTheEnd(new Try());
      assertThat(saved.history().lacking(Version.EMPTY, Integer.MAX_VALUE))
          .as("seed %d", seed)
          .filteredOn(edit -> edit instanceof Edit.Insert it && it.text().contains("guilty"))
          .hasSize(1);
    }
  }

  @Test
  void aPutThatChangesMoreThan300000PiecesIsRefusedBeforeItWritesAnything() {
    var ana = new Author("ana", 1);
    // Each goes before the last, so no two are one piece.
    for (int pieces = 0; pieces < 300_001; pieces++) {
      saved.insert(ana, 0, "x", 0);
    }
    Version before = saved.history().version();

    assertThatThrownBy(() -> runToTheEnd(new Try())).hasMessageContaining("at most 300,000");

    assertThat(saved.history().version()).isEqualTo(before);
  }

  @Test
  void aChosenPlanThatCannotBeReadDoesNotStopLaterPuts() {
    choose("rubbish!");

    runToTheEnd(new Try());

    assertThat(saved.text()).isEqualTo(WANTED);
  }

  @Test
  void aForgedVoteWithTheLastNumberDoesNotStopLaterPuts() {
    for (String forged : List.of("vote 999999999 1 7", "vote 1 999999999 7")) {
      saved = new Replica();
      contents.clear();
      for (String value : List.of(forged, "vote 999999999 2 7")) {
        saved.setField(new Author("robot", 1), PutAttempt.FIELD, value, 0);
      }

      var put = new Try();
      for (int steps = 0; steps < 1_000 && !put.done; steps++) {
        put.advance();
      }

      assertThat(saved.text()).isEqualTo(WANTED);
    }
  }

  @Test
  void aNewStoryExistsOnlyOnceItsFirstPutIsWhole() {
    for (Section section : List.of(Section.BODY, Section.HEADLINE)) {
      for (String wanted : List.of("Jury out", "")) {
        var story = new Replica();
        var attempt = new PutAttempt("robot", section, wanted, _ -> true, _ -> {}, random, CLOCK);
        for (var step = attempt.next(story);
            !(step instanceof PutAttempt.Done);
            step = attempt.next(story)) {
          if (step instanceof PutAttempt.Send send) {
            send.edits().forEach(story::apply);
          } else if (step instanceof PutAttempt.Write write) {
            for (String value : write.values()) {
              story.setField(new Author("robot", 1), PutAttempt.FIELD, value, 0);
              if (StoryExistence.exists(TextSnapshot.of(story.history()))) {
                assertThat(story.text(section)).isEqualTo(wanted);
              }
            }
          }
        }
        assertThat(StoryExistence.exists(TextSnapshot.of(story.history()))).isTrue();
      }
    }
  }

  @Test
  void memoryIsAskedForBeforeASmallPlanIsInflated() {
    var text = new Replica().insert(new Author("robot", 7), 0, "x".repeat(8_000_000), 0);
    choose(Base64.getEncoder().encodeToString(Batch.pack(List.of(text))));
    var attempt = attemptWithin(16 << 20);

    assertThat(attempt.next(saved)).isInstanceOf(PutAttempt.LookAgain.class);
    assertThatThrownBy(() -> attempt.next(saved)).hasMessage("no room");
  }

  @Test
  void aStorysFieldsCountTowardsThePutsMemory() {
    for (int i = 0; i < 500; i++) {
      saved.setField(new Author("eve", 1), "slug", "x".repeat(16_000), 0);
    }

    assertThatThrownBy(() -> attemptWithin(16 << 20).next(saved)).hasMessage("no room");
  }

  @Test
  void deletingOneLetterAgainAndAgainTakesLittleOfAPutsMemory() {
    var mallory = new Author("mallory", 1);
    saved.insert(mallory, 0, "x", 0);
    Edit.Delete first = (Edit.Delete) saved.delete(mallory, 0, 1, 0).getFirst();
    for (int number = 2; number < 100_000; number++) {
      saved.apply(new Edit.Delete(mallory, number, null, first.target(), false));
    }
    assertThat(saved.history().spanCount()).isGreaterThan(90_000);

    assertThat(attemptWithin(16 << 20).next(saved)).isInstanceOf(PutAttempt.LookAgain.class);
  }

  /// A node with the default heap lends 192 MB.
  @Test
  void aMillionHiddenLettersLeaveRoomForAPut() {
    var mallory = new Author("mallory", 1);
    for (int pieces = 0; pieces < 1_000_000; pieces++) {
      saved.insert(mallory, 0, "x", 0);
    }
    saved.apply(
        new Edit.Delete(mallory, 1_000_000, null, new IdRange(mallory, 0, 1_000_000), false));
    PutAttempt attempt = attemptWithin(192 << 20);

    assertThat(attempt.next(saved)).isInstanceOf(PutAttempt.LookAgain.class);
    assertThat(attempt.next(saved)).isInstanceOf(PutAttempt.Write.class);
  }

  private PutAttempt attemptWithin(long mostBytes) {
    LongConsumer loan = bytes -> Preconditions.checkState(bytes <= mostBytes, "no room");
    return new PutAttempt("robot", Section.BODY, WANTED, _ -> true, loan, random, CLOCK);
  }

  /// Writes the field by hand, as anybody with the user's token can.
  private void choose(String plan) {
    for (String value : List.of("part 7 " + plan, "vote 1 1 7", "vote 1 2 7")) {
      saved.setField(new Author("robot", 1), PutAttempt.FIELD, value, 0);
    }
  }

  private static void runToTheEnd(Try alone) {
    while (!alone.done) {
      alone.advance();
    }
  }

  private void save(Edit edit) {
    assertThat(contents.computeIfAbsent(edit.author() + "/" + edit.number(), _ -> edit))
        .isEqualTo(edit);
    assertThat(saved.apply(edit))
        .isInstanceOfAny(ApplyResult.Applied.class, ApplyResult.Duplicate.class);
  }
}
