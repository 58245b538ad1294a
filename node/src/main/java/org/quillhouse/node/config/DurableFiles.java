package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/// Small files and folders that are whole or absent after a power cut, never half there.
public final class DurableFiles {
  private DurableFiles() {}

  public static void write(Path file, String text) throws IOException {
    write(file, UTF_8.encode(text), "rw-r--r--");
  }

  public static void write(Path file, byte[] bytes) throws IOException {
    write(file, ByteBuffer.wrap(bytes), "rw-r--r--");
  }

  /// Like [#write], but only the owner may read the file.
  public static void writeSecret(Path file, String text) throws IOException {
    write(file, UTF_8.encode(text), "rw-------");
  }

  /// Unlike [#write] it does not rename, so the file's times are as durable as the file.
  public static void createEmpty(Path file) throws IOException {
    try (var out = FileChannel.open(file, CREATE_NEW, WRITE)) {
      out.force(true);
    }
    syncFolder(parentOf(file));
  }

  public static void createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolder(parentOf(folder));
      Files.createDirectories(folder);
      syncFolder(parentOf(folder));
    }
  }

  /// Like [#createFolder], and shuts other accounts out of it, also if it was there already.
  public static void createPrivateFolder(Path folder) throws IOException {
    createFolder(folder);
    try {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    } catch (FileSystemException _) {
      // Another account owns it, as with some mounted volumes, and has chosen who may enter.
    }
  }

  public static void move(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    syncFolder(parentOf(to));
  }

  private static void write(Path file, ByteBuffer bytes, String permissions) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    Files.deleteIfExists(draft);
    var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    try (var out = FileChannel.open(draft, Set.of(CREATE_NEW, WRITE), mode)) {
      while (bytes.hasRemaining()) {
        out.write(bytes);
      }
      out.force(true);
    }
    move(draft, file);
  }

  /// Makes the names in a folder durable.
  public static void syncFolder(Path folder) throws IOException {
    try (var channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  private static Path parentOf(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
