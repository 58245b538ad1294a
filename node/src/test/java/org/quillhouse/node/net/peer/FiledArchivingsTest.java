package org.quillhouse.node.net.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.net.peer.ArchivingRow.Kind;
import org.quillhouse.node.net.peer.GossipMap.Entry;
import org.quillhouse.text.codec.MalformedException;

/// Holds the files of archivings to a plain map that is gossiped whole.
final class FiledArchivingsTest {
  @TempDir Path dir;

  /// Nodes take orders, write, hear, copy, crash and lose files at random. The rule is R10's: a
  /// node that accepts a message knows all that its sender had on disk.
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aNodeKnowsAllThatItHasWrittenOrAcceptedOrElseAcceptsNothing(long seed) throws IOException {
    var random = new Random(seed);
    var nodes = List.of(new Node("n1"), new Node("n2"), new Node("n3"));
    int refusals = 0;
    for (int step = 0; step < 200; step++) {
      Node node = nodes.get(random.nextInt(3));
      Node other = nodes.get(random.nextInt(3));
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> node.order(someOrders(random, 1 + random.nextInt(2_000)));
        case 3, 4, 5 -> node.write();
        case 6, 7, 8 -> refusals += node.hear(other, random) ? 0 : 1;
        case 9 -> node.start();
        case 10 -> node.loseAFile(random, nodes);
        default -> {
          node.write();
          other.hear(node, random);
        }
      }
      node.check();
      other.check();
    }

    for (int round = 0; round < 8; round++) {
      for (Node node : nodes) {
        nodes.forEach(other -> node.hear(other, /* damage= */ null));
        node.write();
      }
    }
    assertThat(refusals).isPositive();
    for (Node node : nodes) {
      node.start();
      node.check();
      assertThat(node.map.hasLostArchivings()).isFalse();
      assertThat(node.map.archivings().parts())
          .isEqualTo(nodes.getFirst().map.archivings().parts());
      assertThat(GossipMessage.decode(node.message).entries())
          .hasSizeLessThan(FiledArchivings.ENTRIES_TO_FILE + 100);
    }
  }

  @Test
  void theOrderThatFillsAFileIsConfirmedAndCutsNoLink() throws Exception {
    var refused = new ArrayList<byte[]>();
    var both = new GossipMap[2];
    for (int index = 0; index < 2; index++) {
      int other = 1 - index;
      Path data = Files.createDirectory(dir.resolve("n" + index));
      both[index] =
          new GossipMap(
              "n" + index,
              data,
              () -> {},
              message -> {
                if (!both[other].onGossip(message)) {
                  refused.add(message);
                }
              });
    }

    var holders =
        both[0].put(someOrders(new Random(1), 9_000), it -> it.size() == 2, Duration.ofMinutes(1));

    assertThat(holders).containsExactly("n0", "n1");
    assertThat(refused).isEmpty();
    assertThat(dir.resolve("n1/archivings")).isNotEmptyDirectory();
  }

  @Test
  void idsWithOneHashCodeStayApart() {
    var orders = new HashMap<String, Entry>();
    for (int bits = 0; bits < 1 << 12; bits++) {
      String id = Integer.toBinaryString(bits | 1 << 12).replace("0", "Aa").replace("1", "BB");
      orders.put(Kind.FROZEN.keyFor(id), new Entry(bits, ""));
    }

    ArchivingTable table = ArchivingTable.EMPTY.with(ArchivingRow.among(orders));

    orders.forEach((key, entry) ->
        assertThat(table.get(Kind.FROZEN, Kind.FROZEN.storyIn(key))).isEqualTo(entry));
  }

  @Test
  void aFileIsTheseBytes() {
    var orders = Map.of("successor/a", new Entry(300, "a.2"), "handover/a.2", new Entry(1, "a"));

    assertThat(ArchivingFiles.encode(ArchivingRow.among(orders)).getFirst())
        .asHexString()
        .isEqualToIgnoringCase("0161" + "01" + "ac0201022e32" + "03612e32" + "08" + "010100");
  }

  @Test
  void aDamagedFileOrMessageIsReadOrCalledMalformed() {
    var random = new Random(7);
    Map<String, Entry> orders = someOrders(random, 20);
    byte[] file = ArchivingFiles.encode(ArchivingRow.among(orders)).getFirst();
    byte[] message = new GossipMessage("n1", orders, "url", List.of(file)).encode();
    assertThat(ArchivingFiles.decode(file)).containsExactlyElementsOf(ArchivingRow.among(orders));
    assertThat(GossipMessage.decode(message).newFiles()).containsExactly(file);

    int malformed = 0;
    for (int trial = 0; trial < 10_000; trial++) {
      byte[] whole = trial % 2 == 0 ? file : message;
      byte[] damaged = Arrays.copyOf(whole, whole.length - random.nextInt(3));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        var _ = trial % 2 == 0 ? ArchivingFiles.decode(damaged) : GossipMessage.decode(damaged);
      } catch (MalformedException _) {
        malformed++;
      }
    }
    assertThat(malformed).isPositive();
  }

  /// Few enough keys that many come again, with earlier and later times.
  private static Map<String, Entry> someOrders(Random random, int count) {
    var orders = new HashMap<String, Entry>();
    for (int left = count; left > 0; left--) {
      String story = "story-" + random.nextInt(4_000);
      orders.put(
          Kind.values()[random.nextInt(4)].keyFor(story),
          new Entry(random.nextInt(1_000), List.of("", story, "story-1").get(random.nextInt(3))));
    }
    return orders;
  }

  private final class Node {
    final String name;
    final Path data;
    final Queue<Runnable> writes = new ArrayDeque<>();
    final List<String> wanted = new ArrayList<>();
    GossipMap map;
    byte[] message = {};

    /// The model: what it must know, and what it has said that it has on disk.
    Map<String, Entry> known = new HashMap<>();

    Map<String, Entry> announced = Map.of();

    Node(String name) throws IOException {
      this.name = name;
      data = Files.createDirectory(dir.resolve(name));
      GossipMap.write(data, Map.of());
      map = load();
    }

    void start() {
      map = load();
    }

    private GossipMap load() {
      writes.clear();
      known = new HashMap<>(announced);
      var fresh = new GossipMap(name, data, () -> {}, this::onPosted, writes::add);
      fresh.copyFilesWith(name, (_, _, files) -> wanted.addAll(files));
      fresh.load();
      return fresh;
    }

    private void onPosted(byte[] posted) {
      message = posted;
      announced = Map.copyOf(known);
    }

    void order(Map<String, Entry> order) {
      map.add(order);
      learn(order);
    }

    void write() {
      while (!writes.isEmpty()) {
        writes.remove().run();
      }
    }

    boolean hear(Node other, @Nullable Random damage) {
      wanted.clear();
      if (map.onGossip(other.message)) {
        assertThat(map.hasLostArchivings()).isFalse();
        learn(other.announced);
        return true;
      }
      try {
        map.copyFiles(
            wanted,
            file ->
                damage != null && damage.nextInt(8) == 0
                    ? Optional.of(new byte[] {1, 97, 0})
                    : other.map.files().read(file));
      } catch (IOException _) {
        // It is refused again.
      }
      return false;
    }

    /// One copy, or both if another node has the file.
    void loseAFile(Random random, List<Node> nodes) throws IOException {
      List<String> names =
          FiledArchivings.namesIn(GossipMessage.decode(message).entries()).stream()
              .sorted()
              .toList();
      if (!names.isEmpty()) {
        String file = names.get(random.nextInt(names.size()));
        boolean isElsewhere =
            nodes.stream()
                .filter(it -> !it.equals(this) && it.map.files().read(file).isPresent())
                .anyMatch(it ->
                    FiledArchivings.namesIn(GossipMessage.decode(it.message).entries())
                        .contains(file));
        Stream.of("archivings", "archivings-copy")
            .limit(isElsewhere ? 2 : 1)
            .forEach(folder -> damage(data.resolve(folder).resolve(file)));
        start();
      }
    }

    private static void damage(Path file) {
      try {
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, Math.max(0, bytes.length - 1)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void learn(Map<String, Entry> orders) {
      orders.forEach((key, entry) -> known.merge(key, entry, GossipMap::later));
    }

    void check() {
      if (!map.hasLostArchivings()) {
        ArchivingTable table = map.archivings();
        assertThat(
                known.entrySet().stream()
                    .filter(it -> !table.covers(it.getKey(), it.getValue()))
                    .limit(3))
            .as("what %s has forgotten", name)
            .isEmpty();
      }
    }
  }
}
