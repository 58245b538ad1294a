package org.quillhouse.cli.backup;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.DurableFiles;

/// A file with one backup, which has its name only once it is complete and fsynced.
final class BackupFile implements AutoCloseable {
  interface Dater {
    void date(Path file, FileTime time) throws IOException;
  }

  static final class OvertakenException extends IOException {
    private static final long serialVersionUID = 1;

    OvertakenException() {
      super("a backup that began later, by its date, has been put there meanwhile");
    }
  }

  private final Path path;
  private final Path draft;
  private final Dater dater;
  private final FileOutputStream file;
  private final BackupWriter writer;
  private final FileTime began = FileTime.from(Instant.now());
  private final Optional<FileTime> previous;

  BackupFile(Path path) throws IOException {
    this(path, Files::setLastModifiedTime);
  }

  BackupFile(Path path, Dater dater) throws IOException {
    this.path = path.toAbsolutePath();
    this.dater = dater;
    previous = timeOf(this.path);
    // A temporary file is for its owner's eyes only, as embargoed stories should be.
    draft = Files.createTempFile(this.path.getParent(), path.getFileName() + ".", ".part");
    file = new FileOutputStream(draft.toFile());
    writer = new BackupWriter(file);
  }

  /// Deletes the drafts that killed commands have left beside `path`. None takes a day between
  /// writes.
  static void deleteOldDrafts(Path path) throws IOException {
    var name = Pattern.compile(Pattern.quote(path.getFileName() + ".") + "[0-9]+\\.part");
    var yesterday = FileTime.from(Instant.now().minus(Duration.ofDays(1)));
    try (Stream<Path> files = Files.list(path.toAbsolutePath().getParent())) {
      for (Path file :
          files.filter(it -> name.matcher(it.getFileName().toString()).matches()).toList()) {
        if (timeOf(file).filter(it -> it.compareTo(yesterday) < 0).isPresent()) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  /// Hands over each story. Damage may show only at the end.
  static BackupReader.Summary read(
      Path path, Consumer<Succession> archived, Consumer<BackupEntry> each) throws IOException {
    return BackupReader.read(Files.newInputStream(path), archived, each);
  }

  BackupWriter writer() {
    return writer;
  }

  void finish(List<Succession> archived, BackupOrigin origin, BackupMoment moment)
      throws IOException {
    finishAs(path, archived, origin, moment);
  }

  void finishAs(Path name, List<Succession> archived, BackupOrigin origin, BackupMoment moment)
      throws IOException {
    writer.finish(archived, origin, moment);
    file.getFD().sync();
    try {
      // A file is dated by its beginning, since that says what it must have.
      dater.date(draft, began);
    } catch (FileSystemException _) {
      // Some shares refuse. It keeps the time of its end, so no older backup replaces it either.
    }
    Optional<FileTime> present = timeOf(name);
    if (!present.equals(previous) && present.filter(it -> it.compareTo(began) > 0).isPresent()) {
      throw new OvertakenException();
    }
    DurableFiles.move(draft, name.toAbsolutePath());
  }

  private static Optional<FileTime> timeOf(Path file) throws IOException {
    return Files.exists(file) ? Optional.of(Files.getLastModifiedTime(file)) : Optional.empty();
  }

  @Override
  public void close() throws IOException {
    writer.close();
    file.close();
    Files.deleteIfExists(draft);
  }
}
