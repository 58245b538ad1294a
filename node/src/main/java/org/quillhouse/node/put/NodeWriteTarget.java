package org.quillhouse.node.put;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.env.PutPrecondition;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.feature.WriteQuota;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;

/// One request's story, as this node reaches it. It reads the node's own history and copies none.
/// For one thread, which it blocks.
final class NodeWriteTarget implements WriteTarget {
  /// A node answers a write within this time.
  static final Duration TIMEOUT = Duration.ofMillis(PutField.WRITE_MILLIS);

  private static final Duration RETRY = Duration.ofMillis(250);

  /// About what an entry's three statements hold.
  private static final int BYTES_A_TURN = 320;

  /// For what no signal tells of, such as another node's write.
  private static final int POLL_MILLIS = 40;

  /// What all requests use of the node.
  record Ports(
      CoreLoop core,
      StoryReads reads,
      Function<Connection, Receiver> acceptLaptop,
      WriteCounts counts,
      WriteQuota quota,
      SavedSignals signals) {
    TurnTaker turnsAt(
        Part part, WriteCaller caller, MemoryLoans.Loan loan, Consumer<Id> onAuthorFree) {
      var target = new NodeWriteTarget(this, caller, part, loan);
      return new TurnTaker(
          target,
          part,
          counts.cluster(),
          InstantSource.system(),
          WriteLog.TURNS_A_LEDGER,
          onAuthorFree);
    }
  }

  private final Ports node;
  private final WriteCaller caller;
  private final MemoryLoans.Loan loan;
  private final String story;
  private final Part part;
  private final long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
  private String whyWaiting = "too few of its homes answer";
  private @Nullable History lastRead;

  private NodeWriteTarget(Ports node, WriteCaller caller, Part part, MemoryLoans.Loan loan) {
    this.node = node;
    this.caller = caller;
    this.loan = loan;
    story = caller.story();
    this.part = part;
  }

  @Override
  public History read() throws InterruptedException {
    History saved = readSaved();
    lastRead = saved;
    checkIsAllowed();
    return saved;
  }

  @Override
  public LossStamp lastLoss() {
    return node.reads().lastLossOf(story);
  }

  /// Offering an edit twice does no harm.
  @Override
  public History offer(List<Edit> transaction) throws InterruptedException {
    Edit first = transaction.getFirst();
    boolean isOfImport = isOfImport(first);
    // Nobody can have cancelled a write that has not opened, and an import has only just read.
    History saved =
        (PutField.isOpening(first) || isOfImport) && lastRead != null ? lastRead : readSaved();
    while (saved.count(first.author()) <= first.number()) {
      var session = new OfferSession(node.core(), node.acceptLaptop(), caller);
      Runnable signal = session::wake;
      node.signals().add(first.author(), signal);
      try (session) {
        // A node takes a step only from a sender that has shown it the same opening.
        int from = PutField.isOpening(first) ? first.number() : first.number() - 1;
        for (Edit earlier : saved.editsOf(first.author(), from, first.number())) {
          session.offer(List.of(earlier), this::checkDeadline);
        }
        session.offer(transaction, this::checkDeadline);
        while (true) {
          Optional<OfferSession.Refusal> refusal =
              session.awaitNews(Duration.ofMillis(POLL_MILLIS));
          saved = isOfImport ? readUnlessSavedHere(first) : readSaved();
          if (saved.count(first.author()) > first.number() || session.isForked()) {
            return saved;
          }
          checkIsAllowed();
          if (refusal.isPresent()) {
            awaitRetry(refusal.get());
            break;
          }
        }
      } finally {
        node.signals().remove(first.author(), signal);
      }
    }
    return saved;
  }

  @Override
  public List<Turn> turnsIn(int ledger) throws InterruptedException {
    checkCallerIsThere();
    return node.counts().turnsIn(part.ledgerOf(story, ledger));
  }

  @Override
  public boolean takeTurn(int ledger, Optional<Turn> last, Turn next) throws InterruptedException {
    checkCallerIsThere();
    try {
      if (next instanceof Turn.Unchanged) {
        charge();
      }
      return node.counts()
          .ledgers()
          .appendAfter(part.ledgerOf(story, ledger), last.map(Turn::spelled), next.spelled());
    } catch (CoreBusyException _) {
      throw notSaved("this node is too busy");
    }
  }

  @Override
  public void pause() throws InterruptedException {
    checkCallerIsThere();
    whyWaiting = "another write to this story is under way";
    Thread.sleep(POLL_MILLIS / 2);
  }

  /// Any other turn is paid for by its write's opening step.
  private void charge() throws InterruptedException, CoreBusyException {
    Optional<String> refusal =
        node.core().ask(() -> node.quota().charge(caller.user(), BYTES_A_TURN));
    if (refusal.isPresent()) {
      throw notSaved(refusal.get());
    }
  }

  private void awaitRetry(OfferSession.Refusal refusal) throws InterruptedException {
    whyWaiting = refusal.reason();
    if (!refusal.retryable()) {
      throw new HttpProblem(403, "Refused: " + refusal.reason() + ".");
    } else if (refusal.reason().equals(Limit.WRITTEN_BYTES_PER_DAY.refusal())) {
      // The other quotas recover within seconds, and are waited for.
      throw notSaved(whyWaiting);
    }
    Thread.sleep(RETRY);
  }

  private static boolean isOfImport(Edit step) {
    return PutField.isImport(step)
        || PutPrecondition.in(step).filter(PutPrecondition::isOfImport).isPresent();
  }

  /// An import asks of an offer's result only what was saved under its own step's id. That never
  /// changes (R5), so once this node knows it, no other need be asked.
  private History readUnlessSavedHere(Edit step) throws InterruptedException {
    try {
      Optional<History> here = node.core().ask(() -> node.reads().savedInMemory(story));
      if (here.isPresent() && here.get().count(step.author()) > step.number()) {
        loan.keep(here.get().sizeBytes());
        return here.get();
      }
    } catch (CoreBusyException _) {
      whyWaiting = "this node is too busy";
    }
    return readSaved();
  }

  private History readSaved() throws InterruptedException {
    while (true) {
      checkDeadline();
      try {
        ReadResult<History> result =
            node.core().await(it -> node.reads().readHistoryFor(caller.user(), story, it));
        if (result instanceof ReadResult.Found<History>(History saved)) {
          loan.keep(saved.sizeBytes());
          return saved;
        } else if (result instanceof ReadResult.NoSuchStory<History>) {
          return new History();
        }
      } catch (CoreBusyException _) {
        whyWaiting = "this node is too busy";
      }
      Thread.sleep(RETRY);
    }
  }

  /// A read may have brought the news of a revocation or an archiving.
  private void checkIsAllowed() {
    caller.checkIsAllowed().run();
  }

  private void checkDeadline() {
    if (System.nanoTime() - deadlineNanos >= 0) {
      throw notSaved(whyWaiting);
    }
  }

  /// A write that has its turn goes on without its caller, since others wait for it.
  private void checkCallerIsThere() {
    if (caller.hasLeft().getAsBoolean()) {
      throw notSaved("the caller hung up");
    }
  }

  private static HttpProblem notSaved(String reason) {
    return HttpProblem.notNow("Not known to be saved: " + reason + ". Send it again.");
  }
}
