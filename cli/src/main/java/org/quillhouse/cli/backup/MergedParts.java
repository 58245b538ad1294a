package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.Names;

/// Reads [BackupParts] as one whole backup. It holds the later parts in memory, and streams the
/// first.
final class MergedParts {
  private final BackupParts parts;
  private final long end;

  /// Each story's last whole copy, if the later parts have one, and the edits that followed.
  private final Map<String, List<BackupEntry>> later = new HashMap<>();

  /// How often the first part has each of those stories. One that was archived while it was being
  /// copied is there twice, and the later edits continue only its last copy.
  private final Map<String, Integer> copiesInFirst = new HashMap<>();

  private final List<Succession> laterArchived = new ArrayList<>();
  private final Map<String, GossipMap.Entry> orders = new HashMap<>();
  private Optional<BackupMoment> laterMoment = Optional.empty();

  /// @param bytes how much of the file to use
  MergedParts(FileChannel file, long bytes) throws IOException {
    parts = new BackupParts(file);
    end = parts.readLater(parts.endOfFirst(), bytes, this::add);
    BackupReader.Summary first =
        parts.readFirst(
            _ -> {},
            entry -> {
              if (later.containsKey(entry.story())) {
                copiesInFirst.merge(entry.story(), 1, Integer::sum);
              }
            });
    addOrders(first.orders());
  }

  /// Where the last sound part ends.
  long end() {
    return end;
  }

  BackupReader.Summary read(Consumer<Succession> archived, Consumer<BackupEntry> each)
      throws IOException {
    var added = new TreeSet<>(later.keySet());
    var copiesLeft = new HashMap<>(copiesInFirst);
    BackupReader.Summary first =
        parts.readFirst(
            archived,
            entry -> {
              added.remove(entry.story());
              Integer left = copiesLeft.computeIfPresent(entry.story(), (_, count) -> count - 1);
              if (left == null || left == 0) {
                each.accept(withLaterEdits(entry));
              }
            });
    added.forEach(story -> each.accept(withLaterEdits(new BackupEntry(story, List.of()))));
    laterArchived.forEach(archived);
    return new BackupReader.Summary(
        first.stories() + added.stream().filter(it -> !Names.isInternal(it)).count(),
        first.firstClusterId(),
        first.origin(),
        laterMoment.or(first::moment),
        Map.copyOf(orders),
        first.hasOrders());
  }

  private void add(BackupParts.Part part) {
    for (BackupEntry entry : part.stories()) {
      List<BackupEntry> pieces = later.computeIfAbsent(entry.story(), _ -> new ArrayList<>(1));
      if (!entry.continues()) {
        pieces.clear();
      }
      pieces.add(entry);
    }
    laterArchived.addAll(part.archived());
    addOrders(part.orders());
    laterMoment = Optional.of(part.moment());
  }

  private void addOrders(Map<String, GossipMap.Entry> more) {
    more.forEach((key, entry) -> orders.merge(key, entry, GossipMap::later));
  }

  private BackupEntry withLaterEdits(BackupEntry first) {
    List<BackupEntry> pieces = later.getOrDefault(first.story(), List.of(first));
    BackupEntry last = pieces.getLast();
    if (!last.continues()) {
      return last;
    }
    var all =
        new BackupEntry(
            first.story(),
            Stream.concat(
                    Stream.of(first).filter(_ -> pieces.getFirst().continues()), pieces.stream())
                .flatMap(it -> it.batches().stream())
                .toList(),
            last.time());
    try {
      return new BackupEntry(
          first.story(),
          BackupEntry.batchesOf(all.history()),
          last.time(),
          last.fingerprint(),
          /* continues= */ false);
    } catch (RuntimeException _) {
      // A restore names it, and the follower copies it anew.
      return all.markedDamaged();
    }
  }
}
