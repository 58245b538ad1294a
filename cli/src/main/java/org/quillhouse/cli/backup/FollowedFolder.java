package org.quillhouse.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.Formats;
import org.quillhouse.text.Checksum;

/// The folder that `backup --follow` keeps. All of it is one file of [BackupParts].
///
/// When the later parts outgrow the first, a thread merges them all into a new file, which then
/// takes the parts that were added meanwhile, and the name. For one thread.
final class FollowedFolder implements AutoCloseable {
  static final String FILE = "stories";
  private static final String DRAFT = "stories.part";
  private static final String KEPT = "until-";

  /// A restore and a merge hold the later parts in memory, at about three times their size.
  private static final long MAX_LATER_BYTES = 128 << 20;

  /// An open file, with what it has up to `end`.
  private record Contents(BackupParts parts, HeldStories held, long firstBytes, long end) {
    static Contents ofFirstPart(BackupParts parts, Checksum checksum) throws IOException {
      return new Contents(
          parts, new HeldStories(parts, checksum), parts.endOfFirst(), parts.endOfFirst());
    }

    Contents withLaterParts() throws IOException {
      return new Contents(
          parts, held, firstBytes, parts.readLater(end, parts.file().size(), held::add));
    }
  }

  private final Path folder;
  private final Checksum checksum;
  private final long leastLaterBytes;
  private final FileChannel lock;
  private @Nullable Contents contents;
  private @Nullable Future<Contents> merged;
  private long mergedUpTo;

  /// The purges whose words no kept copy is known to have.
  private Map<String, GossipMap.Entry> keptCopiesLack = Map.of();

  /// @param leastLaterBytes later parts are not merged until they have this size
  FollowedFolder(Path folder, Checksum checksum, long leastLaterBytes) throws IOException {
    this.folder = folder;
    this.checksum = checksum;
    this.leastLaterBytes = leastLaterBytes;
    if (Files.isRegularFile(folder)) {
      throw new IOException("it is a file, and --follow keeps a folder");
    }
    DurableFiles.createPrivateFolder(folder);
    lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      throw new IOException("another command is keeping it up to date");
    }
    if (Files.exists(folder.resolve(FILE))) {
      contents = Contents.ofFirstPart(open(FILE), checksum).withLaterParts();
    }
  }

  /// Whether [#replace] made this folder.
  static boolean isKeptCopy(Path path) {
    return String.valueOf(path.getFileName()).startsWith(KEPT)
        && Files.exists(path.resolveSibling(FILE));
  }

  /// Empty until the first backup is complete.
  Optional<HeldStories> held() {
    return Optional.ofNullable(contents).map(Contents::held);
  }

  /// Begins anew with a whole backup. Any earlier file stays, in a folder that can be restored too.
  void replace(BackupParts.Content whole) throws IOException, InterruptedException {
    finishMerge();
    Contents draft = draft(erasing(whole));
    if (contents != null) {
      Path kept = folder.resolve(KEPT + contents.held().moment().began().getEpochSecond());
      DurableFiles.createFolder(kept);
      Files.deleteIfExists(kept.resolve(FILE));
      Files.createLink(kept.resolve(FILE), folder.resolve(FILE));
      // The link is about to be the file's only name.
      DurableFiles.syncFolder(kept);
      keptCopiesLack = Map.of();
    }
    adopt(draft);
  }

  /// Returns once the changes are durable. If it fails, the folder is as it was.
  void append(BackupParts.Content changes) throws IOException, InterruptedException {
    Contents before = inNewestFormat(Objects.requireNonNull(contents));
    long end = before.parts().write(before.end(), erasing(changes));
    contents = before.withLaterParts();
    if (contents.end() != end) {
      throw new IOException("what was written cannot be read back");
    }
    if (merged == null
        && end - before.firstBytes()
            > Math.clamp(before.firstBytes(), leastLaterBytes, MAX_LATER_BYTES)) {
      BackupParts.Content all = erasing(writer -> merge(before.parts().file(), end, writer));
      var task = new FutureTask<>(() -> draft(all));
      Thread.ofPlatform().name("merge").daemon().start(task);
      merged = task;
      mergedUpTo = end;
    } else if (merged != null && merged.isDone()) {
      finishMerge();
    }
  }

  /// Rewrites each file here that may have words of a story which the folder knows to be purged. A
  /// file whose first part has the order was written under it, and has none.
  void carryOutPurges() throws IOException, InterruptedException {
    Map<String, GossipMap.Entry> purges = Purges.among(held().orElseThrow().orders());
    if (!held().orElseThrow().firstOrders().keySet().containsAll(purges.keySet())) {
      finishMerge();
      rewrite(Objects.requireNonNull(contents));
    }
    if (!purges.equals(keptCopiesLack)) {
      try (Stream<Path> files = Files.list(folder)) {
        for (Path kept :
            files.filter(it -> isKeptCopy(it) && Files.exists(it.resolve(FILE))).toList()) {
          purgeKeptCopy(kept, purges);
        }
      }
      keptCopiesLack = purges;
    }
  }

  private void purgeKeptCopy(Path kept, Map<String, GossipMap.Entry> purges)
      throws IOException, InterruptedException {
    try (var old = FileChannel.open(kept.resolve(FILE))) {
      var parts = new BackupParts(old);
      if (parts.readFirst(_ -> {}, _ -> {}).orders().keySet().containsAll(purges.keySet())) {
        return;
      }
      long end = parts.readLater(parts.endOfFirst(), old.size(), _ -> {});
      try (var draft = FileChannel.open(kept.resolve(DRAFT), CREATE, READ, WRITE)) {
        new BackupParts(draft)
            .write(
                0,
                erasing(writer -> {
                  writer.addOrders(purges);
                  merge(old, end, writer);
                }));
      }
    }
    DurableFiles.move(kept.resolve(DRAFT), kept.resolve(FILE));
  }

  /// A node that has yet to hear of a purge still sends the words.
  private BackupParts.Content erasing(BackupParts.Content content) {
    Map<String, GossipMap.Entry> known = held().map(HeldStories::orders).orElse(Map.of());
    return writer -> {
      writer.erase(known, checksum);
      content.writeTo(writer);
    };
  }

  /// Waits for any merge that is under way, and puts its file in place.
  void finishMerge() throws IOException, InterruptedException {
    if (merged == null) {
      return;
    }
    try {
      Contents draft = merged.get();
      Contents old = Objects.requireNonNull(contents);
      FileChannel file = draft.parts().file();
      new FileRange(old.parts().file(), mergedUpTo, old.end())
          .transferTo(Channels.newOutputStream(file.position(draft.end())));
      file.force(false);
      adopt(draft.withLaterParts());
    } catch (ExecutionException e) {
      throw new IOException("cannot merge its parts: " + e.getCause(), e);
    } finally {
      merged = null;
    }
  }

  @Override
  public void close() throws IOException {
    if (contents != null) {
      contents.parts().file().close();
    }
    lock.close();
  }

  /// An older release goes by the first part's format, and would cut newer parts off as damage.
  private Contents inNewestFormat(Contents found) throws IOException, InterruptedException {
    return found.parts().formatOfFirst() == Formats.BACKUP.newest() ? found : rewrite(found);
  }

  private Contents rewrite(Contents found) throws IOException, InterruptedException {
    Contents draft = draft(erasing(writer -> merge(found.parts().file(), found.end(), writer)));
    adopt(draft);
    return draft;
  }

  private static void merge(FileChannel file, long bytes, BackupWriter writer) throws IOException {
    var archived = new LinkedHashSet<Succession>();
    var parts = new MergedParts(file, bytes);
    if (parts.end() != bytes) {
      // The parts that follow would vouch for what is missing. A new start copies that again.
      throw new IOException("it is damaged after byte " + parts.end());
    }
    BackupReader.Summary all =
        parts.read(
            archived::add,
            entry -> {
              try {
                writer.add(entry);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    writer.addOrders(all.orders());
    writer.finish(List.copyOf(archived), all.origin().orElseThrow(), all.moment().orElseThrow());
  }

  /// Reading it back checks it, before it can replace anything.
  private Contents draft(BackupParts.Content whole) throws IOException, InterruptedException {
    BackupParts parts = open(DRAFT);
    try {
      parts.write(0, whole);
      return Contents.ofFirstPart(parts, checksum);
    } catch (IOException | InterruptedException | RuntimeException e) {
      parts.file().close();
      Files.deleteIfExists(folder.resolve(DRAFT));
      throw e;
    }
  }

  private void adopt(Contents draft) throws IOException {
    DurableFiles.move(folder.resolve(DRAFT), folder.resolve(FILE));
    if (contents != null) {
      contents.parts().file().close();
    }
    contents = draft;
  }

  private BackupParts open(String name) throws IOException {
    return new BackupParts(FileChannel.open(folder.resolve(name), CREATE, READ, WRITE));
  }
}
