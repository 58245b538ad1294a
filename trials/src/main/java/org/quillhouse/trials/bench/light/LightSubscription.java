package org.quillhouse.trials.bench.light;

import static org.quillhouse.sync.laptop.connection.NodeConnection.NEVER;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.laptop.connection.NodeConnection;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.Version;

/// The twin of the product's `Subscription` for a laptop that only ever offers keystrokes. It must
/// send what that one sends, and when. `LightLaptopsTest` compares the two.
final class LightSubscription implements NodeConnection.Stream {
  private static final int MAX_OFFERS = 2;
  private static final int MAX_REFUSALS = 10;
  private static final int NOTICEABLE_GAP_MILLIS = 500;
  private static final int REMINDER_MILLIS = 1_000;
  private static final long ELSEWHERE_MILLIS = 1_500;

  /// Standalone batches decode alike, whichever node sent them.
  private static final String STANDBYS = "";

  private record Offer(int endKey, int bytes, long sentAtMillis) {}

  private final Clock clock;
  private final RandomGenerator random;
  private final NodeConnection connection;
  private final LightLaptop.Use use;
  private final LightStory story;
  private final LatestBatches batches;
  private final int number;
  private final CoalescingTimer afterGap;
  private final CoalescingTimer reminder;
  private final ArrayDeque<Offer> inFlight = new ArrayDeque<>(MAX_OFFERS);

  /// The authors that the node's stream has numbered, once it is live.
  private @Nullable List<Author> streamAuthors;

  private final AuthorTable offerAuthors = new AuthorTable();
  private int offeredKeys;

  /// By this node. The standby may have acknowledged more.
  private int acknowledgedKeys;

  private int refusals;
  private long offerFromMillis;
  private long offeredAtMillis = Long.MIN_VALUE / 2;
  private long toldBusyAtMillis = Long.MIN_VALUE / 2;
  private long progressAtMillis;
  private long catchUpAtMillis;
  private long elsewhereUntilMillis;

  LightSubscription(
      Clock clock, RandomGenerator random, NodeConnection connection, LightLaptop.Use use) {
    this.clock = clock;
    this.random = random;
    this.connection = connection;
    this.use = use;
    story = use.story;
    acknowledgedKeys = story.savedKeys();
    story.forgetKeysBefore(acknowledgedKeys);
    batches = story.shared().batchesFrom(connection.node());
    number = connection.add(this);
    afterGap = new CoalescingTimer(clock, this::offer);
    reminder = new CoalescingTimer(clock, this::tellIfBusy);
    catchUpAtMillis = clock.nowMillis();
    Version has =
        story.savedVersion().within(Protocol.MAX_OPEN_VERSION_BYTES, story.author().user());
    connection.askToCatchUp(new Request.Open(number, story.id(), has));
    offer();
  }

  void offer() {
    connection.failover().onKeys();
    offeredKeys = Math.max(offeredKeys, acknowledgedKeys);
    tellIfBusy();
    if (offeredKeys == story.typedKeys()
        || offerFromMillis == NEVER
        || inFlight.size() == MAX_OFFERS) {
      return;
    }
    long now = clock.nowMillis();
    long waitMillis =
        Math.max(offerFromMillis, offeredAtMillis + connection.offerGapMillis()) - now;
    if (waitMillis > 0) {
      afterGap.runWithin(waitMillis);
      return;
    }
    int bytes =
        connection.send(
            new Request.Offer(
                number, false, Batch.encode(story.keysFrom(offeredKeys), offerAuthors)));
    offeredKeys = story.typedKeys();
    offeredAtMillis = now;
    inFlight.add(new Offer(offeredKeys, bytes, now));
    connection.failover().reviewAfterTimeout(now);
  }

  private void tellIfBusy() {
    int gapMillis = connection.offerGapMillis();
    if (offerFromMillis == NEVER || acknowledgedKeys == story.typedKeys()) {
      return;
    }
    reminder.runWithin(NOTICEABLE_GAP_MILLIS);
    if (gapMillis == 0) {
      return;
    }
    long now = clock.nowMillis();
    long lateMillis = inFlight.isEmpty() ? 0 : now - inFlight.getFirst().sentAtMillis();
    if (Math.max(gapMillis, lateMillis) >= NOTICEABLE_GAP_MILLIS
        && now - toldBusyAtMillis >= REMINDER_MILLIS) {
      toldBusyAtMillis = now;
      use.onDelayed();
    }
  }

  void announce(byte[] presenceBytes) {
    connection.send(new Request.Here(number, presenceBytes));
  }

  void end() {
    offerFromMillis = NEVER;
    connection.remove(number);
    connection.send(new Request.Close(number));
  }

  @Override
  public void onReply(Reply.OnSubscription reply) {
    switch (reply) {
      case Reply.Edits edits -> onEdits(edits.batch());
      case Reply.Saved saved -> onSaved(saved.acks());
      case Reply.Chunk chunk -> onChunk(chunk.batch());
      case Reply.Live live -> onLive(live.authors());
      case Reply.Homes homes -> connection.onHomes(homes.names());
      case Reply.Nearer nearer -> connection.onNearer(nearer.node());
      case Reply.Refused refused -> onRefused(refused.retryable(), refused.reason());
      case Reply.Reopen _ -> use.subscribe();
      case Reply.Elsewhere _ -> {
        elsewhereUntilMillis = clock.nowMillis() + ELSEWHERE_MILLIS;
        connection.failover().reviewNow();
      }
      case Reply.Presences presences -> story.onPresences(presences.presences());
      case Reply.SignedOff _ -> {}
      // Forks, restores and archivings are no part of any benchmark.
      default -> throw new IllegalStateException("a light laptop got " + reply);
    }
  }

  @Override
  public int number() {
    return number;
  }

  @Override
  public boolean isLive() {
    return streamAuthors != null;
  }

  @Override
  public boolean isCatchingUp() {
    return !isLive();
  }

  @Override
  public long waitingSinceMillis() {
    if (clock.nowMillis() < elsewhereUntilMillis || refusals >= MAX_REFUSALS) {
      return connection.welcomedAtMillis();
    }
    long since = isLive() ? NEVER : catchUpAtMillis;
    Offer oldest = inFlight.peek();
    return oldest == null
        ? since
        : Math.min(since, Math.max(oldest.sentAtMillis(), progressAtMillis));
  }

  @Override
  public int unacknowledgedBytes() {
    int bytes = 0;
    for (Offer offer : inFlight) {
      bytes += offer.bytes();
    }
    return bytes;
  }

  @Override
  public boolean isTurnedAway() {
    return refusals > 0 && clock.nowMillis() < elsewhereUntilMillis;
  }

  @Override
  public boolean awaitsLargeEdit() {
    return false;
  }

  @Override
  public String story() {
    return story.id();
  }

  @Override
  public boolean needsOwnNode() {
    return !isLive();
  }

  @Override
  public List<Edit> unacknowledgedKeys() {
    return isLive() && refusals == 0 && !inFlight.isEmpty()
        ? story.keysFrom(story.savedKeys())
        : List.of();
  }

  @Override
  public void onSavedByStandby(List<Reply.Ack> acks) {
    acks.forEach(ack -> story.onAcknowledged(ack.count()));
  }

  @Override
  public boolean applyFromStandby(byte[] batch, List<Long> tags) {
    var steps = story.shared().batchesFrom(STANDBYS).decode(batch, List.of()).steps();
    boolean isReady = isLive() && story.isReadyFor(steps);
    if (isReady) {
      story.apply(steps, use.isWatching());
    }
    return isReady;
  }

  private void onEdits(byte[] batch) {
    LatestBatches.Decoded decoded = batches.decode(batch, Objects.requireNonNull(streamAuthors));
    streamAuthors = decoded.after();
    story.apply(decoded.steps(), use.isWatching());
  }

  private void onChunk(byte[] batch) {
    connection.askToCatchUp(new Request.More(number));
    catchUpAtMillis = clock.nowMillis();
    story.apply(
        story.shared().stepsOf(Batch.decode(batch, Protocol.MAX_BATCH_WEIGHT)), use.isWatching());
  }

  private void onLive(List<Author> authors) {
    streamAuthors = authors;
    elsewhereUntilMillis = 0;
    connection.failover().reviewNow();
    use.onLive();
  }

  private void onSaved(List<Reply.Ack> acks) {
    for (Reply.Ack ack : acks) {
      if (ack.nonce() == story.author().nonce()) {
        acknowledgedKeys = Math.max(acknowledgedKeys, ack.count());
        story.onAcknowledged(ack.count());
        story.forgetKeysBefore(acknowledgedKeys);
      }
    }
    while (!inFlight.isEmpty() && inFlight.element().endKey() <= acknowledgedKeys) {
      progressAtMillis = clock.nowMillis();
      long tookMillis = progressAtMillis - inFlight.remove().sentAtMillis();
      if (isLive()) {
        connection.sample(tookMillis);
      }
      refusals = 0;
      elsewhereUntilMillis = 0;
    }
    offer();
    connection.failover().onProgress();
  }

  private void onRefused(boolean retryable, String reason) {
    if (clock.nowMillis() < offerFromMillis) {
      return;
    }
    inFlight.clear();
    offeredKeys = acknowledgedKeys;
    long mostMillis = Math.min(1_000, 25L << Math.min(++refusals, 6));
    offerFromMillis =
        retryable ? clock.nowMillis() + mostMillis - random.nextLong(mostMillis / 2) : NEVER;
    offer();
    use.onRefused(retryable, reason);
  }
}
