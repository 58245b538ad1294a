package org.quillhouse.sync.node;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quotas;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.text.Budget;

/// All the connections that this node has accepted.
final class Sessions {
  private final NodeContext context;
  private final Stories stories;
  private final Cluster cluster;
  private final GroupCommit commit;
  private final Doorman doorman;
  private final Set<LaptopSession> laptops = new LinkedHashSet<>();
  private final Set<NodeSession> nodes = new LinkedHashSet<>();

  // Apart from the laptops', so that their flood cannot crowd out what homes hold for each other.
  private final Budget heldForNodes = new Budget(32L << 20);
  private final UserLimits limits;

  private Map<String, String> successors = Map.of();

  Sessions(
      NodeContext context,
      Stories stories,
      Cluster cluster,
      GroupCommit commit,
      Doorman doorman,
      Quotas quotas) {
    this.context = context;
    this.stories = stories;
    this.cluster = cluster;
    this.commit = commit;
    this.doorman = doorman;
    var storyQuota = new StoryQuota(quotas.get(Limit.STORY_BYTES), this::bytesOfStory);
    limits =
        new UserLimits(quotas, new UserRates(quotas), storyQuota, new LoadQueue(context.clock()));
  }

  Session acceptLaptop(Connection connection) {
    var session =
        new LaptopSession(connection, context, this, stories, cluster.peers(), doorman, limits);
    laptops.add(session);
    return session;
  }

  Session acceptNode(Connection connection) {
    var session =
        new NodeSession(connection, context, this, stories, cluster, commit, heldForNodes);
    nodes.add(session);
    return session;
  }

  void remove(Session session) {
    switch (session) {
      case LaptopSession laptop -> laptops.remove(laptop);
      case NodeSession peer -> nodes.remove(peer);
    }
  }

  int laptopCount() {
    return laptops.size();
  }

  long heldBytes() {
    return limits.quotas().get(Limit.HELD_BYTES).used() + heldForNodes.usedBytes();
  }

  void tellNodes(Reply reply) {
    nodes.stream().filter(peer -> !peer.caller().isEmpty()).forEach(peer -> peer.send(reply));
  }

  void tellLaptops(Reply reply) {
    laptops.stream().filter(LaptopSession::isWelcome).forEach(laptop -> laptop.send(reply));
  }

  void recheckTokens() {
    List.copyOf(laptops).forEach(LaptopSession::recheckToken);
  }

  void setArchived(Map<String, String> latest) {
    if (!latest.equals(successors)) {
      successors = latest;
      List.copyOf(laptops).forEach(LaptopSession::recheckArchived);
    }
  }

  /// The story that carries this one on, or null unless it is archived.
  @Nullable String successorOf(String story) {
    return successors.get(story);
  }

  void closeThoseOf(String peer) {
    nodes.stream().filter(each -> each.caller().equals(peer)).toList().forEach(Session::close);
  }

  void closeNodes() {
    List.copyOf(nodes).forEach(Session::close);
  }

  void closeAll() {
    List.copyOf(laptops).forEach(Session::close);
    closeNodes();
  }

  void tick(long elapsedMillis) {
    limits.rates().tick(elapsedMillis);
    List.copyOf(laptops).forEach(session -> session.tick(elapsedMillis));
    List.copyOf(nodes).forEach(session -> session.tick(elapsedMillis));
  }

  void sweep() {
    limits.storyQuota().sweep().forEach(link -> link.decline(Limit.STORY_BYTES));
  }

  /// A big story counts as the largest small one, since the [WaitingList] shares out the rest.
  private long bytesOfStory(String id) {
    Story story = stories.find(id);
    return story == null ? Footprint.EMPTY_BYTES : Math.min(story.usedBytes(), Memory.SMALL_BYTES);
  }
}
