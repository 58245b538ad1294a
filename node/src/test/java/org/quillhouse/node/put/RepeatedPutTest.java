package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.Version;

/// A script that mostly sends the text that is there already. It gives up on some PUTs, whose nodes
/// go on with them whenever they like.
class RepeatedPutTest {
  private final Random random = new Random(0);
  private Replica saved = new Replica();
  private Instant now = Instant.parse("2031-05-01T12:00:00Z");

  /// One PUT on its node. Each call of `advance` is one read, one decision or one save.
  private final class Put {
    final PutAttempt attempt;
    final Author author = new Author("robot", random.nextLong());
    final Replica replica = new Replica();
    final ArrayDeque<Edit> unsaved = new ArrayDeque<>();
    boolean hasRead;
    PutAttempt.@Nullable Outcome outcome;

    Put(String wanted, Predicate<String> mayReplace) {
      now = now.plusMillis(300);
      attempt =
          new PutAttempt("robot", Section.BODY, wanted, mayReplace, _ -> {}, random, () -> now);
      attempt.arriveNow();
    }

    void advance() {
      now = now.plusMillis(random.nextInt(40));
      if (!unsaved.isEmpty()) {
        saved.apply(unsaved.remove());
      } else if (!hasRead) {
        hasRead = true;
        saved
            .history()
            .lacking(replica.history().version(), Integer.MAX_VALUE)
            .forEach(replica::apply);
      } else if (outcome == null) {
        hasRead = false;
        switch (attempt.next(replica)) {
          case PutAttempt.LookAgain _ -> {}
          case PutAttempt.Wait _ -> now = now.plusMillis(250);
          case PutAttempt.Write write ->
              write
                  .values()
                  .forEach(it -> unsaved.add(replica.setField(author, PutAttempt.FIELD, it, 0)));
          case PutAttempt.Send send -> {
            send.edits().forEach(replica::apply);
            send.edits().forEach(saved::apply);
          }
          case PutAttempt.Outcome ended -> outcome = ended;
        }
      }
    }

    PutAttempt.Outcome finish(Runnable meanwhile) {
      for (int steps = 0; outcome == null; steps++) {
        assertThat(steps).isLessThan(2_000);
        advance();
        meanwhile.run();
      }
      return outcome;
    }
  }

  @Test
  void noPutThatWasGivenUpReplacesOneThatWasAnsweredLater() {
    for (int seed = 0; seed < 1_500; seed++) {
      random.setSeed(seed);
      saved = new Replica();
      var givenUp = new ArrayList<Put>();
      Runnable oneGoesOn =
          () -> {
            if (!givenUp.isEmpty() && random.nextInt(20) == 0) {
              Put old = givenUp.get(random.nextInt(givenUp.size()));
              random.ints(random.nextInt(12)).forEach(_ -> old.advance());
            }
          };
      for (int puts = 0; puts < 8; puts++) {
        if (random.nextInt(3) == 0) {
          givenUp.add(put("Guilty " + puts));
          random.ints(random.nextInt(30)).forEach(_ -> givenUp.getLast().advance());
        }
        String wanted = random.nextInt(8) == 0 ? "No verdict" : "Not guilty";
        for (int tries = 0; !(put(wanted).finish(oneGoesOn) instanceof PutAttempt.Done); tries++) {
          assertThat(tries).as("tries, with seed %d", seed).isLessThan(4);
        }
        if (random.nextBoolean()) {
          givenUp.forEach(old -> old.finish(() -> {}));
          givenUp.clear();
        }
        assertThat(saved.text()).as("seed %d", seed).isEqualTo(wanted);
      }
    }
  }

  @Test
  void aTextThatIsRepeatedForEverUsesUpNoneOfTheStory() {
    for (int puts = 0; puts < 3; puts++) {
      run("Not guilty");
    }
    Version before = saved.history().version();

    for (int puts = 0; puts < 100; puts++) {
      assertThat(run("Not guilty")).isEqualTo(new PutAttempt.Done(false));
    }

    assertThat(saved.history().version()).isEqualTo(before);
    assertThat(run("Guilty")).isEqualTo(new PutAttempt.Done(true));
  }

  @Test
  void aChangeThatIsSlowToWakeTheLogIsTakenAtItsSecondTryHoweverSlow() {
    for (int puts = 0; puts < 3; puts++) {
      run("Not guilty");
    }
    Runnable slowly = () -> now = now.plusSeconds(1);

    assertThat(List.of(put("Guilty").finish(slowly), put("Guilty").finish(slowly)))
        .containsExactly(new PutAttempt.Overtaken(), new PutAttempt.Done(true));
  }

  private PutAttempt.Outcome run(String wanted) {
    return put(wanted).finish(() -> {});
  }

  private Put put(String wanted) {
    return new Put(wanted, random.nextBoolean() ? _ -> true : saved.text()::equals);
  }
}
