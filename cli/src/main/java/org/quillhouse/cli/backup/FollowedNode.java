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

  /// Those of these shards, as of some moment during the call. Empty unless the node is in sync for
  /// them all, and not still busy with an earlier call.
  Optional<Listing> differences(List<Integer> group, HeldStories held) throws InterruptedException {
    if (!turn.tryAcquire(1, TimeUnit.SECONDS)) {
      return Optional.empty();
    }
    try {
      while (true) {
        FollowRoutes.Changes changes = poll(group, held).orElse(null);
        if (changes == null || changes.placement() == null) {
          return Optional.empty();
        }
        if (listed.containsAll(group)) {
          return Optional.of(
              new Listing(changes.placement(), differingIn(Set.copyOf(group)), changes.rebuild()));
        }
        List<Integer> unlisted = group.stream().filter(it -> !listed.contains(it)).toList();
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

  private Optional<FollowRoutes.Changes> poll(List<Integer> group, HeldStories held) {
    long lagMillis = Duration.between(held.moment().began(), Instant.now()).toMillis();
    var body =
        HttpRequest.BodyPublishers.ofString(
            Json.MAPPER.writeValueAsString(new FollowRoutes.Poll(cursor, group, lagMillis)));
    Optional<FollowRoutes.Changes> answer =
        admin
            .ask(
                admin.request(url + FollowRoutes.CHANGES).POST(body).build(),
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

  private List<StoryDigest> differingIn(Set<Integer> shards) {
    return differing.entrySet().stream()
        .filter(it -> shards.contains(sharding.of(it.getKey())))
        .map(it -> new StoryDigest(it.getKey(), it.getValue()))
        .toList();
  }
}
