package org.quillhouse.node.access;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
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
import org.quillhouse.sync.node.replica.HeapBudget;

/// Records who has opened and read each story, in an internal story beside it.
///
/// A restricted story's entry is saved before its text is served. An open story's waits in memory,
/// and only a few stories' are written each second, so that a rack's laptops can reconnect at no
/// cost to anybody's keys. Any thread may call it.
public final class AuditLog implements OpenRecorder {
  /// The same user doing the same again within this time makes no new entry.
  private static final Duration REPEAT_TIME = Duration.ofMinutes(10);

  private static final Duration WAIT_TIME = Duration.ofSeconds(30);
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
  private final SequencedMap<String, List<AuditEntry>> waiting = new LinkedHashMap<>();
  private int waitingCount;
  private long countedBytes;
  private long dropped;

  public AuditLog(CoreLoop core, StatementLog log, InstantSource clock, HeapBudget heapBudget) {
    this.heapBudget = heapBudget;
    this.core = core;
    this.clock = clock;
    statements = new CoreStatementStore(core, log);
  }

  public void start() {
    Thread.ofVirtual().name("audit").start(this::writeForEver);
  }

  @Override
  public void record(String user, String story, boolean isRestricted, Consumer<Boolean> mayGoOn) {
    var deed = new Deed(story, user, "open", "", isRestricted);
    if (isRestricted && !isRecent(deed)) {
      Thread.startVirtualThread(() -> {
        boolean isSaved = succeeds(() -> save(deed));
        core.execute(() -> mayGoOn.accept(isSaved));
      });
    } else {
      keep(deed);
      mayGoOn.accept(true);
    }
  }

  /// Throws a 503 if the story is restricted, and the entry cannot be saved.
  public void recordRead(String user, String story, String what, boolean isRestricted)
      throws InterruptedException, CoreBusyException {
    var deed = new Deed(story, user, "read", what, isRestricted);
    if (isRestricted && !isRecent(deed)) {
      save(deed);
    } else {
      keep(deed);
    }
  }

  List<AuditEntry> saved(String story) throws InterruptedException, CoreBusyException {
    return statements.read(storedAs(story)).stream()
        .flatMap(it -> Stream.of(Json.MAPPER.readValue(it.statement(), AuditEntry[].class)))
        .toList();
  }

  /// Those that this node has yet to save.
  synchronized List<AuditEntry> waiting(String story) {
    return List.copyOf(waiting.getOrDefault(story, List.of()));
  }

  synchronized long dropped() {
    return dropped;
  }

  private boolean save(Deed deed) throws InterruptedException, CoreBusyException {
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

  private void recount() {
    long bytes = (long) ENTRY_BYTES * (recent.size() + waitingCount);
    heapBudget.addTransit(bytes - countedBytes);
    countedBytes = bytes;
  }

  private synchronized void keep(Deed deed) {
    if (isRecent(deed)) {
      return;
    }
    if (waitingCount >= MAX_ENTRIES) {
      dropped++;
      return;
    }
    remember(deed);
    waiting.computeIfAbsent(deed.story, _ -> new ArrayList<>(1)).add(entryFor(deed));
    waitingCount++;
  }

  private AuditEntry entryFor(Deed deed) {
    return new AuditEntry(
        Instant.ofEpochMilli(clock.millis()), deed.user, deed.action, deed.detail);
  }

  private void writeForEver() {
    try {
      while (true) {
        Thread.sleep(WAIT_TIME);
        for (String story : waitingStories()) {
          List<AuditEntry> entries = waiting(story);
          if (succeeds(() -> write(story, entries))) {
            forget(story, entries.size());
          }
          Thread.sleep(WRITE_GAP);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized List<String> waitingStories() {
    return List.copyOf(waiting.keySet());
  }

  private synchronized void forget(String story, int count) {
    List<AuditEntry> entries = Objects.requireNonNull(waiting.get(story));
    entries.subList(0, count).clear();
    waitingCount -= count;
    recount();
    if (entries.isEmpty()) {
      waiting.remove(story);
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
