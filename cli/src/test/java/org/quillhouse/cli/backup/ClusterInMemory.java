package org.quillhouse.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.archive.ArchivingSnapshot;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// A cluster's stories and orders with no nodes, which the real code backs up and restores.
public final class ClusterInMemory implements BackupSource {
  private final Path dir;
  private final Map<String, History> stories = new TreeMap<>();
  private final GossipMap orders;
  private Runnable meanwhile = () -> {};

  public ClusterInMemory(Path parent) throws IOException {
    dir = Files.createTempDirectory(parent, "cluster");
    orders = new GossipMap("n1", dir, () -> {}, _ -> {});
  }

  public History story(String id) {
    return stories.computeIfAbsent(id, _ -> new History());
  }

  public List<String> ids() {
    return stories.keySet().stream().filter(it -> !editsOf(it).isEmpty()).toList();
  }

  public List<Edit> editsOf(String id) {
    return story(id).lacking(Version.EMPTY, Integer.MAX_VALUE);
  }

  public ArchivingSnapshot archived() {
    return new ArchivedStories(orders).snapshot();
  }

  public ArchivingRecords records() {
    return new ArchivingRecords(new BackupOrigin(1, 1, dir));
  }

  public void order(Map<String, GossipMap.Entry> order) {
    try {
      GossipMap.write(dir, order);
      orders.load();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Runs `meanwhile` after each listing and each fetch.
  public void backUp(Path file, Runnable meanwhile) throws IOException, InterruptedException {
    this.meanwhile = meanwhile;
    new BackupRun(this, Duration.ZERO).writeTo(file, new BackupOrigin(1, 1, dir));
  }

  /// As [#backUp], but one step of `backup --follow`: its first copy, or a later round.
  public void follow(Path path, Runnable meanwhile) throws IOException, InterruptedException {
    this.meanwhile = meanwhile;
    var origin = new BackupOrigin(1, 1, dir);
    try (var folder = new FollowedFolder(path, new Checksum(5), 1 << 20)) {
      if (folder.held().isEmpty()) {
        folder.replace(writer -> {
          BackupRun.Outcome all = new BackupRun(this, Duration.ZERO).copyTo(writer);
          writer.finish(all.archived(), origin, all.moment());
        });
      } else {
        try (var rounds = new FollowerRounds(folder, this, origin)) {
          assertThat(rounds.next()).as("what the round left behind").isEmpty();
        }
      }
    }
  }

  /// Each cluster is followed into a folder of its own.
  public Path followedFolder() {
    return dir.resolve("followed");
  }

  public void restore(Path file, Optional<ArchivingRecords> old) throws IOException {
    var archivings = new RestoredArchivings();
    if (old.isPresent()) {
      archivings.addAll(old.get());
      records().copyFrom(old.get());
    }
    try (var backup = new OpenBackup(file)) {
      backup.read(archivings::add, it -> load(archivings.complete(it)));
    }
    archivings.newStories().forEach(this::load);
    order(archivings.orders());
  }

  private void load(BackupEntry entry) {
    stories.remove(entry.story());
    entry
        .batches()
        .forEach(it -> Batch.decode(it, Integer.MAX_VALUE).forEach(story(entry.story())::apply));
  }

  @Override
  public void locate() {}

  @Override
  public int requestsAtOnce() {
    return 4;
  }

  @Override
  public List<List<Integer>> groups(String prefix) {
    return List.of(List.of(0));
  }

  @Override
  public Optional<List<Succession>> archivedStories() {
    return Optional.of(archived().all());
  }

  @Override
  public Optional<Map<String, GossipMap.Entry>> orders() {
    Map<String, GossipMap.Entry> others = orders.all();
    return Optional.of(others);
  }

  @Override
  public Optional<Contents> contentsOf(List<Integer> group, String prefix) {
    List<Wanted> found =
        ids().stream().filter(it -> it.startsWith(prefix)).map(it -> new Wanted(it, null)).toList();
    meanwhile.run();
    return Optional.of(new Contents("home", found, 0));
  }

  @Override
  public List<BackupEntry> fetch(String url, List<Wanted> wanted) {
    String id = wanted.getFirst().story();
    var entry =
        new BackupEntry(id, editsOf(id).stream().map(it -> Batch.encode(List.of(it))).toList());
    meanwhile.run();
    return List.of(entry);
  }

  @Override
  public Optional<BackupEntry> fetchFromDisks(String story) {
    return Optional.empty();
  }

  @Override
  public List<String> bestFirst(int shard) {
    return List.of("home");
  }
}
