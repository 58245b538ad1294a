package org.quillhouse.cli.backup;

import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.node.backup.BackupRoutes.Listing;
import org.quillhouse.node.backup.ChangedStories;
import org.quillhouse.node.backup.FollowRoutes;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;

/// The stories in which one node's disk differs from a [FollowedFolder]. It lists each shard once,
/// and then asks only for what the disk has written since. Any thread may call it.
final class FollowedNode {
  private final AdminClient admin;
  private final ShardSources sources;
  private final String url;
  private final Shards sharding;
  private final Semaphore turn = new Semaphore(1);
  private final Set<Integer> listed = new HashSet<>();
  private final Map<String, Long> differing = new HashMap<>();
  private ChangedStories.Cursor cursor = ChangedStories.Cursor.NONE;

  FollowedNode(AdminClient admin, ShardSources sources, String url) {
    this.admin = admin;
    this.sources = sources;
    this.url = url;
    sharding = sources.sharding();
  }

  /// Those of each of these `parts` for all of whose shards the node is in sync, as of some moment
  /// during the call. Empty if it does not answer, or is still busy with an earlier call.
  ///
  /// @param parts one list of shards, or lists of one shard each
  Optional<Map<List<Integer>, Listing>> differences(List<List<Integer>> parts, HeldStories held)
      throws InterruptedException {
    if (!turn.tryAcquire(1, TimeUnit.SECONDS)) {
      return Optional.empty();
    }
    try {
      List<Integer> group = parts.stream().flatMap(List::stream).toList();
      while (true) {
        FollowRoutes.Changes changes = poll(group, parts.size() > 1, held).orElse(null);
        if (changes == null) {
          return Optional.empty();
        }
        var placements = new HashMap<List<Integer>, Long>();
        changes.placements().forEach((shard, it) -> placements.put(List.of(shard), it));
        if (parts.size() == 1 && changes.placement() != null) {
          placements.put(group, changes.placement());
        }
        List<Integer> unlisted =
            placements.keySet().stream()
                .flatMap(List::stream)
                .filter(it -> !listed.contains(it))
                .toList();
        if (unlisted.isEmpty()) {
          return Optional.of(listingsOf(placements, changes.rebuild()));
        }
        // The cursor is older than the listing, so the next poll has whatever that misses.
        if (!unlisted.stream()
            .gather(Gatherers.windowFixed(ShardSources.SHARDS_A_LISTING))
            .allMatch(some -> list(some, held))) {
          return Optional.empty();
        }
      }
    } finally {
      turn.release();
    }
  }

  private Optional<FollowRoutes.Changes> poll(
      List<Integer> group, boolean eachShard, HeldStories held) {
    long lagMillis = Duration.between(held.moment().began(), Instant.now()).toMillis();
    var body =
        HttpRequest.BodyPublishers.ofString(
            Json.MAPPER.writeValueAsString(new FollowRoutes.Poll(cursor, group, lagMillis)));
    Optional<FollowRoutes.Changes> answer =
        admin
            .ask(
                admin
                    .request(url + FollowRoutes.CHANGES + (eachShard ? "?each=true" : ""))
                    .POST(body)
                    .build(),
                FollowRoutes.Changes.class)
            .join();
    answer.ifPresent(changes -> {
      cursor = changes.upTo();
      if (changes.stories() == null) {
        listed.clear();
        differing.clear();
      } else {
        changes.stories().forEach(it -> differing.put(it.story(), it.digest()));
        differing.entrySet().removeIf(it -> held.has(it.getKey(), it.getValue()));
      }
    });
    return answer;
  }

  private boolean list(List<Integer> shards, HeldStories held) {
    Optional<Listing> listing = sources.listing(url, shards, "");
    listing.ifPresent(all -> {
      all.stories().stream()
          .filter(it -> !held.has(it.story(), it.digest()))
          .forEach(it -> differing.put(it.story(), it.digest()));
      listed.addAll(shards);
    });
    return listing.isPresent();
  }

  private Map<List<Integer>, Listing> listingsOf(
      Map<List<Integer>, Long> placements, long rebuild) {
    Map<Integer, List<StoryDigest>> byShard =
        differing.entrySet().stream()
            .map(it -> new StoryDigest(it.getKey(), it.getValue()))
            .collect(Collectors.groupingBy(it -> sharding.of(it.story())));
    var listings = new HashMap<List<Integer>, Listing>();
    placements.forEach((shards, placement) -> {
      List<StoryDigest> stories =
          shards.stream().flatMap(it -> byShard.getOrDefault(it, List.of()).stream()).toList();
      listings.put(shards, new Listing(placement, stories, rebuild));
    });
    return listings;
  }
}
