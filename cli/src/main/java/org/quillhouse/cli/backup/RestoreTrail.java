package org.quillhouse.cli.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.quillhouse.node.config.DurableFiles;

/// A file that names the folders of restored clusters, one on each line. `restore` keeps one beside
/// the backup and one in each earlier cluster's folder, so the next restore finds the cluster in
/// between by whichever of them survives.
record RestoreTrail(Path file) {
  static RestoreTrail beside(Path backup) {
    return new RestoreTrail(Path.of(backup + ".restored-into"));
  }

  static RestoreTrail in(Path clusterFolder) {
    return new RestoreTrail(clusterFolder.resolve("restored-into"));
  }

  List<Path> folders() throws IOException {
    return Files.notExists(file)
        ? List.of()
        : Files.readAllLines(file).stream().filter(it -> !it.isBlank()).map(Path::of).toList();
  }

  void add(Path folder) throws IOException {
    try {
      DurableFiles.createEmpty(file);
    } catch (FileAlreadyExistsException _) {
      // An earlier restore made it.
    }
    if (!folders().contains(folder)) {
      Files.writeString(file, folder + "\n", APPEND, SYNC);
    }
  }

  /// For a cluster that has just been backed up. It has outlived the restores so far, so they were
  /// rehearsals, and what was archived in them must not close its stories.
  static void clear(Path backup, BackupOrigin origin) {
    beside(backup).delete();
    in(origin.folder()).delete();
  }

  private void delete() {
    try {
      Files.deleteIfExists(file);
    } catch (IOException _) {
      // A folder that cannot be written must not fail a backup. `restore` names what it repeats.
    }
  }
}
