package org.quillhouse.sync.node.story;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.quillhouse.sync.node.cluster.Cluster;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.CrowdNodes;
import org.quillhouse.sync.node.pacing.HomeAffinity;

/// Gathers a story's audience on its [CrowdNodes], and evens it out among those, as after a
/// failure.
///
/// Each second, a node that should pass laptops on asks one of those nodes at random how many it
/// has. That node first loads the story and waits for a read quorum, and a slow answer is ignored.
/// So laptops move only to a node that can serve them at once, and nobody moves while the cluster
/// is overloaded. For the node's thread.
final class AudienceSpreader {
  /// Well above what [HomeAffinity] gathers on a home, so that the two do not undo each other.
  private static final int LEAST_TO_SPREAD = 3 * HomeAffinity.MAX_LAPTOPS_ON_HOME / 2;

  /// Many nodes may pass laptops to the same one at once, and each laptop costs it a handshake.
  private static final int MOST_TO_GATHER_AT_ONCE = 16;

  private static final int PROMPT_MILLIS = 50;

  private final NodeContext context;
  private final Cluster cluster;
  private final StoryCache stories;

  AudienceSpreader(NodeContext context, Cluster cluster, StoryCache stories) {
    this.context = context;
    this.cluster = cluster;
    this.stories = stories;
  }

  void sweep(HostedStory story) {
    int here = story.audience().laptops().size();
    int onAllNodes = story.audience().countOnAllNodes();
    if (here == 0 || onAllNodes == 0 || (story.isHome() && here < LEAST_TO_SPREAD)) {
      return;
    }
    String id = story.id();
    // With a margin, so that an audience whose size wavers does not move back and forth.
    boolean isNeeded = nodesFor(id, onAllNodes + onAllNodes / 8).contains(context.name());
    if (isNeeded && here < LEAST_TO_SPREAD) {
      return;
    }
    List<String> nodes = nodesFor(id, onAllNodes);
    String other = nodes.get(context.random().nextInt(nodes.size()));
    if (cluster.peers().mayRedirectTo(other)) {
      long askedMillis = context.clock().nowMillis();
      cluster
          .peer(other)
          .countAudience(
              id,
              theirs -> {
                if (context.clock().nowMillis() - askedMillis <= PROMPT_MILLIS) {
                  share(id, other, theirs, isNeeded);
                }
              });
    }
  }

  private List<String> nodesFor(String story, int laptops) {
    return CrowdNodes.of(
        story,
        laptops,
        cluster.peers().members().size(),
        id -> cluster.shard(context.shards().of(id)).placement().names());
  }

  private void share(String id, String other, int theirs, boolean isNeeded) {
    HostedStory story = stories.find(id);
    if (story == null) {
      return;
    }
    var laptops = new ArrayList<>(story.audience().laptops());
    // At random, since some laptops cannot move, and would otherwise be asked every time.
    Collections.shuffle(laptops, context.random());
    laptops.stream()
        .limit(laptopsToPass(laptops.size(), theirs, isNeeded))
        .forEach(laptop -> story.audience().redirect(laptop, other));
  }

  private static int laptopsToPass(int here, int theirs, boolean isNeeded) {
    int toEvenOut = here - theirs > here / 3 ? (here - theirs) / 4 : 0;
    int room = CrowdNodes.LAPTOPS_A_NODE - theirs;
    return isNeeded ? toEvenOut : Math.max(toEvenOut, Math.min(room, MOST_TO_GATHER_AT_ONCE));
  }
}
