package org.quillhouse.sync.node.story;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.cluster.Cluster;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.AudienceCensus;
import org.quillhouse.sync.node.pacing.CrowdNodes;
import org.quillhouse.sync.node.pacing.HomeAffinity;
import org.quillhouse.sync.node.serving.Audience;
import org.quillhouse.sync.node.serving.LaptopSubscriber;
import org.quillhouse.sync.node.serving.Steering;
import org.quillhouse.sync.protocol.ClusterReply.Load;
import org.quillhouse.sync.protocol.ClusterRequest.ServeCrowd;
import org.quillhouse.text.codec.MalformedException;

/// Steers the laptops of a story that has too many for [HomeAffinity], and those of a slow node.
/// There are four rules:
///
/// 1. A crowd's typists belong on its homes, where a key takes the fewest messages.
/// 2. Everybody belongs on the story's [CrowdNodes].
/// 3. Among those, a node with far more than another passes it a quarter of the difference, as
///    after a failure.
/// 4. A node that lacks some of its [ServingShare] has only that part of an even share. It passes
///    the rest to nodes that have room and serve the story anyway. A small story moves whole, to
///    its next home, and comes back when the share includes it again.
///
/// Each second, a node that serves such a story asks one other how many laptops it has: in turn the
/// home that keeps the [AudienceCensus], and a node that it might pass some to. That node first
/// loads the story and waits for a read quorum, and a slow answer moves nobody. So laptops move
/// only to a node that can serve them at once, and nobody moves while the cluster is overloaded.
/// For the node's thread.
public final class AudienceSpreader {
  private static final int LEAST_ON_GUEST = 24;

  /// Well above what [HomeAffinity] gathers on a home, so that the two do not undo each other.
  private static final int LEAST_ON_HOME = 3 * HomeAffinity.MAX_LAPTOPS_ON_HOME / 2;

  /// For one answer. Many nodes may pass laptops to the same one, and each costs it a handshake.
  private static final int MOST_TO_GATHER = 16;

  /// Twice as many, since few nodes are slow at once.
  private static final int MOST_TO_RELIEVE = 2 * MOST_TO_GATHER;

  private static final int MOST_TYPISTS_TO_GATHER = 6;

  /// So that a home says that it has no room before it has taken much more than it has room for.
  private static final int MOST_SMALL_MOVES_A_SECOND = 150;

  private static final int PROMPT_MILLIS = 50;

  private final NodeContext context;
  private final Cluster cluster;
  private final StoryCache stories;
  private final CrowdNodes crowdNodes;
  private long secondEndsAtMillis = Long.MIN_VALUE;
  private int movedInSecond;

  AudienceSpreader(NodeContext context, Cluster cluster, StoryCache stories) {
    this.context = context;
    this.cluster = cluster;
    this.stories = stories;
    crowdNodes =
        new CrowdNodes(context.shards(), shard -> cluster.shard(shard).placement().names());
  }

  public void onChosen(ServeCrowd choice) {
    if (choice.shards().isEmpty()
        || !choice.shards().stream().allMatch(context.shards()::contains)) {
      throw new MalformedException("a crowd on no shard of this cluster");
    }
    crowdNodes.onChosen(choice.story(), choice.shards(), now());
  }

  void sweep(HostedStory story) {
    Audience audience = story.audience();
    int here = audience.laptops().size();
    boolean isLarge = here >= LEAST_ON_GUEST || (here > 0 && audience.wasBatchedLately());
    if (here > 0 && cluster.peers().loads().wasAnySlowLately() && isSmall(story, isLarge)) {
      story.served().homeAfterSlowness().ifPresent(home -> moveWhole(story, home));
    }
    if (!isLarge && !audience.hasCensus()) {
      return;
    }
    String keeper = keeperOf(story);
    if (keeper.equals(context.name())) {
      audience.census().keep(here, now());
      chooseNodes(story);
    }
    if (!isLarge) {
      return;
    }
    if (audience.census().isKeepersTurn() && !keeper.equals(context.name())) {
      ask(story, keeper, _ -> {});
      return;
    }
    List<String> takers = takersOf(story);
    if (!takers.isEmpty()) {
      String taker = takers.get(context.random().nextInt(takers.size()));
      String id = story.id();
      long askedMillis = now();
      ask(
          story,
          taker,
          theirs -> {
            // A slow node's own lag delays the answer, so it goes by the taker's word.
            boolean isRelief = !loadOf(context.name()).isWhole() && loadOf(taker).hasRoom();
            if (isRelief || now() - askedMillis <= PROMPT_MILLIS) {
              pass(id, taker, theirs);
            }
          });
    }
  }

  private void moveWhole(HostedStory story, String home) {
    if (now() >= secondEndsAtMillis) {
      secondEndsAtMillis = now() + 1_000;
      movedInSecond = 0;
    }
    if (movedInSecond < MOST_SMALL_MOVES_A_SECOND) {
      List<Steering> movable = movableOf(story);
      movedInSecond += movable.size();
      movable.forEach(laptop -> laptop.steerTo(home));
    }
  }

  private boolean isSmall(HostedStory story, boolean isLarge) {
    if (!isLarge) {
      return true;
    }
    int total = story.audience().census().total(now());
    return total != AudienceCensus.UNKNOWN && total <= HomeAffinity.MAX_LAPTOPS_ON_HOME;
  }

  private void chooseNodes(HostedStory story) {
    int total = story.audience().census().total(now());
    crowdNodes
        .choose(story.id(), total, this::isAnswering, now())
        .ifPresent(shards -> {
          for (Member member : cluster.peers().members()) {
            if (!member.name().equals(context.name())) {
              cluster.peer(member.name()).send(new ServeCrowd(story.id(), shards));
            }
          }
        });
  }

  /// The nodes that this one might pass laptops to. Homes are there twice if typists should go.
  private List<String> takersOf(HostedStory story) {
    int total = story.audience().census().total(now());
    var takers = new ArrayList<String>();
    boolean isSpread = total > HomeAffinity.MAX_LAPTOPS_ON_HOME;
    boolean isRelief = isSpread && excessOf(story, total) > 0;
    if (!typistsToGather(story, total).isEmpty()) {
      takers.addAll(homesOf(story));
    }
    if (isRelief || (isSpread && (isOutside(story, total) || hasMany(story)))) {
      takers.addAll(crowdNodes(story, total));
    }
    takers.removeIf(node -> !cluster.peers().mayRedirectTo(node));
    // One reader who returned to a node that is still slow would be the last to see every key.
    takers.removeIf(node -> !loadOf(node).isWhole() || (isRelief && !loadOf(node).hasRoom()));
    return takers;
  }

  /// @param then gets how many laptops `other` has
  private void ask(HostedStory story, String other, IntConsumer then) {
    AudienceCensus census = story.audience().census();
    boolean isKeeper = other.equals(keeperOf(story));
    cluster
        .peer(other)
        .countAudience(
            story.id(),
            story.audience().laptops().size(),
            answer -> {
              if (isKeeper) {
                census.onTotal(answer.onAllNodes(), now());
              }
              then.accept(answer.laptops());
            });
  }

  private void pass(String id, String other, int theirs) {
    HostedStory story = stories.find(id);
    int total = story == null ? AudienceCensus.UNKNOWN : story.audience().census().total(now());
    if (story == null || total == AudienceCensus.UNKNOWN || crowdNodes(story, total).isEmpty()) {
      return;
    }
    // A story in which most people type must not all end up on three nodes.
    int share = Math.max(total / crowdNodes(story, total).size(), CrowdNodes.LAPTOPS_A_NODE);
    int room = 2 * share - theirs;
    boolean isToHome = homesOf(story).contains(other);
    if (isToHome) {
      advise(typistsToGather(story, total), Math.min(room, MOST_TYPISTS_TO_GATHER), other);
    }
    int here = story.audience().laptops().size();
    List<Steering> movable = movableOf(story);
    // A typist who went to a guest would only have to move again.
    boolean typistsStay = !isToHome && total >= CrowdNodes.CROWD_LAPTOPS;
    if (isOutside(story, total)) {
      advise(movable, Math.min(room, MOST_TO_GATHER), other);
    } else if (excessOf(story, total) > 0) {
      int most = Math.min(room, Math.min(excessOf(story, total), MOST_TO_RELIEVE));
      // Typists gain most by leaving. From a guest, the first rule takes them on to a home.
      List<Steering> typists = movable.stream().filter(Steering::isTypist).toList();
      movable.removeIf(Steering::isTypist);
      advise(typists, most, other);
      advise(movable, most - typists.size(), other);
    } else if (hasMany(story) && here - theirs > here / 3) {
      movable.removeIf(laptop -> typistsStay && laptop.isTypist());
      advise(movable, (here - theirs) / 4, other);
    }
  }

  /// How many of the story's laptops here are beyond its share, while this node has no room.
  private int excessOf(HostedStory story, int total) {
    Load own = loadOf(context.name());
    return own.isWhole() || own.hasRoom()
        ? 0
        : story.audience().laptops().size() - dueOf(context.name(), story, total);
  }

  private int dueOf(String node, HostedStory story, int total) {
    long all = crowdNodes(story, total).stream().mapToLong(it -> loadOf(it).sixteenths()).sum();
    return all == 0 ? total : (int) Math.ceilDiv((long) total * loadOf(node).sixteenths(), all);
  }

  private Load loadOf(String node) {
    return cluster.peers().loads().of(node);
  }

  private static boolean hasMany(HostedStory story) {
    return story.audience().laptops().size() >= (story.isHome() ? LEAST_ON_HOME : LEAST_ON_GUEST);
  }

  private List<Steering> typistsToGather(HostedStory story, int total) {
    return story.isHome() || total < CrowdNodes.CROWD_LAPTOPS
        ? List.of()
        : movableOf(story).stream().filter(Steering::isTypist).toList();
  }

  private static List<Steering> movableOf(HostedStory story) {
    return story.audience().laptops().stream()
        .map(LaptopSubscriber::steering)
        .filter(Steering::isPossible)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void advise(List<Steering> laptops, int most, String node) {
    var chosen = new ArrayList<>(laptops);
    Collections.shuffle(chosen, context.random());
    chosen.subList(0, Math.clamp(most, 0, chosen.size())).forEach(laptop -> laptop.steerTo(node));
  }

  private boolean isOutside(HostedStory story, int total) {
    return !crowdNodes(story, total).contains(context.name());
  }

  private List<String> crowdNodes(HostedStory story, int total) {
    return crowdNodes.of(story.id(), total, now());
  }

  private List<String> homesOf(HostedStory story) {
    return cluster.shard(context.shards().of(story.id())).placement().names();
  }

  /// The first home that answers.
  private String keeperOf(HostedStory story) {
    List<String> homes = homesOf(story);
    return homes.stream().filter(this::isAnswering).findFirst().orElse(homes.getFirst());
  }

  private boolean isAnswering(String node) {
    return node.equals(context.name()) || cluster.peer(node).isAnswering();
  }

  private long now() {
    return context.clock().nowMillis();
  }
}
