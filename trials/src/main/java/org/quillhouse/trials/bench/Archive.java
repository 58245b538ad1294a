package org.quillhouse.trials.bench;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.disk.DataFolder;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.Disk;
import org.quillhouse.text.Author;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Side;
import org.quillhouse.text.Stamp;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.text.Prose;

/// Years of old stories, one filed each minute until yesterday. Their texts follow from their
/// numbers, and each ends in a word that no other has. They are put straight on the nodes' disks,
/// so there is no index of them yet.
final class Archive {
  private static final String PREFIX = "old-";
  private static final int CHARACTERS = 2_000;
  private static final int WRITERS = 100;
  private static final int STORIES_A_WRITE = 10_000;

  private final int size;
  private final long seed;
  private final Prose language;
  private final long lastSeconds = Instant.now().getEpochSecond() - 86_400;

  Archive(int size, long seed) {
    this.size = size;
    this.seed = seed;
    this.language = new Prose(new SplittableRandom(seed));
  }

  int size() {
    return size;
  }

  /// -1 for a story that is not one of these.
  int numberOf(String id) {
    return id.startsWith(PREFIX) ? Integer.parseInt(id.substring(PREFIX.length())) : -1;
  }

  String text(int number) {
    var prose = new Prose(language, new SplittableRandom(seed + number));
    return prose.next(CHARACTERS) + " " + ownWord(number);
  }

  String ownWord(int number) {
    return "ref" + number;
  }

  String writer(int number) {
    return "archivist" + number % WRITERS;
  }

  /// Gives a stopped founder the stories of which it is a home.
  void putOn(Node node) {
    NodeConfig config = NodeConfig.read(node.config());
    List<Placement> placements = Placement.first(config.founders());
    var checksum = new Checksum(config.secret().checksumKey());
    IntStream.range(0, size)
        .filter(number -> placements.get(Shards.of(PREFIX + number)).hasHome(node.name()))
        .boxed()
        // In the order of their keys, which spares the store most of its compaction.
        .sorted(Comparator.comparingInt(number -> Shards.of(PREFIX + number)))
        .gather(Gatherers.windowFixed(STORIES_A_WRITE))
        .forEach(some ->
            DataFolder.prepare(
                config, some.stream().flatMap(n -> entries(n, checksum).stream()).toList()));
  }

  private List<Disk.Change> entries(int number, Checksum checksum) {
    var stamp = new Stamp(lastSeconds - 60L * (size - number), List.of());
    var author = new Author(writer(number), number);
    var paste = new Edit.Insert(author, 0, stamp, null, Side.RIGHT, text(number));
    return Backups.entriesOf(
        PREFIX + number, List.of(Batch.encode(List.of(paste))), checksum.key());
  }
}
