package org.quillhouse.node.access;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.CoreStatementStore;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.Chores;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.OpenRecorder;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.feature.WriteQuota;
import org.quillhouse.sync.node.replica.HeapBudget;

/// Records who has opened and read each story, in an internal story beside it.
///
/// A restricted story's entry is saved before its text is served. An open story's need only be on
/// this node's disk by then. Those are saved within 30 s, and spread evenly over that time, so that
/// a rack's laptops can reconnect at little cost to anybody's keys. A user who has no more room
/// there, or finds the disk slow, waits for the save too, so no entry is dropped. Any thread may
/// call it.
public final class AuditLog implements OpenRecorder {
  /// The same user doing the same again within this time makes no new entry.
  private static final Duration REPEAT_TIME = Duration.ofMinutes(10);

  /// An entry waits for the next round, and then for its turn in that.
  private static final Duration ROUND = Duration.ofSeconds(14);

  /// The part of a round in which it waits for a node that starts. The rest is for making that up.
  private static final Duration MAY_YIELD = Duration.ofSeconds(11);

  private static final int WRITERS = 16;

  /// An entry that this node's disk has not taken by then is saved on the story's homes instead.
  private static final int DISK_PATIENCE_MILLIS = 200;

  private static final int MAX_ENTRIES = 20_000;
  private static final int ENTRY_BYTES = 256;
  private static final int ENTRIES_A_STATEMENT = 200;

  private record Deed(
      String story, String user, String action, String detail, boolean isRestricted) {}

  /// @param isKept whether the entry is saved, or durable on this node
  private record Recorded(Instant at, CompletableFuture<Boolean> isKept) {}

  private final CoreLoop core;
  private final StatementStore statements;
  private final InstantSource clock;
  private final HeapBudget heapBudget;
  private final SequencedMap<Deed, Recorded> recent = new LinkedHashMap<>();
  private final WriteQuota quota;
  private final UnsavedAudit unsaved;
  private long countedBytes;

  /// @param data the node's data folder
  public AuditLog(
      CoreLoop core,
      StatementLog log,
      InstantSource clock,
      HeapBudget heapBudget,
      WriteQuota quota,
      Path data) {
    this.heapBudget = heapBudget;
    this.core = core;
    this.clock = clock;
    this.quota = quota;
    statements = new CoreStatementStore(core, log);
    Executor writer =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("audit-write").daemon().factory());
    unsaved = new UnsavedAudit(new AuditFile(data), writer, MAX_ENTRIES);
  }

  /// @param isAnyNodeStarting is asked on the core's thread. Each save would have such a node load
  ///   a story, so they wait for it.
  public void start(BooleanSupplier isAnyNodeStarting) {
    core.chores()
        .start("saving the audit", Duration.ZERO, () -> saveAllThatWait(isAnyNodeStarting));
  }

  /// There may be no next start, so it tries to save the waiting entries, for up to `patience`.
  public void stop(Duration patience) {
    var stories = new ConcurrentLinkedQueue<>(unsaved.stories());
    ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor();
    for (int i = 0; i < WRITERS; i++) {
      writers.execute(() ->
          Stream.generate(stories::poll).takeWhile(Objects::nonNull).forEach(this::saveWaiting));
    }
    writers.shutdown();
    succeeds(() -> writers.awaitTermination(patience.toMillis(), TimeUnit.MILLISECONDS));
  }

  @Override
  public void record(String user, String story, boolean isRestricted, Consumer<Boolean> mayGoOn) {
    var deed = new Deed(story, user, "open", "", isRestricted);
    CompletableFuture<Boolean> isKept = tryToKeep(deed);
    if (isKept.getNow(false)) {
      mayGoOn.accept(true);
    } else {
      Thread.startVirtualThread(() -> {
        boolean isSaved = isKept.join() || succeeds(() -> save(deed));
        core.execute(() -> mayGoOn.accept(isSaved));
      });
    }
  }

  /// Throws a 503 if the entry can neither wait nor be saved.
  public void recordRead(String user, String story, String what, boolean isRestricted)
      throws InterruptedException, CoreBusyException {
    var deed = new Deed(story, user, "read", what, isRestricted);
    if (!tryToKeep(deed).join()) {
      save(deed);
    }
  }

  List<AuditEntry> saved(String story) throws InterruptedException, CoreBusyException {
    return statements.read(Names.auditOf(story)).stream()
        .flatMap(it -> Stream.of(Json.MAPPER.readValue(it.statement(), AuditEntry[].class)))
        .toList();
  }

  /// Those that this node has yet to save.
  List<AuditEntry> waiting(String story) {
    return unsaved.of(story);
  }

  private boolean save(Deed deed) throws InterruptedException, CoreBusyException {
    Optional<String> refusal =
        deed.isRestricted ? Optional.empty() : core.ask(() -> quota.charge(deed.user, ENTRY_BYTES));
    if (refusal.isPresent()) {
      throw HttpProblem.notNow("Not now, because " + refusal.get() + ".");
    }
    write(deed.story, List.of(entryFor(deed)));
    remember(deed, CompletableFuture.completedFuture(true));
    return true;
  }

  private boolean write(String story, List<AuditEntry> entries)
      throws InterruptedException, CoreBusyException {
    statements.enterAll(
        Names.auditOf(story),
        entries.stream()
            .gather(Gatherers.windowFixed(ENTRIES_A_STATEMENT))
            .map(Json.MAPPER::writeValueAsString)
            .toList());
    return true;
  }

  private boolean isRecent(Recorded last) {
    return Duration.between(last.at, clock.instant()).abs().compareTo(REPEAT_TIME) < 0;
  }

  private synchronized void remember(Deed deed, CompletableFuture<Boolean> isKept) {
    recent.putLast(deed, new Recorded(clock.instant(), isKept));
    if (recent.size() > MAX_ENTRIES) {
      recent.pollFirstEntry();
    }
    recount();
  }

  private synchronized void recount() {
    long bytes = ENTRY_BYTES * (recent.size() + unsaved.count());
    heapBudget.addTransit(bytes - countedBytes);
    countedBytes = bytes;
  }

  /// Gives whether the story may be served with no more ado.
  private synchronized CompletableFuture<Boolean> tryToKeep(Deed deed) {
    Recorded last = recent.get(deed);
    if (last != null && isRecent(last)) {
      return last.isKept;
    }
    Optional<CompletableFuture<Boolean>> isKept =
        (deed.isRestricted
                ? Optional.<CompletableFuture<Boolean>>empty()
                : unsaved.tryAdd(deed.story, entryFor(deed)))
            .map(it ->
                it.copy().completeOnTimeout(false, DISK_PATIENCE_MILLIS, TimeUnit.MILLISECONDS));
    isKept.ifPresent(it -> remember(deed, it));
    return isKept.orElse(CompletableFuture.completedFuture(false));
  }

  private AuditEntry entryFor(Deed deed) {
    return new AuditEntry(
        Instant.ofEpochMilli(clock.millis()), deed.user, deed.action, deed.detail);
  }

  private Chores.Next saveAllThatWait(BooleanSupplier isAnyNodeStarting)
      throws InterruptedException, ExecutionException {
    List<String> due = List.copyOf(unsaved.stories());
    long beganNanos = System.nanoTime();
    var writes = new ArrayList<Future<?>>();
    try (var writers = Executors.newFixedThreadPool(WRITERS, Thread.ofVirtual().factory())) {
      for (String story : due) {
        while (System.nanoTime() - beganNanos < MAY_YIELD.toNanos()
            && succeeds(() -> core.ask(isAnyNodeStarting::getAsBoolean))) {
          Thread.sleep(NodeContext.TICK_MILLIS);
        }
        // What has waited is spread over the rest of the round, as that node's code is still cold.
        Duration gap =
            ROUND.minusNanos(System.nanoTime() - beganNanos).dividedBy(due.size() - writes.size());
        writes.add(writers.submit(() -> saveWaiting(story)));
        Thread.sleep(gap);
      }
    }
    Thread.sleep(ROUND.minusNanos(System.nanoTime() - beganNanos));
    for (Future<?> write : writes) {
      write.get();
    }
    return Chores.Next.AGAIN;
  }

  private void saveWaiting(String story) {
    List<AuditEntry> entries = unsaved.of(story);
    if (succeeds(() -> write(story, entries))) {
      unsaved.onSaved(story, entries);
      recount();
    }
  }

  private static boolean succeeds(ConcurrencyLimit.Work<Boolean> work) {
    try {
      return work.run();
    } catch (HttpProblem | CoreBusyException | InterruptedException _) {
      return false;
    }
  }
}
