package org.quillhouse.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.config.SnapshotRestores;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.ClockPair;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.protocol.ClockReading;
import org.rocksdb.RocksDBException;

/// What a node is told at its start about a store that is damaged or old (R4, R16).
final class DataFolderTest {
  private static final int SHARD = 7;
  private static final String BAD_SECTOR = "While pread: store/000009.sst: Input/output error";

  private enum Found {
    CURRENT,
    MAY_BE_OLD,
    LOST_WRITES,

    /// It has nothing, but for the fact that it replaces a store that was set aside.
    EMPTY
  }

  private final Path dir;
  private final Path store;
  private NodeConfig config;

  DataFolderTest(@TempDir Path dir) {
    this.dir = dir;
    config = TestConfigs.found(dir.resolve("cluster"), false).getFirst();
    store = config.data().resolve("store");
    DataFolder.prepare(config, List.of(DiskLayout.complete(SHARD, 0)));
  }

  @Test
  void anOrdinaryRestartWaitsForNothing() {
    run("guilty");

    assertThat(start()).isEqualTo(Found.CURRENT);
  }

  @Test
  void aLogThatIsFlippedCutShortOrDeletedHasLostWritesAndIsKept() throws IOException {
    int round = 0;
    for (String damage : List.of("flipped", "cut short", "deleted")) {
      DataFolder.prepare(config, List.of(DiskLayout.complete(SHARD, 0)));
      run("the jury", "finds him", "not guilty");
      Path log = newest(".log");
      byte[] bytes = Files.readAllBytes(log);
      switch (damage) {
        case "flipped" -> bytes[bytes.length / 2] ^= 1;
        case "cut short" -> bytes = Arrays.copyOf(bytes, 2 * bytes.length / 3);
        default -> bytes = new byte[0];
      }
      Files.write(log, bytes);
      if (bytes.length == 0) {
        Files.delete(log);
      }

      assertThat(start()).as(damage).isEqualTo(Found.LOST_WRITES);
      assertThat(start()).as("%s, at the next start", damage).isEqualTo(Found.LOST_WRITES);
      Path kept = config.data().resolve("lost-writes-" + ++round);
      assertThat(kept).isNotEmptyDirectory();
      if (bytes.length > 0) {
        assertThat(kept.resolve(log.getFileName())).hasBinaryContent(bytes);
      }
    }
  }

  @Test
  void aDamagedLogIsDoubtedEvenIfAPowerCutLeftTheCountOfWritesBehind() throws IOException {
    restoreSnapshots("never");
    byte[] earlierCount = Files.readAllBytes(store.resolve("writes"));
    run("the jury", "finds him", "not guilty");
    Files.write(store.resolve("writes"), earlierCount);
    byte[] bytes = Files.readAllBytes(newest(".log"));
    bytes[bytes.length / 2] ^= 1;
    Files.write(newest(".log"), bytes);

    assertThat(start()).isEqualTo(Found.MAY_BE_OLD);
  }

  /// As `cp -a backup/. data/` does. The old MANIFEST comes back, and the new log stays.
  @Test
  void aStoreWithAHoleIsSetAsideWithEveryFile() throws IOException {
    run("first");
    Path backup = Files.createDirectory(dir.resolve("backup"));
    copyFiles(store, backup);
    run("second");
    run("third");
    copyFiles(backup, store);
    List<Path> files = FileTrees.list(store).stream().map(store::relativize).toList();

    assertThat(start()).isEqualTo(Found.EMPTY);
    assertThat(files)
        .allMatch(file -> Files.exists(config.data().resolve("damaged-1").resolve(file)));
  }

  @Test
  void anotherClustersFolderThatIsCopiedOverThisOneIsRefused() throws IOException {
    run("guilty");
    NodeConfig other = TestConfigs.found(dir.resolve("other"), false).getFirst();
    DataFolder.prepare(other, List.of(DiskLayout.complete(SHARD, 0)));
    try (var files = Files.walk(other.data())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = config.data().resolve(other.data().relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy, REPLACE_EXISTING);
      }
    }
    Files.move(other.data(), dir.resolve("copied"));
    Files.move(config.data(), other.data());
    config = other;

    assertThatThrownBy(this::start).hasMessageContaining("also has the files of another cluster");
  }

  @Test
  void aFileThatGivesAnErrorAtEveryReadIsDamage() throws IOException {
    run("guilty");
    Path manifest = store.resolve(Files.readString(store.resolve("CURRENT")).strip());
    Files.delete(manifest);
    // On Linux the first bytes of a process's memory give EIO. Elsewhere a folder gives EISDIR.
    Path memory = Path.of("/proc/self/mem");
    Files.createSymbolicLink(manifest, Files.exists(memory) ? memory : dir);

    assertThat(start()).isEqualTo(Found.EMPTY);
    assertThat(config.data().resolve("damaged-1")).isNotEmptyDirectory();
  }

  @Test
  void aPassingFaultCostsNothingUnlessItComesBackInTheSamePlace() {
    run("guilty");

    failWith(BAD_SECTOR);
    assertThat(start()).isEqualTo(Found.CURRENT);
    assertThat(start()).isEqualTo(Found.CURRENT);

    failWith(BAD_SECTOR);
    assertThat(start()).isEqualTo(Found.EMPTY);
  }

  /// Shared storage may fail the reads of two homes at once.
  @Test
  void aStoreWaitsOutAFaultThatFailsTheReadsOfSeveralFiles() throws Exception {
    run("guilty");
    run("on appeal");
    List<Path> tables =
        FileTrees.list(store).stream().filter(file -> file.toString().endsWith(".sst")).toList();
    assertThat(tables).hasSizeGreaterThan(1);
    for (Path table : tables) {
      Files.move(table, dir.resolve(store.relativize(table)));
      // A folder opens, and then gives an error at every read.
      Files.createSymbolicLink(table, dir);
    }

    var started = CompletableFuture.supplyAsync(this::start, Thread.ofPlatform()::start);
    assertThatThrownBy(() -> started.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    for (Path table : tables) {
      Files.move(dir.resolve(store.relativize(table)), table, ATOMIC_MOVE);
    }

    assertThat(started.get()).isEqualTo(Found.CURRENT);
  }

  /// While the node waits, the first file recovers and another fails. No other home is whole.
  @Test
  void aFaultThatMovesToAnotherFileCondemnsNothing() throws IOException {
    run("guilty");
    run("on appeal");
    List<Path> tables =
        FileTrees.list(store).stream().filter(file -> file.toString().endsWith(".sst")).toList();
    swapWithSpoilt(tables.get(0));
    var steps = new ArrayDeque<>(List.of(tables.subList(0, 2), tables.subList(1, 2)));

    Found found =
        start(() -> {
          steps.remove().forEach(this::swapWithSpoilt);
          return false;
        });

    assertThat(found).isEqualTo(Found.CURRENT);
  }

  @Test
  void aNodeThatWaitsStartsEmptyOnceItsStoreIsMovedAway() throws IOException {
    run("guilty");
    swapWithSpoilt(newest(".sst"));

    Found found =
        start(() -> {
          assertThat(store.toFile().renameTo(dir.resolve("away").toFile())).isTrue();
          return false;
        });

    assertThat(found).isEqualTo(Found.EMPTY);
  }

  /// Puts a link to a folder, which gives an error at every read, in a table's place, or undoes it.
  private void swapWithSpoilt(Path table) {
    Path kept = dir.resolve(store.relativize(table));
    try {
      if (Files.isSymbolicLink(table)) {
        Files.move(kept, table, ATOMIC_MOVE);
      } else {
        Files.move(table, kept);
        Files.createSymbolicLink(table, dir);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void writesThatKeepFailingNeverCondemnTheStore() {
    run("guilty");

    for (int round = 0; round < 3; round++) {
      failWith("While appending to file: store/000012.sst: Disk quota exceeded");
      assertThat(start()).isEqualTo(Found.CURRENT);
    }
  }

  @Test
  void afterARebootTheStoreMayBeASnapshot() throws IOException {
    Files.writeString(store.resolve("mount"), "an earlier boot");

    assertThat(start()).isEqualTo(Found.MAY_BE_OLD);
  }

  /// Two homes that only may be old rely on each other, and two that are known to be copies do not.
  @Test
  void aSnapshotThatWasRestoredAsANewVolumeIsKnownToBeACopy() throws IOException {
    assertThat(isTakenForACopyOn("vol-1", "vol-2")).isFalse();
    assertThat(isTakenForACopyOn("vol-1", "vol-2")).as("a restart").isFalse();
    assertThat(isTakenForACopyOn("vol-1", "vol-3")).as("half a mirror is changed").isFalse();

    assertThat(isTakenForACopyOn("vol-4", "vol-5")).isTrue();
  }

  /// A new kernel may name a disk in another way, and a read may fail once.
  @Test
  void aDiskThatIsNamedInAnotherWayIsNoCopy() throws IOException {
    String first = serialsOfADisk("eui.0025", "S4EW");

    assertThat(VolumeSerials.areOtherDisks(first, serialsOfADisk("", "S4EW"))).isFalse();
    assertThat(VolumeSerials.areOtherDisks(first, serialsOfADisk("nvme.144d-53", "S4EW")))
        .isFalse();
    assertThat(VolumeSerials.areOtherDisks(first, serialsOfADisk("eui.0026", "S4EW"))).isTrue();
  }

  private String serialsOfADisk(String wwid, String serial) throws IOException {
    Path sys = Files.createTempDirectory(dir, "sys");
    Path disk = MountIdentity.blockDeviceOf(store, sys);
    Files.createDirectories(disk.resolve("device"));
    Files.writeString(disk.resolve("wwid"), wwid);
    Files.writeString(disk.resolve("device/serial"), serial);
    return VolumeSerials.of(store, sys);
  }

  /// Starts on a logical volume that has a partition of each of these disks.
  private boolean isTakenForACopyOn(String... serials) throws IOException {
    Path sys = Files.createTempDirectory(dir, "sys");
    Path members =
        Files.createDirectories(MountIdentity.blockDeviceOf(store, sys).resolve("slaves"));
    for (String serial : serials) {
      Path partition = Files.createDirectories(sys.resolve(serial).resolve("p1"));
      Files.writeString(partition.resolve("partition"), "1\n");
      Files.writeString(partition.resolveSibling("serial"), serial + "\n");
      Files.createSymbolicLink(members.resolve(serial), partition);
    }
    if (!Files.readString(store.resolve("volume")).startsWith("serial vol-")) {
      // `prepare` saw this machine's own disk.
      Files.delete(store.resolve("volume"));
    }
    try (DataFolder folder = DataFolder.claim(config, () -> false, sys);
        RocksStore open = folder.openStore()) {
      return open.read(DiskLayout.factsPrefix(), NodeMetadata::read).copiedFolder();
    }
  }

  /// Chrony has sped `System.nanoTime` up by an hour since this machine booted.
  @Test
  void anUpgradeWithoutARebootDoesNotMakeTheMachineSeemToHaveMissedTime() throws IOException {
    LongSupplier machineMillis = () -> Math.floorDiv(System.nanoTime(), 1_000_000) - 3_600_000;
    var theirs = new ClockReading(1, 2, 3);
    var old = new ClockPair(Math.floorDiv(System.nanoTime(), 1_000_000), theirs);
    long readAtMillis = old.ownMillis() - 3_600_000;
    DataFolder.prepare(config, List.of(DiskLayout.peerClocks("n2", old)));
    new FolderIdentity(2, config.clusterId(), config.self().name(), config.shards().count())
        .write(config.data());

    for (int start = 0; start < 2; start++) {
      try (DataFolder folder = DataFolder.claim(config)) {
        folder.upgradeClockReadings(machineMillis);
        try (RocksStore open = folder.openStore()) {
          NodeMetadata facts = open.read(DiskLayout.factsPrefix(), NodeMetadata::read);
          assertThat(facts.peerClocks().values())
              .singleElement()
              .satisfies(it -> assertThat(it.theirs()).isEqualTo(theirs))
              .satisfies(it -> assertThat(it.ownMillis()).isCloseTo(readAtMillis, within(60_000L)));
        }
      }
    }
  }

  @Test
  void aFleetThatNeverRestoresSnapshotsDoesNotWaitAfterAReboot() throws IOException {
    restoreSnapshots("never");
    Files.writeString(store.resolve("mount"), "an earlier boot");

    assertThat(start()).isEqualTo(Found.CURRENT);
  }

  /// `false` was what `init` wrote by default, and so is nobody's word that none is ever restored.
  @Test
  void aConfigurationFromWhenTheSettingWasABooleanStillLoads() throws IOException {
    Path file = config.data().resolveSibling("node.json");
    String text = Files.readString(file);

    Files.writeString(file, text.replace("\"offline\"", "false"));
    assertThat(NodeConfig.read(file).restoresSnapshots()).isEqualTo(SnapshotRestores.OFFLINE);
    Files.writeString(file, text.replace("\"offline\"", "true"));
    assertThat(NodeConfig.read(file).restoresSnapshots()).isEqualTo(SnapshotRestores.LIVE);
    Files.writeString(file, text.replace("\"offline\"", "0"));
    assertThatThrownBy(() -> NodeConfig.read(file)).isInstanceOf(SetupException.class);
  }

  private void restoreSnapshots(String when) throws IOException {
    Path file = config.data().resolveSibling("node.json");
    Files.writeString(file, Files.readString(file).replace("\"offline\"", '"' + when + '"'));
    config = NodeConfig.read(file);
  }

  private void failWith(String reason) {
    try (DataFolder folder = DataFolder.claim(config)) {
      folder.noteFailure(new StoreException(new RocksDBException(reason)));
    }
  }

  /// Starts, makes one write for each of these words, and stops.
  private void run(String... words) {
    try (DataFolder folder = DataFolder.claim(config);
        RocksStore open = folder.openStore()) {
      for (String each : words) {
        open.write(List.of(new Disk.Put(("s" + each).getBytes(UTF_8), new byte[100])));
      }
    }
  }

  /// The other homes are whole.
  private Found start() {
    return start(() -> true);
  }

  private Found start(BooleanSupplier othersCanRefill) {
    try (DataFolder folder = DataFolder.claim(config, othersCanRefill);
        RocksStore open = folder.openStore()) {
      NodeMetadata facts = open.read(DiskLayout.factsPrefix(), NodeMetadata::read);
      boolean hasSetAside = Files.exists(config.data().resolve("damaged-1"));
      if (open.read(new byte[0], DataFolderTest::count) == (hasSetAside ? 1 : 0)
          && facts.lostDisk() == hasSetAside) {
        return Found.EMPTY;
      } else if (facts.lostDisk() && !facts.isComplete(SHARD)) {
        return Found.LOST_WRITES;
      }
      return facts.unverifiedFolder() || facts.copiedFolder() ? Found.MAY_BE_OLD : Found.CURRENT;
    }
  }

  private static int count(Iterator<Disk.Entry> entries) {
    int count = 0;
    for (; entries.hasNext(); entries.next()) {
      count++;
    }
    return count;
  }

  private Path newest(String ending) throws IOException {
    return FileTrees.list(store).stream()
        .filter(file -> file.toString().endsWith(ending))
        .max(Path::compareTo)
        .orElseThrow();
  }

  private static void copyFiles(Path from, Path to) throws IOException {
    for (Path file : FileTrees.list(from)) {
      Files.copy(file, to.resolve(from.relativize(file)), REPLACE_EXISTING);
    }
  }
}
