package org.quillhouse.sync.node.following;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.node.cluster.Peer;
import org.quillhouse.sync.node.copying.CopyProof;
import org.quillhouse.sync.node.copying.PeerDownload;
import org.quillhouse.sync.node.copying.PeerDownloads;
import org.quillhouse.sync.node.copying.StorySync;
import org.quillhouse.sync.node.memory.Demand;
import org.quillhouse.sync.node.memory.LoadedStory;
import org.quillhouse.sync.node.quorum.Objections;
import org.quillhouse.sync.node.quorum.ReadQuorum;
import org.quillhouse.sync.node.quorum.WriteQuorum;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.CheckedBatch;
import org.quillhouse.sync.node.replica.UserShareLimits;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.protocol.ReplicationReply.Report;
import org.quillhouse.sync.protocol.ReplicationRequest;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// The subscribing end of a subscription: this node following one story on one other node, whose
/// end is a `NodeSubscriber`. It forwards edits there, and hands each reply on: votes to the
/// [WriteQuorum], reports to the [ReadQuorum] and the [CopyProof], and saved edits to the
/// [PeerDownload].
///
/// It outlives connections. Each new connection starts from the versions as they are then, and
/// nothing that the peer said on the last one counts (R15).
public final class Upstream implements Peer.Listener, PeerDownload.Link {
  /// A connection or a reopening leads to OPENING, and the first report to REPORTED.
  private enum State {
    CLOSED,
    /// The peer has yet to answer, as it does while it waits for memory.
    OPENING,
    REPORTED
  }

  private final Peer peer;
  private final Upstreams upstreams;
  private final HomeListener listener;
  private final LoadedStory story;
  private final WriteQuorum writeQuorum;
  private final ReadQuorum readQuorum;
  private final Objections objections;
  private final UserShareLimits spaceLimits;
  private final PeerDownloads downloads;
  private final PeerDownload download;
  private final CopyProof proof;
  private final Clock clock;
  private final StorySync sync;

  /// The peer's index among the homes, or -1 for a former home that is only copied from.
  private final int slot;

  private State state = State.CLOSED;

  /// The peer is connected, but the subscription waits for the end of its `HeadStart`.
  private boolean isPutOff;

  private int subscriptionId;
  private long openedAtMillis;
  private boolean inSync;
  private int laptops;
  private boolean wantsReport;

  /// A relay was refused or put off, so [#tick] must relay all that lacks the home's vote.
  private boolean owesRelay;

  private @Nullable PacedRelay pacedRelay;
  private boolean awaitsReportToRelay;
  private @Nullable Report lastReport;
  private long lastProbe;

  Upstream(
      Peer peer, Upstreams upstreams, HomeListener listener, FollowedStory followed, Clock clock) {
    this.peer = peer;
    this.upstreams = upstreams;
    this.listener = listener;
    this.clock = clock;
    this.story = followed.story();
    this.sync = followed.sync();
    this.writeQuorum = followed.writeQuorum();
    this.readQuorum = followed.readQuorum();
    this.objections = followed.objections();
    this.spaceLimits = followed.spaceLimits();
    this.downloads = followed.downloads();
    this.slot = story.shard().slotOf(peer.name());
    this.proof = new CopyProof(peer.name(), story, followed.sync(), followed.copyRules(), clock);
    this.download = downloads.add(this);
  }

  public Peer peer() {
    return peer;
  }

  @Override
  public int id() {
    return subscriptionId;
  }

  PeerDownload download() {
    return download;
  }

  CopyProof proof() {
    return proof;
  }

  boolean isHome() {
    return slot >= 0;
  }

  boolean isInSync() {
    return inSync;
  }

  /// Whether the peer is in sync for the story, and is answering.
  boolean isHealthy() {
    return inSync && peer.isAnswering();
  }

  /// The same, or its overload explains why it is not. Any other node would wait for it too.
  boolean isHealthyOrOnlySlow() {
    return inSync && (peer.isAnswering() || peer.isOnlySlow());
  }

  /// The last time at which the peer was in sync, and had only access records that it has sent
  /// (R20).
  long accessAsOfMillis() {
    return state == State.REPORTED && inSync
        ? Math.max(openedAtMillis, peer.lastAnsweredMillis())
        : Long.MIN_VALUE;
  }

  /// How many had the story open on the peer when it last reported.
  int laptops() {
    return laptops;
  }

  void start() {
    peer.add(this);
  }

  void close() {
    peer.remove(this);
    closeSubscription();
    onLost();
  }

  @Override
  public void onConnected() {
    isPutOff = peer.hasHeadStart() && upstreams.canDoWithout(this);
    if (isPutOff) {
      story.requestTicks();
    } else {
      subscribe();
    }
  }

  @Override
  public void onHeadStartOver() {
    subscribeIfPutOff();
  }

  void subscribeIfPutOff() {
    if (isPutOff) {
      isPutOff = false;
      subscribe();
    }
  }

  private void subscribe() {
    subscriptionId = peer.newSubscriptionId();
    peer.subscribe(this);
    state = State.OPENING;
    openedAtMillis = clock.nowMillis();
    download.onSubscribed();
    peer.send(new Request.Open(subscriptionId, story.id(), story.replica().received()));
    tellAccess();
    story.requestTicks();
    if (upstreams.isAwaited()) {
      tellPace();
    }
    upstreams.probe(this);
    spaceLimits.editors().forEach(this::introduceEditor);
    if (story.hasUnsaved()) {
      story
          .dated()
          .ifPresent(it -> peer.send(new ReplicationRequest.TellDated(subscriptionId, it)));
    }
    // What such a home has unsaved is its log, which the other mostly has too.
    awaitsReportToRelay = story.isHome() && (!sync.isInSync() || story.cameWithALog());
    relay(story.replica().unsaved(it -> it.fromLaptop() || !awaitsReportToRelay));
    listener.onSubscribed();
  }

  @Override
  public void onLost() {
    forgetSubscription();
    isPutOff = false;
    inSync = false;
    proof.forget();
    story.requestTicks();
  }

  @Override
  public void onSilent() {
    story.requestTicks();
  }

  @Override
  public void onBehind() {
    upstreams.leaveIfBehind();
  }

  @Override
  public void onReply(Reply.OnSubscription reply) {
    switch (reply) {
      case ReplicationReply.Votes durable -> onVotes(durable);
      case Reply.Edits edits -> download.onEdits(edits.batch());
      case ReplicationReply.Flush flush -> {
        if (isHome()) {
          listener.onFlush(slot, flush.periodMillis());
        }
      }
      case ReplicationReply.AccessRecords records -> listener.onAccessRecords(records.batch());
      case ReplicationReply.Dated dated -> story.dating().hear(peer.name(), dated.replica());
      case ReplicationReply.SavedPage page -> download.onPage(page.end(), page.batch());
      case Reply.Chunk chunk -> download.onChunk(chunk);
      case Reply.Live live -> download.onLive(live.authors());
      case Report report -> onReport(report);
      case Reply.Presences presences -> listener.onPresences(presences.presences());
      case ReplicationReply.Differs differs -> {
        // It counts only under this placement. The steps are offered again when the report comes.
        if (inSync) {
          listener.onContradicted(slot, differs.author(), differs.number());
        }
      }
      case ReplicationReply.OverLimit over -> {
        if (story.isHome()) {
          // The peer has yet to hear that this node is a home, whose edits it does not judge.
          owesRelay = true;
          story.requestTicks();
        } else {
          listener.onOverLimit(over.author(), over.number(), over.reason());
        }
      }
      case ReplicationReply.Quarantined quarantined -> {
        if (isHome()) {
          listener.onQuarantinedBy(slot, quarantined.author(), quarantined.count());
        }
      }
      case Reply.Refused refusal -> {
        owesRelay |= refusal.retryable();
        story.requestTicks();
      }
      case ReplicationReply.Stale stale -> onStale(stale.author());
      case Reply.Reopen _ -> reopen();
      case Reply.Elsewhere _ -> listener.onHomeLacksMemory();
      case Reply.Homes _,
          Reply.Saved _,
          Reply.Suspected _,
          Reply.Forked _,
          Reply.Lacks _,
          Reply.Fetch _,
          Reply.Returned _,
          Reply.Uploaded _,
          Reply.SignedOff _,
          Reply.Nearer _,
          Reply.Denied _,
          Reply.Archived _ ->
          throw new MalformedException("a reply that is meant for laptops");
    }
  }

  void offer(byte[] batch, long checksum) {
    if (isHome() && state != State.CLOSED) {
      peer.send(new ReplicationRequest.Forward(subscriptionId, batch, checksum));
    }
  }

  boolean takesKeysAhead(long nowMillis) {
    return state == State.REPORTED && inSync && peer.takesKeysAhead(nowMillis);
  }

  void offerAhead(byte[] batch, long checksum, long nowMillis) {
    peer.sendAhead(new ReplicationRequest.Forward(subscriptionId, batch, checksum), nowMillis);
  }

  /// Offers those of `edits` that the home has not voted for, or does so once the connection has
  /// drained: what is queued may be these same edits, and is not counted against memory.
  void relay(List<Edit> edits) {
    if (!isHome() || state == State.CLOSED || edits.isEmpty()) {
      return;
    }
    if (peer.isBackedUp() || (isRelayingInRounds() && !isOneRound(edits))) {
      owesRelay = true;
      story.requestTicks();
      return;
    }
    Map<Author, Integer> reported = reportedSteps();
    List<Edit> lacking =
        edits.stream()
            .filter(e -> lacksVote(e) && e.end() > reported.getOrDefault(e.author(), 0))
            .toList();
    if (isOneRound(lacking)) {
      messagesKeepingPages(lacking).forEach(Runnable::run);
    } else {
      pacedRelay = new PacedRelay(peer, clock, messagesKeepingPages(lacking));
      pacedRelay.sendWhatFits();
    }
  }

  private boolean lacksVote(Edit edit) {
    return !writeQuorum.hasVoted(slot, edit.author(), edit.end());
  }

  private boolean isRelayingInRounds() {
    return pacedRelay != null && !pacedRelay.isDone();
  }

  private static boolean isOneRound(List<Edit> edits) {
    return EditLists.round(edits).size() == edits.size();
  }

  /// A whole page goes as the bytes that it came in, which costs this node nothing and the home
  /// little.
  private List<Runnable> messagesKeepingPages(List<Edit> edits) {
    var messages = new ArrayList<Runnable>();
    int sent = 0;
    for (int at = 0; at < edits.size(); at = Math.max(at + 1, sent)) {
      AuthorProgress progress = story.replica().get(edits.get(at).author());
      CheckedBatch page = progress.pageAtStartOf(edits.subList(at, edits.size()));
      if (page != null) {
        addRows(edits.subList(sent, at), messages);
        messages.add(messageOf(page.edits(), page::batch));
        sent = at + page.edits().size();
      }
    }
    addRows(edits.subList(sent, edits.size()), messages);
    return messages;
  }

  private void addRows(List<Edit> edits, List<Runnable> messages) {
    EditLists.cutByAuthor(edits)
        .forEach(part -> messages.add(messageOf(part, () -> Batch.encode(part))));
  }

  /// By its turn the edits may have been saved, voted for, or set aside for others with their ids.
  private Runnable messageOf(List<Edit> edits, Supplier<byte[]> batch) {
    Edit last = edits.getLast();
    long checksum = story.replica().checksumAfter(last);
    return () -> {
      if (story.replica().awaitsSave(last)
          && story.replica().checksumAfter(last) == checksum
          && lacksVote(last)) {
        offer(batch.get(), checksum);
      }
    };
  }

  /// How far the home has each author saved, or with the same content as here. A guest offers such
  /// steps all the same, since it gets votes only for what it has offered.
  private Map<Author, Integer> reportedSteps() {
    if (lastReport == null || !story.isHome()) {
      return Map.of();
    }
    var counts = new HashMap<>(lastReport.saved().counts());
    for (Vote vote : lastReport.unsaved()) {
      if (story.replica().has(vote)) {
        counts.put(vote.author(), vote.count());
      }
    }
    return counts;
  }

  public void askToPledge(List<Vote> votes, byte[] batch) {
    if (isHome() && state != State.CLOSED) {
      peer.send(
          new ReplicationRequest.AskForPledges(
              subscriptionId, story.shard().fingerprint(), votes, batch));
    }
  }

  void askForFirmVotes(List<Vote> votes) {
    if (isHome() && state != State.CLOSED) {
      peer.send(new ReplicationRequest.AskForFirmVotes(subscriptionId, votes));
    }
  }

  void tellSaved(List<Vote> saved) {
    if (isHome() && state != State.CLOSED) {
      peer.send(new ReplicationRequest.TellSaved(subscriptionId, saved));
    }
  }

  void askToQuarantine(Author author) {
    if (isHome() && state != State.CLOSED) {
      peer.send(new ReplicationRequest.Quarantine(subscriptionId, author));
    }
  }

  public boolean hasVoted(Vote vote) {
    return writeQuorum.hasVoted(slot, vote.author(), vote.count());
  }

  void introduceEditor(String user) {
    if (!story.isHome() && state != State.CLOSED) {
      peer.send(new ReplicationRequest.Editor(subscriptionId, user));
    }
  }

  void announce(List<Presence> presences) {
    if (isHome() && state != State.CLOSED) {
      peer.send(new ReplicationRequest.Announce(subscriptionId, presences));
    }
  }

  void tellAccess() {
    if (state != State.CLOSED && story.access().hasRecords()) {
      peer.send(new ReplicationRequest.AccessRecords(subscriptionId, story.access().batch()));
    }
  }

  void tellPace() {
    if (state != State.CLOSED) {
      peer.send(new ReplicationRequest.Pace(subscriptionId, upstreams.isAwaited()));
    }
  }

  boolean mayBeLoading() {
    return state == State.OPENING;
  }

  void tellNeed(Demand demand) {
    if (state != State.CLOSED) {
      peer.send(
          new ReplicationRequest.Needed(subscriptionId, demand.need(), demand.sinceEpochMillis()));
    }
  }

  void wantReport() {
    wantsReport = true;
  }

  /// Whether the peer has answered every probe.
  boolean hasReported() {
    return lastReport != null && lastReport.probe() >= lastProbe;
  }

  /// Whether the home answers, and has yet to say that it is in sync.
  boolean isCatchingUp() {
    return isHome() && peer.isAnswering() && (lastReport == null || !lastReport.inSync());
  }

  void sendProbeIfWanted(long probe, boolean urgent) {
    if (wantsReport && state != State.CLOSED) {
      wantsReport = false;
      lastProbe = probe;
      peer.send(new ReplicationRequest.Probe(subscriptionId, probe, urgent));
    }
  }

  /// Does what is overdue, and says whether anything may still become so.
  boolean tick() {
    if (owesRelay && !peer.isBackedUp() && !isRelayingInRounds()) {
      owesRelay = false;
      relay(story.replica().unsaved(_ -> true));
    }
    download.tick();
    proof.tick(peer.isAnswering());
    return owesRelay || download.isParked() || proof.isRepairing();
  }

  /// Keys that this node has taken meanwhile are forwarded now, and the others once it takes them.
  private void onStale(Author author) {
    peer.onStale();
    upstreams.forgetWhatWentAhead();
    AuthorProgress progress = story.replica().find(author);
    if (progress != null && progress.saved() < progress.applied()) {
      relay(progress.unsavedUpTo(progress.applied()));
    }
  }

  private void onVotes(ReplicationReply.Votes durable) {
    if (isHome() && durable.placement() == story.shard().fingerprint()) {
      writeQuorum.setProvisional(slot, durable.provisional());
      writeQuorum.vote(slot, durable.votes(), durable.kind());
      if (writeQuorum.hasDecided()) {
        story.settle();
      }
    }
  }

  private void onReport(Report report) {
    boolean current = report.placement() == story.shard().fingerprint();
    lastReport = report;
    // A home objects to edits only when it is in sync, so they are then offered again.
    if (awaitsReportToRelay || (!inSync && current && report.inSync())) {
      awaitsReportToRelay = false;
      relay(story.replica().unsaved(_ -> true));
    }
    inSync = current && isHome() && report.inSync();
    laptops = report.laptops();
    Report believed = proof.believe(report, current);
    if (state == State.OPENING) {
      state = State.REPORTED;
    }
    downloads.onReport(report);
    if (inSync) {
      readQuorum.hear(slot, report);
      readQuorum.check();
    } else {
      story.requestTicks();
    }
    if (current) {
      proof.catchUpWith(believed);
    }
    if (inSync) {
      listener.onHomeReported();
    }
  }

  @Override
  public void askForMore() {
    peer.send(new Request.More(subscriptionId));
  }

  @Override
  public boolean isHeard() {
    return peer.isHeard();
  }

  @Override
  public void reopen() {
    closeSubscription();
    forgetSubscription();
    download.onReopening();
    subscribe();
  }

  private void closeSubscription() {
    if (state != State.CLOSED) {
      peer.closeSubscription(subscriptionId);
    }
  }

  private void forgetSubscription() {
    state = State.CLOSED;
    if (pacedRelay != null) {
      pacedRelay.cancel();
    }
    upstreams.forgetWhatWentAhead();
    lastReport = null;
    download.onUnsubscribed();
    if (isHome()) {
      writeQuorum.forget(slot);
      objections.forget(slot);
    }
  }
}
