package org.quillhouse.trials.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/// Whole folders, copied and deleted as an operator would, while nothing writes to them.
public final class Folders {
  private Folders() {}

  /// Deletes a folder, if it is there.
  public static void delete(Path folder) {
    delete(folder, 0);
  }

  private static void delete(Path folder, int keptAtTop) {
    if (!Files.exists(folder)) {
      return;
    }
    try (var paths = Files.walk(folder)) {
      for (Path path : paths.skip(keptAtTop).sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Makes `to` a copy of `from`, whatever it held before.
  public static void replace(Path to, Path from) {
    // The folder itself stays, since a disk may be mounted on it.
    delete(to, 1);
    try (var paths = Files.walk(from)) {
      Files.createDirectories(to);
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
