package org.quillhouse.node.put;

import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.quillhouse.node.api.WriteCount;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.put.ScriptWrite.Verdict;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.node.env.PutPrecondition;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;

/// Lands one script's write, by one rule: **a write is judged and sent in a turn of its own, which
/// begins only once the write before it has landed or been cancelled.** So of two writes against
/// one text, by any users through any nodes, the second is judged by a story that has the first.
///
/// The turns are agreed in a ledger. A write that is slow over its turn is cancelled by the next,
/// as [PutField] explains, or else by the homes (R22). Clocks decide only when that happens, and
/// never an answer. Typing takes no turns. It merges with a PATCH, and cancels a PUT that it
/// overtakes. It is used once.
final class TurnTaker {
  /// Cancelling a write that is on its way is safe, but costs a dispute between the homes.
  private static final int LEAST_TURN_MILLIS = 3_000;

  private static final int LONGEST_TURN_MILLIS = 25_000;

  /// A turn is so many times as long after one that ran out. Otherwise, on slow nodes, each retry
  /// would cancel the one before it for ever.
  private static final int BACK_OFF = 4;

  /// About a third of the steady rate that a node allows one user by default.
  private static final int WEIGHT_PER_MILLI = 300;

  /// @param changed false if it changed nothing, or an earlier try had made the change
  /// @param story has the write
  /// @param count for the tag of its answer
  record Done(boolean changed, History story, WriteCount count) {}

  /// A story that has all that the log's turns will ever write.
  private record Settled(History story, WriteLog log) {}

  private final WriteTarget target;
  private final Part part;
  private final long cluster;
  private final InstantSource clock;
  private final int turnsALedger;
  private final Consumer<Id> onAuthorFree;
  private boolean hasOpened;

  /// @param turnsALedger [WriteLog#TURNS_A_LEDGER], but for tests
  /// @param onAuthorFree is given the author's next step, if the write has landed or never opened
  TurnTaker(
      WriteTarget target,
      Part part,
      long cluster,
      InstantSource clock,
      int turnsALedger,
      Consumer<Id> onAuthorFree) {
    this.onAuthorFree = onAuthorFree;
    this.target = target;
    this.part = part;
    this.cluster = cluster;
    this.clock = clock;
    this.turnsALedger = turnsALedger;
  }

  /// @throws HttpProblem if it is refused, or with status 503 if it is not known to have landed
  Done land(ScriptWrite write) throws InterruptedException {
    Settled found = awaitSettled(write.author().user());
    int earlierSteps = write.opening().number();
    if (earlierSteps > 0 && found.story().count(write.author()) != earlierSteps) {
      throw HttpProblem.notNow("The story has been rebuilt since the last write. Send it again.");
    }
    try {
      while (true) {
        // Judged before its turn too, so that a write which is refused seldom leaves a trace.
        Optional<Done> done = tryToLand(write, write.judge(found.story(), found.log()), found);
        if (done.isPresent()) {
          return done.get();
        }
        found = awaitSettled(write.author().user());
      }
    } finally {
      if (!hasOpened) {
        onAuthorFree.accept(write.opening());
      }
    }
  }

  /// Lands an import. It only creates, so it needs no order among writes, and pays for no ledger.
  ///
  /// @return false if an earlier try had made it
  boolean create(StoryImport write) throws InterruptedException {
    History story = target.read();
    var log = WriteLog.of(new History(), part, write.author().user(), cluster, _ -> List.of());
    if (write.judge(story, log) instanceof Verdict.Done) {
      return false;
    }
    open(write, story);
    return useTurn(write, log).changed();
  }

  /// Empty if another write has taken the turn.
  private Optional<Done> tryToLand(ScriptWrite write, Verdict verdict, Settled found)
      throws InterruptedException {
    WriteLog log = found.log();
    if (verdict instanceof Verdict.Done(WriteCount count)) {
      return Optional.of(new Done(false, found.story(), count));
    }
    Optional<Turn> whole =
        verdict instanceof Verdict.Unchanged(WriteRecord record)
            ? log.unchangedTurn(record, turnsALedger)
            : Optional.empty();
    if (whole.isPresent()) {
      return target.takeTurn(log.ledger(), log.lastTurn(), whole.get())
          ? Optional.of(new Done(false, found.story(), log.count().afterUnchanged()))
          : Optional.empty();
    }
    if (found.story().count(write.author()) == write.opening().number()) {
      open(write, found.story());
    }
    long millis = millisFor(planOf(verdict, write, log)) * (followsSlowWrite(found) ? BACK_OFF : 1);
    var turn = new Turn.Taken(cluster, clock.millis() + millis, write.opening());
    return target.takeTurn(log.ledger(), log.lastTurn(), turn)
        ? Optional.of(useTurn(write, log))
        : Optional.empty();
  }

  private List<Edit> planOf(Verdict verdict, ScriptWrite write, WriteLog log) {
    return switch (verdict) {
      case Verdict.Done _ -> List.of();
      case Verdict.Change(List<Edit> plan) -> log.changingPlan(plan, turnsALedger);
      case Verdict.Unchanged(WriteRecord record) ->
          log.unchangedPlan(
              record, turnsALedger, write.opening(), clock.instant().getEpochSecond());
    };
  }

  /// This step counts against its user's share of the story (R17), which so bounds the ledger too.
  private void open(ScriptWrite write, History story) throws InterruptedException {
    hasOpened = true;
    var stamp = new CausalStamp(clock.instant().getEpochSecond(), List.of());
    String precondition = PutPrecondition.on(write.replaces(), story, target.lastLoss()).spelled();
    target.offer(
        List.of(
            new Edit.Field(
                write.author(), write.opening().number(), stamp, PutField.NAME, precondition)));
  }

  /// @param log as it stays for the whole turn
  private Done useTurn(ScriptWrite write, WriteLog log) throws InterruptedException {
    Id own = write.opening();
    History story = awaitRivalsOf(write);
    boolean changes = false;
    try {
      if (isUndecided(own, story)) {
        Verdict verdict = write.judge(story, log);
        if (verdict instanceof Verdict.Done(WriteCount count)) {
          cancel(own);
          return new Done(false, story, count);
        }
        changes = verdict instanceof Verdict.Change;
        story = target.offer(planOf(verdict, write, log));
      }
    } catch (HttpProblem refusal) {
      story = cancel(own);
      if (!hasLanded(own, story)) {
        throw refusal;
      }
    }
    if (!hasLanded(own, story)) {
      // If a key overtook it, this refuses it.
      Settled now = awaitSettled(own.author().user());
      if (write.judge(now.story(), now.log()) instanceof Verdict.Done(WriteCount count)) {
        return new Done(false, now.story(), count);
      }
      throw HttpProblem.notNow("A key or another write went first. Send it again.");
    }
    onAuthorFree.accept(new Id(own.author(), story.count(own.author())));
    return new Done(changes, story, log.count().afterRecord());
  }

  /// An import takes no turn, and must not land beside another import or a PUT. Each of them has
  /// opened before this read, so at least one finds the other, and sees it decided first. Only the
  /// lesser author cancels at once, or each might cancel the other.
  private History awaitRivalsOf(ScriptWrite write) throws InterruptedException {
    History story = target.read();
    if (write.replaces().isEmpty()) {
      return story;
    }
    Id own = write.opening();
    long untilMillis = clock.millis() + LEAST_TURN_MILLIS;
    for (Edit opening : PutField.undecidedIn(story)) {
      var rival = new Id(opening.author(), opening.number());
      boolean isRival =
          PutPrecondition.in(opening)
              .filter(it -> !it.sections().isEmpty())
              .filter(it -> it.isOfImport() || write instanceof StoryImport)
              .isPresent();
      while (isRival
          && !rival.equals(own)
          && mayBeCancelled(rival, story)
          && isUndecided(own, story)) {
        if (own.compareTo(rival) < 0 || clock.millis() >= untilMillis) {
          story = cancel(rival);
          break;
        }
        target.pause();
        story = target.read();
      }
    }
    return story;
  }

  /// The story names the ledger, so it is read first, and again if it is behind the last turn.
  private Settled awaitSettled(String user) throws InterruptedException {
    History story = target.read();
    for (Optional<Turn> awaited = Optional.empty(); ; ) {
      WriteLog log = logOf(story, user);
      Optional<Turn> last = log.lastTurn();
      if (last.isEmpty() || last.equals(awaited) || isOver(last.get(), story, log)) {
        return new Settled(story, log);
      }
      story = last.get() instanceof Turn.Taken turn ? awaitEndOf(turn) : target.read();
      awaited = last;
    }
  }

  private WriteLog logOf(History story, String user) throws InterruptedException {
    return WriteLog.of(story, part, user, cluster, target);
  }

  private static boolean isOver(Turn turn, History story, WriteLog log) {
    return switch (turn) {
      case Turn.Taken it -> story.count(it.write().author()) > it.write().number() + 1;
      case Turn.Unchanged it -> it.records() <= log.count().recorded();
    };
  }

  /// Returns a story that has all that the turn will ever write.
  private History awaitEndOf(Turn.Taken turn) throws InterruptedException {
    long untilMillis = Math.min(turn.untilMillis(), clock.millis() + LONGEST_TURN_MILLIS);
    History story = target.read();
    while (turn.cluster() == cluster && mayBeCancelled(turn.write(), story)) {
      if (clock.millis() >= untilMillis) {
        return cancel(turn.write());
      }
      target.pause();
      story = target.read();
    }
    return story;
  }

  /// A write from before a restore or a rebuild may have landed, and laptops then bring it back.
  private boolean mayBeCancelled(Id write, History story) {
    return isUndecided(write, story)
        && PutPrecondition.in(story.firstEditOf(write.author(), write.number(), write.number() + 1))
            .filter(it -> !target.lastLoss().isAfter(it.loss()))
            .isPresent();
  }

  private History cancel(Id write) throws InterruptedException {
    return target.offer(List.of(PutField.cancellationOf(write)));
  }

  private boolean followsSlowWrite(Settled found) {
    if (!(found.log().lastTurn().orElse(null) instanceof Turn.Taken turn)) {
      return false;
    }
    long agoMillis = clock.millis() - turn.untilMillis();
    return 0 <= agoMillis
        && agoMillis < LONGEST_TURN_MILLIS
        && !hasLanded(turn.write(), found.story());
  }

  private static long millisFor(List<Edit> plan) {
    return LEAST_TURN_MILLIS + plan.stream().mapToLong(Edit::weight).sum() / WEIGHT_PER_MILLI;
  }

  private static boolean isUndecided(Id write, History story) {
    return story.count(write.author()) == write.number() + 1;
  }

  private static boolean hasLanded(Id write, History story) {
    return story.editsOf(write.author(), write.number() + 1, write.number() + 2).stream()
        .anyMatch(step -> !PutField.isCancellation(step));
  }
}
