package org.quillhouse.node.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.node.TestConfigs;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.ShardDigests;

final class RocksDiskTest {
  private final NodeConfig config;
  private final List<String> failures = new CopyOnWriteArrayList<>();

  RocksDiskTest(@TempDir Path dir) {
    config = TestConfigs.found(dir, false).getFirst();
  }

  @Test
  void aPrefixGivesItsOwnKeysInOrderEvenAtTheEndOfTheKeys() {
    write(put("aÿ1"), put("aÿÿ"), put("aÿ"), put("a"), put("b"), put("ÿÿ"), put("ÿ"));

    assertThat(read("aÿ")).containsExactly("aÿ", "aÿ1", "aÿÿ");
    assertThat(read("ÿ")).containsExactly("ÿ", "ÿÿ");
    assertThat(read("")).hasSize(7);
    assertThat(read("c")).isEmpty();
  }

  @Test
  void aNewerFolderWithOtherFilesIsNotTakenForAnEmptyOne(@TempDir Path newer) throws IOException {
    Files.writeString(newer.resolve("stamp.json"), "{\"format\": 99}");

    assertThatThrownBy(() -> DataFolder.inspect(newer, new byte[0], RocksDiskTest::keys))
        .hasMessageContaining("use a newer release");
  }

  @Test
  void aBackupFindsTheSignOffsInASmallShardAndInALargeOne(@TempDir Path dir) {
    var shards = new Shards(16);
    try (RocksStore store = RocksStore.open(dir)) {
      for (int count : List.of(200, 4_000)) {
        List<String> ids =
            IntStream.range(0, count)
                .boxed()
                .flatMap(it -> Stream.of("Brief-" + it, "_signoffs@" + it, "_wire." + it))
                .filter(it -> shards.of(it) == 15)
                .toList();
        store.commit(
            ids.stream().<Disk.Change>map(it -> DiskLayout.digest(shards, it, 1)).toList());

        assertThat(ShardDigests.list(store, shards, 15, "_signoffs"))
            .extracting(it -> it.story())
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(
                ids.stream().filter(it -> it.startsWith("_s")).toList());
      }
    }
  }

  @Test
  void changesApplyInOrder() {
    write(put("a"), put("b"), put("c"), put("d"));
    write(
        new Disk.DeleteRange(bytes("a"), bytes("c")),
        put("b"),
        new Disk.DeleteRange(bytes("c"), bytes("c")),
        new Disk.Delete(bytes("d")));

    assertThat(read("")).containsExactly("b", "c");
  }

  /// Only a power cut would show a missing fsync, and a test cannot count on being root.
  @Test
  void eachWriteHasBeenFsyncedWhenItIsCalledDurable() {
    var syncsWhenDurable = new CopyOnWriteArrayList<Long>();
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, failures::add, _ -> {})) {
      long before = disk.logSyncs();
      for (String key : List.of("a", "b", "c")) {
        disk.write(List.of(put(key)), () -> syncsWhenDurable.add(disk.logSyncs() - before));
      }
    }

    assertThat(syncsWhenDurable).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aWriteThatAPowerCutToreIsLostAndThoseBeforeItAreNot() throws IOException {
    try (DataFolder folder = DataFolder.claim(config);
        RocksStore store = folder.openStore()) {
      store.write(List.of(put("whole")));
      store.write(List.of(put("torn1"), put("torn2")));
    }
    Path log = file(".log");
    byte[] bytes = Files.readAllBytes(log);
    bytes[bytes.length - 3] ^= 1;
    Files.write(log, bytes);

    assertThat(DataFolder.inspect(config.data(), new byte[0], RocksDiskTest::keys))
        .contains(List.of("whole"));
    assertThat(read("")).containsExactly("whole");
    assertThat(config.data().resolve("damaged-1")).doesNotExist();
  }

  @Test
  void aBadBlockIsAFailureAndNotAShorterStoryAndTheNextStartIsEmpty() throws IOException {
    var changes = new ArrayList<Disk.Change>();
    var random = new Random(1);
    for (int i = 1000; i < 2000; i++) {
      var value = new byte[500];
      random.nextBytes(value);
      changes.add(new Disk.Put(bytes("story" + i), value));
    }
    write(changes.toArray(Disk.Change[]::new));
    assertThat(read("story")).hasSize(1000);
    Path table = file(".sst");
    byte[] bytes = Files.readAllBytes(table);
    bytes[bytes.length / 2] ^= 1;
    Files.write(table, bytes);

    assertThat(read("story")).containsExactly("no answer");
    assertThat(failures).singleElement().asString().contains("checksum");

    assertThat(read("story")).isEmpty();
    assertThat(config.data().resolve("damaged-1").resolve(table.getFileName()))
        .hasBinaryContent(bytes);
  }

  @Test
  void aStoreWithAFileMissingIsSetAsideAndNotDeleted() throws IOException {
    String lostDisk = new String(DiskLayout.lostDisk().key(), ISO_8859_1);
    int round = 0;
    for (String missing : List.of("CURRENT", ".sst", "stamp.json")) {
      write(put("a"));
      assertThat(read("")).isEqualTo(round == 0 ? List.of("a") : List.of("a", lostDisk));
      Files.delete(file(missing));

      assertThat(read("")).as("without %s", missing).containsExactly(lostDisk);
      assertThat(config.data().resolve("damaged-" + ++round)).isNotEmptyDirectory();
    }
  }

  @Test
  void aBugInDecodingStopsTheNodeButCondemnsNoData() {
    write(put("a"));
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, failures::add, _ -> {})) {
      disk.read(
          bytes("a"),
          _ -> {
            throw new IllegalStateException("planted");
          },
          _ -> {});
    }

    assertThat(failures).singleElement().asString().contains("planted");
    assertThat(read("")).containsExactly("a");
  }

  @Test
  void noFlippedBitOfTheStampIsTakenForAnotherFolder() throws IOException {
    write(put("a"));
    byte[] stamp = Files.readAllBytes(file("stamp.json"));

    for (int bit = 0; bit < Byte.SIZE * stamp.length; bit++) {
      byte[] flipped = stamp.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file("stamp.json"), flipped);

      assertThat(FolderIdentity.read(config.data()))
          .as("with bit %d flipped", bit)
          .isIn(Optional.empty(), Optional.of(FolderIdentity.of(config)));
    }
  }

  @Test
  void aLaterFormatIsLeftAlone() throws IOException {
    write(put("a"));
    Files.writeString(file("stamp.json"), "{\"format\":99}");

    assertThatThrownBy(() -> read(""))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("format 99");
    assertThat(config.data().resolve("store")).isNotEmptyDirectory();
  }

  /// Builds that know only format 2 crash on today's facts, and leave the store looking damaged.
  @Test
  void aFolderInFormatTwoIsReadAndThenKeepsOlderBuildsOut() throws IOException {
    write(put("a"));
    Path stamp = file("stamp.json");
    Files.writeString(
        stamp, Json.pretty(new FolderIdentity(2, config.clusterId(), config.self().name(), 1024)));

    assertThat(read("a")).isNotEmpty();

    assertThat(Files.readString(stamp))
        .containsPattern("\"format\" ?: ?" + Formats.DATA_FOLDER.newest());
  }

  @Test
  void aFolderMadeForAnotherNumberOfShardsIsLeftAlone() throws IOException {
    write(put("a"));
    new FolderIdentity(Formats.DATA_FOLDER.newest(), config.clusterId(), config.self().name(), 256)
        .write(config.data());

    assertThatThrownBy(() -> read(""))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("was made for 256 shards, and the configuration says 1024");
    assertThat(config.data().resolve("store")).isNotEmptyDirectory();
  }

  private void write(Disk.Change... changes) {
    DataFolder.prepare(config, List.of(changes));
  }

  /// Starts the disk, reads once, and stops it.
  private List<String> read(String prefix) {
    var answers = new CopyOnWriteArrayList<>(List.of(List.of("no answer")));
    try (DataFolder folder = DataFolder.claim(config);
        var disk = new RocksDisk(folder, Runnable::run, failures::add, _ -> {})) {
      disk.read(bytes(prefix), RocksDiskTest::keys, answers::add);
    }
    return answers.getLast();
  }

  private Path file(String ending) throws IOException {
    try (var paths = Files.walk(config.data())) {
      return paths
          .map(config.data()::relativize)
          .filter(
              path -> path.toString().endsWith(ending) && !path.toString().startsWith("damaged"))
          .map(config.data()::resolve)
          .findFirst()
          .orElseThrow();
    }
  }

  private static List<String> keys(Iterator<Disk.Entry> entries) {
    var keys = new ArrayList<String>();
    entries.forEachRemaining(entry -> keys.add(new String(entry.key(), ISO_8859_1)));
    return keys;
  }

  private static Disk.Change put(String key) {
    return new Disk.Put(bytes(key), bytes("value"));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
