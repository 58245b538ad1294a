package org.quillhouse.cli.backup;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.GZIPInputStream;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Names;

/// Reads what a [BackupWriter] of this or an earlier release has written.
final class BackupReader {
  /// Older formats lack the optional parts.
  ///
  /// @param stories as [BackupWriter#stories] counts them
  record Summary(
      long stories,
      OptionalLong firstClusterId,
      Optional<BackupOrigin> origin,
      Optional<BackupMoment> moment,
      Map<String, GossipMap.Entry> orders,
      boolean hasOrders) {}

  private static final int MAX_HEADING_BYTES = 32;

  /// The first format with an origin and a moment.
  private static final int NAMES_ORIGIN = 4;

  /// The first format that says which successors are unfinished.
  private static final int NAMES_UNFINISHED = 5;

  /// The first format with the cluster's other orders.
  private static final int HAS_ORDERS = 6;

  /// The first format in which each story has a checksum of its own.
  private static final int CHECKS_STORIES = 7;

  private BackupReader() {}

  /// Hands over each story, and closes the stream. A story whose bytes have changed is handed over
  /// empty, and marked as damaged. Other damage throws, and may show only at the end.
  static Summary read(InputStream source, Consumer<Succession> archived, Consumer<BackupEntry> each)
      throws IOException {
    return read(source, archived, each, _ -> {});
  }

  /// @param changed is told of each story whose bytes have changed
  static Summary read(
      InputStream source,
      Consumer<Succession> archived,
      Consumer<BackupEntry> each,
      Consumer<String> changed)
      throws IOException {
    var section = new CRC32();
    try (source;
        var in =
            new DataInputStream(
                new CheckedInputStream(
                    new BufferedInputStream(
                        new GZIPInputStream(source, BackupWriter.BUFFER_BYTES),
                        BackupWriter.BUFFER_BYTES),
                    section))) {
      int format = formatIn(in);
      readArchived(in, format, archived);
      long stories = 0;
      boolean isIntact = true;
      section.reset();
      for (int kind; (kind = in.readByte()) != BackupWriter.END; section.reset()) {
        BackupEntry entry = BackupEntry.read(in, format);
        if (format >= CHECKS_STORIES && !isIntact(entry, in, section)) {
          isIntact = false;
          changed.accept(entry.story());
          entry = new BackupEntry(entry.story(), List.of()).markedDamaged();
        }
        stories += kind == BackupWriter.STORY && !Names.isInternal(entry.story()) ? 1 : 0;
        each.accept(entry);
      }
      if (format > BackupEntry.UNDATED) {
        readArchived(in, format, archived);
      }
      Summary summary =
          format >= NAMES_ORIGIN ? readEnd(in, format, stories) : readOlderEnd(in, stories);
      if (format >= CHECKS_STORIES && !matches(section, in)) {
        throw new IOException("its list of archivings and other orders is damaged");
      }
      // Reading on checks gzip's own checksum, which a damaged story has spoiled.
      if (isIntact && in.read() >= 0) {
        throw new IOException("it goes on after its end");
      }
      return summary;
    } catch (EOFException e) {
      throw new IOException("it ends too soon, so it is not a complete backup", e);
    }
  }

  /// Throws unless the damage is known to be this story's alone.
  private static boolean isIntact(BackupEntry entry, DataInputStream in, CRC32 section)
      throws IOException {
    boolean isIntact = matches(section, in);
    if (in.readInt() != BackupWriter.checksumOfId(entry.story()) && !isIntact) {
      throw new IOException("it is damaged so that a story cannot be named");
    }
    return isIntact;
  }

  private static boolean matches(CRC32 section, DataInputStream in) throws IOException {
    int checksum = (int) section.getValue();
    return checksum == in.readInt();
  }

  /// The format that a backup names. It closes the stream.
  static int formatOf(InputStream source) throws IOException {
    try (var in = new DataInputStream(new GZIPInputStream(source))) {
      return formatIn(in);
    }
  }

  private static Summary readEnd(DataInputStream in, int format, long stories) throws IOException {
    try {
      var origin = new BackupOrigin(in.readLong(), in.readLong(), Path.of(in.readUTF()));
      var moment =
          new BackupMoment(
              Instant.ofEpochMilli(in.readLong()),
              in.readLong(),
              Instant.ofEpochMilli(in.readLong()));
      var orders = new HashMap<String, GossipMap.Entry>();
      for (int left = format >= HAS_ORDERS ? in.readInt() : 0; left > 0; left--) {
        orders.put(in.readUTF(), new GossipMap.Entry(in.readLong(), in.readUTF()));
      }
      return new Summary(
          stories,
          OptionalLong.of(origin.firstClusterId()),
          Optional.of(origin),
          Optional.of(moment),
          orders,
          format >= HAS_ORDERS);
    } catch (InvalidPathException e) {
      throw new IOException("it is damaged", e);
    }
  }

  private static Summary readOlderEnd(DataInputStream in, long stories) throws IOException {
    byte[] id = in.readNBytes(Long.BYTES);
    if (id.length % Long.BYTES != 0) {
      throw new EOFException();
    }
    return new Summary(
        stories,
        id.length == 0 ? OptionalLong.empty() : OptionalLong.of(ByteBuffer.wrap(id).getLong()),
        Optional.empty(),
        Optional.empty(),
        Map.of(),
        false);
  }

  private static void readArchived(DataInputStream in, int format, Consumer<Succession> archived)
      throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      archived.accept(
          format >= NAMES_UNFINISHED
              ? new Succession(
                  in.readUTF(),
                  in.readUTF(),
                  in.readUTF(),
                  in.readLong(),
                  in.readUTF(),
                  in.readBoolean())
              : new Succession(in.readUTF(), in.readUTF(), in.readUTF(), in.readLong()));
    }
  }

  private static int formatIn(DataInputStream in) throws IOException {
    var line = new StringBuilder();
    for (int next; line.length() < MAX_HEADING_BYTES && (next = in.read()) != '\n'; ) {
      line.append((char) next);
    }
    if (!line.toString().matches(BackupWriter.HEADING + "[0-9]{1,9}")) {
      throw new IOException("it is not a backup");
    }
    int format = Integer.parseInt(line.substring(BackupWriter.HEADING.length()));
    if (!Formats.BACKUP.contains(format)) {
      throw new IOException(Formats.BACKUP.whyUnreadable("it", format));
    }
    return format;
  }
}
