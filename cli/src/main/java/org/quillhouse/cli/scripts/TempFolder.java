package org.quillhouse.cli.scripts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.quillhouse.node.disk.FileTrees;

/// The folder of a laptop that is needed for only one command.
final class TempFolder {
  private TempFolder() {}

  /// A new one, which goes when the command ends.
  static Path folder() throws IOException {
    Path folder = Files.createTempDirectory("quillhouse-script");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> discard(folder)));
    return folder;
  }

  /// It is renamed first, so that a laptop that is still running adds nothing to it.
  private static void discard(Path folder) {
    try {
      Path doomed = Files.move(folder, folder.resolveSibling("discarded-" + UUID.randomUUID()));
      FileTrees.delete(doomed);
    } catch (IOException e) {
      System.err.println("Could not delete " + folder + ": " + e);
    }
  }
}
