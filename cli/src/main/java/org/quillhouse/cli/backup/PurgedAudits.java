package org.quillhouse.cli.backup;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.quillhouse.node.access.AuditRoutes;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.sync.node.Backups;

/// Keeps who changed and shared a story that a restore purges, as `purge` itself does. Those lines
/// of its audit come from its edits, which are not restored. For one thread.
final class PurgedAudits {
  private final Set<String> purged;
  private final Set<String> audits;
  private final Map<String, BackupEntry> keptById = new TreeMap<>();
  private final Map<String, List<byte[]>> addedById = new TreeMap<>();

  PurgedAudits(Set<String> purged) {
    this.purged = purged;
    audits = purged.stream().map(AuditRoutes::keptAs).collect(Collectors.toSet());
  }

  /// Show it each entry before that is erased. Returns whether [#stories] will give it instead.
  boolean takes(BackupEntry entry) {
    if (audits.contains(entry.story()) && StoryOnDisk.isSound(entry)) {
      keptById.put(entry.story(), entry);
      return true;
    } else if (audits.contains(entry.story())) {
      // It is restored as damaged, and a sound one must not take its place.
      audits.remove(entry.story());
    } else if (purged.contains(entry.story()) && StoryOnDisk.isSound(entry)) {
      List<String> lines = AuditRoutes.statementsOf(AuditRoutes.entriesIn(entry.history()));
      addedById.put(
          AuditRoutes.keptAs(entry.story()),
          Backups.batchesOf(lines, new SecureRandom().nextLong()));
    }
    return false;
  }

  /// Call it once [#takes] has had the whole backup.
  List<BackupEntry> stories() {
    var all = new ArrayList<BackupEntry>();
    for (String id : audits) {
      BackupEntry kept = keptById.getOrDefault(id, new BackupEntry(id, List.of()));
      var batches = new ArrayList<>(kept.batches());
      batches.addAll(addedById.getOrDefault(id, List.of()));
      if (!batches.isEmpty()) {
        all.add(new BackupEntry(id, batches, kept.time()));
      }
    }
    return all;
  }
}
