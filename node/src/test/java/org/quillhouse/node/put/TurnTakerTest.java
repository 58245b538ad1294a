package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.RacingRequests.Calls;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.env.PutPrecondition;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;

/// Runs the shipped code for several requests at once, one call at a time in a random order. Any
/// call may fail, and what it wrote may then be saved at any later time.
class TurnTakerTest {
  private static final int UNANSWERED = 0;

  private MemoryTarget desk = new MemoryTarget();
  private Random random = new Random(0);
  private final List<Runnable> delayed = new ArrayList<>();

  /// Every text that the story has had. A script that read the one at an index named that one.
  private final List<String> texts = new ArrayList<>();

  private record Put(String user, int named, String tag, String text) {}

  @Test
  void aRobotsWritesAddNoAuthorsAndNeverReadALongLedger() {
    desk.turnsALedger = 8;
    desk.statusOf(desk.put("robot", "Dead: 100"));
    for (int dead = 101; dead < 200; dead++) {
      String tag = desk.tag();
      ScriptWrite write =
          dead % 2 == 0
              ? desk.put("robot", "Dead: " + dead, tag)
              : desk.patch("robot", desk.version(), new Splice(6, 3, "" + dead));
      assertThat(desk.statusOf(write)).isEqualTo(200);
      assertThat(desk.statusOf(desk.put("robot", "Dead: 0", tag))).isEqualTo(412);
      assertThat(desk.story.text()).isEqualTo("Dead: " + dead);
    }

    assertThat(desk.read().version().size()).isEqualTo(1);
    assertThat(desk.ledgers.get(Part.BODY))
        .hasSizeGreaterThan(9)
        .allSatisfy((_, turns) -> assertThat(turns).hasSizeLessThanOrEqualTo(9));
  }

  @Test
  void theNextWriteDoesNotCancelOneThatARebuildMayHaveLost() {
    desk.statusOf(desk.put("robot", "Dead: 12"));
    Replacement lost = desk.put("robot", "Dead: 13", desk.tag());
    List<Edit> plan = desk.takeTurnAndDie(lost, MemoryTarget.CLUSTER, 0);
    desk.lastLoss = new LossStamp(0, 1);

    assertThat(desk.statusOf(desk.put("ana", "Dead: 12 so far", desk.tag()))).isEqualTo(200);

    // A laptop returns it.
    assertThat(desk.offer(plan).count(lost.author())).isEqualTo(plan.getLast().end());
  }

  @Test
  void eachTextIsWhatOneScriptSentAgainstTheTextBefore() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 600); seed++) {
      desk = new MemoryTarget();
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      List<Try> tries = race();

      for (int index = 1; index < texts.size(); index++) {
        int before = index - 1;
        assertThat(tries.stream().filter(it -> it.put.named() == before && it.status != 412))
            .as("seed %d: %s", seed, texts)
            .anyMatch(it -> it.put.text().equals(texts.get(before + 1)));
      }
      for (int named = 0; named < texts.size(); named++) {
        checkAnswers(tries, named, "seed " + seed + ": " + texts);
      }
    }
  }

  @Test
  void aWriteWhoseNodeDiedInItsTurnNeitherLandsLaterNorSpoilsACurrentTag() {
    desk.statusOf(desk.put("robot", "Dead: 12"));
    List<Edit> lost = takeTurnAndDie(MemoryTarget.CLUSTER);
    desk.story.insert(new Author("ana", 1), 0, "Not ", 0);

    assertThat(desk.statusOf(desk.put("other", "Not Dead: 14", desk.tag()))).isEqualTo(200);

    desk.offer(lost);
    assertThat(desk.story.text()).isEqualTo("Not Dead: 14");
  }

  @Test
  void aPutThatTheHomesCancelForAKeyGets412() {
    desk.statusOf(desk.put("robot", "Dead: 12"));
    Replacement put = desk.put("robot", "Dead: 13", desk.tag());
    desk.beforePlan =
        () -> {
          desk.story.insert(new Author("ana", 1), 0, "Not ", 0);
          desk.offer(List.of(PutField.cancellationOf(put.opening())));
        };

    assertThat(desk.statusOf(put)).isEqualTo(412);

    assertThat(desk.story.text()).isEqualTo("Not Dead: 12");
    int opening = put.opening().number();
    assertThat(PutPrecondition.in(desk.read().firstEditOf(put.author(), opening, opening + 1)))
        .contains(new PutPrecondition(Set.of(Section.BODY), 8, LossStamp.NONE));
  }

  @Test
  void aWriteThatABackupLacksCanStillComeBackFromALaptop() {
    desk.statusOf(desk.put("robot", "Dead: 12"));
    List<Edit> lost = takeTurnAndDie(MemoryTarget.CLUSTER + 1);

    assertThat(desk.statusOf(desk.put("other", "Toll. Dead: 12", desk.tag()))).isEqualTo(200);

    desk.offer(lost);
    assertThat(desk.story.text()).isEqualTo("Toll. Dead: 13");
  }

  @Test
  void theWriteAfterOneThatRanOutOfTimeGetsLongerAndTheNextDoesNot() {
    desk.statusOf(desk.put("robot", "Dead: 12"));
    desk.takeTurnAndDie(desk.put("robot", "Dead: 13", desk.tag()), MemoryTarget.CLUSTER, 3_000);

    desk.statusOf(desk.put("robot", "Dead: 13", desk.tag()));
    assertThat(millisLeftInLastTurn()).isEqualTo(12_000);

    desk.nowMillis += 12_000;
    desk.statusOf(desk.put("robot", "Dead: 14", desk.tag()));
    assertThat(millisLeftInLastTurn()).isEqualTo(3_000);
  }

  private List<Edit> takeTurnAndDie(long cluster) {
    return desk.takeTurnAndDie(desk.put("robot", "Dead: 13", desk.tag()), cluster, Long.MAX_VALUE);
  }

  private long millisLeftInLastTurn() {
    return ((Turn.Taken) desk.turns(Part.BODY, 0).getLast()).untilMillis() - desk.nowMillis;
  }

  /// Of the requests against one text, at most one is told that it has won, and then it has.
  private void checkAnswers(List<Try> tries, int named, String what) {
    List<Try> rivals = tries.stream().filter(it -> it.put.named() == named).toList();
    assertThat(rivals.stream().filter(it -> it.status == 200).map(it -> it.put).distinct())
        .as(what)
        .hasSizeLessThan(2)
        .allMatch(it -> named + 1 < texts.size() && it.text().equals(texts.get(named + 1)));
    assertThat(rivals.stream().map(it -> it.status))
        .as(what)
        .isSubsetOf(named + 1 < texts.size() ? List.of(200, 412, 503) : List.of(503));
  }

  private List<Try> race() {
    desk.statusOf(desk.put("robot", "Dead: 12"));
    texts.clear();
    texts.add("Dead: 12");
    var tries = new ArrayList<Try>();
    while (tries.size() < 8
        || !delayed.isEmpty()
        || tries.stream().anyMatch(it -> it.status == UNANSWERED)) {
      int choice = random.nextInt(20);
      if (tries.isEmpty() || (choice == 0 && tries.size() < 8)) {
        boolean repeats = !tries.isEmpty() && random.nextInt(3) == 0;
        tries.add(new Try(repeats ? tries.get(random.nextInt(tries.size())).put : newPut()));
      } else if (choice == 1 && !delayed.isEmpty()) {
        delayed.remove(random.nextInt(delayed.size())).run();
      } else {
        tries.get(random.nextInt(tries.size())).advance();
      }
      if (!desk.story.text().equals(texts.getLast())) {
        texts.add(desk.story.text());
      }
    }
    return tries;
  }

  /// There are only three texts, so the story often comes back to an earlier one.
  private Put newPut() {
    var others = new ArrayList<>(List.of("Dead: 12", "Dead: 13", "Dead: 14"));
    others.remove(texts.getLast());
    String user = "robot " + random.nextInt(2);
    return new Put(user, texts.size() - 1, desk.tag(), others.get(random.nextInt(2)));
  }

  /// One request at one node. Its thread runs only during [#advance].
  private final class Try implements Calls {
    final Put put;
    int status = UNANSWERED;
    private final Semaphore mayRun = new Semaphore(0);
    private final Semaphore hasStopped = new Semaphore(0);

    Try(Put put) {
      this.put = put;
      ScriptWrite write = desk.put(put.user(), put.text(), put.tag());
      Thread.startVirtualThread(() -> {
        mayRun.acquireUninterruptibly();
        int answer = 500;
        try {
          answer = desk.statusOf(write, this);
        } finally {
          status = answer;
          hasStopped.release();
        }
      });
    }

    void advance() {
      if (status == UNANSWERED) {
        mayRun.release();
        hasStopped.acquireUninterruptibly();
      }
    }

    @Override
    public Object run(Supplier<?> effect) {
      hasStopped.release();
      mayRun.acquireUninterruptibly();
      if (random.nextInt(12) == 0) {
        delayed.add(() -> assertThat(effect.get()).isNotNull());
        throw HttpProblem.notNow("No answer.");
      }
      return effect.get();
    }
  }
}
