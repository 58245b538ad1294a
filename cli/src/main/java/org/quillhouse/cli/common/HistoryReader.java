package org.quillhouse.cli.common;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.archive.ArchiveRoutes;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// Brings a story's whole history into this process, which may have more memory than a node.
public record HistoryReader(AdminClient admin) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String IS_DAMAGED =
      " is damaged. If `status` goes on saying so, see `cluster recover`";
  private static final int TRIES = 3;
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

  /// All that was saved before the call. It is empty if there is no such story.
  public History read(String story) {
    Optional<History> history = tryToRead(story);
    // A large story takes many requests, and a node that is busy for a moment fails one.
    for (int tries = 1; history.isEmpty() && tries < TRIES; tries++) {
      LockSupport.parkNanos(BETWEEN_TRIES.toNanos());
      history = tryToRead(story);
    }
    return history.orElseThrow(() ->
        new SetupException(
            "two homes of %s do not answer for it; run it again. %s"
                .formatted(story, admin.lastTrouble())
                .strip()));
  }

  private Optional<History> tryToRead(String story) {
    for (String home : homesInSync(story)) {
      Optional<byte[]> saved = fetch(savedRead(home, story));
      if (saved.isPresent()) {
        return Optional.of(historyOf(entryIn(afterFormat(home, saved.get()))));
      }
    }
    return fromSoundDisks(story, HistoryReader::onAnyTwo);
  }

  /// For a story that no node can load: all that is saved, and nothing else. It is empty if the
  /// disks that answer do not show what that is.
  public Optional<History> savedOnDisks(String story) {
    return fromSoundDisks(story, HistoryReader::savedOn);
  }

  /// Passes over a disk that its node calls damaged, and throws if the others are then not enough.
  private Optional<History> fromSoundDisks(
      String story,
      BiFunction<List<String>, Function<String, Optional<History>>, Optional<History>> combine) {
    var damaged = new AtomicBoolean();
    Optional<History> history =
        combine.apply(
            homesInSync(story),
            home -> {
              Optional<BackupEntry> disk = diskOf(home, story);
              if (disk.filter(BackupEntry::isMarkedDamaged).isPresent()) {
                damaged.set(true);
                return Optional.empty();
              }
              return disk.map(HistoryReader::historyOf);
            });
    if (history.isEmpty() && damaged.get()) {
      throw new SetupException(story + IS_DAMAGED);
    }
    return history;
  }

  /// What any one home has of a story, unchecked.
  public Optional<BackupEntry> onAnyDisk(String story) {
    return homesInSync(story).stream().flatMap(home -> diskOf(home, story).stream()).findFirst();
  }

  /// Two disks that are the same are enough. Otherwise a step that one has may be unsaved, or saved
  /// with the third.
  static Optional<History> savedOn(List<String> homes, Function<String, Optional<History>> read) {
    var disks = new ArrayList<History>();
    for (String home : homes) {
      History disk = read.apply(home).orElse(null);
      if (disk == null) {
        continue;
      }
      if (disks.stream().anyMatch(it -> it.version().equals(disk.version()) && agree(it, disk))) {
        return Optional.of(disk);
      }
      disks.add(disk);
    }
    if (disks.size() != 3
        || !IntStream.range(0, 3).allMatch(i -> agree(disks.get(i), disks.get((i + 1) % 3)))) {
      return Optional.empty();
    }
    var saved = new History();
    for (History disk : disks) {
      for (Edit edit : disk.lacking(saved.version(), Integer.MAX_VALUE)) {
        int onTwo = disks.stream().mapToInt(it -> it.count(edit.author())).sorted().toArray()[1];
        if (edit.number() < onTwo) {
          saved.apply(edit.end() <= onTwo ? edit : edit.slice(edit.number(), onTwo));
        }
      }
    }
    return Optional.of(saved);
  }

  /// Any two homes together have every saved edit, and perhaps others. It is empty if fewer answer,
  /// or if they differ on an edit, since only a node can tell which was saved.
  private static Optional<History> onAnyTwo(
      List<String> homes, Function<String, Optional<History>> read) {
    List<History> disks =
        homes.stream().flatMap(home -> read.apply(home).stream()).limit(2).toList();
    if (disks.size() < 2 || !agree(disks.getFirst(), disks.getLast())) {
      return Optional.empty();
    }
    History both = disks.getFirst();
    disks.getLast().lacking(both.version(), Integer.MAX_VALUE).forEach(both::apply);
    return Optional.of(both);
  }

  /// Whether the steps that both have are the same.
  private static boolean agree(History one, History other) {
    var checksum = new Checksum(new SecureRandom().nextLong());
    return one.version().counts().keySet().stream()
        .allMatch(author -> {
          int count = Math.min(one.count(author), other.count(author));
          return one.editsOf(author, 0, count).stream().mapToLong(checksum::of).sum()
              == other.editsOf(author, 0, count).stream().mapToLong(checksum::of).sum();
        });
  }

  /// It is empty if the home is not in sync after the read. A node refuses while it knows that it
  /// is not, but may not have heard of the latest placement.
  private Optional<BackupEntry> diskOf(String home, String story) {
    var batches = new ArrayList<byte[]>();
    var checksum = new CRC32C();
    while (true) {
      String query = "?from=" + batches.size() + "&checksum=" + checksum.getValue();
      Optional<BackupEntry> page =
          fetch(admin.request(home + "/api/stories/" + story + "/edits" + query))
              .map(HistoryReader::entryIn);
      if (page.isEmpty()) {
        return page;
      }
      page.get().batches().forEach(checksum::update);
      batches.addAll(page.get().batches());
      if (page.get().batches().stream().mapToLong(it -> it.length).sum()
          < ArchiveRoutes.PAGE_BYTES) {
        return page.filter(_ -> homesInSync(story).contains(home))
            .map(_ -> new BackupEntry(story, batches));
      }
    }
  }

  /// The URLs of the homes that have caught up under the latest placement.
  private List<String> homesInSync(String story) {
    record Home(String url, NodeStatus.Shard shard) {}
    var asked =
        admin.members().stream()
            .map(node ->
                admin
                    .view(node.url())
                    .thenApply(view ->
                        view.map(NodeStatus::shards)
                            .filter(all -> !all.isEmpty())
                            .map(all ->
                                new Home(node.url(), all.get(new Shards(all.size()).of(story))))))
            .toList();
    List<Home> all = asked.stream().flatMap(answer -> answer.join().stream()).toList();
    int latest = all.stream().mapToInt(it -> it.shard().number()).max().orElse(0);
    return all.stream()
        .filter(it -> it.shard().number() == latest && it.shard().vouches())
        .map(Home::url)
        .toList();
  }

  private HttpRequest.Builder savedRead(String url, String story) {
    String wanted = Json.MAPPER.writeValueAsString(List.of(new BackupRoutes.Wanted(story, null)));
    return admin.request(url + BackupRoutes.STORIES).POST(BodyPublishers.ofString(wanted));
  }

  private Optional<byte[]> fetch(HttpRequest.Builder request) {
    return admin.bytes(request.timeout(TIMEOUT).build()).join();
  }

  /// A saved read's answer begins with the number of its format.
  private static byte[] afterFormat(String url, byte[] answer) {
    int format = ByteBuffer.wrap(answer).getInt();
    if (format != BackupEntry.UNDATED) {
      throw new SetupException(
          "%s sends stories in backup format %d: use the nodes' release".formatted(url, format));
    }
    return Arrays.copyOfRange(answer, Integer.BYTES, answer.length);
  }

  private static BackupEntry entryIn(byte[] bytes) {
    try {
      return BackupEntry.read(
          new DataInputStream(new ByteArrayInputStream(bytes)), BackupEntry.UNDATED);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static History historyOf(BackupEntry entry) {
    try {
      return entry.history();
    } catch (MalformedException e) {
      throw new SetupException(entry.story() + IS_DAMAGED, e);
    }
  }
}
