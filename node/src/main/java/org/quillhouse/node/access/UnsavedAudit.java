package org.quillhouse.node.access;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.quota.Quota;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The entries of open stories' audits that this node has yet to save. Users share the room as a
/// [Quota]. Each entry goes to the [AuditFile] at once, and those that come during one fsync share
/// the next. Any thread may call it, and none waits for the disk.
final class UnsavedAudit {
  private static final Logger LOG = LoggerFactory.getLogger(UnsavedAudit.class);

  /// The file is written afresh once it has this many more lines than are still needed.
  private static final int MAX_SAVED_LINES = 1_000;

  private final AuditFile file;
  private final Executor writer;
  private final Quota room;
  private final Map<String, List<AuditEntry>> byStory = new LinkedHashMap<>();
  private final List<AuditFile.Line> unwritten = new ArrayList<>();

  /// The write that has yet to begin, if one is due.
  private @Nullable CompletableFuture<Boolean> nextWrite;

  private long linesInFile;

  /// False at a start and after a failure, when the file may end in half a line.
  private boolean mayAppend;

  /// Takes up what the file has.
  ///
  /// @param writer runs one task at a time
  UnsavedAudit(AuditFile file, Executor writer, int maxEntries) {
    this.file = file;
    this.writer = writer;
    room = new Quota(maxEntries);
    file.read().stream().distinct().forEach(it -> add(it.story(), it.entry()));
    linesInFile = count();
  }

  /// Empty if there is no room. Otherwise it gives whether the entry is durable on this node's
  /// disk.
  synchronized Optional<CompletableFuture<Boolean>> tryAdd(String story, AuditEntry entry) {
    if (!room.hasRoom(entry.user(), 1)) {
      return Optional.empty();
    }
    add(story, entry);
    unwritten.add(new AuditFile.Line(story, entry));
    return Optional.of(writeSoon());
  }

  synchronized List<AuditEntry> of(String story) {
    return List.copyOf(byStory.getOrDefault(story, List.of()));
  }

  long count() {
    return room.heldByAll();
  }

  /// Those of the users who have the fewest entries come first, so a crawler delays only its own.
  synchronized List<String> stories() {
    var least = new LinkedHashMap<String, Long>();
    byStory.forEach((story, entries) ->
        entries.forEach(it -> least.merge(story, room.heldBy(it.user()), Math::min)));
    return least.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  synchronized void onSaved(String story, List<AuditEntry> entries) {
    Set<AuditEntry> saved = Set.copyOf(entries);
    of(story).stream().filter(saved::contains).forEach(it -> room.giveBack(it.user(), 1));
    byStory.computeIfPresent(story, (_, all) -> all.removeAll(saved) && all.isEmpty() ? null : all);
    if (linesInFile > count() + (byStory.isEmpty() ? 0 : MAX_SAVED_LINES)) {
      mayAppend = false;
      var _ = writeSoon();
    }
  }

  private void add(String story, AuditEntry entry) {
    room.add(entry.user(), 1);
    byStory.computeIfAbsent(story, _ -> new ArrayList<>(1)).add(entry);
  }

  private CompletableFuture<Boolean> writeSoon() {
    CompletableFuture<Boolean> write = nextWrite;
    if (write == null) {
      var isDurable = new CompletableFuture<Boolean>();
      nextWrite = write = isDurable;
      writer.execute(() -> isDurable.complete(write()));
    }
    return write;
  }

  private boolean write() {
    boolean appends;
    var lines = new ArrayList<AuditFile.Line>();
    synchronized (this) {
      appends = mayAppend;
      if (appends) {
        lines.addAll(unwritten);
      } else {
        byStory.forEach(
            (story, all) -> all.forEach(it -> lines.add(new AuditFile.Line(story, it))));
      }
      linesInFile = lines.size() + (appends ? linesInFile : 0);
      unwritten.clear();
      nextWrite = null;
      mayAppend = true;
    }
    try {
      if (appends) {
        file.append(lines);
      } else {
        file.replace(lines);
      }
      return true;
    } catch (IOException e) {
      LOG.warn("Could not write the audit's latest reads to this disk: {}", e.toString());
      synchronized (this) {
        mayAppend = false;
      }
      return false;
    }
  }
}
