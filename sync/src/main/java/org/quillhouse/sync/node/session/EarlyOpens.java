package org.quillhouse.sync.node.session;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.quillhouse.sync.node.cluster.Cluster;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.JointStart;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.HomeAffinity;
import org.quillhouse.sync.node.pacing.ServingShare;
import org.quillhouse.sync.node.serving.LaptopSubscriber;
import org.quillhouse.sync.node.story.StoryCache;
import org.quillhouse.sync.protocol.ClusterReply.Load;
import org.quillhouse.sync.protocol.Reply;

/// The laptops' opens that come in a node's first seconds, when it has more to do than it can.
///
/// - After a blackout they wait while the node [is holding][JointStart#isHolding].
/// - A long story's home loads it meanwhile, and its guests refer their laptops to a home. Laptops
///   come back to any node, so every node would otherwise download every long story.
/// - A node that is still catching up when most others serve refers all its laptops.
/// - A standby's story is loaded last, since nobody needs it unless another node fails.
/// - A slow node that has no [ServingShare] left fetches no story as a guest. It refers the laptop
///   to a home, and a standby waits.
///
/// A laptop doubts every rack after a blackout, but for the one that has welcomed it. So it is
/// referred to a node of this rack. One that says that it stays is served here, and its long story
/// is loaded at once. For the node's thread.
final class EarlyOpens {
  /// From here a story takes a guest longer to download than several laptops take to move.
  private static final long LONG_STORY_STEPS = 50_000;

  /// More laptops are worth a download, and from every node they would swamp the homes.
  private static final int MOST_REFERRED_OF_A_STORY = 12;

  private static final int MOVE_MILLIS = 1_500;
  private static final int WATCHES_A_TICK = 16;

  private static final class Open {
    final LaptopSubscriber laptop;
    final BooleanSupplier mayMove;
    final Runnable load;
    boolean isReferred;
    long leavesByMillis = Long.MIN_VALUE;

    Open(LaptopSubscriber laptop, BooleanSupplier mayMove, Runnable load) {
      this.laptop = laptop;
      this.mayMove = mayMove;
      this.load = load;
    }
  }

  private final NodeContext context;
  private final JointStart jointStart;
  private final Cluster cluster;
  private final StoryCache stories;
  private final Queue<Open> opens = new ArrayDeque<>(0);
  private final Queue<Open> watches = new ArrayDeque<>(0);
  private final Map<String, Integer> referredByStory = new HashMap<>(0);

  EarlyOpens(NodeContext context, Cluster cluster, StoryCache stories) {
    this.context = context;
    this.cluster = cluster;
    this.stories = stories;
    jointStart = context.jointStart();
  }

  /// Runs `load` now, or in a later tick unless the subscription has ended by then.
  ///
  /// @param mayMove whether the laptop would heed advice
  void add(LaptopSubscriber laptop, BooleanSupplier mayMove, Runnable load) {
    if (laptop.standsBy() && (holdsWatches() || isTooSlowToFetch(laptop))) {
      watches.add(new Open(laptop, mayMove, load));
    } else if (isEarly() || isTooSlowToFetch(laptop)) {
      review(new Open(laptop, mayMove, load));
    } else {
      load.run();
    }
  }

  void tick() {
    if (jointStart.isHolding() && !opens.isEmpty() && cluster.peers().reachedAnotherRackLately()) {
      // The stories that would show it are not loaded yet.
      jointStart.onTwoHomesCatchingUp();
    }
    for (int left = opens.size(); left > 0; left--) {
      review(opens.remove());
    }
    if (!isEarly()) {
      referredByStory.clear();
    }
    watches.removeIf(it -> !it.laptop.isOpen());
    for (int left = WATCHES_A_TICK; left > 0 && !watches.isEmpty() && !holdsWatches(); left--) {
      Open watch = watches.remove();
      if (isTooSlowToFetch(watch.laptop)) {
        watches.add(watch);
      } else {
        watch.load.run();
      }
    }
  }

  private boolean isEarly() {
    return jointStart.isHolding()
        || jointStart.isRecent()
        || (cluster.headStart().isLagging() && cluster.peers().haveAllJustStarted());
  }

  private boolean isTooSlowToFetch(LaptopSubscriber laptop) {
    Load load = cluster.peers().loads().of(context.name());
    return load.sixteenths() == 0
        && !load.hasRoom()
        && !cluster.shard(context.shards().of(laptop.storyId())).isHome()
        && stories.find(laptop.storyId()) == null;
  }

  private Optional<Peer> homeThatWants(String story, Shard shard) {
    return HomeAffinity.inOrder(story, shard.placement().names()).stream()
        .filter(cluster.peers()::mayRedirectTo)
        .filter(home -> ServingShare.includes(cluster.peers().loads().of(home), story))
        .findFirst()
        .map(cluster::peer);
  }

  private boolean holdsWatches() {
    return cluster.headStart().isOn() || (jointStart.isAfterABlackout() && context.isBusy());
  }

  private void review(Open open) {
    LaptopSubscriber laptop = open.laptop;
    if (!laptop.isOpen()) {
      return;
    }
    long now = context.clock().nowMillis();
    Shard shard = cluster.shard(context.shards().of(laptop.storyId()));
    boolean isLong = laptop.stepsAtOpening() >= LONG_STORY_STEPS;
    if (!open.isReferred
        && (isEarly() || isTooSlowToFetch(laptop))
        && open.mayMove.getAsBoolean()) {
      Optional<Peer> better =
          isTooSlowToFetch(laptop)
              ? homeThatWants(laptop.storyId(), shard)
              : nodeThatIsAhead(shard)
                  .or(() -> isLong ? homeOfLong(laptop.storyId(), shard) : Optional.empty());
      if (better.isPresent()) {
        open.isReferred = true;
        open.leavesByMillis = now + MOVE_MILLIS;
        referredByStory.merge(laptop.storyId(), 1, Integer::sum);
        laptop.send(new Reply.Nearer(laptop.id(), better.get().name()));
      }
    }
    boolean mayLeave = now < open.leavesByMillis && !laptop.isStaying();
    boolean goesAhead = isLong && (shard.isHome() || laptop.isStaying());
    if (mayLeave || (jointStart.isHolding() && !goesAhead)) {
      opens.add(open);
    } else {
      open.load.run();
    }
  }

  private Optional<Peer> homeOfLong(String story, Shard shard) {
    if (shard.isHome()
        || stories.find(story) != null
        || referredByStory.getOrDefault(story, 0) >= MOST_REFERRED_OF_A_STORY) {
      return Optional.empty();
    }
    // A home that lags would only refer the laptop again.
    boolean areMostAhead = cluster.peers().areMostPastTheirHeadStart();
    return cluster.peers().answeringInThisRack().stream()
        .filter(it -> shard.slotOf(it.name()) >= 0 && !(areMostAhead && it.hasHeadStart()))
        .findFirst();
  }

  private Optional<Peer> nodeThatIsAhead(Shard shard) {
    if (!cluster.headStart().isLagging()) {
      return Optional.empty();
    }
    List<Peer> ahead =
        cluster.peers().answeringInThisRack().stream().filter(it -> !it.hasHeadStart()).toList();
    return ahead.stream()
        .filter(it -> shard.slotOf(it.name()) >= 0)
        .findFirst()
        .or(() ->
            ahead.isEmpty()
                ? Optional.empty()
                : Optional.of(ahead.get(shard.placement().shard() % ahead.size())));
  }
}
