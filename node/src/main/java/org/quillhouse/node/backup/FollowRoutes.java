package org.quillhouse.node.backup;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.Backups;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.protocol.ClusterReply.StoryDigest;

/// What `backup --follow` asks of a node besides [BackupRoutes], and the lag that it reports. The
/// node only answers, so nothing here can make a save wait for the follower.
public final class FollowRoutes implements Feature {
  /// Takes a [Poll], and gives [Changes].
  public static final String CHANGES = "/api/backup/changes";

  /// Gives the [Lag].
  public static final String LAG = "/api/backup/lag";

  /// A follower's question.
  ///
  /// @param shards those for which it wants to know whether the node is in sync
  /// @param lagMillis how long ago the follower's folder was complete
  public record Poll(ChangedStories.Cursor after, List<Integer> shards, long lagMillis) {}

  /// What the node's disk has written since the poll's cursor, in any shard.
  ///
  /// @param stories null if the node does not know, so that its shards must be listed
  /// @param placement as in a [BackupRoutes.Listing], or null unless it is in sync for all the
  ///   shards
  public record Changes(
      ChangedStories.Cursor upTo,
      @Nullable List<StoryDigest> stories,
      @Nullable Long placement,
      long rebuild) {}

  /// How far behind a follower's folder is.
  ///
  /// @param millis null if none has polled this node since it started
  public record Lag(@Nullable Long millis) {}

  private final CoreLoop core;
  private final Backups backups;
  private final Shards sharding;
  private final Rebuilds rebuilds;
  private final ChangedStories changed;
  private volatile @Nullable Long completeAtMillis;

  public FollowRoutes(
      CoreLoop core, Backups backups, Shards sharding, Rebuilds rebuilds, ChangedStories changed) {
    this.core = core;
    this.backups = backups;
    this.sharding = sharding;
    this.rebuilds = rebuilds;
    this.changed = changed;
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.query(CHANGES, UserAction.ADMINISTER, this::changes),
        Route.get(LAG, UserAction.ADMINISTER, _ -> ApiResponse.json(lag())));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add(
        "backup_lag_millis",
        "How far behind the folder of backup --follow is, or 0 if none has followed",
        () -> Objects.requireNonNullElse(lag().millis(), 0L));
  }

  private Lag lag() {
    Long at = completeAtMillis;
    return new Lag(at == null ? null : Math.max(1, core.epochMillis() - at));
  }

  private ApiResponse changes(ApiRequest request) throws InterruptedException, CoreBusyException {
    Poll poll = request.json(Poll.class);
    if (poll.after() == null
        || poll.shards() == null
        || !poll.shards().stream().allMatch(it -> it != null && sharding.contains(it))) {
      throw HttpProblem.badRequest(
          "A poll has a cursor in `after`, and shards' numbers in `shards`.");
    }
    completeAtMillis = core.epochMillis() - poll.lagMillis();
    long rebuild = rebuilds.latest();
    BackupRoutes.requireRepaired(rebuilds, rebuild);
    Changes changes =
        core.ask(() ->
            new Changes(
                changed.cursor(),
                changed.since(poll.after()).orElse(null),
                backups.placementOf(poll.shards()).orElse(null),
                rebuild));
    rebuilds.checkRepairedAfter(rebuild);
    return ApiResponse.json(changes);
  }
}
