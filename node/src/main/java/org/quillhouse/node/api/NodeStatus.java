package org.quillhouse.node.api;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.Build;
import org.quillhouse.node.config.Json;
import org.quillhouse.sync.FormatRange;
import org.quillhouse.sync.Formats;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.cluster.WitnessStatus;
import org.quillhouse.sync.node.env.Meter;

/// The cluster as one node sees it: the answer to `GET /api/status`.
///
/// @param build its release and commit
/// @param ready what `/ready` says
/// @param unreachable the members that do not answer this node in time
/// @param incompatible those of them that speak none of its `protocols`
/// @param witnesses null from release 0.2.0
/// @param damage what is or was wrong with its disk, the stories on it or its witnesses, or empty
/// @param awaitsConfirm what waits for `quillhouse confirm`, in sentences. Null before release
///   0.4.0.
/// @param shards all of them in order, or none until the node has read its disk
public record NodeStatus(
    String node,
    String build,
    FormatRange protocols,
    boolean ready,
    long laptops,
    long storiesLoaded,
    List<Member> members,
    List<String> unreachable,
    List<String> incompatible,
    MembershipStatus membership,
    @Nullable WitnessStatus witnesses,
    String damage,
    @Nullable List<String> awaitsConfirm,
    List<Shard> shards,
    List<Bucket> saves)
    implements Json.OfAnyRelease {
  private static final int MOST_NAMED = 20;

  /// One shard's placement, and this node's own part in it. The names are those of the JSON.
  ///
  /// @param fit whether this node is a home with a complete replica
  /// @param copied whether it waits for both other homes, since its data folder may be old (R16)
  /// @param vouches whether it is in sync, and so votes and reports (R11)
  /// @param mayLag whether it may nonetheless lack what was saved during a pause or a cut
  public record Shard(
      int shard,
      int number,
      List<String> homes,
      boolean fit,
      boolean copied,
      boolean vouches,
      boolean mayLag,
      boolean stored) {}

  /// How many saves since the node started took longer than the bucket before, and up to this.
  ///
  /// @param upToMillis null for the last
  public record Bucket(@Nullable Double upToMillis, long count) {}

  /// Whether there is reason to think that `other` would answer over HTTP.
  boolean knowsToBeRunning(String other) {
    return !unreachable.contains(other) || incompatible.contains(other);
  }

  boolean isInTouchWith(NodeStatus other) {
    return !unreachable.contains(other.node) && !other.unreachable.contains(node);
  }

  static List<String> namesWith(WitnessStatus witnesses, Collection<NodeStatus> views) {
    return views.stream()
        .filter(it -> it.witnesses == witnesses)
        .map(NodeStatus::node)
        .sorted()
        .toList();
  }

  /// Called on the core's thread.
  static NodeStatus of(
      String name,
      Node node,
      MembershipStatus membership,
      String storeDamage,
      List<String> awaitsConfirm,
      List<Bucket> saves) {
    List<Member> members = List.copyOf(node.members());
    return new NodeStatus(
        name,
        Build.CURRENT.toString(),
        Formats.NODE_PROTOCOL,
        node.canServe(),
        node.meter(Meter.LAPTOPS),
        node.meter(Meter.STORIES_LOADED),
        members,
        members.stream()
            .map(Member::name)
            .filter(other -> !other.equals(name) && !node.isReachable(other))
            .toList(),
        members.stream().map(Member::name).filter(node::isIncompatible).toList(),
        membership,
        node.witnessStatus(),
        damageOf(node, storeDamage),
        awaitsConfirm,
        node.shards().stream()
            .map(status ->
                new Shard(
                    status.placement().shard(),
                    status.placement().number(),
                    status.placement().names(),
                    status.fit(),
                    status.copied(),
                    status.vouches(),
                    node.mayLag(status.placement().shard()),
                    status.stored()))
            .toList(),
        saves);
  }

  private static String damageOf(Node node, String storeDamage) {
    var faults = new ArrayList<String>();
    long unreadable = node.meter(Meter.STORIES_UNREADABLE);
    if (unreadable > 0) {
      faults.add("damaged stories wait for two other homes to have them: " + unreadable);
    } else if (!storeDamage.isEmpty()) {
      faults.add(storeDamage);
    }
    node.unloadableStories()
        .forEach((story, heapBytes) ->
            faults.add(
                "the story %s is too large to load, and needs a heap of about %d MB"
                    .formatted(story, Math.ceilDiv(heapBytes, 32 << 20) * 32)));
    List<String> takingTurns = node.storiesTakingTurns();
    if (!takingTurns.isEmpty()) {
      faults.add(
          "needs a larger heap, since stories wait for their turns in memory (%d): %s"
              .formatted(
                  takingTurns.size(),
                  takingTurns.stream().limit(MOST_NAMED).collect(joining(", "))));
    }
    List<String> awaited = node.awaitedAtFirstStart();
    if (!awaited.isEmpty()) {
      faults.add(
          "began with no data, and cannot tell a first start from a lost disk: start "
              + String.join(" and ", awaited));
    }
    if (node.isLateFounder()) {
      faults.add(
          "was installed again, or first started over a week after init or restore, so it waits for"
              + " copies from the other homes: if this cluster has never run anywhere, run `quillhouse cluster recover`");
    }
    List<String> witnesses = node.lostWitnesses();
    if (!witnesses.isEmpty()) {
      faults.add(
          "has lost both witnesses of a pair, so its saves need all three homes: start "
              + String.join(" or ", witnesses));
    }
    return String.join("; ", faults);
  }
}
