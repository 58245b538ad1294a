package org.quillhouse.node.ledger;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.sync.ledger.LedgerAppend;
import org.quillhouse.sync.ledger.LedgerAppend.Step;
import org.quillhouse.text.edit.Edit;

/// Does the reads, writes and waits that a [LedgerAppend] asks for, on the calling thread. Requests
/// on one node take turns at a ledger, so that they do not outbid each other. For any thread but
/// the core's.
public final class Ledgers {
  private static final int TURN_WAIT_MILLIS = 3_000;
  private static final int APPEND_MILLIS = 5_000;

  private static final class Turns {
    final ReentrantLock lock = new ReentrantLock(true);
    int requests;
  }

  private final StatementStore store;
  private final RandomGenerator random = new SecureRandom();
  private final Map<String, Turns> turnsByStory = new HashMap<>();

  public Ledgers(StatementStore store) {
    this.store = store;
  }

  /// The ledger in an internal story, with every entry that anybody had seen before this call.
  public Ledger read(String story) throws InterruptedException, CoreBusyException {
    return run(story, _ -> Optional.empty());
  }

  /// Adds what `wanted` makes of the ledger, again and again, and returns the ledger of which it
  /// makes nothing. If this throws, the last value may still be added by the next caller.
  public Ledger append(String story, Function<Ledger, Optional<String>> wanted)
      throws InterruptedException, CoreBusyException {
    return inTurn(story, () -> run(story, wanted));
  }

  /// Adds `entry` only if it can directly follow `last`, and says whether the ledger has it. If
  /// this throws, it may still be added by the next caller.
  public boolean appendAfter(String story, Optional<String> last, String entry)
      throws InterruptedException, CoreBusyException {
    Ledger ledger = append(story, it -> Optional.of(entry).filter(_ -> it.last().equals(last)));
    return ledger.entries().reversed().stream().anyMatch(it -> entry.contentEquals(it.view()));
  }

  /// Adds the entry that an earlier caller has left undecided, if there is one.
  public Ledger finish(String story) throws InterruptedException, CoreBusyException {
    return append(story, Ledger::undecided);
  }

  /// Runs `work`, which may append, while no other request on this node appends to the story.
  public <T> T inTurn(String story, ConcurrencyLimit.Work<T> work)
      throws InterruptedException, CoreBusyException {
    Turns turns = join(story);
    try {
      if (!turns.lock.tryLock(TURN_WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
        throw busy();
      }
      try {
        return work.run();
      } finally {
        turns.lock.unlock();
      }
    } finally {
      leave(story, turns);
    }
  }

  private Ledger run(String story, Function<Ledger, Optional<String>> wanted)
      throws InterruptedException, CoreBusyException {
    var append = new LedgerAppend(wanted, random);
    long deadlineMillis = nowMillis() + APPEND_MILLIS;
    while (true) {
      var ledger = new Ledger(store.read(story).stream().map(Edit.SignOff::statement).toList());
      Step step = append.next(ledger, nowMillis());
      if (!(step instanceof Step.Done) && nowMillis() > deadlineMillis) {
        throw busy();
      }
      switch (step) {
        case Step.Write(String statement) -> store.enter(story, statement);
        case Step.Pause(int millis) -> Thread.sleep(millis);
        case Step.Done() -> {
          return ledger;
        }
      }
    }
  }

  private synchronized Turns join(String story) {
    Turns turns = turnsByStory.computeIfAbsent(story, _ -> new Turns());
    turns.requests++;
    return turns;
  }

  private synchronized void leave(String story, Turns turns) {
    if (--turns.requests == 0) {
      turnsByStory.remove(story);
    }
  }

  private static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private static HttpProblem busy() {
    return HttpProblem.notNow("This story is busy. Send the same request again.");
  }
}
