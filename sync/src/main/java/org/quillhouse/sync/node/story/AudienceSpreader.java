package org.quillhouse.sync.node.story;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.cluster.Peers;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.HomeAffinity;
import org.quillhouse.sync.protocol.Reply;

/// Evens out large audiences, which a failure leaves crowded on the racks that stayed up.
///
/// Each second, a node with many of a story's laptops asks one other node at random how many it
/// has, and redirects a quarter of the difference. That node first loads the story and waits for a
/// read quorum, and a slow answer is ignored. So laptops move only to a node that can serve them at
/// once, and nobody moves while the cluster is overloaded. For the node's thread.
final class AudienceSpreader {
  private static final int LEAST_ON_GUEST = 24;

  /// Well above what [HomeAffinity] gathers on a home, so that the two do not undo each other.
  private static final int LEAST_ON_HOME = 3 * HomeAffinity.MAX_LAPTOPS_ON_HOME / 2;

  private static final int PROMPT_MILLIS = 50;

  private final NodeContext context;
  private final Peers peers;
  private final StoryCache stories;

  AudienceSpreader(NodeContext context, Peers peers, StoryCache stories) {
    this.context = context;
    this.peers = peers;
    this.stories = stories;
  }

  void sweep(HostedStory story) {
    if (story.audience().laptops().size() < (story.isHome() ? LEAST_ON_HOME : LEAST_ON_GUEST)) {
      return;
    }
    List<Member> members = peers.members();
    String other = members.get(context.random().nextInt(members.size())).name();
    if (peers.mayRedirectTo(other)) {
      Peer peer = peers.get(other);
      String id = story.id();
      long askedMillis = context.clock().nowMillis();
      peer.countAudience(
          id,
          theirs -> {
            if (context.clock().nowMillis() - askedMillis <= PROMPT_MILLIS) {
              share(id, other, theirs);
            }
          });
    }
  }

  private void share(String id, String other, int theirs) {
    HostedStory story = stories.find(id);
    if (story == null) {
      return;
    }
    var laptops = new ArrayList<>(story.audience().laptops());
    int difference = laptops.size() - theirs;
    if (difference > laptops.size() / 3) {
      // At random, since some laptops cannot move, and would otherwise be asked every time.
      Collections.shuffle(laptops, context.random());
      laptops
          .subList(0, difference / 4)
          .forEach(laptop -> laptop.send(new Reply.Nearer(laptop.id(), other)));
    }
  }
}
