package org.quillhouse.cli.scripts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.UUID;

/// Removes the folder of a laptop that was only needed for one command.
final class Scratch {
  private Scratch() {}

  /// It is renamed first, so that no later laptop finds half of it.
  static void discard(Path folder) {
    try {
      Path doomed = Files.move(folder, folder.resolveSibling("discarded-" + UUID.randomUUID()));
      try (var files = Files.walk(doomed)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      System.err.println("Could not delete " + folder + ": " + e);
    }
  }
}
