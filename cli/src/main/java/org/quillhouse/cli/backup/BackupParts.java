package org.quillhouse.cli.backup;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.net.peer.GossipMap;

/// A file of several backups, each after its length in eight bytes. The first is whole, and each
/// later one has what changed since the one before.
///
/// The file only grows, and the first later part that is unfinished or unreadable ends it. So a
/// crash or a copy at any instant leaves a backup of some earlier moment. A part is durable before
/// the next is begun, so whatever is wrong with any but the last is damage.
record BackupParts(FileChannel file) {
  /// How each part begins: gzip's magic number, and its method.
  private static final int GZIP_START = 0x1f8b08;

  interface Content {
    /// Adds the stories, and finishes the writer.
    void writeTo(BackupWriter writer) throws IOException, InterruptedException;
  }

  /// A later part, in which at most some stories are damaged.
  record Part(
      List<BackupEntry> stories,
      List<Succession> archived,
      BackupMoment moment,
      Map<String, GossipMap.Entry> orders,
      long end) {}

  /// Cuts the file at `at`, and returns its length once the new part is durable.
  long write(long at, Content content) throws IOException, InterruptedException {
    file.truncate(at).position(at + Long.BYTES);
    var out = new DataOutputStream(Channels.newOutputStream(file));
    try (var writer = new BackupWriter(out)) {
      content.writeTo(writer);
    }
    long end = file.position();
    file.position(at);
    out.writeLong(end - at - Long.BYTES);
    file.force(false);
    return end;
  }

  long endOfFirst() throws IOException {
    return endOf(0, file.size())
        .orElseThrow(() -> new IOException("it ends too soon, so it is not a complete backup"));
  }

  BackupReader.Summary readFirst(Consumer<Succession> archived, Consumer<BackupEntry> each)
      throws IOException {
    return BackupReader.read(new FileRange(file, Long.BYTES, endOfFirst()), archived, each);
  }

  /// Hands over the sound parts in a range, and returns where the last of them ends.
  long readLater(long from, long to, Consumer<Part> each) throws IOException {
    long at = from;
    for (Optional<Part> part = partAt(at, to); part.isPresent(); part = partAt(at, to)) {
      each.accept(part.get());
      at = part.get().end();
    }
    return at;
  }

  /// Whether a sound part lies anywhere after the unreadable one at `from`, whose length may be
  /// wrong too.
  boolean hasPartAfter(long from, long to) throws IOException {
    long first = from + 2 * Long.BYTES;
    var in = new BufferedInputStream(new FileRange(file, Math.min(first, to), to));
    int lastThree = 0;
    for (long at = first; at < to; at++) {
      lastThree = (lastThree << 8 | in.read()) & 0xffffff;
      if (lastThree == GZIP_START && partAt(at - 2 - Long.BYTES, to).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private Optional<Part> partAt(long at, long limit) throws IOException {
    Long end = endOf(at, limit).orElse(null);
    if (end == null) {
      return Optional.empty();
    }
    boolean isLast = end == file.size();
    var stories = new ArrayList<BackupEntry>();
    var archived = new ArrayList<Succession>();
    var changed = new ArrayList<String>();
    try {
      BackupReader.Summary part =
          BackupReader.read(
              new FileRange(file, at + Long.BYTES, end), archived::add, stories::add, changed::add);
      return part.moment()
          .filter(_ -> changed.isEmpty() || !isLast)
          .map(moment -> new Part(stories, archived, moment, part.orders(), end));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  int formatOfFirst() throws IOException {
    return BackupReader.formatOf(new FileRange(file, Long.BYTES, endOfFirst()));
  }

  private Optional<Long> endOf(long at, long limit) throws IOException {
    long room = limit - at - Long.BYTES;
    if (room <= 0) {
      return Optional.empty();
    }
    long bytes = new DataInputStream(new FileRange(file, at, limit)).readLong();
    return 0 < bytes && bytes <= room ? Optional.of(at + Long.BYTES + bytes) : Optional.empty();
  }
}
