package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;

/// A backup of either kind, as `restore` reads it. A [FollowedFolder] gives the same stories each
/// time, even if its follower is still running. Nothing is opened before the first read.
final class OpenBackup implements AutoCloseable {
  private final Path path;
  private @Nullable FileChannel file;
  private @Nullable MergedParts parts;
  private boolean isCutShortByDamage;

  OpenBackup(Path path) {
    this.path = path;
  }

  /// Hands over each story whole. Damage may show only at the end.
  BackupReader.Summary read(Consumer<Succession> archived, Consumer<BackupEntry> each)
      throws IOException {
    if (!Files.isDirectory(path)) {
      return BackupFile.read(path, archived, each);
    }
    if (parts == null) {
      if (Files.notExists(path.resolve(FollowedFolder.FILE))) {
        throw new IOException(
            "it is a folder in which `backup --follow` has not finished a first copy");
      }
      file = FileChannel.open(path.resolve(FollowedFolder.FILE));
      long bytes = file.size();
      parts = new MergedParts(file, bytes);
      if (parts.end() < bytes) {
        isCutShortByDamage = new BackupParts(file).hasPartAfter(parts.end(), bytes);
        System.err.printf(
            "The last %d of the backup's %d bytes are unfinished or damaged, and are left out.%n",
            bytes - parts.end(), bytes);
      }
    }
    return parts.read(archived, each);
  }

  /// Whether what was read lacks changes that the follower had saved.
  boolean isCutShortByDamage() {
    return isCutShortByDamage;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
