package org.quillhouse.cli.backup;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.ArchivingLists;
import org.quillhouse.cli.common.HistoryReader;
import org.quillhouse.node.api.NodeStatus;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes;
import org.quillhouse.node.backup.BackupRoutes.Listing;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;

/// The homes of each shard, as a backup asks them. Where they are is only a hint: a node that is
/// not a home gives no inventory. Those that have failed to answer are asked last. Any thread may
/// call it.
final class ShardSources implements BackupSource {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /// For so long, a node that has failed to answer is asked last.
  private static final Duration SHUNNED = Duration.ofMinutes(1);

  /// So that the numbers fit in a name in a URL.
  private static final int MAX_GROUP = 25;

  /// After a year, all the stories of so many shards make a listing of about two megabytes.
  static final int SHARDS_A_LISTING = 6;

  private static final int REQUESTS_A_NODE = 3;

  /// Each holds two listings and an answer, which is some 10 MB.
  private static final int MAX_REQUESTS = 32;

  private final AdminClient admin;
  private final ArchivingLists archivings;
  private final HistoryReader reader;
  private final Map<String, String> urls = new ConcurrentHashMap<>();
  private final Map<Integer, NodeStatus.Shard> shards = new ConcurrentHashMap<>();
  private final Map<String, Instant> failures = new ConcurrentHashMap<>();

  ShardSources(AdminClient admin) {
    this.admin = admin;
    archivings = new ArchivingLists(admin);
    this.reader = new HistoryReader(admin);
    admin.members().forEach(node -> urls.put(node.name(), node.url()));
  }

  @Override
  public void locate() {
    admin.members().forEach(node -> urls.put(node.name(), node.url()));
    var answers =
        urls.values().stream().distinct().collect(Collectors.toMap(url -> url, admin::view));
    answers.forEach(
        (url, answer) -> answer.join().ifPresentOrElse(this::learn, () -> countFailure(url)));
  }

  @Override
  public int requestsAtOnce() {
    return Math.min(MAX_REQUESTS, REQUESTS_A_NODE * urls.size());
  }

  /// The triples take turns in the list, so that all are at work at once.
  @Override
  public List<List<Integer>> groups(String prefix) {
    int size = prefix.isEmpty() ? Math.clamp(shards.size() / 128, 1, SHARDS_A_LISTING) : MAX_GROUP;
    List<List<Integer>> triples = byHomes();
    var groups = new ArrayList<List<Integer>>();
    for (int from = 0; from < shards.size(); from += size) {
      for (List<Integer> same : triples) {
        if (from < same.size()) {
          groups.add(same.subList(from, Math.min(from + size, same.size())));
        }
      }
    }
    return groups;
  }

  /// Every shard, with all others that have the same homes.
  List<List<Integer>> byHomes() {
    return List.copyOf(
        new TreeMap<>(shards)
            .values().stream()
                .collect(
                    Collectors.groupingBy(
                        shard -> Set.copyOf(shard.homes()),
                        Collectors.mapping(NodeStatus.Shard::shard, Collectors.toList())))
                .values());
  }

  /// Ask once a node has answered.
  Shards sharding() {
    return new Shards(shards.size());
  }

  @Override
  public Optional<List<Succession>> archivedStories() {
    return archivings.all();
  }

  @Override
  public Optional<Map<String, GossipMap.Entry>> orders() {
    return admin.otherOrders();
  }

  @Override
  public Optional<Contents> contentsOf(List<Integer> group, String prefix) {
    var quorum = new ListingQuorum();
    for (String url : bestFirst(group.getFirst())) {
      Optional<Contents> contents = listing(url, group, prefix).flatMap(it -> quorum.add(url, it));
      if (contents.isPresent()) {
        return contents;
      }
    }
    return Optional.empty();
  }

  Optional<Listing> listing(String url, List<Integer> group, String prefix) {
    String numbers = group.stream().map(String::valueOf).collect(Collectors.joining("-"));
    var request = admin.request(url + BackupRoutes.SHARDS + numbers + "?prefix=" + prefix);
    return noted(url, admin.send(request.build()).join()).as(Listing.class);
  }

  @Override
  public List<BackupEntry> fetch(String url, List<Wanted> wanted)
      throws IOException, InterruptedException {
    return fetch(url, wanted, /* onlySmall= */ false);
  }

  List<BackupEntry> fetch(String url, List<Wanted> wanted, boolean onlySmall)
      throws IOException, InterruptedException {
    var body = BodyPublishers.ofString(Json.MAPPER.writeValueAsString(wanted));
    var request =
        admin
            .request(url + BackupRoutes.STORIES + "?dated=true" + (onlySmall ? "&small=true" : ""))
            .timeout(TIMEOUT)
            .POST(body)
            .build();
    var in =
        new DataInputStream(
            new ByteArrayInputStream(noted(url, admin.call(request)).bytes().orElse(new byte[0])));
    var entries = new ArrayList<BackupEntry>();
    if (in.available() > 0) {
      int format = in.readInt();
      checkFormat(url, format);
      while (in.available() > 0) {
        entries.add(BackupEntry.read(in, format));
      }
    }
    return entries;
  }

  /// One at a time, since each is large.
  @Override
  public synchronized Optional<BackupEntry> fetchFromDisks(String story) {
    try {
      return reader
          .savedOnDisks(story)
          .map(history -> new BackupEntry(story, BackupEntry.batchesOf(history)));
    } catch (SetupException _) {
      return reader.onAnyDisk(story).map(BackupEntry::markedDamaged);
    }
  }

  @Override
  public String lastTrouble() {
    return admin.lastTrouble();
  }

  @Override
  public List<String> bestFirst(int shard) {
    NodeStatus.Shard known = shards.get(shard);
    var homes = new ArrayList<>(known == null ? List.<String>of() : known.homes());
    // Each rack gets its share of the work.
    Collections.rotate(homes, shard);
    Instant lately = Instant.now().minus(SHUNNED);
    failures.values().removeIf(lately::isAfter);
    Map<String, Instant> failed = Map.copyOf(failures);
    return homes.stream()
        .map(urls::get)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(url -> failed.getOrDefault(url, Instant.MIN)))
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

  private HttpAnswer noted(String url, HttpAnswer answer) {
    if (answer.status() != 200) {
      countFailure(url);
    }
    return answer;
  }

  private void countFailure(String url) {
    failures.put(url, Instant.now());
  }
}
