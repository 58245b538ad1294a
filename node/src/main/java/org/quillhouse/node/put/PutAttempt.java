package org.quillhouse.node.put;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.text.FrozenStory;
import org.quillhouse.text.Replica;
import org.quillhouse.text.StoryView;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// The state machine of one put. It first completes the latest plan in its user's [PutLog], whoever
/// proposed it, and only then compares the texts. A retry needs nothing that this object holds.
public final class PutAttempt {
  /// The story's field that holds the [PutLog]s.
  public static final String FIELD = StoryExistence.PUT_FIELD;

  /// A node answers a PUT within this time.
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /// In a quiet log, a put that changes nothing looks again so long after it arrived. By then an
  /// older put has woken the log, or will find that it is too late.
  static final int QUIET_MILLIS = 1_000;

  private static final int NO_TURN = -1;

  public sealed interface Step {}

  /// The last step.
  public sealed interface Outcome extends Step {}

  public record LookAgain() implements Step {}

  /// Look again after a pause. Another put may still be running.
  public record Wait() implements Step {}

  /// Set the field [#FIELD] to each in turn.
  public record Write(List<String> values) implements Step {}

  public record Send(List<Edit> edits) implements Step {}

  /// @param changed false if the text was already as wanted
  public record Done(boolean changed) implements Outcome {}

  /// The text is neither the wanted one nor one that may be replaced.
  public record Conflict() implements Outcome {}

  /// Another put of this user came between. If its caller still wants this one, it can ask again.
  public record Overtaken() implements Outcome {}

  private final String user;
  private final Section section;
  private final String wanted;
  private final Predicate<String> mayReplace;
  private final PutMemory memory;
  private final RandomGenerator random;
  private final InstantSource clock;

  /// @param steps of its edits, and 0 if the text was already as wanted
  private record Proposal(int turn, Author author, int steps) {
    boolean hasEdits() {
      return steps > 0;
    }

    String name() {
      return PutLog.nameOf(author);
    }
  }

  private @Nullable Set<PutLog.Vote> seen;
  private @Nullable Proposal proposal;
  private @Nullable Arrival arrival;
  private boolean sent;
  private boolean owesItsEdits;

  /// The quiet turn in which the text was found to be as wanted.
  private int unchangedInTurn = NO_TURN;

  /// Whether the present read began after the wait of [#QUIET_MILLIS].
  private boolean hasWaited;

  /// An attempt to replace the body, whatever it says now.
  public PutAttempt(String user, String wanted, RandomGenerator random, InstantSource clock) {
    this(user, Section.BODY, wanted, _ -> true, _ -> {}, random, clock);
  }

  /// `mayReplace` is asked about the very text that a plan is made from. A plan deletes only
  /// characters of that text, so no other words can be lost. `loan` is as in [PutMemory].
  PutAttempt(
      String user,
      Section section,
      String wanted,
      Predicate<String> mayReplace,
      LongConsumer loan,
      RandomGenerator random,
      InstantSource clock) {
    this.user = user;
    this.section = section;
    this.mayReplace = mayReplace;
    this.memory = new PutMemory(wanted, loan);
    this.wanted = wanted;
    this.random = random;
    this.clock = clock;
  }

  /// Its caller may have given up since then. So it replaces no text that its user put later.
  void setArrival(Arrival arrival) {
    this.arrival = arrival;
    hasWaited = false;
  }

  /// The same for a caller that is still there, and so may ask again once it is [Overtaken].
  public void arriveNow() {
    setArrival(Arrival.at(clock.millis()));
  }

  /// The story may have grown, in a download or by somebody's edit.
  void onGrowth(History history) {
    memory.reserveFor(history);
  }

  /// Whether it has voted for its own edits, so that nobody may be able to cancel them. It should
  /// then go on, caller or no caller. Otherwise they would land with the next put, hours later.
  boolean owesItsEdits() {
    return owesItsEdits;
  }

  /// Each call needs a read (R10) that began after the last returned, and its step saved.
  public Step next(Replica story) {
    onGrowth(story.history());
    return stepIn(story);
  }

  /// The same for a history that somebody else keeps in memory, and that does not change.
  Step nextIn(History frozen) {
    return stepIn(new FrozenStory(frozen, memory::reserveForOrder));
  }

  private Step stepIn(StoryView story) {
    History history = story.history();
    if (proposal != null
        && proposal.hasEdits()
        && history.count(proposal.author()) >= proposal.steps()) {
      return new Done(true);
    }
    var putLog = new PutLog(history, user, section, memory);
    // A read is not atomic. Two reads that agree show the votes as they were at a moment between
    // them.
    if (!putLog.votes().equals(seen)) {
      seen = putLog.votes();
      return new LookAgain();
    }
    owesItsEdits = false;
    if (proposal != null
        && !proposal.hasEdits()
        && putLog.hasChosen(proposal.turn(), proposal.name())) {
      return new Done(sent);
    }
    Optional<String> chosen = putLog.chosen();
    if (chosen.isEmpty()) {
      return vote(putLog, story);
    }
    List<Edit> edits = putLog.isApplied(chosen.get()) ? List.of() : putLog.editsOf(chosen.get());
    boolean isPending = !isIn(history, edits);
    if (isPending && isOwn(chosen.get())) {
      owesItsEdits = true;
      return send(edits);
    }
    boolean isUndisturbed = putLog.isQuiet() && !putLog.isWoken();
    if (isUndisturbed && putLog.turn() == unchangedInTurn) {
      return waitInQuiet();
    }
    String text = textOf(story);
    if (!isAcceptable(text)) {
      return refusal();
    } else if (isPending) {
      return isInTheWay(chosen.get(), putLog, text) && mayBeRunning(edits)
          ? new Wait()
          : send(edits);
    } else if (text.equals(wanted) && isUndisturbed && arrival != null) {
      unchangedInTurn = putLog.turn();
      return waitInQuiet();
    } else if (putLog.isQuiet()) {
      return endQuiet(putLog);
    } else if (!text.equals(wanted)) {
      return propose(putLog, story, text);
    }
    proposal = new Proposal(putLog.turn() + 1, new Author(user, random.nextLong()), 0);
    return write(putLog.proposalOfNoChange(proposal.name(), arrival != null, arrivedMillis()));
  }

  /// A plan that is in the way is left to its own put, and cancelled once that cannot be running.
  private Step vote(PutLog putLog, StoryView story) {
    String favourite = putLog.favourite();
    if (putLog.isInFirstRound() && !isOwn(favourite)) {
      String text = textOf(story);
      if (!isAcceptable(text)) {
        // A slow vote may still choose this put's own plan.
        boolean isUndecided = proposal != null && proposal.turn() == putLog.turn();
        return isUndecided ? new Overtaken() : refusal();
      } else if (isInTheWay(favourite, putLog, text)) {
        return mayBeRunning(putLog.editsOf(favourite))
            ? new Wait()
            : write(List.of(putLog.voteToCancel()));
      }
    }
    owesItsEdits = isOwn(favourite) && putLog.hasEdits(favourite);
    return write(List.of(putLog.nextVote()));
  }

  private boolean isAcceptable(String text) {
    return text.equals(wanted) || mayReplace.test(text);
  }

  /// A put that gets 412 has changed nothing.
  private Outcome refusal() {
    return sent ? new Overtaken() : new Conflict();
  }

  /// Whether another put's plan would probably make a text that this one may not replace. If it is
  /// chosen it must be saved all the same, since it may be on a disk already. This put then ends as
  /// [Overtaken], and leaves its words alone.
  private boolean isInTheWay(String plan, PutLog putLog, String text) {
    boolean isConditional = !mayReplace.test(text + " and more");
    return isConditional && putLog.hasEdits(plan) && !putLog.makes(plan, changeFrom(text));
  }

  private boolean mayBeRunning(List<Edit> plan) {
    CausalStamp stamp = plan.isEmpty() ? null : plan.getFirst().stamp();
    long ageSeconds = clock.instant().getEpochSecond() - (stamp == null ? 0 : stamp.epochSeconds());
    return Math.abs(ageSeconds) <= TIMEOUT.toSeconds() + 1;
  }

  private Step waitInQuiet() {
    if (hasWaited) {
      return new Done(sent);
    }
    hasWaited = clock.millis() >= arrivedMillis() + QUIET_MILLIS;
    return hasWaited ? new LookAgain() : new Wait();
  }

  /// A put that wrote nothing began its last read before the log was woken, which is before now.
  private Step endQuiet(PutLog putLog) {
    return new Write(
        List.of(
            putLog.isWoken() ? putLog.endOfQuiet(clock.millis() - QUIET_MILLIS) : putLog.waking()));
  }

  private Step propose(PutLog putLog, StoryView story, String text) {
    if (arrival != null && arrival.isOvertakenIn(putLog, clock.millis())) {
      return new Overtaken();
    }
    List<Splice> splices = TextDiff.between(text, wanted);
    memory.reserveForComparing(text.length(), splices.size());
    var planner = new Author(user, random.nextLong());
    List<Edit> plan =
        new PlanBuilder(story, section, planner, memory)
            .build(splices, clock.instant().getEpochSecond());
    proposal = new Proposal(putLog.turn() + 1, planner, plan.getLast().end());
    byte[] packed = Batch.pack(plan);
    memory.reserveForProposing(packed, plan.stream().mapToLong(PutLog::seenIdsOf).sum());
    var change = new PutLog.Change(proposal.steps(), changeFrom(text));
    return write(putLog.proposalOf(proposal.name(), packed, change, arrivedMillis()));
  }

  private Step write(List<String> valuesWithAVote) {
    seen = null;
    return new Write(valuesWithAVote);
  }

  private Step send(List<Edit> edits) {
    sent = true;
    return new Send(edits);
  }

  private String textOf(StoryView story) {
    memory.reserveForComparing(story.utf16Length(section), 0);
    return story.text(section);
  }

  private String changeFrom(String text) {
    return TextHash.sha256(Stream.of(TextHash.sha256(text), wanted));
  }

  private long arrivedMillis() {
    return arrival == null ? clock.millis() : arrival.readMillis();
  }

  private boolean isOwn(String plan) {
    return proposal != null && proposal.name().equals(plan);
  }

  private static boolean isIn(History history, List<Edit> plan) {
    return plan.isEmpty() || history.count(plan.getLast().author()) >= plan.getLast().end();
  }
}
