package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Explores every state of two users' scripts that read a story and PUT against what they read. Any
/// request may stop for any time, or for ever, after any step. It shares no code with the product.
///
/// The promise is that a write lands only on the very text that it named, with no write between.
class TurnModelTest {
  private static final int REQUESTS = 4;
  private static final int NOBODY = -1;

  private enum Flaw {
    NONE,
    EACH_USER_HAS_TURNS_OF_THEIR_OWN,
    A_TAG_IS_ONLY_A_HASH,
    A_SLOW_WRITE_IS_NOT_CANCELLED
  }

  private enum Phase {
    ARRIVED,
    KNOWS_LAST_TURN,
    JUDGED,
    HAS_TURN,
    OFFERED,
    OVER
  }

  /// @param writes how many had landed when its script read `old`
  private record Request(int user, int old, int writes, Phase phase, int lastTurn) {
    Request to(Phase next) {
      return next == Phase.OVER
          ? new Request(0, 0, 0, next, NOBODY)
          : new Request(user, old, writes, next, lastTurn);
    }
  }

  /// The text is 0 or 1, and each request wants the other.
  private record State(int text, int writes, List<Integer> lastTurns, List<Request> requests) {
    State with(int index, Request request) {
      return new State(text, writes, lastTurns, replaced(requests, index, request));
    }
  }

  private Flaw flaw = Flaw.NONE;
  private boolean isBroken;
  private int mostWrites;

  @Test
  void aWriteLandsOnlyOnTheTextThatItNamed() {
    assertThat(breaksThePromise(Flaw.NONE)).isFalse();
    assertThat(mostWrites).isEqualTo(REQUESTS);
  }

  @Test
  void thatNeedsEachRule() {
    assertThat(Flaw.values()).filteredOn(it -> it != Flaw.NONE).allMatch(this::breaksThePromise);
  }

  private boolean breaksThePromise(Flaw with) {
    flaw = with;
    isBroken = false;
    var first = new State(0, 0, List.of(NOBODY, NOBODY), List.of());
    var seen = new HashSet<>(List.of(first));
    for (var todo = new ArrayDeque<>(seen); !todo.isEmpty() && !isBroken; ) {
      after(todo.remove()).stream().filter(seen::add).forEach(todo::add);
    }
    return isBroken;
  }

  private List<State> after(State state) {
    var next = new ArrayList<State>();
    int made = state.requests().size();
    for (int user = 0; user < 2 && made < REQUESTS; user++) {
      next.add(
          state.with(made, new Request(user, state.text(), state.writes(), Phase.ARRIVED, NOBODY)));
    }
    for (int index = 0; index < made; index++) {
      next.add(step(state, index));
    }
    return next;
  }

  private State step(State state, int index) {
    Request it = state.requests().get(index);
    int ledger = flaw == Flaw.EACH_USER_HAS_TURNS_OF_THEIR_OWN ? it.user() : 0;
    int last = state.lastTurns().get(ledger);
    boolean matches =
        it.old() == state.text()
            && (flaw == Flaw.A_TAG_IS_ONLY_A_HASH || it.writes() == state.writes());
    return switch (it.phase()) {
      case ARRIVED ->
          state.with(
              index, new Request(it.user(), it.old(), it.writes(), Phase.KNOWS_LAST_TURN, last));
      case KNOWS_LAST_TURN ->
          mustCancel(state, it.lastTurn())
              ? state.with(it.lastTurn(), it.to(Phase.OVER))
              : state.with(index, it.to(matches ? Phase.JUDGED : Phase.OVER));
      case JUDGED ->
          last != it.lastTurn()
              ? state.with(index, it.to(Phase.ARRIVED))
              : new State(
                      state.text(),
                      state.writes(),
                      replaced(state.lastTurns(), ledger, index),
                      state.requests())
                  .with(index, it.to(Phase.HAS_TURN));
      case HAS_TURN -> state.with(index, it.to(matches ? Phase.OFFERED : Phase.OVER));
      case OFFERED -> {
        isBroken |= it.writes() != state.writes();
        mostWrites = Math.max(mostWrites, state.writes() + 1);
        yield new State(1 - it.old(), state.writes() + 1, state.lastTurns(), state.requests())
            .with(index, it.to(Phase.OVER));
      }
      case OVER -> state;
    };
  }

  private boolean mustCancel(State state, int turn) {
    return turn != NOBODY
        && state.requests().get(turn).phase() != Phase.OVER
        && flaw != Flaw.A_SLOW_WRITE_IS_NOT_CANCELLED;
  }

  /// An index just past the end adds the element.
  private static <T> List<T> replaced(List<T> list, int index, T element) {
    var copy = new ArrayList<>(list);
    if (index < copy.size()) {
      copy.set(index, element);
    } else {
      copy.add(element);
    }
    return copy;
  }
}
