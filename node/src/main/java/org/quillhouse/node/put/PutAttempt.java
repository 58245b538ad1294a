package org.quillhouse.node.put;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.config.TextHash;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Section;
import org.quillhouse.text.history.History;

/// The state machine of one put. It first completes the latest plan in its user's [PutLog], whoever
/// proposed it, and only then compares the texts. A retry needs nothing that this object holds.
public final class PutAttempt {
  /// The story's field that holds the [PutLog]s.
  public static final String FIELD = "put";

  /// A node answers a PUT within this time.
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final int PAGE_WEIGHT = 256 << 10;

  public sealed interface Step {}

  /// The last step.
  public sealed interface Outcome extends Step {}

  public record LookAgain() implements Step {}

  /// Look again after a pause. Another put's plan is in the way, and that put may still be running.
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

  private @Nullable Set<PutLog.Vote> seen;
  private List<Edit> plan = List.of();
  private boolean sent;
  private @Nullable Arrival arrival;

  /// The hash of the text that an abandoned plan made, when this attempt had to send that.
  private @Nullable String leftByAbandonedPlan;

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
  }

  /// The story may have grown, in a download or by somebody's edit.
  void onGrowth(History history) {
    memory.reserveFor(history);
  }

  /// Each call needs a read (R10) that began after the last returned, and its step saved.
  public Step next(Replica story) {
    History history = story.history();
    if (!plan.isEmpty() && isIn(history, plan)) {
      return new Done(true);
    }
    onGrowth(history);
    var putLog = new PutLog(history, user, section);
    // A read is not atomic. Two reads that agree show the votes as they were at a moment between
    // them.
    if (!putLog.votes().equals(seen)) {
      seen = putLog.votes();
      return new LookAgain();
    }
    Optional<List<Edit>> chosen = putLog.chosen(memory);
    if (chosen.isEmpty()) {
      seen = null;
      return new Write(List.of(putLog.nextVote()));
    }
    boolean isPending = !isIn(history, chosen.get());
    if (isPending && chosen.get().getFirst().author().equals(planAuthor())) {
      return send(chosen.get());
    }
    memory.reserveForComparing(story.length(section), 0);
    String text = story.text(section);
    if (!isAcceptable(text)) {
      return leftByAbandonedPlan == null ? new Conflict() : new Overtaken();
    }
    if (isPending) {
      return finishAnothers(chosen.get(), history);
    }
    if (text.equals(wanted)) {
      return new Done(sent);
    }
    if (arrival != null && arrival.isOvertakenIn(putLog, clock.millis())) {
      return new Overtaken();
    }
    List<Splice> splices = TextDiff.between(text, wanted);
    memory.reserveForComparing(story.length(section), splices.size());
    Replica draft = copyOf(history);
    plan = planFor(draft, splices);
    byte[] packed = Batch.pack(plan);
    memory.reserveForProposing(draft.history(), packed);
    seen = null;
    long arrivedMillis = arrival == null ? clock.millis() : arrival.readMillis();
    return new Write(putLog.proposalOf(plan.getFirst().author(), packed, arrivedMillis));
  }

  private boolean isAcceptable(String text) {
    return text.equals(wanted)
        || mayReplace.test(text)
        || (leftByAbandonedPlan != null && leftByAbandonedPlan.equals(TextHash.sha256(text)));
  }

  /// A chosen plan may be on a disk already, so it has to be saved before any other. But a put must
  /// not bring a plan's words into the text, and then refuse to replace them. So it leaves such a
  /// plan to the put that made it, for as long as that can be running, and then replaces them.
  private Step finishAnothers(List<Edit> theirs, History history) {
    Replica after = copyOf(history);
    theirs.forEach(after::apply);
    String text = after.text(section);
    if (!isAcceptable(text)) {
      CausalStamp stamp = theirs.getFirst().stamp();
      long ageSeconds =
          clock.instant().getEpochSecond() - (stamp == null ? 0 : stamp.epochSeconds());
      if (Math.abs(ageSeconds) <= TIMEOUT.toSeconds() + 1) {
        return new Wait();
      }
      leftByAbandonedPlan = TextHash.sha256(text);
    }
    return send(theirs);
  }

  private Step send(List<Edit> edits) {
    sent = true;
    return new Send(edits);
  }

  private @Nullable Author planAuthor() {
    return plan.isEmpty() ? null : plan.getFirst().author();
  }

  /// A page at a time, since all of a story's edits take far more memory than its replica.
  private static Replica copyOf(History history) {
    var copy = new Replica();
    List<Edit> page;
    do {
      page = history.lacking(copy.history().version(), PAGE_WEIGHT);
      for (Edit edit : page) {
        checkState(copy.apply(edit) instanceof ApplyResult.Applied, "a page is out of order");
      }
    } while (!page.isEmpty());
    return copy;
  }

  private List<Edit> planFor(Replica draft, List<Splice> splices) {
    var planAuthor = new Author(user, random.nextLong());
    long now = clock.instant().getEpochSecond();
    var edits = new ArrayList<Edit>();
    draft.beginTransaction(
        splices.stream()
            .mapToInt(it -> it.deleted() + it.inserted().codePointCount(0, it.inserted().length()))
            .sum());
    for (Splice splice : splices) {
      if (splice.deleted() > 0) {
        edits.addAll(
            draft.delete(planAuthor, section, splice.at(), splice.at() + splice.deleted(), now));
      }
      if (!splice.inserted().isEmpty()) {
        edits.add(draft.insert(planAuthor, section, splice.at(), splice.inserted(), now));
      }
    }
    if (edits.size() > Protocol.MAX_TRANSACTION_RANGES) {
      throw new SetupException("one put changes at most 300,000 separately typed pieces");
    }
    return edits;
  }

  private static boolean isIn(History history, List<Edit> plan) {
    return plan.isEmpty() || history.count(plan.getLast().author()) >= plan.getLast().end();
  }
}
