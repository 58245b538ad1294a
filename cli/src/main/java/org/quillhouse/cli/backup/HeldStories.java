package org.quillhouse.cli.backup;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.replica.HeldEdits;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// What a [FollowedFolder] has, so that only the difference is asked for. A story that has not
/// changed since the first part takes eight bytes. Any thread may call it.
final class HeldStories {
  /// A smaller story in the first part is sent whole when it next changes.
  private static final int LARGE_BYTES = 16 << 10;

  /// How many of an author's steps are held, and their checksum.
  private record Steps(int count, long sum) {
    static final Steps NONE = new Steps(0, 0);
  }

  private final Checksum checksum;
  private final BackupReader.Summary first;
  private final long[] firstFingerprints;
  private final Map<String, Long> laterFingerprints = new HashMap<>();
  private final Map<String, Map<Author, Steps>> versions = new HashMap<>();
  private final Set<Succession> archived = new HashSet<>();
  private final Set<String> damaged = new TreeSet<>();
  private final Map<String, GossipMap.Entry> orders = new HashMap<>();
  private BackupMoment moment;

  /// Reads the first part.
  HeldStories(BackupParts parts, Checksum checksum) throws IOException {
    this.checksum = checksum;
    LongStream.Builder fingerprints = LongStream.builder();
    first =
        parts.readFirst(
            archived::add,
            entry -> {
              fingerprints.add(entry.fingerprint());
              versions.remove(entry.story());
              damaged.remove(entry.story());
              if (entry.isMarkedDamaged() || entry.batchBytes() >= LARGE_BYTES) {
                noteVersion(entry);
              }
            });
    firstFingerprints = fingerprints.build().sorted().toArray();
    orders.putAll(first.orders());
    moment = first.moment().orElseThrow();
  }

  synchronized void add(BackupParts.Part part) {
    for (BackupEntry entry : part.stories()) {
      laterFingerprints.put(entry.story(), entry.fingerprint());
      noteVersion(entry);
    }
    archived.addAll(part.archived());
    part.orders().forEach((key, entry) -> orders.merge(key, entry, GossipMap::later));
    moment = part.moment();
  }

  /// Those that the first part was written under.
  Map<String, GossipMap.Entry> firstOrders() {
    return first.orders();
  }

  BackupOrigin origin() {
    return first.origin().orElseThrow();
  }

  synchronized BackupMoment moment() {
    return moment;
  }

  synchronized boolean has(Succession archiving) {
    return archived.contains(archiving);
  }

  synchronized Map<String, GossipMap.Entry> orders() {
    return Map.copyOf(orders);
  }

  /// Those of these orders that are later than its own.
  synchronized Map<String, GossipMap.Entry> newsIn(Map<String, GossipMap.Entry> others) {
    var news = new HashMap<>(others);
    news.entrySet()
        .removeIf(it -> {
          GossipMap.Entry own = orders.get(it.getKey());
          return own != null && GossipMap.later(own, it.getValue()).equals(own);
        });
    return news;
  }

  /// Whether it has the very edits that a disk with this digest has.
  synchronized boolean has(String story, long digest) {
    long wanted = BackupEntry.fingerprintOf(story, digest);
    Long later = laterFingerprints.get(story);
    return digest == 0
        || (later != null ? later == wanted : Arrays.binarySearch(firstFingerprints, wanted) >= 0);
  }

  /// None if they are not known. To fit in `maxBytes` it may leave out authors, whose edits then
  /// come again.
  synchronized HeldEdits editsOf(String story, int maxBytes) {
    Map<Author, Steps> held = versions.getOrDefault(story, Map.of());
    var counts = new HashMap<Author, Integer>();
    held.forEach((author, steps) -> counts.put(author, steps.count()));
    Version version = Version.of(counts).within(maxBytes, "");
    return new HeldEdits(
        version,
        version.stream().mapToLong(it -> held.getOrDefault(it.getKey(), Steps.NONE).sum()).sum());
  }

  /// The stories that it has, and could not restore.
  synchronized List<String> damaged() {
    return List.copyOf(damaged);
  }

  /// Whether these later edits decode, and leave no gap after those that are held.
  synchronized boolean isContinuedBy(BackupEntry later) {
    var counts = new HashMap<Author, Integer>();
    versions.getOrDefault(later.story(), Map.of()).forEach((by, it) -> counts.put(by, it.count()));
    try {
      for (Edit edit : later.edits().toList()) {
        if (edit.number() > counts.getOrDefault(edit.author(), 0)) {
          return false;
        }
        counts.merge(edit.author(), edit.end(), Math::max);
      }
      return versions.containsKey(later.story());
    } catch (MalformedException _) {
      return false;
    }
  }

  private void noteVersion(BackupEntry entry) {
    if (!entry.continues()) {
      damaged.remove(entry.story());
    }
    try {
      countSteps(entry);
    } catch (RuntimeException _) {
      versions.remove(entry.story());
      damaged.add(entry.story());
    }
  }

  private void countSteps(BackupEntry entry) {
    Map<Author, Steps> held = entry.continues() ? versions.get(entry.story()) : new HashMap<>();
    if (held == null) {
      return;
    }
    versions.put(entry.story(), held);
    entry
        .edits()
        .forEach(edit -> {
          Steps before = held.getOrDefault(edit.author(), Steps.NONE);
          if (edit.end() > before.count()) {
            Edit fresh = EditLists.from(List.of(edit), before.count()).getFirst();
            held.put(edit.author(), new Steps(edit.end(), before.sum() + checksum.of(fresh)));
          }
        });
  }
}
