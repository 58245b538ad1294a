package org.quillhouse.laptop;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/// Keeps a second laptop, in this process or another, out of a folder. It holds one open file, and
/// ends with the process however that ends.
final class FolderLock implements AutoCloseable {
  // Closing any descriptor of a file drops the whole process's lock on it, so a second laptop in
  // this process must be refused before it opens one.
  private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private final FileChannel file;

  private FolderLock(Path folder, FileChannel file) {
    this.folder = folder;
    this.file = file;
  }

  /// Makes the folder if need be, for this account alone.
  static FolderLock take(Path folder) throws IOException {
    boolean isNew = !Files.exists(folder);
    Path real = Files.createDirectories(folder).toRealPath();
    if (isNew && real.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.setPosixFilePermissions(real, PosixFilePermissions.fromString("rwx------"));
    }
    if (!HELD.add(real)) {
      throw new IOException("another laptop is using it");
    }
    FileChannel file = null;
    try {
      file = FileChannel.open(real.resolve("lock"), CREATE, WRITE);
      if (file.tryLock() == null) {
        throw new IOException("another process is using it");
      }
      return new FolderLock(real, file);
    } catch (IOException e) {
      if (file != null) {
        file.close();
      }
      HELD.remove(real);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try {
      file.close();
    } finally {
      HELD.remove(folder);
    }
  }
}
