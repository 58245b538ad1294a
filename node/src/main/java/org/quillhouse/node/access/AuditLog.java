package org.quillhouse.node.access;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.CoreStatementStore;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.env.OpenRecorder;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.feature.WriteQuota;
import org.quillhouse.sync.node.replica.HeapBudget;

/// Records who has opened and read each story, in an internal story beside it.
///
/// A restricted story's entry is saved before its text is served. An open story's waits in memory,
/// and only a few stories' are written each second, so that a rack's laptops can reconnect at no
/// cost to anybody's keys. A user who has no more room there waits for the save too, so no entry is
/// dropped. Any thread may call it.
public final class AuditLog implements OpenRecorder {
  /// The same user doing the same again within this time makes no new entry.
  private static final Duration REPEAT_TIME = Duration.ofMinutes(10);

  private static final int STORIES_A_ROUND = 150;
  private static final int LAST_WRITERS = 16;
  private static final Duration WRITE_GAP = Duration.ofMillis(200);
  private static final int MAX_ENTRIES = 20_000;
  private static final int ENTRY_BYTES = 256;
  private static final int ENTRIES_A_STATEMENT = 200;

  private record Deed(
      String story, String user, String action, String detail, boolean isRestricted) {}

  private final CoreLoop core;
  private final StatementStore statements;
  private final InstantSource clock;
  private final HeapBudget heapBudget;
  private final SequencedMap<Deed, Instant> recent = new LinkedHashMap<>();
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
    unsaved = new UnsavedAudit(data.resolve("audit.json"), MAX_ENTRIES);
    unsaved.load();
  }

  public void start() {
    Thread.ofVirtual().name("audit").start(this::writeForEver);
  }

  /// Keeps the waiting entries for the next start. There may be none, so it also tries to save
  /// them, for up to `patience`.
  public void stop(Duration patience) {
    unsaved.close();
    var stories = new ConcurrentLinkedQueue<>(unsaved.stories());
    ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor();
    for (int i = 0; i < LAST_WRITERS; i++) {
      writers.execute(() ->
          Stream.generate(stories::poll).takeWhile(Objects::nonNull).forEach(this::saveWaiting));
    }
    writers.shutdown();
    succeeds(() -> writers.awaitTermination(patience.toMillis(), TimeUnit.MILLISECONDS));
  }

  @Override
  public void record(String user, String story, boolean isRestricted, Consumer<Boolean> mayGoOn) {
    var deed = new Deed(story, user, "open", "", isRestricted);
    if (tryToKeep(deed)) {
      mayGoOn.accept(true);
    } else {
      Thread.startVirtualThread(() -> {
        boolean isSaved = succeeds(() -> save(deed));
        core.execute(() -> mayGoOn.accept(isSaved));
      });
    }
  }

  /// Throws a 503 if the entry can neither wait nor be saved.
  public void recordRead(String user, String story, String what, boolean isRestricted)
      throws InterruptedException, CoreBusyException {
    var deed = new Deed(story, user, "read", what, isRestricted);
    if (!tryToKeep(deed)) {
      save(deed);
    }
  }

  List<AuditEntry> saved(String story) throws InterruptedException, CoreBusyException {
    return statements.read(storedAs(story)).stream()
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
    remember(deed);
    return true;
  }

  private boolean write(String story, List<AuditEntry> entries)
      throws InterruptedException, CoreBusyException {
    statements.enterAll(
        storedAs(story),
        entries.stream()
            .gather(Gatherers.windowFixed(ENTRIES_A_STATEMENT))
            .map(Json.MAPPER::writeValueAsString)
            .toList());
    return true;
  }

  private synchronized boolean isRecent(Deed deed) {
    Instant last = recent.get(deed);
    return last != null && Duration.between(last, clock.instant()).abs().compareTo(REPEAT_TIME) < 0;
  }

  private synchronized void remember(Deed deed) {
    recent.putLast(deed, clock.instant());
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

  /// Says whether the story may be served with no more ado.
  private synchronized boolean tryToKeep(Deed deed) {
    if (isRecent(deed)) {
      return true;
    } else if (deed.isRestricted || !unsaved.tryAdd(deed.story, entryFor(deed))) {
      return false;
    }
    remember(deed);
    return true;
  }

  private AuditEntry entryFor(Deed deed) {
    return new AuditEntry(
        Instant.ofEpochMilli(clock.millis()), deed.user, deed.action, deed.detail);
  }

  private void writeForEver() {
    try {
      List<String> due = List.of();
      while (true) {
        for (String story : due) {
          saveWaiting(story);
          Thread.sleep(WRITE_GAP);
        }
        Thread.sleep(WRITE_GAP.multipliedBy(STORIES_A_ROUND - due.size()));
        due = unsaved.stories().stream().limit(STORIES_A_ROUND).toList();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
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

  private static String storedAs(String story) {
    return Names.attachedTo(story, "audit");
  }
}
