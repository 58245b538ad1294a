package org.quillhouse.node.put;

import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// Lands one script's write, by one rule: **a write is judged and sent in a turn of its own, which
/// begins only once the write before it has landed or been cancelled.** So of two writes against
/// one text, by any users through any nodes, the second is judged by a story that has the first.
///
/// The turns are agreed in a ledger. A write that is slow over its turn is cancelled by the next,
/// as [PutField] explains, or else by [AbandonedWrites]. Clocks decide only when that happens, and
/// never an answer. Typing takes no turns, and merges with a write as it does with a laptop's edit.
final class TurnTaker {
  /// Cancelling a write that is on its way is safe, but raises the alarm for a disputed edit.
  private static final int LEAST_TURN_MILLIS = 3_000;

  private static final int LONGEST_TURN_MILLIS = 25_000;

  /// A turn is so many times as long after one that ran out. Otherwise, on slow nodes, each retry
  /// would cancel the one before it for ever.
  private static final int BACK_OFF = 4;

  /// About a third of the steady rate that a node allows one user by default.
  private static final int WEIGHT_PER_MILLI = 300;

  /// @param changed false if there was nothing to do
  /// @param story has the write
  record Done(boolean changed, History story) {}

  private final WriteTarget target;
  private final long cluster;
  private final InstantSource clock;

  TurnTaker(WriteTarget target, long cluster, InstantSource clock) {
    this.target = target;
    this.cluster = cluster;
    this.clock = clock;
  }

  /// @throws HttpProblem if it is refused, or with status 503 if it is not known to have landed
  Done land(ScriptWrite write) throws InterruptedException {
    while (true) {
      Optional<WriteTurn> last = target.lastTurn();
      History found = target.read();
      write.notice(found);
      History story = last.isPresent() ? awaitEndOf(last.get(), found) : found;
      // Judged before its turn too, so that a write which is refused seldom leaves a trace.
      List<Edit> plan = write.planFor(story);
      if (plan.isEmpty()) {
        return new Done(false, story);
      }
      Author author = plan.getFirst().author();
      if (story.count(author) == 0) {
        open(author);
      }
      boolean followsSlowWrite = last.isPresent() && hasJustRunOut(last.get(), story);
      long millis = millisFor(plan) * (followsSlowWrite ? BACK_OFF : 1);
      if (target.takeTurn(last, new WriteTurn(cluster, clock.millis() + millis, author))) {
        return useTurn(write, author);
      }
    }
  }

  /// Cancels a write that has the turn, unless it has landed. One without a turn has sent nothing.
  void cancelIfInTurn(Author write) throws InterruptedException {
    Optional<WriteTurn> turn = target.lastTurn().filter(it -> it.author().equals(write));
    if (turn.isPresent()) {
      awaitEndOf(turn.get(), target.read());
    }
  }

  /// This step counts against its user's share of the story (R17), which so bounds the ledger too.
  private void open(Author author) throws InterruptedException {
    var stamp = new CausalStamp(clock.instant().getEpochSecond(), List.of());
    target.offer(List.of(new Edit.Field(author, 0, stamp, PutField.NAME, "")));
  }

  private Done useTurn(ScriptWrite write, Author author) throws InterruptedException {
    History story = target.read();
    try {
      if (isUndecided(author, story)) {
        List<Edit> plan = write.planFor(story);
        if (plan.isEmpty()) {
          return new Done(false, cancel(author));
        }
        story = target.offer(plan);
      }
    } catch (HttpProblem refusal) {
      story = cancel(author);
      if (!hasLanded(author, story)) {
        throw refusal;
      }
    }
    if (!hasLanded(author, story)) {
      throw HttpProblem.notNow("It took too long, and another write went first. Send it again.");
    }
    write.onLanded();
    return new Done(true, story);
  }

  /// Returns a story that has all that the turn will ever write.
  ///
  /// @param found was read after the turn was
  private History awaitEndOf(WriteTurn turn, History found) throws InterruptedException {
    long untilMillis = Math.min(turn.untilMillis(), clock.millis() + LONGEST_TURN_MILLIS);
    History story = found;
    // A write from before a restore may have landed since the backup. Laptops then bring it back.
    while (turn.cluster() == cluster && isUndecided(turn.author(), story)) {
      if (clock.millis() >= untilMillis) {
        return cancel(turn.author());
      }
      target.pause();
      story = target.read();
    }
    return story;
  }

  private History cancel(Author write) throws InterruptedException {
    return target.offer(List.of(PutField.cancellationOf(write)));
  }

  private boolean hasJustRunOut(WriteTurn turn, History story) {
    long agoMillis = clock.millis() - turn.untilMillis();
    return 0 <= agoMillis && agoMillis < LONGEST_TURN_MILLIS && !hasLanded(turn.author(), story);
  }

  private static long millisFor(List<Edit> plan) {
    return LEAST_TURN_MILLIS + plan.stream().mapToLong(Edit::weight).sum() / WEIGHT_PER_MILLI;
  }

  private static boolean isUndecided(Author write, History story) {
    return story.count(write) == PutField.DECIDING_STEP;
  }

  private static boolean hasLanded(Author write, History story) {
    return story.editsOf(write, PutField.DECIDING_STEP, PutField.DECIDING_STEP + 1).stream()
        .anyMatch(step -> !PutField.isCancellation(step));
  }
}
