package org.quillhouse.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// The folder `archivings` in an operator's folder, by which an archiving outlives its cluster. It
/// has a small [BackupFile] for each successor, with its line's orders and its first edits. Each
/// change is repeated in the [BackupPlaces].
public record ArchivingRecords(BackupOrigin cluster) {
  private static final String SUFFIX = ".backup";

  /// Of a file that is named for a purged story, and has the first story of its line.
  private static final String PURGED = ".purged";

  /// Call it before the first order, which cannot be taken back.
  public void requireWritable() {
    try {
      DurableFiles.createPrivateFolder(folder());
      Files.delete(Files.createTempFile(folder(), "probe", ""));
    } catch (IOException e) {
      throw new SetupException("cannot write to " + folder(), e);
    }
  }

  public void save(String successor, List<Succession> orders, List<Edit> edits) throws IOException {
    save(
        orders,
        new BackupEntry(successor, edits.stream().map(it -> Batch.encode(List.of(it))).toList()));
    repeatBesideBackups(it -> it.save(successor, orders, edits));
  }

  /// Records a purge, before it is ordered. A restore of any backup then repeats it.
  public void savePurge(String story, String origin) throws IOException {
    DurableFiles.createPrivateFolder(folder());
    DurableFiles.write(folder().resolve(story + PURGED), origin + "\n");
    repeatBesideBackups(it -> it.savePurge(story, origin));
  }

  /// Each purged story, with the first of its line.
  public SortedMap<String, String> purges() throws IOException {
    var origins = new TreeMap<String, String>();
    for (Path file : filesEndingIn(PURGED)) {
      String name = file.getFileName().toString();
      origins.put(
          name.substring(0, name.length() - PURGED.length()), Files.readString(file).strip());
    }
    return origins;
  }

  /// Takes a closed successor's first edits out of its record.
  public void dropEditsOf(String story) throws IOException {
    Path record = folder().resolve(story + SUFFIX);
    if (Files.exists(record)) {
      var orders = new ArrayList<Succession>();
      BackupFile.read(record, orders::add, _ -> {});
      save(orders, new BackupEntry(story, List.of()));
    }
    // What an `archive` that was killed has left.
    for (Path draft : filesEndingIn(".part")) {
      if (draft.getFileName().toString().startsWith(story + SUFFIX + ".")) {
        Files.deleteIfExists(draft);
      }
    }
    repeatBesideBackups(it -> it.dropEditsOf(story));
  }

  private interface Change {
    void makeIn(ArchivingRecords records) throws IOException;
  }

  private void repeatBesideBackups(Change change) throws IOException {
    for (ArchivingRecords beside : new BackupPlaces(cluster).records()) {
      try {
        change.makeIn(beside);
      } catch (IOException _) {
        // Backups are often on media that cannot be written, which must not stop a court's order.
        System.err.printf(
            "Cannot bring %s up to date, so a restore of that backup needs %s.%n",
            beside.cluster.folder(), cluster.folder());
      }
    }
  }

  /// Takes over an older cluster's records, so that its backups can be restored once more.
  void copyFrom(ArchivingRecords older) throws IOException {
    for (Path record : older.files()) {
      var orders = new ArrayList<Succession>();
      var entries = new ArrayList<BackupEntry>();
      BackupFile.read(record, orders::add, entries::add);
      save(orders, entries.getFirst());
    }
  }

  private void save(List<Succession> orders, BackupEntry successor) throws IOException {
    DurableFiles.createPrivateFolder(folder());
    try (var file = new BackupFile(folder().resolve(successor.story() + SUFFIX))) {
      file.writer().add(successor);
      file.finish(orders, cluster, new BackupMoment(Instant.now(), Rebuilds.NONE));
    } catch (BackupFile.OvertakenException _) {
      // A repeat of the command has recorded this same successor.
    }
  }

  /// The edits with which `archive` began this successor, or none if they are not recorded.
  public List<Edit> editsOf(String successor) throws IOException {
    Path record = folder().resolve(successor + SUFFIX);
    var edits = new ArrayList<Edit>();
    if (Files.exists(record)) {
      BackupFile.read(record, _ -> {}, it -> it.edits().forEach(edits::add));
    }
    return edits;
  }

  public List<Succession> orders() throws IOException {
    var orders = new ArrayList<Succession>();
    for (Path record : files()) {
      BackupFile.read(record, orders::add, _ -> {});
    }
    return orders;
  }

  List<Path> files() throws IOException {
    return filesEndingIn(SUFFIX);
  }

  private List<Path> filesEndingIn(String suffix) throws IOException {
    if (Files.notExists(folder())) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder())) {
      return files.filter(it -> it.toString().endsWith(suffix)).sorted().toList();
    }
  }

  private Path folder() {
    return cluster.folder().resolve("archivings");
  }
}
