package org.quillhouse.sync.node.following;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.cluster.Peers;
import org.quillhouse.sync.node.copying.PeerDownloads;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.memory.Demand;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.quorum.ReadQuorum;
import org.quillhouse.sync.node.replica.CheckedBatch;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.protocol.Need;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// A story's subscriptions to its homes, which are open for as long as the story is in use here.
///
/// A guest subscribes to all three, and a home to the other two. Each streams everything, so when
/// one fails the others are already delivering, and there is nothing to detect or wait for. A home
/// that is a `PassiveHome` has none.
public final class Upstreams {
  /// A report lists every author, which costs each home time that no user is charged for. So probes
  /// are 1 ms apart for every 64 authors, and reads that come meanwhile share the next probe.
  private static final int AUTHORS_PER_MILLI_BETWEEN_PROBES = 64;

  private static final int ASK_AGAIN_MILLIS = 300;

  /// Keys whose news took longer than this are forwarded again, since something is amiss.
  private static final int AHEAD_MILLIS = 250;

  /// A home reports unasked when it comes into sync. Asking only keeps it catching up on this
  /// story, and after a blackout every story of every node asks.
  private static final int ASK_FOR_QUORUM_MILLIS = 800;

  private static final int ELSEWHERE_MILLIS = 1_000;
  private static final byte[] NO_STEPS = {};
  private static final long NEVER = Long.MAX_VALUE;

  private final FollowedStory followed;
  private final HomeListener listener;
  private final Clock clock;
  private final GroupCommit commit;
  private final Peers peers;
  private final LoadedStory story;
  private final ReadQuorum readQuorum;
  private final StorySync sync;
  private final PeerDownloads downloads;
  private final List<Upstream> upstreams = new ArrayList<>(3);
  private final CoalescingTimer probing;
  private boolean open;
  private boolean awaited;
  private long probe;
  private boolean probeIsSent = true;
  private long probedMillis;
  private long askedMillis;
  private long toldNeedMillis = Long.MIN_VALUE / 2;
  private long leftAtMillis = Long.MIN_VALUE / 2;
  private long forgotMillis = Long.MIN_VALUE;
  private boolean wasSlow;
  private long accessAsOfMillis = Long.MIN_VALUE;
  private long withoutQuorumSinceMillis = NEVER;

  public Upstreams(
      FollowedStory followed, HomeListener listener, Clock clock, GroupCommit commit, Peers peers) {
    this.followed = followed;
    this.listener = listener;
    this.clock = clock;
    this.commit = commit;
    this.peers = peers;
    this.story = followed.story();
    this.readQuorum = followed.readQuorum();
    this.sync = followed.sync();
    this.downloads = followed.downloads();
    this.probing = new CoalescingTimer(clock, this::sendProbes);
  }

  public boolean isOpen() {
    return open;
  }

  public void open() {
    if (open || story.isDropped()) {
      return;
    }
    open = true;
    listener.onFollowing();
    askedMillis = clock.nowMillis();
    story.shard().sources().forEach(this::upstreamTo);
    story.requestTicks();
  }

  public void close() {
    var closing = List.copyOf(upstreams);
    upstreams.clear();
    downloads.removeAll();
    sync.removeAll();
    open = false;
    closing.forEach(Upstream::close);
  }

  boolean isAwaited() {
    return awaited;
  }

  /// Tells the homes whether anybody is waiting here. Most of a keystroke's messages are for nodes
  /// where nobody is, and those can share a packet with the next heartbeat.
  public void setAwaited(boolean nowUrgent) {
    if (awaited != nowUrgent) {
      awaited = nowUrgent;
      upstreams.forEach(Upstream::tellPace);
    }
  }

  /// Tells `done` when this node's disk has all that `peer` now has of the story, or that it gave
  /// up.
  public void copyFrom(String peer, Consumer<Boolean> done) {
    open();
    Upstream source = upstreamTo(peer);
    source.subscribeIfPutOff();
    sync.awaitRepair(source.proof(), probe(source), done);
    story.requestTicks();
  }

  /// Whether a home that is still starting may be left alone. This node's own catching up needs its
  /// sources, and a home that has loaded the story needs to be offered what is unsaved here.
  boolean canDoWithout(Upstream home) {
    return home.isHome()
        && (!story.isHome() || sync.isInSync())
        && !listener.isFollowedBy(home.peer().name());
  }

  /// `node` has subscribed to the story here, so it has loaded it.
  public void onFollowedBy(String node) {
    for (Upstream upstream : upstreams) {
      if (upstream.peer().name().equals(node)) {
        upstream.subscribeIfPutOff();
      }
    }
  }

  /// How many have the story open on `home`, or nothing unless that is healthy.
  public OptionalInt laptopsOn(String home) {
    return upstreams.stream()
        .filter(upstream -> upstream.peer().name().equals(home) && upstream.isHealthy())
        .mapToInt(Upstream::laptops)
        .findFirst();
  }

  /// Returns the number of a probe that goes to every home after this call.
  public long probeAll() {
    upstreams.forEach(Upstream::wantReport);
    return drawProbe();
  }

  public boolean isAboutToProbe() {
    return !probeIsSent;
  }

  long probe(Upstream upstream) {
    upstream.wantReport();
    return drawProbe();
  }

  public void offer(List<Edit> edits) {
    EditLists.cutByAuthor(edits).forEach(part -> offer(Batch.encode(part), part.getLast()));
  }

  /// Whether both other homes can take a key that this one has yet to take.
  public boolean takeKeysAhead(long nowMillis) {
    return story.isHome()
        && probeIsSent
        && upstreams.size() == 2
        && upstreams.getFirst().takesKeysAhead(nowMillis)
        && upstreams.getLast().takesKeysAhead(nowMillis);
  }

  /// Only if they [#takeKeysAhead].
  public void offerAhead(CheckedBatch keys, long nowMillis) {
    byte[] batch = keys.batch();
    long checksum = story.replica().checksumWith(keys);
    upstreams.getFirst().offerAhead(batch, checksum, nowMillis);
    upstreams.getLast().offerAhead(batch, checksum, nowMillis);
    keys.markSentAhead(nowMillis);
  }

  /// Whether the other homes have been sent these keys lately, and have turned none down since.
  public boolean wentAhead(CheckedBatch keys, long nowMillis) {
    return keys.sentAheadMillis() > Math.max(forgotMillis, nowMillis - AHEAD_MILLIS);
  }

  void forgetWhatWentAhead() {
    forgotMillis = clock.nowMillis();
  }

  public void offer(CheckedBatch whole) {
    offer(whole.batch(), whole.edits().getLast());
  }

  private void offer(byte[] batch, Edit last) {
    long checksum = story.replica().checksumAfter(last);
    for (int i = 0; i < upstreams.size(); i++) {
      upstreams.get(i).offer(batch, checksum);
    }
  }

  /// Tells the homes that do not follow this node that these steps are saved.
  public void tellSaved(List<Vote> saved, Predicate<String> isFollower) {
    for (Upstream upstream : upstreams) {
      if (!isFollower.test(upstream.peer().name())) {
        upstream.tellSaved(saved);
      }
    }
  }

  public void relay(List<Edit> edits) {
    upstreams.forEach(upstream -> upstream.relay(edits));
  }

  public void askToPledge(List<Vote> votes, Predicate<Upstream> whom) {
    for (Upstream upstream : upstreams) {
      if (whom.test(upstream)) {
        upstream.askToPledge(votes, NO_STEPS);
      }
    }
  }

  public void askForFirmVotes(List<Vote> votes) {
    upstreams.forEach(upstream -> upstream.askForFirmVotes(votes));
  }

  public void askToQuarantine(Author author) {
    upstreams.forEach(upstream -> upstream.askToQuarantine(author));
  }

  public List<Upstream> withoutVoteFor(Vote vote) {
    return upstreams.stream()
        .filter(upstream -> upstream.isHome() && !upstream.hasVoted(vote))
        .toList();
  }

  /// Whether so many homes have a queue ahead of them that no two could save a keystroke promptly.
  public boolean areCongested() {
    return upstreams.stream().filter(it -> it.isHome() && it.peer().hasQueue()).count() >= 2;
  }

  /// Whether two homes may not yet have read all that this node had sent them by `millis`.
  public boolean areStillReading(long millis) {
    return upstreams.stream()
            .filter(it -> it.isHome() && it.peer().lastAnsweredMillis() <= millis)
            .count()
        >= 2;
  }

  /// How many homes are in sync for the story, answering and prompt, this node included.
  public int healthyHomes() {
    int homes = sync.isInSync() ? 1 : 0;
    for (int i = 0; i < upstreams.size(); i++) {
      Upstream upstream = upstreams.get(i);
      homes += upstream.isHealthy() && upstream.peer().detector().isPrompt() ? 1 : 0;
    }
    return homes;
  }

  /// Whether the story can serve nobody until a download has ended, or a home has loaded it.
  public boolean isHeldUp() {
    int homes = sync.isInSync() ? 1 : 0;
    boolean mayBeLoading = false;
    for (Upstream upstream : upstreams) {
      mayBeLoading |= upstream.mayBeLoading();
      homes += upstream.isHealthy() && !upstream.mayBeLoading() ? 1 : 0;
    }
    return downloads.lacksRoom() || downloads.hasBulkSource() || (mayBeLoading && homes < 2);
  }

  /// Whether this node has every access record that was saved by `millis`. Each is on two homes, so
  /// any two have them all (R20).
  public boolean knowsAccessAsOf(long millis) {
    if (accessAsOfMillis < millis) {
      long latestMillis = sync.isInSync() ? clock.nowMillis() : Long.MIN_VALUE;
      for (Upstream home : upstreams) {
        long bothMillis = Math.min(latestMillis, home.accessAsOfMillis());
        accessAsOfMillis = Math.max(accessAsOfMillis, bothMillis);
        latestMillis = Math.max(latestMillis, home.accessAsOfMillis());
      }
    }
    return accessAsOfMillis >= millis || story.shard().caughtUpAt(millis).isPresent();
  }

  /// If so, no other node could serve the story either, and a laptop's move would only add work.
  private boolean areTwoHomesCatchingUp() {
    int homes = story.isHome() && !sync.isInSync() ? 1 : 0;
    for (Upstream upstream : upstreams) {
      homes += upstream.isCatchingUp() ? 1 : 0;
    }
    return homes >= 2;
  }

  public void introduceEditor(String user) {
    upstreams.forEach(upstream -> upstream.introduceEditor(user));
  }

  public void announce(List<Presence> presences) {
    upstreams.forEach(upstream -> upstream.announce(presences));
  }

  /// Does what is overdue, and says whether anything may still become so.
  public boolean tick() {
    if (!open) {
      return false;
    }
    long now = clock.nowMillis();
    downloads.tick();
    sync.check();
    boolean mustCatchUp = story.isHome() && !sync.isInSync();
    boolean unfinished = downloads.hasBulkSource() || mustCatchUp;
    for (Upstream upstream : List.copyOf(upstreams)) {
      unfinished |= upstream.tick();
      if (!upstream.isHome() && !upstream.proof().isRepairing() && !mustCatchUp) {
        upstreams.remove(upstream);
        downloads.remove(upstream.download());
        sync.remove(upstream.proof());
        upstream.close();
      }
    }
    int askAgainMillis =
        !unfinished && areTwoHomesCatchingUp() ? ASK_FOR_QUORUM_MILLIS : ASK_AGAIN_MILLIS;
    unfinished |= !checkQuorum(now);
    if (unfinished && now - askedMillis >= askAgainMillis) {
      // A home can become complete without telling this story.
      // One that is slow to answer would only be slowed further by more probes.
      askedMillis = now;
      upstreams.stream().filter(Upstream::hasReported).forEach(Upstream::wantReport);
      drawProbe();
    }
    return tellNeedIfSlow(now) || unfinished;
  }

  /// Tells the homes that the story is needed, from the second tick in which it may be waiting for
  /// memory, here or there. Says whether it may be.
  private boolean tellNeedIfSlow(long now) {
    boolean isSlow =
        downloads.lacksRoom()
            || downloads.hasBulkSource()
            || upstreams.stream().anyMatch(Upstream::mayBeLoading);
    // While it has no room here, the homes would only keep it in memory in vain.
    if (isSlow && wasSlow && !downloads.lacksRoom() && now - toldNeedMillis >= ASK_AGAIN_MILLIS) {
      Demand demand = listener.demandHere();
      if (demand.need() != Need.NONE) {
        toldNeedMillis = now;
        upstreams.forEach(upstream -> upstream.tellNeed(demand));
      }
    }
    wasSlow = isSlow;
    return isSlow;
  }

  /// Sends the story's laptops elsewhere each second that it is without two homes (R10).
  private boolean checkQuorum(long now) {
    int homes = sync.isInSync() && !commit.isStuck() ? 1 : 0;
    int slowHomes = 0;
    long silentMillis = 0;
    for (Upstream upstream : upstreams) {
      if (upstream.isHealthy()) {
        homes++;
      } else if (upstream.isHealthyOrOnlySlow()) {
        slowHomes++;
      } else if (upstream.isInSync()) {
        silentMillis = Math.max(silentMillis, upstream.peer().silentMillis());
      }
    }
    if (homes >= 2) {
      withoutQuorumSinceMillis = NEVER;
      return true;
    }
    if (withoutQuorumSinceMillis == NEVER) {
      withoutQuorumSinceMillis = now - silentMillis;
    }
    if (areTwoHomesCatchingUp()) {
      followed.jointStart().onTwoHomesCatchingUp();
      withoutQuorumSinceMillis = now;
      return false;
    }
    if (!followed.jointStart().isAfterABlackout()) {
      // With a home down, one that is starting must catch up on this story ahead of its shard.
      upstreams.forEach(Upstream::subscribeIfPutOff);
    }
    if (homes + slowHomes < 2 && now - withoutQuorumSinceMillis >= ELSEWHERE_MILLIS) {
      withoutQuorumSinceMillis = now;
      listener.onNoQuorum();
    }
    return false;
  }

  /// Sends the story's laptops elsewhere if it has two homes only with those whose replies this
  /// node reads seconds late. It is then not only busy, and its laptops' patience would be in vain.
  void leaveIfBehind() {
    long now = clock.nowMillis();
    int homes = sync.isInSync() ? 1 : 0;
    for (Upstream upstream : upstreams) {
      homes += upstream.isHealthyOrOnlySlow() && !upstream.peer().isThisNodeBehind() ? 1 : 0;
    }
    if (homes < 2 && now - leftAtMillis >= ELSEWHERE_MILLIS / 2) {
      leftAtMillis = now;
      listener.onBehind();
    }
  }

  private Upstream upstreamTo(String peer) {
    for (Upstream upstream : upstreams) {
      if (upstream.peer().name().equals(peer)) {
        return upstream;
      }
    }
    var upstream = new Upstream(peers.get(peer), this, listener, followed, clock);
    upstreams.add(upstream);
    sync.add(upstream.proof());
    upstream.start();
    return upstream;
  }

  private long drawProbe() {
    if (probeIsSent) {
      probeIsSent = false;
      probe++;
      long gapMillis =
          story.replica().usage().total().savedAuthors() / AUTHORS_PER_MILLI_BETWEEN_PROBES;
      probing.runWithin(Math.clamp(probedMillis + gapMillis - clock.nowMillis(), 0, gapMillis));
    }
    return probe;
  }

  private void sendProbes() {
    probeIsSent = true;
    probedMillis = clock.nowMillis();
    if (!open) {
      return;
    }
    boolean urgent = !readQuorum.isEmpty() || listener.hasLaptopsOrGuests();
    upstreams.forEach(upstream -> upstream.sendProbeIfWanted(probe, urgent));
    listener.onProbeSent(probe);
  }

  /// Sends the story's access records ahead of all that follows (R20).
  public void tellAccess() {
    upstreams.forEach(Upstream::tellAccess);
  }
}
