package org.quillhouse.node.backup;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.orders.AdminWriteQuorum;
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

  /// Gives the [Lag], and takes a [Following].
  public static final String LAG = "/api/backup/lag";

  /// Whether the cluster is to expect a follower.
  public record Following(boolean expected) {}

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
  /// @param placements with `?each=true`, that of each of those shards for which it is in sync
  public record Changes(
      ChangedStories.Cursor upTo,
      @Nullable List<StoryDigest> stories,
      @Nullable Long placement,
      Map<Integer, Long> placements,
      long rebuild) {}

  /// How far behind a follower's folder is.
  ///
  /// @param millis null unless a follower is expected
  public record Lag(@Nullable Long millis) {}

  private final CoreLoop core;
  private final Backups backups;
  private final Shards sharding;
  private final Rebuilds rebuilds;
  private final ChangedStories changed;
  private final FollowerLag follower;
  private final AdminWriteQuorum quorum;

  public FollowRoutes(
      CoreLoop core,
      Backups backups,
      Shards sharding,
      Rebuilds rebuilds,
      ChangedStories changed,
      FollowerLag follower,
      AdminWriteQuorum quorum) {
    this.follower = follower;
    this.quorum = quorum;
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
        Route.post(LAG, UserAction.ADMINISTER, this::expect),
        Route.get(LAG, UserAction.ADMINISTER, _ -> ApiResponse.json(lag())));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add(
        "backup_lag_millis",
        "How far behind the folder of backup --follow is, or 0 if none is expected",
        () -> Objects.requireNonNullElse(lag().millis(), 0L));
  }

  private Lag lag() {
    return new Lag(follower.millisAt(core.epochMillis()));
  }

  private ApiResponse expect(ApiRequest request) throws InterruptedException, CoreBusyException {
    boolean isExpected = request.json(Following.class).expected();
    quorum.spreadInReach(follower.expecting(isExpected, core.epochMillis()));
    return ApiResponse.json(lag());
  }

  private Map<Integer, Long> placementsOf(List<Integer> shards) {
    var placements = new TreeMap<Integer, Long>();
    for (int shard : shards) {
      backups.placementOf(List.of(shard)).ifPresent(it -> placements.put(shard, it));
    }
    return placements;
  }

  private ApiResponse changes(ApiRequest request) throws InterruptedException, CoreBusyException {
    Poll poll = request.json(Poll.class);
    if (poll.after() == null
        || poll.shards() == null
        || !poll.shards().stream().allMatch(it -> it != null && sharding.contains(it))) {
      throw HttpProblem.badRequest(
          "A poll has a cursor in `after`, and shards' numbers in `shards`.");
    }
    follower.onPoll(poll.lagMillis(), core.epochMillis());
    boolean wantsEach = request.query().getOrDefault("each", List.of()).contains("true");
    long rebuild = rebuilds.latest();
    BackupRoutes.requireRepaired(rebuilds, rebuild);
    Changes changes =
        core.ask(() ->
            new Changes(
                changed.cursor(),
                changed.since(poll.after()).orElse(null),
                backups.placementOf(poll.shards()).orElse(null),
                placementsOf(wantsEach ? poll.shards() : List.of()),
                rebuild));
    rebuilds.checkRepairedAfter(rebuild);
    return ApiResponse.json(changes);
  }
}
