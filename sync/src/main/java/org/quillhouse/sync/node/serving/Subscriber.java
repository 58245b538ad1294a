package org.quillhouse.sync.node.serving;

import static org.quillhouse.text.edit.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.env.SubscriptionTable;
import org.quillhouse.sync.node.memory.Demand;
import org.quillhouse.sync.node.memory.Shortage;
import org.quillhouse.sync.node.pacing.DelayWindow;
import org.quillhouse.sync.node.pacing.FanOut;
import org.quillhouse.sync.node.pacing.OfferQueue;
import org.quillhouse.sync.node.replica.CatchUp;
import org.quillhouse.sync.node.replica.ReceiptIssuer;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.HoldBack;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.Version;

/// The serving end of a subscription: a laptop or another node following one story on this node.
/// This class has the life cycle and the catch-up, which are the same for both. Requests, and so
/// the edits that the subscriber offers, wait only for the story to load, and for its access list.
public abstract sealed class Subscriber implements FanOut.Reader, SubscriptionTable.Numbered
    permits LaptopSubscriber, NodeSubscriber {

  private static final int RETRY_MILLIS = 20;
  private static final int KEPT_OUT_MILLIS = 1_000;

  /// A subscription only moves on, and may close in any state.
  ///
  /// ```text
  /// a laptop:   NEW ─> LOADING ─> AWAITING_QUORUM ─> CATCHING_UP ─> LIVE
  /// a node:     NEW ─> LOADING ────────────────────> CATCHING_UP ─> LIVE
  /// a standby:  NEW ─> LOADING ─> WATCHING
  /// ```
  enum State {
    /// It is being admitted, or waits for its user's turn to load a story.
    NEW,
    LOADING,
    /// It is served only while this node stands in for another.
    WATCHING,
    AWAITING_QUORUM,
    /// It is sent the saved edits that its version lacks.
    CATCHING_UP,
    /// It is sent each edit as that is saved.
    LIVE,
    CLOSED
  }

  /// The connection that carries a subscription.
  public interface Caller extends OfferQueue.Owner {
    void send(byte[] reply, boolean urgent);

    /// Sends what a whole crowd is sent, which other callers' replies may overtake.
    void broadcast(byte[] reply);

    /// Whether so much is queued that no more edits should be sent.
    boolean isBehind();

    /// Whether so little is queued that what is optional may be sent too.
    boolean isKeepingUp();

    void remove(Subscriber subscriber);
  }

  /// Brings stories into memory.
  public interface Stories {
    /// Hands over the story once it is in memory, unless it is no longer wanted by then.
    ///
    /// @param onKeptOut runs often while the story waits long for memory
    void serve(
        String id,
        BooleanSupplier isWanted,
        Supplier<Demand> demand,
        Consumer<Shortage> onKeptOut,
        Consumer<ServedStory> user);
  }

  private final int id;
  private final String storyId;
  private final Caller session;
  private final Stories stories;
  private final NodeContext context;
  private final HoldBack held;
  private final List<Request.OnSubscription> early = new ArrayList<>(0);
  private long earlyBytes;
  private State state = State.NEW;
  private Version versionAtOpening;
  private @Nullable ServedStory story;
  private @Nullable CatchUp catchUp;
  private @Nullable OfferQueue offers;
  private @Nullable DelayWindow window;
  private boolean retrying;
  private long loadingSinceMillis;
  private long toldKeptOutAtMillis = Long.MIN_VALUE / 2;

  Subscriber(Request.Open open, Caller session, Stories stories, NodeContext context) {
    this.id = open.subscriptionId();
    this.storyId = open.story();
    this.versionAtOpening = open.version();
    this.session = session;
    this.stories = stories;
    this.context = context;
    this.held = new HoldBack(session.holdBudget());
  }

  /// Who is waiting for the story at the other end.
  abstract Demand demand();

  /// Tells the other end that its story is waiting for memory.
  abstract void tellKeptOut(Shortage shortage);

  /// Joins the story, and moves on from [State#LOADING].
  abstract void onLoaded(ServedStory story);

  abstract void handle(ServedStory story, Request.OnSubscription request);

  abstract boolean maySendChunk();

  abstract void sendChunk(ServedStory story, CatchUp catchUp);

  abstract void onCaughtUp(ServedStory story);

  /// The other end has taken a chunk, and asks for more.
  void sizeWindow(DelayWindow window) {}

  /// Gives back whatever was counted against the caller.
  void onClosed() {}

  /// Undoes [#onLoaded].
  abstract void leave(ServedStory story);

  @Override
  public int id() {
    return id;
  }

  public String storyId() {
    return storyId;
  }

  /// The laptop's user, or the node's name.
  public String caller() {
    return session.caller();
  }

  public boolean isOpen() {
    return state != State.CLOSED;
  }

  public HoldBack held() {
    return held;
  }

  /// How long the story has been loading, or 0 once it has loaded.
  public long loadingMillis() {
    return state == State.LOADING ? context.clock().nowMillis() - loadingSinceMillis : 0;
  }

  public void load() {
    become(State.LOADING);
    loadingSinceMillis = context.clock().nowMillis();
    stories.serve(storyId, this::isOpen, this::demand, this::onKeptOut, this::attach);
  }

  /// The story is waiting for memory, here or on a home that it cannot do without.
  void onKeptOut(Shortage shortage) {
    long now = context.clock().nowMillis();
    if (isOpen() && now - toldKeptOutAtMillis >= KEPT_OUT_MILLIS) {
      toldKeptOutAtMillis = now;
      tellKeptOut(shortage);
    }
  }

  public void onRequest(Request.OnSubscription request, int bytes) {
    handleOrKeep(request, bytes);
  }

  private void handleOrKeep(Request.OnSubscription request, int bytes) {
    if (!isOpen()) {
      return;
    }
    if (story == null || earlyBytes > 0 || !takesRequests()) {
      keepUntilLoaded(request, bytes);
    } else {
      handle(story, request);
    }
  }

  @Override
  public void onLive(List<Author> authors) {
    send(new Reply.Live(id, authors));
  }

  public void send(Reply reply) {
    send(reply, true);
  }

  public void refuse(boolean retryable, String reason) {
    context.meters().count(Meter.REFUSALS_TOTAL);
    send(new Reply.Refused(id, retryable, reason));
  }

  @Override
  public void reopen() {
    send(new Reply.Reopen(id));
    close();
  }

  /// What the subscription held goes with it. Its sender still has that (R7).
  public void close() {
    if (!isOpen()) {
      return;
    }
    become(State.CLOSED);
    session.remove(this);
    session.holdBudget().giveBack(earlyBytes);
    versionAtOpening = Version.EMPTY;
    early.clear();
    earlyBytes = 0;
    held.clear();
    dropWaitingOffers();
    catchUp = null;
    onClosed();
    if (story != null) {
      leave(story);
    }
    // Timers and queues may keep this object for a while, and must not keep the story with it.
    story = null;
  }

  State state() {
    return state;
  }

  void become(State next) {
    if (isOpen()) {
      checkState(next.compareTo(state) > 0, "a subscription only moves on");
      state = next;
    }
  }

  /// Null until the story has loaded, and once the subscription has closed.
  @Nullable ServedStory story() {
    return story;
  }

  /// What the other end had at opening, until the catch-up has taken it over.
  Version versionAtOpening() {
    return versionAtOpening;
  }

  void send(Reply reply, boolean urgent) {
    session.send(context.encode(reply), urgent);
  }

  /// @param receipts null for a node, which is sent none
  void startCatchUp(ServedStory story, @Nullable ReceiptIssuer receipts) {
    become(State.CATCHING_UP);
    // A node is sent the story by several homes at once, and keeps the chunks of only one.
    window = new DelayWindow(receipts == null ? DelayWindow.LEAST_PAGES : DelayWindow.MOST_PAGES);
    catchUp =
        new CatchUp(story.replica().saved(), story.loaded().pages(), versionAtOpening, receipts);
    versionAtOpening = Version.EMPTY;
    continueCatchUp();
  }

  /// Made at the first page, since most subscriptions never have one.
  OfferQueue offers(ServedStory story) {
    if (offers == null) {
      offers =
          new OfferQueue(
              story.audience().pageChecks(), context.clock(), session, this::mustPausePages);
    }
    return offers;
  }

  boolean hasEarlyRequests() {
    return earlyBytes > 0;
  }

  boolean hasWaitingOffers() {
    return offers != null && !offers.isEmpty();
  }

  /// Only a laptop's: what a node has said ends with its connection (R15).
  public void takeWaitingOffers() {
    if (offers != null && this instanceof LaptopSubscriber) {
      offers.takeAllNow();
    }
  }

  void dropWaitingOffers() {
    if (offers != null) {
      offers.clear();
    }
  }

  /// Whether the next page should wait until more of the story is saved.
  boolean mustPausePages() {
    return false;
  }

  void onMore() {
    if (window != null) {
      sizeWindow(window);
      window.onAnswered(context.clock().nowMillis());
    }
    continueCatchUp();
  }

  private void attach(ServedStory story) {
    if (!isOpen()) {
      return;
    }
    this.story = story;
    onLoaded(story);
    handleEarlyRequests();
  }

  /// Whether requests need wait for nothing more, now that the story has loaded.
  boolean takesRequests() {
    return true;
  }

  void handleEarlyRequests() {
    if (earlyBytes == 0 || !takesRequests()) {
      return;
    }
    session.holdBudget().giveBack(earlyBytes);
    earlyBytes = 0;
    var waiting = List.copyOf(early);
    early.clear();
    waiting.forEach(request -> session.guard(() -> handleOrKeep(request, 0)));
  }

  private void keepUntilLoaded(Request.OnSubscription request, int bytes) {
    long cost = bytes + 100L;
    if (session.holdBudget().tryTake(cost)) {
      earlyBytes += cost;
      early.add(request);
    } else {
      refuse(true, "the story is still loading");
      reopen();
    }
  }

  private void continueCatchUp() {
    while (catchUp != null && window != null && story != null) {
      if (catchUp.isDone()) {
        window = null;
        catchUp = null;
        become(State.LIVE);
        onCaughtUp(story);
      } else if (window.isFull()) {
        return;
      } else if (maySendChunk()) {
        window.onSent(context.clock().nowMillis());
        sendChunk(story, catchUp);
      } else {
        retryLater();
        return;
      }
    }
  }

  private void retryLater() {
    if (!retrying) {
      retrying = true;
      context
          .clock()
          .schedule(
              RETRY_MILLIS,
              () -> {
                retrying = false;
                continueCatchUp();
              });
    }
  }
}
