package org.quillhouse.sync.node.serving;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.access.AccessPolicy;
import org.quillhouse.sync.node.access.LostList;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.memory.Demand;
import org.quillhouse.sync.node.memory.Shortage;
import org.quillhouse.sync.node.memory.StoryNeeds;
import org.quillhouse.sync.node.memory.StorySubscription;
import org.quillhouse.sync.node.pacing.OfferQueue;
import org.quillhouse.sync.node.replica.CatchUp;
import org.quillhouse.sync.node.replica.ReceiptIssuer;
import org.quillhouse.sync.node.returns.EditReturn;
import org.quillhouse.sync.node.saving.LaptopSender;
import org.quillhouse.sync.node.saving.VerifiedSteps;
import org.quillhouse.sync.protocol.Need;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.ReplicationRequest;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.quota.Quotas;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// A laptop's subscription to one story on this node. Its stream waits for the read quorum (R10),
/// and all that it costs is charged to its user (R17). [Standbys] serves one that is a watch.
public final class LaptopSubscriber extends Subscriber implements LaptopSender, StorySubscription {
  public static final String LIST_IS_OWED = "the story's access list has yet to come back";
  private static final String NO_ROOM = "this node has no room in its memory for the story";

  private static final String BEHIND = "this node has fallen behind the others";

  /// For so long after its welcome, `Elsewhere` alone does not move a laptop off a busy node.
  private static final int PATIENT_MILLIS = 10_000;

  /// A download goes on only while there is this much room, which leaves some for live edits.
  private static final int DOWNLOAD_ROOM_BYTES = 8 << 20;

  /// A subscription that was declined is asked for again after this, or up to three times as long.
  private static final int DECLINED_MILLIS = 500;

  /// The same for one that was denied, in case its user has been added since.
  private static final int DENIED_MILLIS = 1_500;

  /// An offer on a watch may lie unread, as part of what any subscription costs.
  private static final int MAX_HEDGE_BYTES = 2 << 10;

  /// A larger batch fills packets of its own, so waiting would only make its reader look behind.
  private static final int MAX_DEFERRED_BYTES = 512;

  /// What the laptop uses the subscription for.
  private enum Role {
    /// It has the story open here.
    READER,
    /// It has the story open on another node, and [Standbys] serves it if that fails.
    STANDBY,
    /// It sends edits, and is sent none, as a script's write does.
    WRITER
  }

  /// A laptop's connection, and the accounting of what its user takes of the node.
  public interface LaptopCaller extends Caller {
    Authenticator.Pass pass();

    boolean isEditor();

    /// Stops telling a laptop that only reads that this node is busy, for which it would wait.
    void endReadersPatience();

    /// Says whether the edits may be taken in, and if not refuses them on `subscriber`.
    boolean mayOffer(LaptopSubscriber subscriber, List<Edit> edits);

    /// What [#mayOffer] would say, with nothing charged or refused. It is false for a script's
    /// write.
    boolean wouldTake(LaptopSubscriber subscriber, List<Edit> edits);

    boolean mayReturnEdits(LaptopSubscriber subscriber);

    /// Saves the note, and counts a new one among what the caller has written.
    void record(String story, LostList note, Consumer<Boolean> isSaved);

    /// Whether this much more may wait for the caller to read it.
    boolean hasRoomFor(long bytes);

    /// Counts work done for the caller, in the units of an edit's weight.
    void charge(long weight);

    /// The same, for the caller's edits that have crossed the line before.
    void chargeRepeat(long weight);

    /// Counts new edits, which will stay on three disks.
    void chargeWritten(long weight);

    /// The rate that the caller has exceeded, if any.
    @Nullable Limit exceededLimit();

    /// Asks for memory that a subscription needs for what the caller has sent.
    boolean tryKeep(long bytes);

    void release(long keptBytes);
  }

  private final Role role;

  /// For a standby, the node where the laptop has the story open.
  private final @Nullable String standbyFor;

  private final LaptopCaller session;
  private final NodeContext context;
  private final Quotas quotas;
  private final StoryNeeds needs;
  private final VerifiedSteps verified = new VerifiedSteps();
  private final SubscriptionMemory memory;
  private final Steering steering;
  private final long openedAtMillis;
  private LostSteps lostSteps = LostSteps.NONE;
  private long stepsAtOpening;
  private boolean hasOffered;
  private boolean isStaying;
  private boolean awaitsTurn;
  private boolean hasReadOnWatch;

  /// Made at the first offer that is read, since most subscriptions never have one.
  private @Nullable OfferIntake intake;

  private Runnable whenCurrent = () -> {};
  private Runnable cancelWait = () -> {};
  private @Nullable ReturningLaptop returning;
  private @Nullable SubscriptionAccess access;

  /// It does nothing until it is told to load its story.
  public LaptopSubscriber(
      Request.Open open,
      @Nullable String standbyFor,
      LaptopCaller session,
      Stories stories,
      NodeContext context,
      Quotas quotas,
      StoryNeeds needs) {
    super(open, session, stories, context);
    this.standbyFor = standbyFor;
    this.session = session;
    this.context = context;
    this.quotas = quotas;
    this.needs = needs;
    role = standbyFor == null ? Role.READER : standbyFor.isEmpty() ? Role.WRITER : Role.STANDBY;
    memory = new SubscriptionMemory(session);
    steering = new Steering(this, context);
    openedAtMillis = context.clock().nowMillis();
  }

  @Override
  public boolean isLaptop() {
    return true;
  }

  @Override
  public boolean isFromStorer() {
    return false;
  }

  /// Whether it began with a `Watch`, as a standby's and a writer's do.
  public boolean isStandby() {
    return role != Role.READER;
  }

  /// Whether the laptop has the story open on another node.
  public boolean standsBy() {
    return role == Role.STANDBY;
  }

  /// Whether the laptop has answered advice to move, before its story was loaded, that it will not.
  public boolean isStaying() {
    return isStaying;
  }

  /// How many steps of the story the laptop had.
  public long stepsAtOpening() {
    return stepsAtOpening;
  }

  public boolean hasOffered() {
    return hasOffered;
  }

  public Steering steering() {
    return steering;
  }

  @Override
  public long uploadFingerprint() {
    return intake == null ? 0 : intake.uploadFingerprint();
  }

  /// Another user's edit that is returned was saved once, and no receipt says in what role.
  @Override
  public boolean hasEditorsShare(Author author) {
    return session.isEditor() || (returning != null && !author.user().equals(caller()));
  }

  @Override
  public VerifiedSteps verified() {
    return verified;
  }

  @Override
  Demand demand() {
    return needs.isNeedy(this) ? Demand.of(Need.LAPTOP) : Demand.NONE;
  }

  /// The offers that wait are kept, so the first that is saved need not have come again.
  @Override
  void tellKeptOut(Shortage shortage) {
    if (hasOffered && role == Role.READER && isWaitingForStory()) {
      awaitsTurn = shortage == Shortage.AWAITS_TURN;
      super.refuse(true, awaitsTurn ? Protocol.AWAITS_TURN : NO_ROOM);
    }
  }

  /// Sends the laptop elsewhere, as this node is seconds behind. A laptop that has only just come
  /// would still give an overloaded node its time, unless its keys are refused. They are kept.
  public void turnAway() {
    if (hasOffered && context.clock().nowMillis() - openedAtMillis < PATIENT_MILLIS) {
      super.refuse(true, BEHIND);
    }
    session.endReadersPatience();
    send(new Reply.Elsewhere(id()));
  }

  /// One that has been told to await its turn is not stuck, and should stay.
  @Override
  public long loadingMillis() {
    return awaitsTurn ? 0 : super.loadingMillis();
  }

  @Override
  public boolean isWaitingForStory() {
    ServedStory story = story();
    boolean hasEdits =
        hasOffered
            && (story == null
                || !takesRequests()
                || story.loaded().hasUnsaved()
                || !held().isEmpty());
    boolean mayLack =
        !isStandby() && state() != State.LIVE && needs.mayLack(storyId(), stepsAtOpening);
    return isOpen() && (hasEdits || mayLack);
  }

  /// Counts the version of the Open until the subscription is live, or else declines the
  /// subscription.
  public boolean tryKeepVersion(int messageBytes) {
    Version version = versionAtOpening();
    if (!memory.tryKeepVersion(version, messageBytes)) {
      decline(Limit.KEPT_BYTES);
      return false;
    }
    stepsAtOpening = version.stream().mapToLong(Map.Entry::getValue).sum();
    return true;
  }

  /// Has the story brought into memory, and runs `whenCurrent` once the subscription may be sent
  /// it.
  public void load(Runnable whenCurrent) {
    this.whenCurrent = whenCurrent;
    load();
  }

  @Override
  void onLoaded(ServedStory story) {
    verified.onOpened(caller(), versionAtOpening());
    var check = new SubscriptionAccess(this, session, story, context);
    access = check;
    story.checked().add(check);
    // Some may have come while the story was loading.
    check.onEdits();
    if (role == Role.WRITER && check.takesRequests()) {
      watch(story);
    } else if (isStandby()) {
      // It may be sent edits, so its access is decided as a reader's is (R20).
      cancelWait = story.reads().whenCurrent(() -> check.admit(() -> watch(story)));
    } else {
      become(State.AWAITING_QUORUM);
      story.audience().add(this);
      tellHomes();
      steering.onOpened(story);
      cancelWait = story.reads().whenCurrent(() -> check.admit(() -> onReadQuorum(story)));
    }
  }

  private void watch(ServedStory story) {
    become(State.WATCHING);
    story
        .audience()
        .standbys()
        .add(this, story.peers().detectorOf(Objects.requireNonNull(standbyFor)));
    whenCurrent.run();
  }

  @Override
  boolean takesRequests() {
    if (access == null
        || !access.takesRequests()
        || (intake != null && intake.isWaiting())
        || (isStandby() && state() != State.WATCHING)) {
      return false;
    }
    // Most offers on a watch are never read, so Standbys asks for those that are.
    return role == Role.STANDBY || (access.mayTakeEdits() && !awaitsCopy());
  }

  /// A home that is copying a story refuses keys. After a blackout it is only a moment behind the
  /// others, and a laptop would take longer to offer them again, or to move.
  private boolean awaitsCopy() {
    ServedStory story = story();
    if (!hasOffered
        || story == null
        || !story.sync().isCopying()
        || !context.jointStart().isUnderWay()) {
      return false;
    }
    story.resumeSoon(this);
    return true;
  }

  /// See [SubscriptionAccess#awaitsItsBeginning].
  public boolean awaitsItsBeginning() {
    return access != null && access.awaitsItsBeginning();
  }

  /// See [SubscriptionAccess#owesAList].
  public boolean owesAList() {
    return access != null && access.owesAList();
  }

  /// See [SubscriptionAccess#mayTakeEdits].
  boolean mayTakeEdits() {
    return access != null && access.mayTakeEdits();
  }

  /// Goes on with the edits that have waited for the story's access records, if it may.
  void resume() {
    handleEarlyRequests();
    ServedStory story = story();
    if (story != null && state() == State.WATCHING) {
      story.audience().standbys().resume(this);
    }
  }

  /// Whether the story's access list lets the user write.
  public boolean mayWrite() {
    return access != null && access.mayWrite();
  }

  /// The laptop has a new token, which may have other groups.
  public void recheckAccess() {
    if (access != null && isOpen()) {
      access.recheck();
    }
  }

  private void onReadQuorum(ServedStory story) {
    lostSteps = LostSteps.of(versionAtOpening(), story.replica().saved());
    whenCurrent.run();
    startCatchUp(story, new ReceiptIssuer(storyId(), story.replica(), context.signer()));
  }

  @Override
  boolean maySendChunk() {
    return !session.isBehind()
        && session.exceededLimit() == null
        && session.hasRoomFor(DOWNLOAD_ROOM_BYTES);
  }

  @Override
  void sendChunk(ServedStory story, CatchUp catchUp) {
    send(catchUp.next(id()));
    if (hasOffered) {
      // It is likely to be sent its own unacknowledged edits, to compare (R8).
      session.chargeRepeat(catchUp.packedWeight());
    } else {
      session.charge(catchUp.packedWeight());
    }
  }

  @Override
  void onCaughtUp(ServedStory story) {
    memory.releaseVersion();
    verified.keepOnly(story.replica());
    if (!tryKeepAuthors(0)) {
      decline(Limit.KEPT_BYTES);
      return;
    }
    tellWhatIsLost(story);
    story.audience().goLive(this);
    steering.onLive();
  }

  /// Sends a standalone batch on a watch. The first makes it a read, which the audit must show.
  void deliverOnWatch(byte[] batch, List<Long> tags) {
    if (!hasReadOnWatch) {
      hasReadOnWatch = true;
      context.openRecorder().record(caller(), storyId(), false, _ -> {});
    }
    deliver(batch, tags);
  }

  @Override
  public boolean deliver(byte[] batch, List<Long> tags) {
    return deliver(batch, tags, /* isNews= */ true);
  }

  /// A laptop is sent its own keys too, for their receipts and to keep its table of authors. Nobody
  /// waits for those, so they share a packet with its next acknowledgement.
  @Override
  public boolean deliverFromOneAuthor(byte[] batch, List<Long> tags, Edit last) {
    boolean isOwn = hasOffered && verified.count(last.author()) >= last.end();
    return deliver(batch, tags, !isOwn || batch.length > MAX_DEFERRED_BYTES);
  }

  private boolean deliver(byte[] batch, List<Long> tags, boolean isNews) {
    ServedStory story = story();
    if (story == null || session.isBehind() || !session.hasRoomFor(batch.length)) {
      return false;
    }
    byte[] reply = story.audience().encodeEdits(id(), batch, tags);
    if (isNews && story.audience().writesInTurn()) {
      session.broadcast(reply);
    } else {
      session.send(reply, isNews);
    }
    return true;
  }

  /// `offer` has begun to wait for news, and no earlier one does. See [OfferIntake#onOfferAhead].
  public void onOfferAhead(Request.Offer offer) {
    ServedStory story = story();
    if (story != null
        && state() == State.LIVE
        && access != null
        && !hasEarlyRequests()
        && !hasWaitingOffers()) {
      access.onEdits();
      if (takesRequests()) {
        intake().onOfferAhead(story, offer);
      }
    }
  }

  @Override
  public void onRequest(Request.OnSubscription request, int bytes) {
    if (access != null && access.takeIfOfLostList(request)) {
      return;
    }
    if (request instanceof Request.More && role == Role.READER && state() == State.NEW) {
      isStaying = true;
      return;
    }
    if (request instanceof Request.Offer) {
      hasOffered = true;
      steering.onOffer();
    }
    if (access != null && (request instanceof Request.Offer || request instanceof Request.Return)) {
      // Earlier edits go first if they can, so that later ones do not keep putting them off.
      handleEarlyRequests();
      if (access != null) {
        access.onEdits();
      }
    }
    super.onRequest(request, bytes);
  }

  @Override
  void handle(ServedStory story, Request.OnSubscription request) {
    switch (request) {
      case Request.Offer offer when isStandby() -> onHedge(story, offer);
      case Request.Offer offer -> intake().onOffer(story, offer);
      case Request.ShowReceipts shown -> editReturn(story).onReceipts(shown);
      case Request.Return returned -> editReturn(story).onReturn(returned);
      case Request.Upload upload -> intake().onUpload(upload);
      case Request.More _ when isStandby() -> story.audience().standbys().onInsisted(this);
      case Request.More _ -> onMore();
      case Request.Here here -> story.presenceTable().onHere(this, here.presenceBytes());
      case Request.Open _, Request.Watch _, Request.Close _, ReplicationRequest _ ->
          throw new IllegalStateException("the session handles it");
    }
  }

  private void onHedge(ServedStory story, Request.Offer offer) {
    if (role == Role.WRITER) {
      story.audience().standbys().wake();
      intake().onOffer(story, offer);
    } else if (!offer.standalone()
        || OfferQueue.isPage(offer.batch())
        || offer.batch().length > MAX_HEDGE_BYTES) {
      refuse(true, "a watch takes only small standalone offers");
    } else {
      story
          .audience()
          .standbys()
          .onOffer(this, () -> session.guard(() -> intake().onOffer(story, offer)));
    }
  }

  /// How far each of `authors` may be acknowledged to this laptop (R8).
  List<Reply.Ack> acksOf(List<Author> authors, History saved) {
    var acks = new ArrayList<Reply.Ack>(authors.size());
    for (int i = 0; i < authors.size(); i++) {
      Author author = authors.get(i);
      // The version of an Open may end inside a transaction that the laptop is downloading.
      int count = saved.wholeStepsWithin(author, verified.count(author));
      if (count > 0) {
        acks.add(new Reply.Ack(author.nonce(), count));
      }
    }
    return acks;
  }

  private OfferIntake intake() {
    if (intake == null) {
      intake = new OfferIntake(this, session, context, memory, role == Role.STANDBY);
    }
    return intake;
  }

  @Override
  boolean mustPausePages() {
    ServedStory story = story();
    return story != null && intake != null && intake.mustPausePages(story);
  }

  /// The weight of those of `edits` whose steps the story has already.
  public long weightAlreadyHere(List<Edit> edits) {
    ServedStory story = story();
    long weight = 0;
    for (Edit edit : edits) {
      if (story != null && edit.end() <= story.replica().count(edit.author())) {
        weight += edit.weight();
      }
    }
    return weight;
  }

  @Override
  public void chargeWritten(long weight) {
    session.chargeWritten(weight);
  }

  /// Carets go after edits, so only to a laptop that has caught up and is keeping up.
  boolean takesPresences() {
    return state() == State.LIVE && session.isKeepingUp();
  }

  /// Returns the message's size, for which the reader is charged. A crowd's carets share the
  /// packets of its next keys, and no acknowledgement waits for them to be written.
  int sendPresences(List<Presence> presences) {
    byte[] reply = context.encode(new Reply.Presences(id(), presences));
    session.charge(reply.length / 8);
    session.send(reply, !Objects.requireNonNull(story()).audience().writesInTurn());
    return reply.length;
  }

  @Override
  public void refuse(boolean retryable, String reason) {
    verified.onSkipped();
    dropWaitingOffers();
    super.refuse(retryable, reason);
  }

  @Override
  public void refuse(Limit limit) {
    refuse(true, quotas.refuse(limit, caller()));
  }

  void refuseForGood(Limit limit) {
    refuse(false, quotas.refuse(limit, caller()));
  }

  @Override
  public void decline(Limit limit) {
    decline(quotas.refuse(limit, caller()));
  }

  @Override
  public void declineAsGuest() {
    if (isOpen()) {
      send(new Reply.Elsewhere(id()));
      decline(Limit.STORY_BYTES);
    }
  }

  /// Ends the subscription with a reason, and only after a while has the laptop open another.
  public void decline(String reason) {
    if (isOpen()) {
      refuse(true, reason);
      closeFor(DECLINED_MILLIS);
    }
  }

  void deny(boolean erase) {
    send(new Reply.Denied(id(), erase));
    closeFor(DENIED_MILLIS);
  }

  /// Ends the subscription, since the cluster, the story or the laptop's list waits for an admin.
  public void keepWaiting() {
    refuse(true, AccessPolicy.AwaitsConfirm.REASON);
    deny(false);
  }

  private void closeFor(int millis) {
    if (isOpen()) {
      close();
      long waitMillis = context.random().nextLong(millis, 3L * millis);
      // The timer must not keep the subscription, and with it the story, in memory.
      Caller asker = session;
      byte[] reopen = ReplyCodec.encode(new Reply.Reopen(id()));
      context.clock().schedule(waitMillis, () -> asker.send(reopen, true));
    }
  }

  void tellHomes() {
    ServedStory story = story();
    if (story != null) {
      send(new Reply.Homes(id(), story.standbysFor(caller())));
    }
  }

  @Override
  void onClosed() {
    if (access != null) {
      access.release();
    }
    memory.releaseAll();
    if (returning != null) {
      returning.release();
      returning = null;
    }
    verified.clear();
  }

  @Override
  void leave(ServedStory story) {
    story.checked().remove(access);
    story.onFirstEdit().remove(access);
    access = null;
    story.audience().remove(this);
    story.saver().forget(this);
    cancelWait.run();
    cancelWait = () -> {};
    story.withPresence(presenceTable -> presenceTable.onLeft(this));
    story.loaded().residency().onLeft();
  }

  @Override
  public boolean tryKeepAuthor(Author author) {
    return tryKeepAuthors(verified.count(author) > 0 ? 0 : 1);
  }

  private boolean tryKeepAuthors(int newcomers) {
    return !isOpen() || memory.tryKeepVerified(verified.size() + newcomers);
  }

  private void tellWhatIsLost(ServedStory story) {
    List<Id> firstLacked = lostSteps.firstLackedBy(story.replica().saved());
    lostSteps = LostSteps.NONE;
    if (!firstLacked.isEmpty()) {
      send(new Reply.Lacks(id(), firstLacked));
    }
  }

  private EditReturn editReturn(ServedStory story) {
    if (state() != State.LIVE) {
      throw new MalformedException("a return came before the catch-up ended");
    }
    if (returning == null) {
      returning =
          new ReturningLaptop(
              this,
              session,
              story,
              context,
              this::send,
              Objects.requireNonNull(access)::beforeTaking);
    }
    return returning.edits();
  }
}
