package org.quillhouse.node.net.peer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The archivings of a [GossipMap]. Its message carries only the latest, and the names of the
/// [ArchivingFiles] that have the rest. The table is always those two together.
///
/// A caller holds the map's lock, but for the methods that say otherwise.
final class FiledArchivings {
  private static final Logger LOG = LoggerFactory.getLogger(FiledArchivings.class);

  /// With a file's name.
  private static final String FILE = "archivings/";

  private static final GossipMap.Entry PRESENT = new GossipMap.Entry(0, "");

  /// About a thousand archivings. With a million, the names of files take a third as much room.
  static final int ENTRIES_TO_FILE = 4_000;

  /// Each batch repacks the whole table, and is held as objects meanwhile.
  private static final int ROWS_IN_BATCH = 100_000;

  private final ArchivingFiles files;
  private final Map<String, GossipMap.Entry> loose = new HashMap<>();
  private final Set<String> names = ConcurrentHashMap.newKeySet();

  /// Of those, the files of which this disk has lost both copies. The table may lack their rows.
  private final Set<String> lost = ConcurrentHashMap.newKeySet();

  /// The files that no message of this node has named yet, and that may not be on its disk.
  private final Map<String, byte[]> unannounced = new HashMap<>();

  private volatile ArchivingTable table = ArchivingTable.EMPTY;

  FiledArchivings(ArchivingFiles files) {
    this.files = files;
  }

  static boolean owns(String key) {
    return key.startsWith(FILE) || ArchivingRow.Kind.of(key).isPresent();
  }

  static List<String> namesIn(Map<String, GossipMap.Entry> orders) {
    return orders.keySet().stream()
        .filter(it -> it.startsWith(FILE))
        .map(it -> it.substring(FILE.length()))
        .toList();
  }

  /// The same orders, with their archivings in new files if they are many. It needs no lock.
  static Map<String, GossipMap.Entry> file(
      Map<String, GossipMap.Entry> orders, ArchivingFiles files) throws IOException {
    if (orders.keySet().stream().filter(it -> ArchivingRow.Kind.of(it).isPresent()).count()
        < ENTRIES_TO_FILE) {
      return orders;
    }
    var rest = new HashMap<>(orders);
    rest.keySet().removeIf(it -> ArchivingRow.Kind.of(it).isPresent());
    for (byte[] file : ArchivingFiles.encode(ArchivingRow.among(orders))) {
      files.write(file);
      rest.put(FILE + ArchivingFiles.nameOf(file), PRESENT);
    }
    return rest;
  }

  /// It needs no lock.
  ArchivingTable table() {
    return table;
  }

  /// It needs no lock.
  Set<String> lost() {
    return Set.copyOf(lost);
  }

  /// Whether the table has the rows of this file. It needs no lock.
  boolean has(String name) {
    return names.contains(name) && !lost.contains(name);
  }

  /// It needs no lock.
  boolean covers(String key, GossipMap.Entry entry) {
    return key.startsWith(FILE) ? has(key.substring(FILE.length())) : table.covers(key, entry);
  }

  /// Whether the entry is in a file here, and `orders` name every file that is.
  boolean isFiledIn(Map<String, GossipMap.Entry> orders, String key, GossipMap.Entry entry) {
    return table.covers(key, entry)
        && !loose.containsKey(key)
        && names.stream().allMatch(it -> orders.containsKey(FILE + it));
  }

  /// What the map's file and message have of the archivings.
  Map<String, GossipMap.Entry> entries() {
    var all = new HashMap<>(loose);
    names.forEach(it -> all.put(FILE + it, PRESENT));
    return all;
  }

  /// Takes the archivings among these orders, but no name of a file.
  void merge(Map<String, GossipMap.Entry> orders) {
    var news = new HashMap<String, GossipMap.Entry>();
    orders.forEach((key, entry) -> {
      if (ArchivingRow.Kind.of(key).isPresent() && !table.covers(key, entry)) {
        news.put(key, entry);
      }
    });
    loose.putAll(news);
    table = table.with(ArchivingRow.among(news));
  }

  /// The loose entries as files, or none while they are few. They stay loose until [#add].
  List<byte[]> filesDue() {
    return loose.size() < ENTRIES_TO_FILE
        ? List.of()
        : ArchivingFiles.encode(ArchivingRow.among(loose));
  }

  /// Takes a file that may not be on this disk yet.
  void add(byte[] file) {
    String name = ArchivingFiles.nameOf(file);
    List<ArchivingRow> rows = ArchivingFiles.decode(file);
    table = table.with(rows);
    if (!has(name)) {
      unannounced.put(name, file);
    }
    names.add(name);
    lost.remove(name);
    rows.forEach(row -> row.asOrders().forEach(loose::remove));
  }

  List<byte[]> unannounced() {
    return List.copyOf(unannounced.values());
  }

  void onAnnounced(List<byte[]> announced) {
    unannounced.values().removeAll(announced);
  }

  /// Files that have been read from this disk.
  ///
  /// @param with the table `before`, with their rows
  record Read(
      List<String> found, List<String> missing, ArchivingTable before, ArchivingTable with) {}

  /// It needs no lock, takes about six seconds for a million archivings, and mends damaged copies.
  Read read(Collection<String> wanted) {
    ArchivingTable before = table;
    ArchivingTable with = before;
    var found = new ArrayList<String>();
    var missing = new ArrayList<String>();
    var rows = new ArrayList<ArchivingRow>();
    for (String name : wanted) {
      Optional<byte[]> file = files.read(name);
      (file.isPresent() ? found : missing).add(name);
      if (file.isPresent()) {
        mend(file.get());
        rows.addAll(ArchivingFiles.decode(file.get()));
      }
      if (rows.size() >= ROWS_IN_BATCH) {
        with = with.with(rows);
        rows.clear();
      }
    }
    return new Read(found, missing, before, with.with(rows));
  }

  private void mend(byte[] file) {
    try {
      files.write(file);
    } catch (IOException e) {
      LOG.warn("Cannot mend a file of archivings: {}", e.toString());
    }
  }

  /// Takes all of the files in one step, so that nobody sees half of a line.
  void add(Read read) {
    table = read.with().with(table.rowsChangedSince(read.before()).toList());
    names.addAll(read.found());
    read.found().forEach(lost::remove);
    lost.addAll(read.missing());
    names.addAll(read.missing());
  }
}
