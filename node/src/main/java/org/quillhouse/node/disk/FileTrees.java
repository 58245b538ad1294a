package org.quillhouse.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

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
}
