package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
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
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Attempts at one request are interleaved at random, and some fail their checks. A read has all
/// that was saved before it began, and any part of what was saved meanwhile. A node may die at any
/// step. `-Dseeds=N` runs more.
class RacedAttemptsTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  private static final int NODES = 4;
  private static final SignOffRequest REQUEST =
      new SignOffRequest(SignOffKind.RELEASE, NOON, null, new SignedText("AA", 0, 1, "00"), "");

  private final Random random = new Random(0);
  private final Map<String, List<Edit.SignOff>> stories = new HashMap<>();
  private final List<Node> running = new ArrayList<>();
  private final Semaphore paused = new Semaphore(0);
  private final Set<Object> answers = new HashSet<>();

  /// Each that is racing has a thread, but only one runs at a time.
  private final class Node implements SignOffStore {
    final Semaphore turn = new Semaphore(0);
    final Feed feed = new Feed(this);
    boolean isRacing;

    void race(boolean passes) {
      turn.acquireUninterruptibly();
      try {
        int status = attempt(passes);
        if (status != 503) {
          answers.add(status);
        }
      } catch (InterruptedException | CoreBusyException | RuntimeException e) {
        answers.add(e);
      } finally {
        running.remove(this);
        paused.release();
      }
    }

    int attempt(boolean passes) throws InterruptedException, CoreBusyException {
      try {
        feed.publish(
            new SignOffAttempts(this, feed, "rates", "eve", REQUEST)
                .admit(NOON, () -> check(passes)));
        return 200;
      } catch (HttpProblem problem) {
        return problem.status();
      }
    }

    private void pause() {
      if (isRacing) {
        paused.release();
        turn.acquireUninterruptibly();
        if (random.nextInt(25) == 0) {
          throw HttpProblem.notNow("dead");
        }
      }
    }

    @Override
    public List<Edit.SignOff> read(String story) {
      int before = editsOf(story).size();
      pause();
      return editsOf(story).stream()
          .filter(it -> it.number() < before || random.nextBoolean())
          .toList();
    }

    @Override
    public void enter(String story, String statement) {
      pause();
      List<Edit.SignOff> edits = editsOf(story);
      edits.add(new Edit.SignOff(new Author("(sign-off)", 1), edits.size(), null, statement));
      pause();
    }

    @Override
    public void announce(String story) {}
  }

  @Test
  void aRefusalThatAnEarlierBuildKeptUnderASuccessorsIdStands() throws Exception {
    var node = new Node();
    var before = new SignOffAttempts(node, node.feed, "rates.2", "eve", REQUEST);
    assertThatThrownBy(() -> before.admit(NOON, () -> check(false)))
        .isInstanceOfSatisfying(HttpProblem.class, it -> assertThat(it.status()).isEqualTo(422));

    var after = SignOffAttempts.inLine(node, node.feed, "rates", "rates.2", "eve", REQUEST);

    assertThatThrownBy(() -> after.admit(NOON, () -> check(true)))
        .isInstanceOfSatisfying(HttpProblem.class, it -> assertThat(it.status()).isEqualTo(422));
  }

  @Test
  void aRetryGetsAFinalAnswerThatAgreesWithEveryOtherAndWithTheFeed() throws Exception {
    var outcomes = new HashSet<Object>();
    for (int seed = 0; seed < Integer.getInteger("seeds", 1_000); seed++) {
      random.setSeed(seed * 0x9E3779B97F4A7C15L);
      stories.clear();
      answers.clear();
      for (int nodes = 0; nodes < NODES; nodes++) {
        var node = new Node();
        node.isRacing = true;
        boolean passes = random.nextBoolean();
        running.add(node);
        Thread.startVirtualThread(() -> node.race(passes));
      }
      while (!running.isEmpty()) {
        Node next = running.get(random.nextInt(running.size()));
        for (int steps = 1 + random.nextInt(8); steps > 0 && running.contains(next); steps--) {
          next.turn.release();
          paused.acquireUninterruptibly();
        }
      }

      if (random.nextBoolean()) {
        // A customer's poll may finish a dead node's work before the retry.
        answers.addAll(isListed() ? Set.of(200) : Set.of());
      }
      answers.add(new Node().attempt(false));
      answers.add(isListed() ? 200 : 422);

      assertThat(answers).as("seed %d", seed).hasSize(1);
      outcomes.addAll(answers);
    }
    assertThat(outcomes).containsExactlyInAnyOrder(200, 422);
  }

  private boolean isListed() throws InterruptedException, CoreBusyException {
    return !new Node().feed.after(Feed.beginning(NOON), NOON).items().isEmpty();
  }

  private List<Edit.SignOff> editsOf(String story) {
    return stories.computeIfAbsent(story, _ -> new ArrayList<>());
  }

  private static SignOffRecord check(boolean passes) {
    if (!passes) {
      throw new HttpProblem(422, "The story is full.");
    }
    return new SignOffRecord(
        1,
        "rates",
        "eve",
        NOON,
        SignOffKind.RELEASE,
        null,
        null,
        1,
        REQUEST.words(),
        new TreeMap<>(),
        "",
        null,
        null);
  }
}
