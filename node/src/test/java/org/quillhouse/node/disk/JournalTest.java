package org.quillhouse.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quillhouse.sync.node.env.Disk;

/// The journal against a plain map. Its window is a few commits, so checkpoints are frequent.
final class JournalTest {
  private static final int WINDOW_BYTES = 8_000;
  private static final byte[] ALL = {};

  private static final class PlainMap {
    final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

    void apply(List<Disk.Change> changes) {
      for (Disk.Change change : changes) {
        switch (change) {
          case Disk.Put(byte[] key, byte[] value) -> entries.put(key, value);
          case Disk.Puts puts -> apply(puts.separately());
          case Disk.Delete(byte[] key) -> entries.remove(key);
          case Disk.DeleteRange(byte[] from, byte[] to) ->
              entries
                  .keySet()
                  .removeIf(it ->
                      Arrays.compareUnsigned(from, it) <= 0 && Arrays.compareUnsigned(it, to) < 0);
        }
      }
    }

    Iterator<Disk.Entry> between(byte[] from, byte[] to) {
      return entries.subMap(from, to).entrySet().stream()
          .map(it -> new Disk.Entry(it.getKey(), it.getValue()))
          .iterator();
    }

    Iterator<Disk.Entry> all() {
      return between(new byte[] {1}, new byte[] {-1});
    }
  }

  @Test
  void aCrashAfterAnyWriteLeavesWhatAPlainMapHas() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      var expected = new PlainMap();
      var stored = new PlainMap();
      var running = new Journal(WINDOW_BYTES);
      for (int write = 0; write < 600; write++) {
        List<Disk.Change> changes = someChanges(random);
        if (write % 97 == 96) {
          Journal.Plan emptying = running.planEmptying();
          stored.apply(emptying.stored());
          running.apply(emptying);
          assertThat(stored.entries.subMap(Journal.START, Journal.END)).isEmpty();
          assertThat(spelled(stored.all())).isEqualTo(spelled(expected.all()));
        }
        Journal.Plan plan = running.plan(changes, random.nextInt(10) > 0);
        stored.apply(plan.stored());
        running.apply(plan);
        expected.apply(changes);

        var restarted = new Journal(WINDOW_BYTES);
        restarted.replay(stored.between(Journal.START, Journal.END));
        for (Journal journal : List.of(running, restarted)) {
          assertThat(spelled(new OverlaidEntries(stored.all(), journal.waitingIn(ALL, ALL))))
              .as("seed %d, write %d", seed, write)
              .isEqualTo(spelled(expected.all()));
        }
        running = random.nextInt(40) == 0 ? restarted : running;
      }
      assertThat(
              stored.entries.subMap(Journal.START, Journal.END).values().stream()
                  .mapToInt(it -> it.length)
                  .sum())
          .as("bytes of records that are kept")
          .isLessThan(2 * WINDOW_BYTES);
    }
  }

  @Test
  void soItDoesInARealStore(@TempDir Path dir) {
    var random = new Random(1);
    var expected = new PlainMap();
    for (int start = 0; start < 3; start++) {
      try (RocksStore store = RocksStore.open(dir, WINDOW_BYTES)) {
        for (int write = 0; write < 40; write++) {
          List<Disk.Change> changes = someChanges(random);
          store.commit(changes);
          expected.apply(changes);

          assertThat(store.read(new byte[] {2}, JournalTest::spelled))
              .isEqualTo(spelled(expected.between(new byte[] {2}, new byte[] {3})));
          try (RocksStore crashed = RocksStore.openReadOnly(dir)) {
            assertThat(crashed.read(ALL, JournalTest::spelled)).isEqualTo(spelled(expected.all()));
            assertThat(crashed.hasHole()).isFalse();
          }
        }
      }
    }
  }

  @Test
  void aReaderNeverSeesHalfAWrite(@TempDir Path dir) {
    try (RocksStore store = RocksStore.open(dir, WINDOW_BYTES)) {
      var writer =
          CompletableFuture.runAsync(() -> {
            var random = new Random(1);
            for (int write = 0; write < 300; write++) {
              var changes = new ArrayList<Disk.Change>();
              for (byte key = 1; key < 4; key++) {
                changes.add(
                    new Disk.Put(
                        new byte[] {key},
                        ByteBuffer.allocate(random.nextBoolean() ? 4 : 600).putInt(write).array()));
              }
              store.commit(changes);
            }
          });
      try {
        while (!writer.isDone()) {
          var writes = new ArrayList<Integer>();
          store.read(
              ALL,
              all -> {
                all.forEachRemaining(it -> writes.add(ByteBuffer.wrap(it.value()).getInt()));
                return writes;
              });
          assertThat(writes.stream().distinct()).hasSizeLessThan(2);
        }
      } finally {
        writer.join();
      }
    }
  }

  private static List<Disk.Change> someChanges(Random random) {
    return Stream.generate(() -> someChange(random)).limit(random.nextInt(6)).toList();
  }

  private static Disk.Change someChange(Random random) {
    return switch (random.nextInt(30)) {
      case 0 -> new Disk.DeleteRange(someKey(random), someKey(random));
      case 1, 2, 3 -> new Disk.Delete(someKey(random));
      case 4, 5, 6, 7, 8 -> together(Stream.generate(() -> somePut(random)).limit(3).toList());
      default -> somePut(random);
    };
  }

  private static Disk.Puts together(List<Disk.Put> puts) {
    return (value, each) ->
        puts.forEach(put -> {
          value.clear().writeRange(put.value(), 0, put.value().length);
          each.accept(put.key(), value);
        });
  }

  private static Disk.Put somePut(Random random) {
    var value = new byte[random.nextInt(8) == 0 ? 600 : random.nextInt(60)];
    // Mostly zeros, so that a key's values share their beginnings.
    if (value.length > 0) {
      value[random.nextInt(value.length)] = (byte) random.nextInt();
    }
    return new Disk.Put(someKey(random), value);
  }

  private static byte[] someKey(Random random) {
    return new byte[] {(byte) random.nextInt(1, 4), (byte) (40 * random.nextInt(7))};
  }

  private static String spelled(Iterator<Disk.Entry> entries) {
    var all = new StringBuilder();
    entries.forEachRemaining(it ->
        all.append(HexFormat.of().formatHex(it.key()))
            .append('=')
            .append(Arrays.hashCode(it.value()))
            .append(' '));
    return all.toString();
  }

  @Test
  void noFileHasADeletedValueOnceTheStoreHasDroppedWhatIsGone(@TempDir Path dir)
      throws IOException {
    byte[] key = {'s', 1};
    byte[] other = {'s', 2};
    try (RocksStore store = RocksStore.open(dir, WINDOW_BYTES)) {
      store.write(List.of(new Disk.Put(key, "Smith, in a table".getBytes(UTF_8))));
    }
    try (RocksStore store = RocksStore.open(dir, WINDOW_BYTES)) {
      store.commit(
          List.of(
              new Disk.Put(key, "Jones, in a record".getBytes(UTF_8)),
              new Disk.Put(other, "Brown".getBytes(UTF_8))));
      store.commit(List.of(new Disk.Delete(key)));
      assertThat(bytesIn(dir)).contains("Smith", "Jones");

      assertThat(store.dropWhatIsGone(() -> true)).isTrue();

      assertThat(bytesIn(dir)).contains("Brown").doesNotContain("Smith", "Jones");
    }
  }

  private static String bytesIn(Path folder) throws IOException {
    var all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        all.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    return all.toString();
  }
}
