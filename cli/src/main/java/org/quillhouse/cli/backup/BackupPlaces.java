package org.quillhouse.cli.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/// The file in an operator's folder that names where its backups were written. A backup must
/// outlive that folder, so later archivings and purges are also recorded beside each.
record BackupPlaces(BackupOrigin cluster) {
  /// The records beside `backup`. Another cluster's backup may take its name, but not these.
  ArchivingRecords recordsBeside(Path backup) {
    Path folder = Path.of("%s.since-%016x".formatted(backup, cluster.issuer()));
    return new ArchivingRecords(
        new BackupOrigin(cluster.firstClusterId(), cluster.issuer(), folder));
  }

  void add(Path backup) throws IOException {
    Path place = backup.toAbsolutePath().normalize();
    if (!all().contains(place)) {
      Files.writeString(file(), place + "\n", CREATE, APPEND, SYNC);
    }
  }

  /// Those beside each backup that is still in its place, and those that a backup has left behind.
  List<ArchivingRecords> records() throws IOException {
    return all().stream()
        .filter(it -> Files.isRegularFile(it) || Files.exists(recordsBeside(it).cluster().folder()))
        .map(this::recordsBeside)
        .toList();
  }

  private List<Path> all() throws IOException {
    return Files.notExists(file())
        ? List.of()
        : Files.readAllLines(file()).stream().map(Path::of).toList();
  }

  private Path file() {
    return cluster.folder().resolve("backed-up-to");
  }
}
