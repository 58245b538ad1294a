package org.quillhouse.cli.backup;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.signoff.Erasure;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Names;
import org.quillhouse.text.Checksum;

/// Writes a backup as a stream, which [BackupReader] reads. Inside gzip, whose checksum covers it
/// all, are:
///
/// - a line with the format, and archived stories (none from format 4);
/// - each [BackupEntry] after a byte 1, or after a byte 2 if it may follow an earlier copy. From
///   format 7 it is followed by the CRC-32 of those bytes, and that of its id alone;
/// - a byte 0, and the other archived stories (from format 3), each with the story that its
///   successor replaces and whether that is unfinished (from format 5);
/// - the first cluster's id, which older backups lack;
/// - the rest of the [BackupOrigin], and the [BackupMoment] (from format 4);
/// - the cluster's other orders (from format 6), and the CRC-32 of all from the byte 0 on (from
///   format 7).
///
/// Any thread may add to it.
final class BackupWriter implements AutoCloseable {
  static final String HEADING = "quillhouse backup ";
  static final int BUFFER_BYTES = 64 << 10;
  static final int END = 0;
  static final int STORY = 1;
  private static final int LATER_COPY = 2;

  /// Stories are packed already, and deflating them again would take most of a backup's time.
  private static final class ChecksumOnly extends GZIPOutputStream {
    ChecksumOnly(OutputStream target) throws IOException {
      super(target, BUFFER_BYTES);
      def.setLevel(Deflater.NO_COMPRESSION);
    }

    /// Leaves the target open, and an unfinished stream unfinished.
    @Override
    public void close() {
      def.end();
    }
  }

  private final ChecksumOnly zip;
  private final CRC32 section = new CRC32();
  private final DataOutputStream out;
  private final Map<String, GossipMap.Entry> orders = new TreeMap<>();
  private Optional<Erasure> erasure = Optional.empty();
  private boolean isEmpty = true;
  private long stories;

  BackupWriter(OutputStream target) throws IOException {
    zip = new ChecksumOnly(target);
    out =
        new DataOutputStream(
            new CheckedOutputStream(new BufferedOutputStream(zip, BUFFER_BYTES), section));
    out.writeBytes(HEADING + Formats.BACKUP.newest() + "\n");
    write(List.of());
  }

  static int checksumOfId(String story) {
    var checksum = new CRC32();
    checksum.update(story.getBytes(StandardCharsets.UTF_8));
    return (int) checksum.getValue();
  }

  /// From now on it writes only what purges leave of each story: those among its own orders, and
  /// among `earlier`.
  synchronized void erase(Map<String, GossipMap.Entry> earlier, Checksum checksum) {
    erasure =
        Optional.of(
            new Erasure(new Purges(key -> orders.getOrDefault(key, earlier.get(key))), checksum));
  }

  synchronized void add(BackupEntry entry) throws IOException {
    if (write(STORY, entry)) {
      isEmpty = false;
      stories += Names.isInternal(entry.story()) ? 0 : 1;
    }
  }

  /// Adds a story that it may have already.
  synchronized void addAgain(BackupEntry entry) throws IOException {
    write(LATER_COPY, entry);
  }

  synchronized void addOrders(Map<String, GossipMap.Entry> more) {
    more.forEach((key, entry) -> orders.merge(key, entry, GossipMap::later));
  }

  /// Takes back the purges in these lines of stories, which a later part is to have.
  synchronized void leaveOutPurgesIn(Set<String> origins) {
    Purges.originsIn(orders)
        .forEach((story, origin) -> {
          if (origins.contains(origin)) {
            orders.keySet().removeAll(Purges.order(story, origin).keySet());
          }
        });
  }

  synchronized boolean isEmpty() {
    return isEmpty;
  }

  /// Those of users, without the ledgers and logs that nodes keep as internal stories.
  synchronized long stories() {
    return stories;
  }

  synchronized void finish(List<Succession> archived, BackupOrigin origin, BackupMoment moment)
      throws IOException {
    section.reset();
    out.writeByte(END);
    write(archived);
    out.writeLong(origin.firstClusterId());
    out.writeLong(origin.issuer());
    out.writeUTF(origin.folder().toString());
    out.writeLong(moment.began().toEpochMilli());
    out.writeLong(moment.rebuild());
    out.writeLong(moment.partly().toEpochMilli());
    out.writeInt(orders.size());
    for (Map.Entry<String, GossipMap.Entry> order : orders.entrySet()) {
      out.writeUTF(order.getKey());
      out.writeLong(order.getValue().epochSeconds());
      out.writeUTF(order.getValue().value());
    }
    out.writeInt((int) section.getValue());
    out.flush();
    zip.finish();
  }

  /// Nothing reaches the target after this, even from a thread that is still adding.
  @Override
  public synchronized void close() {
    zip.close();
  }

  /// Returns false if the story is purged.
  private boolean write(int kind, BackupEntry entry) throws IOException {
    if (erasure.filter(it -> it.isGone(entry.story())).isPresent()) {
      return false;
    }
    section.reset();
    out.writeByte(kind);
    erasure.map(it -> it.of(entry)).orElse(entry).write(out, Formats.BACKUP.newest());
    out.writeInt((int) section.getValue());
    out.writeInt(checksumOfId(entry.story()));
    return true;
  }

  private void write(List<Succession> archived) throws IOException {
    out.writeInt(archived.size());
    for (Succession succession : archived) {
      out.writeUTF(succession.story());
      out.writeUTF(succession.successor());
      out.writeUTF(succession.origin());
      out.writeLong(succession.epochSeconds());
      out.writeUTF(succession.replaces());
      out.writeBoolean(succession.unfinished());
    }
  }
}
