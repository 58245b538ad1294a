package org.quillhouse.node.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// A folder and all that is in it, while nothing writes there. Links are not followed.
public final class FileTrees {
  private FileTrees() {}

  public static void delete(Path folder) throws IOException {
    empty(folder);
    Files.delete(folder);
  }

  public static void empty(Path folder) throws IOException {
    try (var paths = Files.walk(folder)) {
      for (Path path : paths.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  static List<Path> list(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.toList();
    }
  }

  /// A small file's bytes, or none if it is missing or has a bad sector. It throws if the file
  /// cannot be opened, which says nothing about the file: the process may just have too many.
  static byte[] readUnlessDamaged(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException _) {
      return new byte[0];
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException _) {
      return new byte[0];
    }
  }

  /// Those of these that open and then cannot be read to their end, as with a bad sector.
  static List<Path> unreadable(List<Path> files) throws IOException {
    var failed = new ArrayList<Path>();
    ByteBuffer buffer = ByteBuffer.allocate(1 << 20);
    for (Path file : files) {
      if (Files.isDirectory(file, LinkOption.NOFOLLOW_LINKS)) {
        continue;
      }
      try (var in = FileChannel.open(file)) {
        try {
          for (long at = 0; in.read(buffer.clear(), at) > 0; ) {
            at += buffer.position();
          }
        } catch (IOException _) {
          failed.add(file);
        }
      }
    }
    return failed;
  }
}
