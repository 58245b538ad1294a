package org.quillhouse.trials.simulator.actors;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.sync.ledger.LedgerAppend;
import org.quillhouse.sync.ledger.LedgerAppend.Step;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.trials.simulator.oracle.LedgerOracle;
import org.quillhouse.trials.simulator.world.EventQueue;
import org.quillhouse.trials.simulator.world.SeededRandom;
import org.quillhouse.trials.simulator.world.SimProcess;
import org.quillhouse.trials.simulator.world.Violation;

/// Has nodes race to add to a story's [Ledger], and shows a [LedgerOracle] all that they read. A
/// request's thread may stall between any two steps, and dies with its node.
public final class SimLedgerClient {
  private static final int RIVALS = 3;
  private static final int LONGEST_STALL_MILLIS = 1_000;

  private final World world;
  private final Map<String, LedgerOracle> oracles = new LinkedHashMap<>();
  private final List<Appender> underWay = new ArrayList<>();
  private int made;

  SimLedgerClient(World world) {
    this.world = world;
  }

  /// Does nothing while the last race is still crowded.
  public void race(String story, SeededRandom random) {
    underWay.removeIf(it -> it.process.isDead());
    for (int i = underWay.size(); i < RIVALS; i++) {
      start(story, random.pick(world.cluster.servers()), random.fork(), true, () -> {});
    }
  }

  /// Every request gives up where it is.
  public void abandonAll() {
    underWay.clear();
  }

  /// A healthy cluster adds to each ledger, whatever was left half done there.
  public void checkEachTakesMore(SeededRandom random) {
    var stuck = new ArrayList<>(oracles.keySet());
    for (String story : oracles.keySet()) {
      start(story, random.pick(world.cluster.servers()), random, false, () -> stuck.remove(story));
    }
    world.time.runUntil(stuck::isEmpty, 10 * EventQueue.SECOND);
    Violation.unless(stuck.isEmpty(), () -> "the ledgers of " + stuck + " take no more");
  }

  private void start(
      String story, SimServer server, SeededRandom random, boolean mayStall, Runnable onDone) {
    if (server.node().isPresent()) {
      var appender = new Appender(story, server, random, mayStall, onDone);
      underWay.add(appender);
      appender.read();
    }
  }

  private static List<String> valuesIn(Ledger ledger) {
    return ledger.entries().stream().map(Ledger.Entry::value).toList();
  }

  /// One request, which adds one value.
  private final class Appender {
    private final String request = "r" + made++;
    private final String stored;
    private final Node node;
    private final SimProcess process;
    private final SeededRandom random;
    private final boolean mayStall;
    private final Runnable onDone;
    private final LedgerOracle oracle;
    private final LedgerAppend append;

    Appender(
        String story, SimServer server, SeededRandom random, boolean mayStall, Runnable onDone) {
      this.random = random;
      this.mayStall = mayStall;
      this.onDone = onDone;
      stored = Names.attachedTo(story, "ledger");
      node = server.node().orElseThrow();
      process = server.process().orElseThrow();
      oracle = oracles.computeIfAbsent(story, _ -> new LedgerOracle());
      append = new LedgerAppend(this::wantedAfter, random);
    }

    private Optional<String> wantedAfter(Ledger ledger) {
      List<String> values = valuesIn(ledger);
      return LedgerOracle.has(values, request)
          ? Optional.empty()
          : Optional.of(LedgerOracle.valueFor(request, values.size()));
    }

    private void read() {
      int due = oracle.confirmed();
      node.statements()
          .read(
              stored,
              result -> {
                if (result instanceof ReadResult.NotNow) {
                  underWay.remove(this);
                  return;
                }
                var ledger =
                    new Ledger(
                        result instanceof ReadResult.Found(var edits)
                            ? edits.stream().map(Edit.SignOff::statement).toList()
                            : List.of());
                oracle.onRead(valuesIn(ledger), due);
                later(0, () -> step(ledger));
              });
    }

    private void step(Ledger ledger) {
      switch (append.next(ledger, process.nowMillis())) {
        case Step.Pause(int millis) -> later(millis, this::read);
        case Step.Write(String statement) ->
            node.statements().append(stored, statement, this::onWritten);
        case Step.Done() -> {
          underWay.remove(this);
          oracle.onConfirmed(valuesIn(ledger), request);
          world.coverage.count("checked: a ledger takes an entry");
          onDone.run();
        }
      }
    }

    private void onWritten(boolean isSaved) {
      if (isSaved) {
        later(0, this::read);
      } else {
        underWay.remove(this);
      }
    }

    private void later(int millis, Runnable task) {
      int stallMillis = mayStall && random.oneIn(6) ? random.nextInt(LONGEST_STALL_MILLIS) : 0;
      process.schedule(
          (long) millis + stallMillis,
          () -> {
            if (underWay.contains(this)) {
              task.run();
            }
          });
    }
  }
}
