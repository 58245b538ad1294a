package org.quillhouse.trials.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.quillhouse.node.disk.FileTrees;

/// Whole folders, copied and deleted as an operator would, while nothing writes to them.
public final class Folders {
  private Folders() {}

  /// Deletes a folder, if it is there.
  public static void delete(Path folder) {
    try {
      if (Files.exists(folder)) {
        FileTrees.delete(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Makes `to` a copy of `from`, whatever it held before.
  public static void replace(Path to, Path from) {
    try (var paths = Files.walk(from)) {
      // The folder itself stays, since a disk may be mounted on it.
      FileTrees.empty(Files.createDirectories(to));
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
