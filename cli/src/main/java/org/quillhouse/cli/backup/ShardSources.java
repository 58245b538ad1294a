package org.quillhouse.cli.backup;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.HistoryReader;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes;
import org.quillhouse.node.backup.BackupRoutes.Listing;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.config.ClusterFile;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// The homes of each shard, as a backup asks them. Where they are is only a hint: a node that is
/// not a home gives no inventory. Those that have failed to answer are asked last. Any thread may
/// call it.
final class ShardSources implements BackupSource {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /// So that the numbers fit in a name in a URL.
  private static final int MAX_GROUP = 16;

  private static final int BATCH_WEIGHT = 256 << 10;

  private final AdminClient admin;
  private final HistoryReader reader;
  private final Map<String, String> urls = new ConcurrentHashMap<>();
  private final Map<Integer, NodeStatus.Shard> shards = new ConcurrentHashMap<>();
  private final Map<String, Integer> failures = new ConcurrentHashMap<>();

  ShardSources(AdminClient admin, ClusterFile cluster) {
    this.admin = admin;
    this.reader = new HistoryReader(admin, cluster);
    cluster.nodes().forEach(node -> urls.put(node.name(), node.url()));
  }

  @Override
  public void locate() {
    var answers = urls.values().stream().collect(Collectors.toMap(url -> url, admin::view));
    answers.forEach(
        (url, answer) -> answer.join().ifPresentOrElse(this::learn, () -> countFailure(url)));
  }

  /// A group has at most 1/64 of the shards.
  @Override
  public List<List<Integer>> groups() {
    return new TreeMap<>(shards)
        .values().stream()
            .collect(
                Collectors.groupingBy(
                    shard -> Set.copyOf(shard.homes()),
                    Collectors.mapping(NodeStatus.Shard::shard, Collectors.toList())))
            .values()
            .stream()
            .flatMap(same ->
                same.stream()
                    .gather(Gatherers.windowFixed(Math.clamp(shards.size() / 64, 1, MAX_GROUP))))
            .toList();
  }

  @Override
  public Optional<List<Succession>> archivedStories() {
    return admin.archivedStories();
  }

  @Override
  public Optional<Contents> contentsOf(List<Integer> group, String prefix) {
    String numbers = group.stream().map(String::valueOf).collect(Collectors.joining("-"));
    var inventories = new ArrayList<Listing>();
    for (String url : bestFirst(group.getFirst())) {
      var request = admin.request(url + BackupRoutes.SHARDS + numbers + "?prefix=" + prefix);
      Listing inventory = admin.ask(request.build(), Listing.class).join().orElse(null);
      if (inventory == null) {
        countFailure(url);
        continue;
      }
      for (Listing other : inventories) {
        if (other.placement() == inventory.placement() && other.rebuild() == inventory.rebuild()) {
          return Optional.of(new Contents(url, union(inventory, other), inventory.rebuild()));
        }
      }
      inventories.add(inventory);
    }
    return Optional.empty();
  }

  @Override
  public List<BackupEntry> fetch(String url, List<Wanted> wanted) throws IOException {
    var body = BodyPublishers.ofString(Json.MAPPER.writeValueAsString(wanted));
    var request =
        admin
            .request(url + BackupRoutes.STORIES + "?dated=true")
            .timeout(TIMEOUT)
            .POST(body)
            .build();
    var in =
        new DataInputStream(
            new ByteArrayInputStream(admin.bytes(request).join().orElse(new byte[0])));
    var entries = new ArrayList<BackupEntry>();
    if (in.available() > 0) {
      int format = in.readInt();
      checkFormat(url, format);
      while (in.available() > 0) {
        entries.add(BackupEntry.read(in, format));
      }
    }
    if (entries.isEmpty()) {
      countFailure(url);
    }
    return entries;
  }

  /// One at a time, since each is large.
  @Override
  public synchronized Optional<BackupEntry> fetchFromDisks(String story) {
    return reader.savedOnDisks(story).map(history -> new BackupEntry(story, batchesOf(history)));
  }

  private static List<byte[]> batchesOf(History history) {
    var batches = new ArrayList<byte[]>();
    var copied = new History();
    while (!copied.version().equals(history.version())) {
      List<Edit> page = history.lacking(copied.version(), BATCH_WEIGHT);
      checkState(!page.isEmpty(), "a history gives none of the edits that it has");
      page.forEach(copied::apply);
      batches.add(Batch.pack(page));
    }
    return batches;
  }

  @Override
  public List<String> bestFirst(int shard) {
    NodeStatus.Shard known = shards.get(shard);
    var homes = new ArrayList<>(known == null ? List.<String>of() : known.homes());
    // Each rack gets its share of the work.
    Collections.rotate(homes, shard);
    Map<String, Integer> failed = Map.copyOf(failures);
    return homes.stream()
        .map(urls::get)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(url -> failed.getOrDefault(url, 0)))
        .toList();
  }

  /// Edits are copied unread, so those of an unknown format would fail only at a restore.
  private static void checkFormat(String url, int format) throws IOException {
    if (!Formats.BACKUP.contains(format)) {
      throw new IOException(
          "%s sends stories in backup format %d, and this build writes format %d: use the nodes' release"
              .formatted(url, format, Formats.BACKUP.newest()));
    }
  }

  private void learn(NodeStatus view) {
    for (Member member : view.members()) {
      urls.putIfAbsent(member.name(), member.url());
    }
    view.shards()
        .forEach(it -> shards.merge(it.shard(), it, (a, b) -> a.number() > b.number() ? a : b));
  }

  private void countFailure(String url) {
    failures.merge(url, 1, Integer::sum);
  }

  private static List<Wanted> union(Listing one, Listing other) {
    var both = new TreeMap<String, Wanted>();
    one.stories().forEach(it -> both.put(it.story(), new Wanted(it.story(), null)));
    var agreed = new HashSet<>(one.stories());
    for (StoryDigest it : other.stories()) {
      both.put(it.story(), new Wanted(it.story(), agreed.contains(it) ? it.digest() : null));
    }
    return List.copyOf(both.values());
  }
}
