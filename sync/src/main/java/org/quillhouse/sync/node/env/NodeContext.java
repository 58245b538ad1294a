package org.quillhouse.sync.node.env;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Edit;

/// What every part of a node shares: its identity, clock, randomness, meters and disk.
///
/// It also holds the node's life cycle, STARTING to READY and from either to FAILED. Once the node
/// has failed, no timer set on [#clock] and no callback from the disk runs, so no other class has
/// to check for that. For the node's thread.
public final class NodeContext {
  /// The period of the node's one repeating timer.
  public static final int TICK_MILLIS = 100;

  private enum State {
    STARTING,
    READY,
    FAILED
  }

  private OpenRecorder openRecorder = OpenRecorder.NONE;
  private static final int SHORT_OF_TIME_MILLIS = 6;

  private final Member self;
  private final ClusterIdentity identity;
  private final Shards shards;
  private final boolean hasAccessLease;
  private final ReceiptSigner signer;
  private final Map<Long, ReceiptSigner> signersByIssuer = new HashMap<>();
  private final Clock realClock;
  private long ordersToldMillis = Long.MIN_VALUE;
  private boolean wasRebuilt;
  private Predicate<String> archivedStories = _ -> false;
  private Function<String, Optional<String>> predecessors = _ -> Optional.empty();
  private volatile Map<Integer, Long> lastRebuilds = Map.of();
  private final Clock clock = new StoppingClock();
  private final Freshness freshness;
  private final JointStart jointStart;
  private final RandomGenerator random;
  private final Disk disk;
  private final ByteWriter encoding = new ByteWriter();
  private final SharedReplies sharedReplies = new SharedReplies(this::encode);
  private final Meters meters = new Meters();
  private final PendingReads pendingReads = new PendingReads();
  private State state = State.STARTING;
  private volatile Consumer<String> storyStateListener = _ -> {};
  private volatile Consumer<String> storyCopyListener = _ -> {};
  private volatile BiConsumer<String, ChangeTime> storyChangeListener = (_, _) -> {};
  private volatile BiConsumer<String, List<Edit>> savedListener = (_, _) -> {};

  public NodeContext(
      Member self,
      ClusterIdentity identity,
      Shards shards,
      boolean hasAccessLease,
      List<ReceiptKey> receiptKeys,
      Clock realClock,
      RandomGenerator random,
      Disk disk) {
    this.self = self;
    this.identity = identity;
    this.shards = shards;
    this.hasAccessLease = hasAccessLease;
    this.signer = new ReceiptSigner(receiptKeys.getFirst());
    setReceiptKeys(receiptKeys);
    this.realClock = realClock;
    this.freshness = new Freshness(realClock);
    this.jointStart = new JointStart(realClock);
    this.random = random;
    this.disk = disk;
  }

  public OpenRecorder openRecorder() {
    return openRecorder;
  }

  public void recordOpensWith(OpenRecorder recorder) {
    openRecorder = recorder;
  }

  public Member self() {
    return self;
  }

  public String name() {
    return self.name();
  }

  public ClusterIdentity identity() {
    return identity;
  }

  public Shards shards() {
    return shards;
  }

  public void onRebuild() {
    wasRebuilt = true;
  }

  /// Says whether that changes anything.
  ///
  /// @param byShard the number of the last rebuild of each shard that has had one
  public boolean setLastRebuilds(Map<Integer, Long> byShard) {
    boolean isNews = !byShard.equals(lastRebuilds);
    lastRebuilds = Map.copyOf(byShard);
    return isNews;
  }

  /// Any thread may call this.
  public LossStamp lastLossOf(String story) {
    return new LossStamp(
        identity.isRestored() ? identity.issuer() : 0,
        lastRebuilds.getOrDefault(shards.of(story), 0L));
  }

  /// The stories that this node knows to be archived. It is a new object after each change, and any
  /// thread may use it.
  public Predicate<String> archivedStories() {
    return archivedStories;
  }

  /// The story whose text `archive` is carrying on into this one just now.
  public Optional<String> predecessorOfUnfinished(String story) {
    return predecessors.apply(story);
  }

  public void setArchivedStories(
      Predicate<String> isArchived, Function<String, Optional<String>> predecessorOfUnfinished) {
    archivedStories = isArchived;
    predecessors = predecessorOfUnfinished;
  }

  /// Whether a restore or `cluster recover` may have lost edits that laptops still have.
  public boolean mayHaveLostEdits() {
    return wasRebuilt || !lastRebuilds.isEmpty() || identity.isRestored();
  }

  /// See [NodeSettings#hasAccessLease].
  public boolean hasAccessLease() {
    return hasAccessLease;
  }

  public Checksum checksum() {
    return signer.checksum();
  }

  /// Signs this cluster's receipts.
  public ReceiptSigner signer() {
    return signer;
  }

  /// Null unless `issuer` is this cluster, or one whose key it was restored with.
  public @Nullable ReceiptSigner signerOf(long issuer) {
    return signersByIssuer.get(issuer);
  }

  /// Drops its tasks once the node has failed.
  public Clock clock() {
    return clock;
  }

  /// Goes on after a failure, for deadlines by which a caller must get an answer.
  public Clock realClock() {
    return realClock;
  }

  public Freshness freshness() {
    return freshness;
  }

  /// This node has just learned of some order, such as a revocation, or has told all others of it.
  public void onOrdersTold() {
    ordersToldMillis = realClock.machineMillis();
  }

  /// Whether a node lacks no order and has missed no time, if it has heard this node's machine
  /// clock at `heardMillis`, and believes that to be at most `withinMillis` ago (R9).
  public boolean hasNoNewsSince(long heardMillis, int withinMillis) {
    long sinceMillis = realClock.machineMillis() - heardMillis;
    return ordersToldMillis < heardMillis && 0 <= sinceMillis && sinceMillis <= withinMillis;
  }

  public JointStart jointStart() {
    return jointStart;
  }

  public RandomGenerator random() {
    return random;
  }

  public Meters meters() {
    return meters;
  }

  public PendingReads pendingReads() {
    return pendingReads;
  }

  /// How much later than usual a peer's answer may be, because this node is overloaded. Asking
  /// again for what is only queued would add to the load.
  public long slackMillis() {
    return Math.max(meters.get(Meter.OFFER_GAP_MILLIS), meters.get(Meter.BATCH_DELAY_MILLIS));
  }

  /// Whether the node is near its limit, and should do no work that is only a precaution.
  public boolean isShortOfTime() {
    return slackMillis() >= SHORT_OF_TIME_MILLIS;
  }

  /// Whether the node is telling its laptops to be patient.
  public boolean isBusy() {
    return meters.get(Meter.OFFER_GAP_MILLIS) > 0;
  }

  /// Whether the node has lately had more work than it could do.
  public boolean isOverloaded() {
    return meters.get(Meter.OFFER_GAP_MILLIS) > Protocol.LEAST_GAP_MILLIS;
  }

  /// Encodes with the node's one buffer, so that a message costs one array.
  public byte[] encode(Request request) {
    return RequestCodec.write(encoding, request).take();
  }

  public byte[] encode(Reply reply) {
    return ReplyCodec.write(encoding, reply).take();
  }

  public SharedReplies sharedReplies() {
    return sharedReplies;
  }

  public boolean isReady() {
    return state == State.READY;
  }

  public boolean hasFailed() {
    return state == State.FAILED;
  }

  public void markReady() {
    state = State.READY;
  }

  public void markFailed() {
    state = State.FAILED;
  }

  /// Any thread may call this.
  public synchronized void listenToStoryStates(Consumer<String> listener) {
    storyStateListener = storyStateListener.andThen(listener);
  }

  public void onStoryStateWritten(String story) {
    storyStateListener.accept(story);
  }

  /// Any thread may call this.
  public synchronized void listenToStoryCopies(Consumer<String> listener) {
    storyCopyListener = storyCopyListener.andThen(listener);
  }

  public void onStoryCopied(String story) {
    storyCopyListener.accept(story);
  }

  /// Any thread may call this.
  public synchronized void listenToStoryChanges(BiConsumer<String, ChangeTime> listener) {
    storyChangeListener = storyChangeListener.andThen(listener);
  }

  public void onStoryChanged(String story, ChangeTime time) {
    storyChangeListener.accept(story, time);
  }

  /// Any thread may call this.
  public synchronized void listenToSaves(BiConsumer<String, List<Edit>> listener) {
    savedListener = savedListener.andThen(listener);
  }

  public void onSaved(String story, List<Edit> edits) {
    savedListener.accept(story, edits);
  }

  /// See [Disk#read].
  public <T> void read(byte[] prefix, Function<Iterator<Disk.Entry>, T> decode, Consumer<T> then) {
    disk.read(prefix, decode, pending(then));
  }

  public <T> void read(Function<Disk.View, T> work, Consumer<T> then) {
    disk.read(work, pending(then));
  }

  /// See [Disk#readInBulk].
  public <T> void readInBulk(Function<Disk.View, T> work, Consumer<T> then) {
    disk.readInBulk(work, pending(then));
  }

  /// See [Disk#write]. Only the group commit calls it.
  public void write(List<Disk.Change> changes, Runnable whenDurable) {
    disk.write(changes, unlessFailed(whenDurable));
  }

  /// @param keys as in [NodeSettings#receiptKeys]
  public void setReceiptKeys(List<ReceiptKey> keys) {
    signersByIssuer.clear();
    signersByIssuer.put(keys.getFirst().issuer(), signer);
    keys.stream()
        .collect(Collectors.groupingBy(ReceiptKey::issuer))
        .forEach((issuer, own) ->
            signersByIssuer
                .computeIfAbsent(issuer, _ -> new ReceiptSigner(own.getFirst()))
                .setKeys(own));
  }

  private <T> Consumer<T> pending(Consumer<T> then) {
    long ticket = pendingReads.begin();
    return result -> {
      pendingReads.end(ticket);
      unlessFailed(() -> then.accept(result)).run();
    };
  }

  private Runnable unlessFailed(Runnable task) {
    return () -> {
      if (state != State.FAILED) {
        task.run();
      }
    };
  }

  private final class StoppingClock implements Clock {
    @Override
    public long nowMillis() {
      return realClock.nowMillis();
    }

    @Override
    public long machineMillis() {
      return realClock.machineMillis();
    }

    @Override
    public long boot() {
      return realClock.boot();
    }

    @Override
    public long epochMillis() {
      return realClock.epochMillis();
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
      realClock.schedule(delayMillis, unlessFailed(task));
    }

    @Override
    public <T> void inBackground(Supplier<T> work, Consumer<T> then) {
      realClock.inBackground(work, result -> unlessFailed(() -> then.accept(result)).run());
    }
  }
}
