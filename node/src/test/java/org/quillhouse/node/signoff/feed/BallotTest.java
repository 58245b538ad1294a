package org.quillhouse.node.signoff.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.SignOffRequest;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Polls let an item out while editors kill it, interleaved at random. A read has all that was
/// saved before it began, and any part of what was saved meanwhile. A node may die before or after
/// any write. `-Dseeds=N` runs more.
class BallotTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  private static final Instant EMBARGO = NOON.plusSeconds(60);
  private static final String STORY = "rates";
  private static final int NODES = 6;

  private static final SignOffRecord RELEASE =
      new SignOffRecord(
          1,
          STORY,
          "ana",
          NOON,
          SignOffKind.RELEASE,
          null,
          null,
          1,
          new SignedText("AA", 0, 1, "00"),
          new TreeMap<>(Map.of("embargo", EMBARGO.toString())),
          "",
          null,
          null);

  private final Random random = new Random(0);
  private final List<Edit.SignOff> saved = new ArrayList<>();
  private final List<Node> running = new ArrayList<>();
  private final Semaphore paused = new Semaphore(0);
  private final Set<Object> answers = new HashSet<>();

  /// Each has a thread, but only one runs at a time, so a seed always gives the same run.
  private final class Node implements SignOffStore {
    final Semaphore turn = new Semaphore(0);
    boolean isMortal;

    void run(boolean kills) {
      turn.acquireUninterruptibly();
      try {
        ask(kills);
      } catch (HttpProblem _) {
        // It has died.
      } catch (InterruptedException | CoreBusyException | RuntimeException e) {
        answers.add(e);
      } finally {
        running.remove(this);
        paused.release();
      }
    }

    private void ask(boolean kills) throws InterruptedException, CoreBusyException {
      var feed = new Feed(this);
      String id = RELEASE.id();
      if (kills) {
        var kill = new SignOffRequest(SignOffKind.KILL, NOON, id, null, "");
        enter(STORY, kill.check(STORY, "eve", new SignOffs(saved), null, NOON).encode());
        answers.add(feed.signOffsOf(STORY).isWithdrawn(id) ? "withdrawn" : "out");
      } else {
        SignOffs decided = feed.letOut(STORY, feed.read(STORY), List.of(id), EMBARGO);
        answers.add(decided.isOut(id) ? "out" : "withdrawn");
      }
    }

    private void pause() {
      paused.release();
      turn.acquireUninterruptibly();
      if (isMortal && random.nextInt(40) == 0) {
        throw HttpProblem.notNow("dead");
      }
    }

    @Override
    public List<Edit.SignOff> read(String story) {
      int before = saved.size();
      pause();
      return saved.stream().filter(it -> it.number() < before || random.nextBoolean()).toList();
    }

    @Override
    public void enter(String story, String statement) {
      pause();
      save(statement);
    }

    @Override
    public void announce(String story) {}
  }

  @Test
  void everyCustomerAndEveryEditorGetsTheSameAnswer() {
    var outcomes = new HashSet<Object>();
    for (int seed = 0; seed < Integer.getInteger("seeds", 1_000); seed++) {
      random.setSeed(seed * 0x9E3779B97F4A7C15L);
      saved.clear();
      answers.clear();
      save(RELEASE.encode());
      for (int nodes = 0; nodes < NODES; nodes++) {
        var node = new Node();
        node.isMortal = nodes > 0;
        boolean kills = random.nextBoolean();
        running.add(node);
        Thread.startVirtualThread(() -> node.run(kills));
      }

      while (!running.isEmpty()) {
        Node next = running.get(random.nextInt(running.size()));
        for (int steps = 1 + random.nextInt(3); steps > 0 && running.contains(next); steps--) {
          next.turn.release();
          paused.acquireUninterruptibly();
        }
      }

      assertThat(answers).as("seed %d", seed).hasSize(1);
      outcomes.addAll(answers);
    }
    assertThat(outcomes).containsExactlyInAnyOrder("out", "withdrawn");
  }

  private void save(String statement) {
    saved.add(new Edit.SignOff(new Author("(sign-off)", 1), saved.size(), null, statement));
  }
}
