package org.quillhouse.cli.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.node.config.DurableFiles;

/// A file that names restored clusters, each on a line with its id and its folder. `restore` keeps
/// one beside the backup and one in each earlier cluster's folder, so the next restore finds the
/// cluster in between by whichever of them survives.
record RestoreTrail(Path file) {
  static RestoreTrail beside(Path backup) {
    return new RestoreTrail(Path.of(backup + ".restored-into"));
  }

  static RestoreTrail in(Path clusterFolder) {
    return new RestoreTrail(clusterFolder.resolve("restored-into"));
  }

  /// Where a cluster's folder once was. Another may have taken its place.
  ///
  /// @param issuer the cluster's id, which 0.2.0 did not note
  record Lead(OptionalLong issuer, Path folder) {
    private static final Pattern WITH_ID = Pattern.compile("([0-9a-f]{16}) (.*)");

    static Lead to(BackupOrigin cluster) {
      return new Lead(OptionalLong.of(cluster.issuer()), cluster.folder());
    }

    private static Lead in(String line) {
      Matcher parts = WITH_ID.matcher(line);
      return parts.matches()
          ? new Lead(
              OptionalLong.of(Long.parseUnsignedLong(parts.group(1), 16)), Path.of(parts.group(2)))
          : new Lead(OptionalLong.empty(), Path.of(line));
    }
  }

  List<Lead> leads() throws IOException {
    return Files.notExists(file)
        ? List.of()
        : Files.readAllLines(file).stream().filter(it -> !it.isBlank()).map(Lead::in).toList();
  }

  void add(BackupOrigin cluster) throws IOException {
    try {
      DurableFiles.createEmpty(file);
    } catch (FileAlreadyExistsException _) {
      // An earlier restore made it.
    }
    Files.writeString(
        file, "%016x %s\n".formatted(cluster.issuer(), cluster.folder()), APPEND, SYNC);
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
