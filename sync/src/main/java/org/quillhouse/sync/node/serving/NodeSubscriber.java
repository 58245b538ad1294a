package org.quillhouse.sync.node.serving;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.memory.Demand;
import org.quillhouse.sync.node.memory.Shortage;
import org.quillhouse.sync.node.pacing.DelayWindow;
import org.quillhouse.sync.node.pacing.StreamTurns;
import org.quillhouse.sync.node.replica.CatchUp;
import org.quillhouse.sync.node.replica.CheckedBatch;
import org.quillhouse.sync.node.replica.SenderChecksums;
import org.quillhouse.sync.node.saving.NodeSender;
import org.quillhouse.sync.protocol.DatedReplica;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.protocol.ReplicationRequest;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.sync.protocol.VoteKind;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// Another node's subscription to one story on this node, whether it is a home or a guest.
/// `Upstream` is the other end. Nodes are trusted and have no quotas, and their streams wait for no
/// read quorum.
public final class NodeSubscriber extends Subscriber implements NodeSender {
  /// Long enough for a peer to be offered what it has just been told of.
  private static final int RELAY_MILLIS = 1_000;

  /// How long another node's `Need` counts.
  private static final int NEED_MILLIS = 1_000;

  /// A guest takes all that has come in one turn, so few pages keep its turns short. After a
  /// blackout they are long anyway, and a long story would take a hundred of them.
  private static final int PAGES_AFTER_A_BLACKOUT = 24;

  private final Caller session;
  private final StreamTurns streams;
  private final NodeContext context;
  private final Clock clock;
  private final SenderChecksums heldChecksums = new SenderChecksums();
  private final Map<Author, RefusedStep> refusedSteps = new HashMap<>();

  /// How far a guest has offered each author that it has yet to get this home's vote for.
  private final Map<Author, Integer> awaitedVotes = new HashMap<>();

  /// The same for the pledges that it has asked for.
  private final Map<Author, Integer> awaitedPledges = new HashMap<>();

  /// The first step of each author at which a guest was found to have other content.
  private Map<Author, Integer> forkPoints = Collections.emptyMap();

  // The last vote that a guest was sent.
  private @Nullable Author lastVoted;
  private int lastVotedCount;

  private @Nullable Shard shard;
  private @Nullable DatedReplica toldDated;
  private Demand toldDemand = Demand.NONE;
  private long neededUntilMillis = Long.MIN_VALUE;
  private boolean urgent;
  private long probe;
  private long judgedPlacement;
  private boolean isFromHome;
  private boolean mayOfferOldEdits;

  /// It does nothing until it is told to load its story.
  public NodeSubscriber(
      Request.Open open,
      Caller session,
      StreamTurns streams,
      Stories stories,
      NodeContext context) {
    super(open, session, stories, context);
    this.session = session;
    this.streams = streams;
    this.context = context;
    this.clock = context.clock();
  }

  @Override
  public boolean isLaptop() {
    return false;
  }

  @Override
  public boolean isFromHome() {
    if (shard == null) {
      return false;
    }
    // This is asked five times for each edit, and comparing names took 3% of the core thread.
    if (judgedPlacement != shard.fingerprint()) {
      judgedPlacement = shard.fingerprint();
      isFromHome = shard.slotOf(caller()) >= 0;
    }
    return isFromHome;
  }

  @Override
  public boolean isFromStorer() {
    return isFromHome() || (shard != null && shard.wasHome(caller()));
  }

  /// Whether a person is waiting at the other end. Another home counts votes for its own users.
  boolean isAwaited() {
    return urgent && !isFromHome();
  }

  @Override
  public boolean mayOfferOldEdits() {
    return mayOfferOldEdits;
  }

  @Override
  public SenderChecksums heldChecksums() {
    return heldChecksums;
  }

  @Override
  public Map<Author, RefusedStep> refusedSteps() {
    return refusedSteps;
  }

  @Override
  Demand demand() {
    return clock.nowMillis() < neededUntilMillis ? toldDemand : Demand.NONE;
  }

  @Override
  void tellKeptOut(Shortage shortage) {
    send(new Reply.Elsewhere(id()));
  }

  @Override
  void onLoaded(ServedStory story) {
    shard = story.loaded().shard();
    tellAccess(story);
    story.audience().add(this);
    if (!isFromHome()) {
      story.loaded().residency().use();
      story.withPresence(presenceTable -> presenceTable.sendAll(this));
    }
    story.upstreams().onFollowedBy(caller());
    if (context.jointStart().expectsPutOffOpens()
        && !story.replica().received().covers(versionAtOpening())) {
      // It was saved during this node's head start, and anti-entropy may be a second away.
      story.loaded().residency().useFor(RELAY_MILLIS);
    }
    story.saver().onSubscribed(this);
    tellDated(story);
    startCatchUp(story, null);
  }

  @Override
  boolean maySendChunk() {
    return !session.isBehind();
  }

  @Override
  void sendChunk(ServedStory story, CatchUp catchUp) {
    tellDated(story);
    send(catchUp.next(id()));
  }

  @Override
  void sizeWindow(DelayWindow window) {
    boolean isWide = !isFromHome() && context.jointStart().isAfterABlackout();
    window.fixAt(isWide ? PAGES_AFTER_A_BLACKOUT : DelayWindow.LEAST_PAGES);
  }

  @Override
  void onCaughtUp(ServedStory story) {
    story.audience().goLive(this);
  }

  @Override
  public boolean deliver(byte[] batch, List<Long> tags) {
    return stream(new Reply.Edits(id(), batch, tags), isAwaited());
  }

  /// A guest saves its own laptops' keys by their votes, so their echo needs no packet of its own.
  /// But it gets no vote for a key that was here first, as when it stands in for a slow node.
  @Override
  public boolean deliverFromOneAuthor(byte[] batch, List<Long> tags, Edit last) {
    boolean isEcho = last.end() <= lastVotedCount && last.author().equals(lastVoted);
    return stream(new Reply.Edits(id(), batch, tags), isAwaited() && !isEcho);
  }

  @Override
  public boolean deliverPage(byte[] batch, List<Long> tags, Vote end) {
    return stream(new ReplicationReply.SavedPage(id(), end, batch), isAwaited());
  }

  private boolean stream(Reply saved, boolean isNews) {
    if (session.isBehind()) {
      return false;
    }
    byte[] reply = context.encode(saved);
    if (!streams.mayPass(this, reply)) {
      return streams.tryAdd(this, reply);
    }
    session.send(reply, isNews);
    return true;
  }

  /// A need must not wait for the story to load, since it is what makes room for that.
  @Override
  public void onRequest(Request.OnSubscription request, int bytes) {
    if (request instanceof ReplicationRequest.Needed told) {
      toldDemand = new Demand(told.need(), told.sinceEpochMillis());
      neededUntilMillis = clock.nowMillis() + NEED_MILLIS;
    } else {
      super.onRequest(request, bytes);
    }
  }

  @Override
  void handle(ServedStory story, Request.OnSubscription request) {
    switch (request) {
      case ReplicationRequest.Forward forward -> onForward(story, forward);
      case ReplicationRequest.ForwardAhead ahead -> onForwardAhead(story, ahead);
      case ReplicationRequest.AskForPledges second -> onAskForPledges(story, second);
      case ReplicationRequest.AskForFirmVotes asked -> onAskForFirmVotes(story, asked.votes());
      case ReplicationRequest.TellSaved notice -> story.saver().onSavedNotice(this, notice.saved());
      case ReplicationRequest.TellDated dated -> {
        mayOfferOldEdits = true;
        story.loaded().dating().hear(caller(), dated.replica());
      }
      case ReplicationRequest.Quarantine quarantine ->
          story.saver().onAskedToQuarantine(this, quarantine.author());
      case ReplicationRequest.AccessRecords records -> story.onAccessRecords(records.batch());
      case Request.More _ -> onMore();
      case ReplicationRequest.Probe asked -> onProbe(story, asked);
      case ReplicationRequest.Pace pace -> onPace(story, pace.awaited());
      case ReplicationRequest.Editor editor -> story.saver().onEditor(editor.user());
      case ReplicationRequest.Announce announce ->
          story.presenceTable().onAnnounce(this, announce.presences());
      case Request.Open _,
          Request.Watch _,
          Request.Close _,
          Request.Offer _,
          Request.Upload _,
          Request.ShowReceipts _,
          Request.Return _,
          Request.Here _,
          ReplicationRequest.Needed _ ->
          throw new IllegalStateException("handled already");
    }
  }

  @Override
  void leave(ServedStory story) {
    streams.discard(this);
    story.audience().remove(this);
    story.saver().forget(this);
    story.withPresence(presenceTable -> presenceTable.onLeft(this));
    story.saver().onNodeLeft();
  }

  @Override
  public void tellVotes(long placement, List<Vote> votes, VoteKind kind, boolean provisional) {
    List<Vote> wanted = isFromHome() ? votes : takeAwaited(votes, kind == VoteKind.PLEDGE);
    if (!wanted.isEmpty()) {
      send(new ReplicationReply.Votes(id(), placement, kind, provisional, wanted), urgent);
    }
  }

  @Override
  public void report() {
    ServedStory story = story();
    if (story != null) {
      send(story.saver().report(id(), probe));
    }
  }

  @Override
  public void onForked(Author author, int number) {
    forkPoints = forkPoints.isEmpty() ? new HashMap<>() : forkPoints;
    forkPoints.merge(author, number, Math::min);
  }

  @Override
  public boolean isAfterFork(Edit edit) {
    return edit.number() > forkPoints.getOrDefault(edit.author(), Integer.MAX_VALUE);
  }

  void tellAccess(ServedStory story) {
    if (story.loaded().access().hasRecords()) {
      send(new ReplicationReply.AccessRecords(id(), story.loaded().access().batch()));
    }
  }

  void tellToFlush(int periodMillis) {
    if (urgent && !session.isBehind()) {
      send(new ReplicationReply.Flush(id(), periodMillis));
    }
  }

  /// Those of `votes` that are for a guest's own offers. By counting them it can acknowledge its
  /// laptops a hop sooner than a home's stream would let it.
  private List<Vote> takeAwaited(List<Vote> votes, boolean pledged) {
    Map<Author, Integer> ends = pledged ? awaitedPledges : awaitedVotes;
    List<Vote> awaited = List.of();
    for (int i = 0; i < votes.size() && !ends.isEmpty(); i++) {
      Vote vote = votes.get(i);
      Integer end = ends.get(vote.author());
      if (end != null) {
        awaited = awaited.isEmpty() ? new ArrayList<>(1) : awaited;
        awaited.add(vote);
        if (!pledged) {
          lastVoted = vote.author();
          lastVotedCount = vote.count();
        }
        if (end <= vote.count()) {
          ends.remove(vote.author());
        }
      }
    }
    return awaited;
  }

  private void onForwardAhead(ServedStory story, ReplicationRequest.ForwardAhead ahead) {
    if (story.sync().isInSync()
        && context.hasNoNewsSince(ahead.heardMillis(), ahead.withinMillis())) {
      onForward(story, ahead.forward());
    } else {
      Batch.decode(ahead.forward().batch(), Protocol.MAX_BATCH_WEIGHT).stream()
          .limit(1)
          .forEach(key -> send(new ReplicationReply.Stale(id(), key.author())));
    }
  }

  private void onForward(ServedStory story, ReplicationRequest.Forward forward) {
    if (Batch.isPacked(forward.batch())) {
      offers(story)
          .addPage(
              forward.batch(),
              page -> {
                // The other two homes may have saved it while it waited.
                if (!page.isPage() || page.end() > story.replica().saved().count(page.author())) {
                  take(story, page, forward.checksum());
                }
              });
    } else {
      List<Edit> edits = Batch.decode(forward.batch(), Protocol.MAX_BATCH_WEIGHT);
      take(story, story.replica().check(edits), forward.checksum());
    }
  }

  private void take(ServedStory story, CheckedBatch batch, long checksum) {
    if (!batch.isWhole() && !EditLists.areConsecutive(batch.edits())) {
      throw new MalformedException("a forward is not one author's consecutive edits");
    }
    if (!isFromHome()) {
      awaitedVotes.merge(batch.author(), batch.end(), Math::max);
    }
    story.saver().offer(this, batch, checksum);
  }

  private void onAskForPledges(ServedStory story, ReplicationRequest.AskForPledges second) {
    if (!story.loaded().isHome() || second.placement() != story.loaded().shard().fingerprint()) {
      return;
    }
    List<Vote> votes = second.votes();
    if (!isFromHome()) {
      votes.forEach(vote -> awaitedPledges.merge(vote.author(), vote.count(), Math::max));
    }
    story.saver().onAskedToPledge(this, votes, second.batch());
  }

  private void onAskForFirmVotes(ServedStory story, List<Vote> votes) {
    if (!isFromHome()) {
      votes.forEach(vote -> awaitedVotes.merge(vote.author(), vote.count(), Math::max));
    }
    story.saver().onAskedForFirmVotes(this, votes);
  }

  private void onPace(ServedStory story, boolean nowUrgent) {
    urgent = nowUrgent;
    if (urgent) {
      // A no-op message, sent to flush the deferred ones now that a user is waiting.
      send(new Reply.Pong(0));
      if (isAwaited()) {
        story.upstreams().setAwaited(true);
      }
    }
  }

  private void onProbe(ServedStory story, ReplicationRequest.Probe asked) {
    probe = asked.id();
    boolean mustCatchUp = asked.urgent() && story.loaded().isHome() && !story.sync().isInSync();
    if (mustCatchUp || !story.replica().unsettled().isEmpty()) {
      story.loaded().residency().useFor(RELAY_MILLIS);
    }
    if (asked.urgent()) {
      story.saver().hurry();
    }
    report();
  }

  /// Any node is told, since it may be a home by a placement that has not come here yet.
  private void tellDated(ServedStory story) {
    DatedReplica dated = story.loaded().dated().orElse(null);
    if (dated != null && !dated.equals(toldDated)) {
      toldDated = dated;
      send(new ReplicationReply.Dated(id(), dated));
    }
  }
}
