package org.quillhouse.node.access;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.quota.Quota;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The entries of open stories' audits that this node has yet to save. Users share the room as a
/// [Quota]. A file keeps them from an orderly stop to the next start. Any thread may call it.
final class UnsavedAudit {
  private static final Logger LOG = LoggerFactory.getLogger(UnsavedAudit.class);

  private record Stored(Map<String, List<AuditEntry>> stories) {}

  private final Path file;
  private final Quota room;
  private final Map<String, List<AuditEntry>> byStory = new LinkedHashMap<>();

  /// The stories for which the file is still needed.
  private final Set<String> inFile = new HashSet<>();

  private boolean isClosed;

  UnsavedAudit(Path file, int maxEntries) {
    this.file = file;
    room = new Quota(maxEntries);
  }

  /// Says whether there was room. If not, the caller must save the entry itself.
  synchronized boolean tryAdd(String story, AuditEntry entry) {
    boolean hasRoom = !isClosed && room.hasRoom(entry.user(), 1);
    if (hasRoom) {
      add(story, entry);
    }
    return hasRoom;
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

  void onSaved(String story, List<AuditEntry> saved) {
    if (forget(story, Set.copyOf(saved))) {
      try {
        synchronized (file) {
          if (!isClosed()) {
            Files.deleteIfExists(file);
          }
        }
      } catch (IOException e) {
        LOG.warn("Could not delete {}: {}", file, e.toString());
      }
    }
  }

  /// Takes up what the last stop has left.
  void load() {
    try {
      if (Files.exists(file)) {
        Json.read(file, Stored.class).stories().forEach(this::takeUp);
      }
    } catch (SetupException e) {
      LOG.error("The audit has lost the reads from just before the last stop: {}", e.getMessage());
    }
  }

  /// Takes no more entries, and puts those that it has on disk.
  void close() {
    Stored left = stopTaking();
    try {
      synchronized (file) {
        if (!left.stories().isEmpty()) {
          DurableFiles.write(file, Json.MAPPER.writeValueAsString(left));
        }
      }
    } catch (IOException e) {
      LOG.error("Could not keep the audit's latest reads in {}: {}", file, e.toString());
    }
  }

  private synchronized boolean isClosed() {
    return isClosed;
  }

  private synchronized Stored stopTaking() {
    isClosed = true;
    var copy = new LinkedHashMap<>(byStory);
    copy.replaceAll((_, entries) -> List.copyOf(entries));
    return new Stored(copy);
  }

  private synchronized void takeUp(String story, List<AuditEntry> entries) {
    inFile.add(story);
    entries.forEach(it -> add(story, it));
  }

  private void add(String story, AuditEntry entry) {
    room.add(entry.user(), 1);
    byStory.computeIfAbsent(story, _ -> new ArrayList<>(1)).add(entry);
  }

  /// Says whether these were the last of the file's.
  private synchronized boolean forget(String story, Set<AuditEntry> saved) {
    of(story).stream().filter(saved::contains).forEach(it -> room.giveBack(it.user(), 1));
    byStory.computeIfPresent(story, (_, all) -> all.removeAll(saved) && all.isEmpty() ? null : all);
    return inFile.remove(story) && inFile.isEmpty();
  }
}
