package org.quillhouse.sync.node.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.node.env.JointStart;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.NodeMetadata;
import org.quillhouse.sync.protocol.ClusterReply;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ValueCodecs;

/// The other nodes, and the list of the cluster's members, which is kept on disk. Any name has a
/// [Peer], but only members have an address and are dialled.
public final class Peers {
  private static final int SAME_SITE_MILLIS = 5;

  private final FailureDetector.Checks checks = new FailureDetector.Checks();
  private final NodeContext context;
  private final GroupCommit commit;
  private final Network network;
  private final Cluster cluster;
  private final Member self;
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private final NewsRequests news;
  private final NodeLoads loads;
  private final CoalescingTimer clockCheck;

  /// Whom to ask for news and clocks. They are chosen again at each tick.
  private List<Peer> informants = List.of();

  private long clocksWantedAsOfMillis;
  private List<Member> members = List.of();
  private long runningMillis;

  Peers(NodeContext context, GroupCommit commit, Network network, Cluster cluster) {
    this.context = context;
    this.commit = commit;
    this.network = network;
    this.cluster = cluster;
    this.self = context.self();
    news = new NewsRequests(context.clock(), this::informants);
    loads = new NodeLoads(context, peers.values());
    clockCheck = new CoalescingTimer(context.clock(), this::askForClocks);
  }

  public void restore(List<Member> configured, NodeMetadata metadata) {
    metadata
        .peerProgress()
        .forEach(
            (name, progress) -> get(name).memory().restore(progress, metadata.isWitnessOf(name)));
    use(metadata.members().isEmpty() ? configured : metadata.members());
    if (metadata.copiedFolder()) {
      onOwnDiskWentBack();
    }
  }

  public Peer get(String name) {
    Peer peer = peers.get(name);
    if (peer == null) {
      peer = new Peer(name, context, commit, network, cluster, checks);
      peers.put(name, peer);
    }
    return peer;
  }

  /// Null unless `name` is a peer's. Unlike [#get], it may be given any name that a laptop sends.
  public @Nullable FailureDetector detectorOf(String name) {
    Peer peer = peers.get(name);
    return peer == null ? null : peer.detector();
  }

  /// The round trip to a node, or 0 if that is in this node's site. It is huge if unknown.
  public long distanceMillis(String name) {
    long millis = name.equals(self.name()) ? 0 : get(name).detector().roundTripMillis();
    return millis < SAME_SITE_MILLIS ? 0 : millis;
  }

  /// A laptop is never sent to a node that is farther away than this one, or is not prompt.
  public boolean mayRedirectTo(String name) {
    FailureDetector detector = detectorOf(name);
    return detector != null
        && detector.isPrompt()
        && distanceMillis(name) == 0
        && !get(name).hasHeadStart()
        && !get(name).isBehind();
  }

  public List<Peer> answeringInThisRack() {
    return peers.values().stream().filter(it -> it.isAnswering() && !isInAnotherRack(it)).toList();
  }

  public boolean hasAnyAHeadStart() {
    return peers.values().stream().anyMatch(Peer::hasHeadStart);
  }

  /// Whether at least three in four of the peers that answer are past their [HeadStart].
  public boolean areMostPastTheirHeadStart() {
    long past =
        peers.values().stream().filter(it -> it.isAnswering() && !it.hasHeadStart()).count();
    return past >= 2 && 4 * past >= 3 * reachable();
  }

  /// The other two nodes of this one's triple, which hear from it all the time.
  public List<String> fellows() {
    return cluster.shards().own().stream()
        .filter(Shard::isHome)
        .limit(1)
        .flatMap(shard -> shard.placement().names().stream())
        .filter(name -> !name.equals(self.name()))
        .toList();
  }

  /// Compares clocks with other nodes in a moment, once for all who ask meanwhile. The present
  /// millisecond would not do, since an earlier ping may have been sent in it.
  public void checkClocks() {
    clocksWantedAsOfMillis = context.clock().nowMillis() + 1;
    clockCheck.runWithin(1);
  }

  public NodeLoads loads() {
    return loads;
  }

  public NewsRequests news() {
    return news;
  }

  public ClusterTime clusterTime() {
    return cluster.clusterTime();
  }

  private void askForClocks() {
    if (context.clock().nowMillis() < clocksWantedAsOfMillis) {
      clockCheck.runWithin(1);
    }
    informants().forEach(Peer::askForClocks);
  }

  /// Two, so that one that has just stopped delays little. Only another rack's word counts. Fellow
  /// homes come first, since a busy node has a packet for them anyway. If both have lost their
  /// disks, their answers are no news, and others are asked.
  private List<Peer> informants() {
    if (informants.size() < 2
        || !informants.getFirst().isAnswering()
        || !informants.getLast().isAnswering()) {
      informants = firstTwoBy(_ -> false);
    }
    if (informants.size() == 2
        && informants.getFirst().mayKnowNothing()
        && informants.getLast().mayKnowNothing()) {
      informants = firstTwoBy(Peer::mayKnowNothing);
    }
    return informants;
  }

  private List<Peer> firstTwoBy(Predicate<Peer> goesLast) {
    return Stream.concat(
            fellows().stream().map(this::get).toList().stream(), peers.values().stream())
        .filter(Peer::isAnswering)
        .distinct()
        .sorted(
            Comparator.comparing((Peer it) -> !isInAnotherRack(it)).thenComparing(goesLast::test))
        .limit(2)
        .toList();
  }

  public List<Member> members() {
    return members;
  }

  boolean isOther(String name) {
    return !name.equals(self.name()) && isMember(name);
  }

  boolean isMember(String name) {
    return members.stream().anyMatch(member -> member.name().equals(name));
  }

  public void setMembers(List<Member> latest) {
    List<Member> before = members;
    use(latest);
    if (!members.equals(before)) {
      commit.add(
          DiskLayout.put(
              DiskLayout.fact(Fact.MEMBERS),
              out -> ValueCodecs.writeList(out, members, ValueCodecs::writeMember)));
      cluster.owner().tellLaptops(new Reply.Members(members));
    }
  }

  /// An authenticated node is a member, even if ZooKeeper has not said so yet.
  public Peer onGreetedBy(Member member, long incarnation) {
    if (!members.contains(member)) {
      setMembers(with(members, member));
    }
    Peer peer = get(member.name());
    peer.onGreeting(incarnation);
    return peer;
  }

  /// The latest incarnation that this node's disk knows of, for each other node but `asker`.
  public List<ClusterReply.Started> latestIncarnationsFor(String asker) {
    return peers.values().stream()
        .filter(peer -> !peer.name().equals(asker))
        .flatMap(peer -> peer.memory().latestIncarnation().stream())
        .toList();
  }

  /// This node may have lost notes, so it can clear nobody until each has introduced itself again,
  /// as they do on a new connection (R18).
  void onOwnDiskWentBack() {
    boolean wasAWitness = false;
    for (Peer peer : peers.values()) {
      wasAWitness |= peer.memory().onGap();
    }
    if (wasAWitness) {
      cluster.owner().closeNodes();
    }
  }

  /// A connection to an earlier incarnation may be half open, with votes on it that no disk has
  /// (R15).
  void onStarted(ClusterReply.Started news) {
    Peer peer = peers.get(news.node());
    if (peer != null) {
      peer.hangUpIfOlderThan(news.incarnation());
    }
  }

  /// Whether no peer is connected that has run for longer than a [JointStart], by its own clock.
  public boolean haveAllJustStarted() {
    long sinceMillis = context.clock().epochMillis() - JointStart.LONGEST_MILLIS;
    return peers.values().stream()
        .noneMatch(
            it -> it.isConnected() && DiskHistory.startEpochMillis(it.incarnation()) < sinceMillis);
  }

  void urgeRounds() {
    peers.values().stream().filter(Peer::isConnected).forEach(peer -> peer.antiEntropy.urge());
  }

  /// What waits to be sent on the connections that this node has dialled.
  public long queuedBytes() {
    return peers.values().stream().mapToLong(Peer::queuedBytes).sum();
  }

  public long reachable() {
    return peers.values().stream().filter(Peer::isAnswering).count();
  }

  public boolean reachedAnotherRackLately() {
    for (Peer peer : peers.values()) {
      if (peer.wasReachedLately() && isInAnotherRack(peer)) {
        return true;
      }
    }
    return false;
  }

  /// The longest that any peer's reply has lately waited for this node to read it.
  public int behindMillis() {
    long most = 0;
    for (Peer peer : peers.values()) {
      most = Math.max(most, peer.backlogMillis());
    }
    return Math.clamp(most, 0, Integer.MAX_VALUE);
  }

  boolean isInAnotherRack(Peer peer) {
    return !peer.rack().equals(self.rack());
  }

  /// Whether this node has all that some node of another rack had sent it by `millis`.
  public boolean hasNewsOfAnotherRackAsOf(long millis) {
    for (Peer peer : peers.values()) {
      if (peer.answeredAsOfMillis() >= millis && isInAnotherRack(peer)) {
        return true;
      }
    }
    return false;
  }

  /// Whether nodes of two racks have brought news since this node started.
  public boolean haveBroughtNewsFromTwoRacks() {
    return peers.values().stream()
            .filter(peer -> peer.answeredAsOfMillis() > Long.MIN_VALUE)
            .map(Peer::rack)
            .distinct()
            .count()
        >= 2;
  }

  boolean haveConnectedOrTimedOut() {
    return peers.values().stream().allMatch(Peer::hasConnectedOrTimedOut);
  }

  boolean haveAllGreeted() {
    return peers.values().stream().filter(Peer::hasAddress).allMatch(Peer::hasGreeted);
  }

  /// The members that are not connected, and have had a second to be.
  List<String> absent() {
    return peers.values().stream()
        .filter(peer -> peer.hasAddress() && !peer.hasGreeted() && peer.isSilent())
        .map(Peer::name)
        .sorted()
        .toList();
  }

  long runningMillis() {
    return runningMillis;
  }

  public void tick(long elapsedMillis) {
    runningMillis += elapsedMillis;
    List.copyOf(peers.values()).forEach(peer -> peer.tick(elapsedMillis));
    informants = List.of();
    news.tick();
    cluster.witnesses().tick();
    cluster.clusterTime().tick(name -> get(name).hasAddress());
  }

  public void sweep() {
    peers.values().forEach(peer -> peer.memory().store());
  }

  public void hangUp() {
    List.copyOf(peers.values()).forEach(peer -> peer.setUrl(null));
  }

  private void use(List<Member> latest) {
    members = with(latest, self);
    var urls = new LinkedHashMap<String, String>();
    for (Member member : members) {
      if (!member.name().equals(self.name())) {
        urls.put(member.name(), member.url());
        get(member.name()).setRack(member.rack());
      }
    }
    Set<String> monitored = ProgressMonitors.monitoredBy(self, members);
    peers.forEach((name, peer) -> peer.setMonitored(monitored.contains(name)));
    List.copyOf(peers.values()).forEach(peer -> peer.setUrl(urls.get(peer.name())));
  }

  private static List<Member> with(List<Member> members, Member member) {
    var all = new ArrayList<>(members);
    all.removeIf(each -> each.name().equals(member.name()));
    all.add(member);
    all.sort(Comparator.comparing(Member::name));
    return List.copyOf(all);
  }
}
