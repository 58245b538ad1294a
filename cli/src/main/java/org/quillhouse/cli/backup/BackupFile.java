package org.quillhouse.cli.backup;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.sync.Formats;

/// A backup, written and read as a stream. Inside gzip, whose checksum covers it all, are:
///
/// - a line with the format, and the archived stories;
/// - each [BackupEntry] after a byte 1, or after a byte 2 if it replaces any earlier copy;
/// - a byte 0, and the stories that were archived meanwhile (from format 3);
/// - the first cluster's id, which older backups lack, and the rest of its [BackupOrigin] (from
///   format 4).
///
/// It has its name only once it is complete and fsynced. Any thread may add to it.
final class BackupFile implements AutoCloseable {
  record Summary(long stories, OptionalLong firstClusterId, Optional<BackupOrigin> origin) {}

  interface Dater {
    void date(Path file, FileTime time) throws IOException;
  }

  private static final String HEADING = "quillhouse backup ";
  private static final int MAX_HEADING_BYTES = 32;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int END = 0;
  private static final int STORY = 1;
  private static final int LATER_COPY = 2;

  /// The first format that names the operator's folder.
  private static final int NAMES_FOLDER = 4;

  private final Path path;
  private final Path draft;
  private final Dater dater;
  private final FileOutputStream file;
  private final GZIPOutputStream zip;
  private final DataOutputStream out;
  private final FileTime began = FileTime.from(Instant.now());
  private final Optional<FileTime> previous;
  private long stories;

  BackupFile(Path path, List<Succession> archived) throws IOException {
    this(path, archived, Files::setLastModifiedTime);
  }

  BackupFile(Path path, List<Succession> archived, Dater dater) throws IOException {
    this.path = path.toAbsolutePath();
    this.dater = dater;
    previous = timeOf(this.path);
    // A temporary file is for its owner's eyes only, as embargoed stories should be.
    draft = Files.createTempFile(this.path.getParent(), path.getFileName() + ".", ".part");
    file = new FileOutputStream(draft.toFile());
    zip = new GZIPOutputStream(file, BUFFER_BYTES);
    out = new DataOutputStream(new BufferedOutputStream(zip, BUFFER_BYTES));
    out.writeBytes(HEADING + Formats.BACKUP.newest() + "\n");
    write(archived);
  }

  private void write(List<Succession> archived) throws IOException {
    out.writeInt(archived.size());
    for (Succession succession : archived) {
      out.writeUTF(succession.story());
      out.writeUTF(succession.successor());
      out.writeUTF(succession.origin());
      out.writeLong(succession.epochSeconds());
    }
  }

  /// Hands over each story. Damage may show only at the end.
  static Summary read(Path path, Consumer<Succession> archived, Consumer<BackupEntry> each)
      throws IOException {
    try (InputStream file = Files.newInputStream(path);
        var in =
            new DataInputStream(new BufferedInputStream(new GZIPInputStream(file, BUFFER_BYTES)))) {
      int format = formatIn(in);
      readArchived(in, archived);
      long stories = 0;
      for (int kind; (kind = in.readByte()) != END; ) {
        stories += kind == STORY ? 1 : 0;
        each.accept(BackupEntry.read(in, format));
      }
      if (format > BackupEntry.UNDATED) {
        readArchived(in, archived);
      }
      byte[] id = in.readNBytes(Long.BYTES);
      Optional<BackupOrigin> origin = Optional.empty();
      if (format >= NAMES_FOLDER) {
        long issuer = in.readLong();
        origin =
            Optional.of(
                new BackupOrigin(ByteBuffer.wrap(id).getLong(), issuer, Path.of(in.readUTF())));
      }
      if (id.length % Long.BYTES != 0 || in.read() >= 0) {
        throw new IOException("it goes on after its end");
      }
      return new Summary(
          stories,
          id.length == 0 ? OptionalLong.empty() : OptionalLong.of(ByteBuffer.wrap(id).getLong()),
          origin);
    } catch (EOFException e) {
      throw new IOException("it ends too soon, so it is not a complete backup", e);
    }
  }

  private static void readArchived(DataInputStream in, Consumer<Succession> archived)
      throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      archived.accept(new Succession(in.readUTF(), in.readUTF(), in.readUTF(), in.readLong()));
    }
  }

  private static int formatIn(DataInputStream in) throws IOException {
    var line = new StringBuilder();
    for (int next; line.length() < MAX_HEADING_BYTES && (next = in.read()) != '\n'; ) {
      line.append((char) next);
    }
    if (!line.toString().matches(HEADING + "[0-9]{1,9}")) {
      throw new IOException("it is not a backup");
    }
    int format = Integer.parseInt(line.substring(HEADING.length()));
    if (!Formats.BACKUP.contains(format)) {
      throw new IOException(Formats.BACKUP.whyUnreadable("it", format));
    }
    return format;
  }

  synchronized void add(BackupEntry entry) throws IOException {
    out.writeByte(STORY);
    entry.write(out, Formats.BACKUP.newest());
    stories++;
  }

  /// Adds a story that the file may have already.
  synchronized void addAgain(BackupEntry entry) throws IOException {
    out.writeByte(LATER_COPY);
    entry.write(out, Formats.BACKUP.newest());
  }

  /// Returns how many stories it has.
  synchronized long finish(List<Succession> archivedMeanwhile, BackupOrigin origin)
      throws IOException {
    out.writeByte(END);
    write(archivedMeanwhile);
    out.writeLong(origin.firstClusterId());
    out.writeLong(origin.issuer());
    out.writeUTF(origin.folder().toString());
    out.flush();
    zip.finish();
    file.getFD().sync();
    try {
      // A file is dated by its beginning, since that says what it must have.
      dater.date(draft, began);
    } catch (FileSystemException _) {
      // Some shares refuse. It keeps the time of its end, so no older backup replaces it either.
    }
    Optional<FileTime> present = timeOf(path);
    if (!present.equals(previous) && present.filter(it -> it.compareTo(began) > 0).isPresent()) {
      throw new IOException("a backup that began later, by its date, has been put there meanwhile");
    }
    DurableFiles.move(draft, path);
    return stories;
  }

  private static Optional<FileTime> timeOf(Path file) throws IOException {
    return Files.exists(file) ? Optional.of(Files.getLastModifiedTime(file)) : Optional.empty();
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
    Files.deleteIfExists(draft);
  }
}
