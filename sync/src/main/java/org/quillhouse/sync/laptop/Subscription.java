package org.quillhouse.sync.laptop;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.laptop.connection.NodeConnection;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.ReplicationReply;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.edit.Transactions;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// A laptop's subscription to one story on one connection. It catches the replica up, applies the
/// saved edits that the node streams, and offers the laptop's own (R8). It records what has been
/// offered to this node, and what it has answered.
///
/// Offers are cut from the replica's history when the window has room, so nothing queues here, and
/// all of this may be thrown away with the connection.
///
/// An offer costs the cluster about the same whether it holds one key or ten. So small offers are
/// held back, as by Nagle's algorithm in TCP, while two are unacknowledged or a busy node has asked
/// for a gap. The keys that are typed meanwhile merge into the next.
final class Subscription implements NodeConnection.Stream {

  /// A node repeats Elsewhere each second while it cannot reach a quorum.
  private static final long ELSEWHERE_MILLIS = 1_500;

  /// After this many refusals in a row, about five seconds' worth, another node gets a try.
  private static final int MAX_REFUSALS = 10;

  /// From this weight an offer is worth compressing, and says nothing about the round trip.
  static final int BULK_WEIGHT = 512;

  /// After a refusal the window has room for one large offer, and grows by what is answered, as in
  /// TCP's slow start. Refused offers count against the user's rate, and whole windows of them
  /// would use it up.
  private static final int REFUSED_WINDOW_WEIGHT = Protocol.OFFER_WEIGHT + BULK_WEIGHT;

  private static final int MAX_TABLE_AUTHORS = 1024;
  private static final int RETURN_CHECK_MILLIS = 20;

  /// With one, a key would wait whenever the key before it is unsaved, which a p99 would show.
  private static final int MAX_SMALL_OFFERS = 2;

  /// Keys that a busy node keeps waiting for less than this are not worth reporting.
  private static final int NOTICEABLE_GAP_MILLIS = 500;

  /// Keys that a busy node keeps waiting are reported this often.
  private static final int REMINDER_MILLIS = 1_000;

  private static final String BUSY = "the desk is busy";
  private static final String COPY_DIFFERS =
      "the desk was restored, and now has other edits in place of some in this copy";

  /// @param dueAtMillis when it has surely arrived, behind all that went up before it
  /// @param isPart whether it ends inside a transaction, and so is answered by Uploaded
  /// @param stalledMillis the [StallMeter]'s reading when it was sent
  private record Offer(
      Version ends,
      int weight,
      int bytes,
      long sentAtMillis,
      long dueAtMillis,
      boolean isPart,
      long stalledMillis) {}

  private final LaptopContext context;
  private final Clock clock;
  private final NodeConnection connection;
  private final LocalStory localStory;

  private final int number;
  private final Download download;
  private final LostEdits lostEdits;
  private final CoalescingTimer afterGap;
  private final Runnable onUploadTurn;
  private final StallMeter stalls;
  private final AuthorTable offerTable = new AuthorTable();
  private final ArrayDeque<Offer> inFlight = new ArrayDeque<>();

  // These four maps are only ever looked up or sorted, so their order does not matter.
  /// How far the user's authors were believed to be saved at opening.
  private final Map<Author, Integer> believedSaved = new HashMap<>();

  /// How far this node has acknowledged them as saved.
  private final Map<Author, Integer> acknowledged = new HashMap<>();

  /// The authors that this subscription sends, and how many steps of each it has sent.
  private final Map<Author, Integer> offered = new HashMap<>();

  /// Where each author's latest transaction of several edits ends.
  private final Map<Author, Integer> transactionEnds = new HashMap<>();

  /// The first part of a transaction, while its answer is awaited. The node may have much more.
  private @Nullable Offer opening;

  private @Nullable AuthorTable editsTable;
  private Reply.@Nullable Archived archived;
  private List<Id> firstLacked = List.of();
  private @Nullable String permanentRefusal;

  /// Why the node has denied the story, if it has.
  private @Nullable String denial;

  /// The reason of a retryable refusal. A denial that follows one is only for now (R21).
  private @Nullable String waitsBecause;

  private int windowWeight = Protocol.WINDOW_WEIGHT;
  private int inFlightWeight;
  private int inFlightBytes;
  private long progressAtMillis;
  private long catchUpAtMillis;
  private long elsewhereUntilMillis = Long.MIN_VALUE;
  private long offeredAtMillis = Long.MIN_VALUE / 2;
  private long toldBusyAtMillis = Long.MIN_VALUE / 2;
  private int refusals;
  private long savedByStandbyAtMillis = Long.MIN_VALUE;
  private boolean caughtUp;
  private boolean refused;
  private boolean offerScheduled;
  private boolean ended;

  Subscription(LaptopContext context, NodeConnection connection, LocalStory localStory) {
    this.context = context;
    this.connection = connection;
    this.localStory = localStory;
    clock = context.clock();

    number = connection.add(this);
    download = new Download(context, connection, number, localStory);
    lostEdits = new LostEdits(context.settings().user(), this::history, number, connection::send);
    afterGap = new CoalescingTimer(clock, this::offer);
    onUploadTurn = afterGap::runSoon;
    stalls = new StallMeter(clock, this::remindIfBusy);
    progressAtMillis = clock.nowMillis();
    catchUpAtMillis = progressAtMillis;
    history()
        .authorsOf(context.settings().user())
        .forEach(a -> believedSaved.put(a, history().count(a)));
    offered.putAll(localStory.stored().unsavedEdits().firstUnacknowledged());
    believedSaved.putAll(offered);
    // A download that broke off inside a transaction goes on from there.
    var has =
        new HashMap<>(history().version().union(localStory.stored().assembler().reach()).counts());
    // The cluster may have other content for what it has not acknowledged, and then must say so.
    has.putAll(offered);
    Version told =
        Version.of(has)
            .within(Protocol.MAX_OPEN_VERSION_BYTES, context.settings().user(), Names.ACCESS_USER);
    connection.askToCatchUp(new Request.Open(number, localStory.story(), told));
    offer();
  }

  @Override
  public int number() {
    return number;
  }

  LostEdits lostEdits() {
    return lostEdits;
  }

  NodeConnection connection() {
    return connection;
  }

  @Override
  public boolean isLive() {
    return caughtUp && whyClosed() == null;
  }

  @Override
  public boolean isCatchingUp() {
    return !caughtUp && whyClosed() == null;
  }

  /// Why the node will send nothing of this story, or null if it will.
  @Nullable String whyClosed() {
    if (denial != null) {
      return denial;
    }
    return archived == null || archived.readable() ? null : describe(archived);
  }

  /// Whether the story is denied only until an admin confirms its list.
  boolean awaitsAdmin() {
    return denial != null && waitsBecause != null;
  }

  /// Why the node has refused edits for good, until they are offered again.
  @Nullable String permanentRefusal() {
    return permanentRefusal;
  }

  @Override
  public int unacknowledgedBytes() {
    return inFlightBytes;
  }

  @Override
  public boolean isTurnedAway() {
    return refusals > 0 && clock.nowMillis() < elsewhereUntilMillis;
  }

  @Override
  public boolean awaitsLargeEdit() {
    return isLive()
        && inFlightWeight >= BULK_WEIGHT
        && transactionEnds.entrySet().stream()
            .anyMatch(end -> end.getValue() > acknowledged(end.getKey()));
  }

  @Override
  public long waitingSinceMillis() {
    if (whyClosed() != null) {
      return NodeConnection.NEVER;
    }
    if (clock.nowMillis() < elsewhereUntilMillis || refusals >= MAX_REFUSALS) {
      return connection.welcomedAtMillis();
    }
    long since = editsTable != null ? NodeConnection.NEVER : catchUpAtMillis;
    return inFlight.isEmpty()
        ? since
        : Math.min(since, Math.max(inFlight.getFirst().dueAtMillis(), progressAtMillis));
  }

  @Override
  public String story() {
    return localStory.story();
  }

  @Override
  public boolean needsOwnNode() {
    return !isOrdinary() || isUploading();
  }

  @Override
  public List<Edit> unacknowledgedKeys() {
    boolean isTurnedDown = refusals > 0 && !isStoodIn();
    return inFlight.isEmpty() || needsOwnNode() || isTurnedDown
        ? List.of()
        : oldestUnacknowledged();
  }

  /// Whether the standby has lately saved keys.
  private boolean isStoodIn() {
    return savedByStandbyAtMillis >= clock.nowMillis() - Protocol.STAND_IN_MILLIS;
  }

  /// Whether more than keys awaits an acknowledgement. Keys that a late node has let pile up are
  /// still keys, if the standby has saved most of them.
  private boolean isUploading() {
    return inFlightWeight >= BULK_WEIGHT
        && (!isStoodIn() || EditLists.weight(unacknowledgedUpTo(2 * BULK_WEIGHT)) >= BULK_WEIGHT);
  }

  /// The offers stay in flight, since this subscription's own node still owes its answer.
  @Override
  public void onSavedByStandby(List<Reply.Ack> acks) {
    savedByStandbyAtMillis = clock.nowMillis();
    for (Reply.Ack ack : acks) {
      var author = new Author(context.settings().user(), ack.nonce());
      localStory.stored().unsavedEdits().onAcknowledged(author, ack.count());
    }
    localStory.settle();
  }

  @Override
  public boolean applyFromStandby(byte[] batch, List<Long> tags) {
    return isOrdinary() && localStory.applyIfReady(batch, tags);
  }

  /// Whether it is live, and no restore has set this copy apart from the cluster's.
  private boolean isOrdinary() {
    return localStory.isLive() && !localStory.isReturning() && firstLacked.isEmpty();
  }

  void end(boolean tellNode) {
    ended = true;
    download.abandon();
    connection.uploadTurns().leave(onUploadTurn);
    connection.remove(number);
    if (tellNode) {
      connection.send(new Request.Close(number));
    }
  }

  void announce(byte[] presenceBytes) {
    connection.send(new Request.Here(number, presenceBytes));
  }

  /// Offers `author`'s new steps, together with any more that are made in this turn.
  void offerSoon(Author author, int from) {
    offered.putIfAbsent(author, from);
    if (!offerScheduled) {
      offerScheduled = true;
      clock.schedule(0, this::offer);
    }
  }

  /// Starts again from what the node has acknowledged.
  void offerAgain() {
    refused = denial != null;
    permanentRefusal = denial;
    forgetOffers();
    offered.replaceAll((author, _) ->
        Math.max(acknowledged(author), isLive() ? 0 : believedSaved.getOrDefault(author, 0)));
    offer();
  }

  void offer() {
    offerScheduled = false;
    connection.failover().onKeys();
    offerWhatFits();
    if (!refused && (transactionEnds.isEmpty() || !isInsideTransaction())) {
      connection.uploadTurns().giveBack(onUploadTurn);
    }
  }

  private void offerWhatFits() {
    if (archived != null) {
      refuseUnsaved(archived);
      return;
    }
    if (lostEdits.differs()) {
      onRefused(false, COPY_DIFFERS);
    }
    while (!ended
        && !refused
        && opening == null
        && inFlightWeight <= windowWeight - Protocol.OFFER_WEIGHT) {
      if (connection.failover().isReturningToParts() && isInsideTransaction()) {
        // These parts would be sent for nothing, and would slow that dial.
        afterGap.runWithin(RETURN_CHECK_MILLIS);
        return;
      }
      var ready = new HashMap<>(offered);
      ready
          .entrySet()
          .removeIf(it ->
              it.getValue() >= history().count(it.getKey())
                  || !localStory.stored().mayOffer(it.getKey()));
      if (ready.isEmpty()) {
        return;
      }
      int weight = context.settings().offerWeight();
      List<Edit> edits = history().lackingOf(ready, weight);
      if (lostEdits.areLacked()) {
        edits = edits.stream().takeWhile(edit -> !lostEdits.holdsUp(edit)).toList();
      }
      if (edits.isEmpty() || (isSmall(edits) && mustHoldSmallOffer())) {
        return;
      }
      boolean opens =
          edits.getFirst().needsSequel()
              && !Transactions.isWhole(edits.subList(0, Transactions.endIndex(edits, 0)));
      if (opens && !connection.uploadTurns().tryTake(onUploadTurn)) {
        return;
      }
      send(edits);
    }
  }

  @Override
  public void onReply(Reply.OnSubscription reply) {
    switch (reply) {
      case Reply.Edits(_, byte[] batch, var tags) -> {
        if (editsTable == null) {
          throw new MalformedException("edits came before the catch-up ended");
        }
        download.onEdits(batch, tags, editsTable);
      }
      case Reply.Saved(_, var acks) -> onSaved(acks);
      case Reply.Uploaded uploaded -> onUploaded(uploaded);
      case Reply.Chunk chunk -> {
        download.onChunk(chunk);
        catchUpAtMillis = clock.nowMillis();
      }
      case Reply.Lacks lacks -> firstLacked = lacks.firstLacked();
      case Reply.Fetch(_, var records) when editsTable == null && !lostEdits.hasShownRecords() ->
          lostEdits.showReceiptsOf(records, localStory.stored().receipts());
      case Reply.Fetch(_, var from) -> lostEdits.onFetch(from);
      case Reply.Returned returned -> onReturned(returned);
      case Reply.Live(_, var authors) -> onLive(authors);
      case Reply.Homes(_, var names) -> connection.onHomes(names);
      case Reply.Suspected _ -> throw new MalformedException("a reply that is meant for a watch");
      case Reply.Refused(_, boolean retryable, String reason) -> {
        if (reason.equals(Protocol.AWAITS_TURN)) {
          catchUpAtMillis = clock.nowMillis();
          refusals = 0;
        } else {
          waitsBecause = retryable ? reason : null;
        }
        onRefused(retryable, reason);
      }
      case Reply.Forked(_, long nonce, int step) ->
          localStory.rebase(new Id(new Author(context.settings().user(), nonce), step));
      case Reply.Reopen _ -> {
        localStory.unsubscribe(false);
        localStory.subscribe(connection);
      }
      case Reply.Elsewhere _ -> {
        elsewhereUntilMillis = clock.nowMillis() + ELSEWHERE_MILLIS;
        connection.failover().reviewNow();
      }
      case Reply.SignedOff _ -> {}
      case Reply.Archived archived -> onArchived(archived);
      case Reply.Denied(_, boolean erase) -> {
        // A wait never erases, so any earlier refusal was about something else.
        waitsBecause = erase ? null : waitsBecause;
        denial = Objects.requireNonNullElse(waitsBecause, LocalStory.DENIED);
        refused = true;
        permanentRefusal = denial;
        forgetOffers();
        if (waitsBecause == null) {
          localStory.onDenied(erase);
        } else {
          localStory.settle();
        }
      }
      case Reply.Nearer(_, String node) -> {
        if (!connection.onNearer(node) && !caughtUp) {
          // The node may be waiting for this laptop to leave.
          connection.send(new Request.More(number));
        }
      }
      case Reply.Presences(_, var presences) -> localStory.onPresences(presences);
      case ReplicationReply.Report _,
          ReplicationReply.Votes _,
          ReplicationReply.Flush _,
          ReplicationReply.Stale _,
          ReplicationReply.Dated _,
          ReplicationReply.SavedPage _,
          ReplicationReply.AccessRecords _,
          ReplicationReply.Differs _,
          ReplicationReply.Quarantined _,
          ReplicationReply.OverLimit _ ->
          throw new MalformedException("a reply that is meant for nodes");
    }
  }

  /// The oldest edits that neither node has acknowledged.
  private List<Edit> unacknowledgedUpTo(int weight) {
    var from = localStory.stored().unsavedEdits().firstUnacknowledged();
    from.keySet().removeIf(author -> !localStory.stored().mayOffer(author));
    return history().lackingOf(from, weight);
  }

  /// Whole transactions, and no more than one offer.
  private List<Edit> oldestUnacknowledged() {
    List<Edit> edits = unacknowledgedUpTo(BULK_WEIGHT);
    int end = 0;
    while (end < edits.size()
        && Transactions.isWhole(edits.subList(end, Transactions.endIndex(edits, end)))) {
      end = Transactions.endIndex(edits, end);
    }
    return edits.subList(0, end);
  }

  private boolean isInsideTransaction() {
    return transactionEnds.entrySet().stream()
        .anyMatch(end -> end.getValue() > offered.getOrDefault(end.getKey(), 0));
  }

  /// Whether more keys could still join these edits, at no cost to the node.
  private boolean isSmall(List<Edit> edits) {
    return EditLists.weight(edits) < Math.min(BULK_WEIGHT, context.settings().offerWeight() / 2);
  }

  /// If so, an acknowledgement or a timer will call [#offer] again.
  private boolean mustHoldSmallOffer() {
    // Even if the node is not busy, since it may say so only after this key has gone.
    stalls.start();
    long waitMillis = offeredAtMillis + connection.offerGapMillis() - clock.nowMillis();
    if (waitMillis > 0) {
      afterGap.runWithin(waitMillis);
      tellIfBusy();
      return true;
    }
    return inFlight.stream().filter(offer -> offer.weight() < BULK_WEIGHT).count()
        >= MAX_SMALL_OFFERS;
  }

  /// Says whether keys are still waiting.
  private boolean remindIfBusy() {
    boolean isWaiting = !ended && !refused && localStory.hasEditsToSend();
    if (isWaiting && connection.offerGapMillis() > 0) {
      tellIfBusy();
    }
    return isWaiting;
  }

  /// How long the node has kept the oldest offer waiting, apart from this laptop's own stalls.
  private long lateMillis() {
    Offer oldest = inFlight.peekFirst();
    return oldest == null
        ? 0
        : clock.nowMillis()
            - oldest.dueAtMillis()
            - (stalls.stalledMillis() - oldest.stalledMillis());
  }

  private void tellIfBusy() {
    if (Math.max(connection.offerGapMillis(), lateMillis()) >= NOTICEABLE_GAP_MILLIS
        && clock.nowMillis() - toldBusyAtMillis >= REMINDER_MILLIS) {
      toldBusyAtMillis = clock.nowMillis();
      context.listener().onDelayed(localStory.story(), BUSY);
    }
  }

  private void send(List<Edit> edits) {
    int weight = 0;
    for (Edit edit : edits) {
      weight += edit.weight();
      offered.put(edit.author(), edit.end());
      if (edit.needsSequel()) {
        transactionEnds.put(edit.author(), edit.number() + edit.transactionSteps());
      }
    }
    Edit first = edits.getFirst();
    Edit last = edits.getLast();
    boolean isPart = last.end() < transactionEnds.getOrDefault(last.author(), 0);
    boolean standalone = !isSmall(edits) || offerTable.size() >= MAX_TABLE_AUTHORS;
    byte[] batch;
    if (standalone) {
      batch = isPart || isSmall(edits) ? Batch.pack(edits) : Batch.seal(edits);
    } else {
      batch = Batch.encode(edits, offerTable);
    }
    boolean opens = isPart && first.needsSequel();
    if (opens) {
      connection.send(new Request.Upload(number, fingerprintOfTransaction(first)));
    }
    int bytes = connection.send(new Request.Offer(number, standalone, batch));
    inFlightWeight += weight;
    inFlightBytes += bytes;
    long now = clock.nowMillis();
    long dueAtMillis = now + connection.uploadMillis();
    offeredAtMillis = now;
    inFlight.add(
        new Offer(
            Version.EMPTY.with(edits),
            weight,
            bytes,
            now,
            dueAtMillis,
            isPart,
            stalls.stalledMillis()));
    if (opens) {
      opening = inFlight.getLast();
    }
    connection.failover().reviewAfterTimeout(dueAtMillis);
  }

  private long fingerprintOfTransaction(Edit first) {
    int end = first.number() + first.transactionSteps();
    return history().editsOf(first.author(), first.number(), end).stream()
        .mapToLong(new Checksum(0)::of)
        .sum();
  }

  private void onSaved(List<Reply.Ack> acks) {
    long now = clock.nowMillis();
    for (Reply.Ack ack : acks) {
      var author = new Author(context.settings().user(), ack.nonce());
      if (isPageOfBacklog(author, ack.count())) {
        progressAtMillis = now + Protocol.SLICE_MILLIS;
      }
      acknowledged.merge(author, ack.count(), Math::max);
      // The node may have got these from an earlier connection.
      offered.computeIfPresent(author, (_, sent) -> Math.max(sent, ack.count()));
      localStory.stored().unsavedEdits().onAcknowledged(author, ack.count());
    }
    while (!inFlight.isEmpty() && isAcknowledged(inFlight.getFirst())) {
      Offer offer = inFlight.removeFirst();
      if (isLive() && inFlightWeight < BULK_WEIGHT) {
        connection.sample(now - offer.sentAtMillis());
      }
      onAnswered(offer);
      progressAtMillis = inFlight.isEmpty() ? now : Math.max(progressAtMillis, now);
      refusals = 0;
      elsewhereUntilMillis = Long.MIN_VALUE;
    }
    offerOrReturnAgain();
    connection.failover().onProgress();
    localStory.settle();
  }

  private void offerOrReturnAgain() {
    if (lostEdits.mustBeginAgain(this::acknowledged)) {
      localStory.unsubscribe(true);
      localStory.subscribe(connection);
    } else {
      offer();
    }
  }

  /// This opens the window as an acknowledgement does, but saves nothing.
  private void onUploaded(Reply.Uploaded uploaded) {
    var author = new Author(context.settings().user(), uploaded.nonce());
    int count = uploaded.count();
    int end = transactionEnds.getOrDefault(author, 0);
    if (count > end || count <= acknowledged(author)) {
      return;
    }
    long now = clock.nowMillis();
    Version received = Version.of(Map.of(author, count));
    for (Iterator<Offer> each = inFlight.iterator(); each.hasNext(); ) {
      Offer offer = each.next();
      if (offer.isPart() && received.covers(offer.ends())) {
        each.remove();
        onAnswered(offer);
      }
    }
    if (count > offered.getOrDefault(author, count)) {
      offered.put(author, count);
      if (count == end) {
        // The node had all the rest, and now owes an acknowledgement.
        inFlight.add(new Offer(received, 0, 0, now, now, false, stalls.stalledMillis()));
      }
    }
    progressAtMillis = Math.max(progressAtMillis, now + uploaded.graceMillis());
    refusals = count < end ? 0 : refusals;
    connection.onUploaded(count < end);
    offer();
    connection.failover().onProgress();
  }

  private void onAnswered(Offer offer) {
    windowWeight = Math.min(windowWeight + offer.weight(), Protocol.WINDOW_WEIGHT);
    inFlightWeight -= offer.weight();
    inFlightBytes -= offer.bytes();
    connection.onOfferAnswered(offer.bytes(), offer.sentAtMillis());
    if (offer.equals(opening)) {
      opening = null;
    }
  }

  private void onLive(List<Author> authors) {
    try {
      editsTable = new AuthorTable(authors);
    } catch (IllegalArgumentException e) {
      throw new MalformedException("a bad table of authors", e);
    }
    elsewhereUntilMillis = Long.MIN_VALUE;
    if (!firstLacked.isEmpty()) {
      // What the node lacks is true only now.
      download.finish();
    }
    if (!ended) {
      download.onLive(this::onCaughtUp);
    }
  }

  private void onCaughtUp() {
    // An archived story takes no edits, so what its laptops have is left as it is.
    if (!ended && archived == null) {
      returnLostEdits();
    }
    if (ended) {
      return;
    }
    caughtUp = true;
    // R8: whatever of this user's the cluster lacks is sent, even if it was once acknowledged.
    believedSaved.entrySet().removeIf(entry -> entry.getValue() <= acknowledged(entry.getKey()));
    if (!believedSaved.isEmpty() || lostEdits.areLacked()) {
      offered.putAll(believedSaved);
      offerAgain();
    } else {
      offer();
    }
    connection.failover().reviewNow();
    localStory.onLive(download.bytes());
    tellWhoIsAwaited();
  }

  private void returnLostEdits() {
    localStory.onLacked(firstLacked);
    ClusterIdentity cluster = connection.cluster();
    if (!firstLacked.isEmpty() || !context.folderIndex().isSavedAt(localStory.copy(), cluster)) {
      lostEdits.begin(
          firstLacked,
          localStory.stored().unsavedEdits().firstUnacknowledged(),
          localStory.stored().receipts(),
          cluster.issuer());
    }
  }

  /// These have been saved, and may be what the user's own edits were waiting for.
  void onStreamed(List<Edit> edits) {
    if (lostEdits.areLacked()) {
      edits.forEach(edit -> lostEdits.onSaved(edit.author(), edit.end()));
      offer();
      localStory.settle();
    }
  }

  private void onReturned(Reply.Returned returned) {
    lostEdits.onReturned(returned.firstUnsaved(), returned.differing());
    tellWhoIsAwaited();
    offerOrReturnAgain();
    localStory.settle();
  }

  private void tellWhoIsAwaited() {
    List<String> users = lostEdits.awaitedUsers();
    if (!users.isEmpty() && !lostEdits.differs()) {
      List<String> writers = users.stream().filter(it -> !it.equals(Names.ACCESS_USER)).toList();
      String awaited =
          writers.isEmpty()
              ? "a lost change to this story’s list"
              : "edits by " + String.join(", ", writers);
      String reason = "the desk was restored, and awaits " + awaited;
      context.listener().onRefused(localStory.story(), true, reason);
    }
  }

  private void onArchived(Reply.Archived notice) {
    archived = notice;
    forgetOffers();
    refuseUnsaved(notice);
    localStory.settle();
  }

  /// The node is not asked, since it may have ended the subscription.
  private void refuseUnsaved(Reply.Archived notice) {
    if (localStory.hasEditsToSend()) {
      onRefused(false, describe(notice));
    }
  }

  private static String describe(Reply.Archived notice) {
    return "the story is archived, and carries on as " + notice.successor();
  }

  private void onRefused(boolean retryable, String reason) {
    if (refused) {
      return;
    }
    refused = true;
    permanentRefusal = retryable ? null : reason;
    int retryBytes = inFlight.stream().mapToInt(Offer::bytes).max().orElse(0);
    forgetOffers();
    if (retryable) {
      windowWeight = REFUSED_WINDOW_WEIGHT;
      long mostMillis = Math.min(1_000, 25L << Math.min(++refusals, 6));
      long backOffMillis = mostMillis - context.random().nextLong(mostMillis / 2);
      clock.schedule(Math.max(backOffMillis, connection.bookRetry(retryBytes)), this::offerAgain);
    }
    if (!retryable || refusals >= MAX_REFUSALS) {
      connection.uploadTurns().leave(onUploadTurn);
    }
    context.listener().onRefused(localStory.story(), retryable, reason);
  }

  private void forgetOffers() {
    inFlight.clear();
    transactionEnds.clear();
    opening = null;
    inFlightWeight = 0;
    inFlightBytes = 0;
  }

  /// A node takes pages from each user in turn, so the next may be a while.
  private boolean isPageOfBacklog(Author author, int count) {
    return isUploading() && offered.containsKey(author) && count > acknowledged(author);
  }

  private boolean isAcknowledged(Offer offer) {
    return offer.ends().stream().allMatch(end -> acknowledged(end.getKey()) >= end.getValue());
  }

  /// A bulk merge replaces it.
  private History history() {
    return localStory.stored().replica().history();
  }

  private int acknowledged(Author author) {
    return acknowledged.getOrDefault(author, 0);
  }
}
