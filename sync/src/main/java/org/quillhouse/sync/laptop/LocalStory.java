package org.quillhouse.sync.laptop;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.ClusterIdentity;
import org.quillhouse.sync.laptop.connection.NodeConnection;
import org.quillhouse.sync.laptop.store.BulkMerge;
import org.quillhouse.sync.laptop.store.Delivery;
import org.quillhouse.sync.laptop.store.PersistentReplica;
import org.quillhouse.sync.laptop.store.UnsavedEdits;
import org.quillhouse.sync.protocol.Presence;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.History;
import org.quillhouse.text.order.ChangeListener;

/// A story that is in a laptop's memory, because it is open or has edits to send.
///
/// This is where the user's edits, the node's and the disk's answers meet. It outlives its
/// [Subscription]s, and so does its author: see [CurrentAuthor].
final class LocalStory {
  /// What a story needs from its laptop.
  interface Owner {
    /// The story may now be ready to be opened, or to leave memory.
    void onChange(LocalStory localStory);

    /// The story has something to send, and no subscription.
    void onSubscriptionWanted(LocalStory localStory);

    /// Throws a [LaptopException] if the laptop takes no edits.
    void checkWorking();

    /// Why the laptop gets no edit saved, whatever the story, or null if it may.
    @Nullable String whyNotSaving();

    CurrentAuthor authorOf(String story);

    /// Closes the story, and removes it from the folder.
    void erase(LocalStory localStory);

    /// False only if the token says that the user is below an editor.
    boolean mayBeEditor();
  }

  static final String OF_UNRELATED_CLUSTER =
      "this copy of the story belongs to another desk, and is kept for that one;"
          + " close the story and open it again to get this desk's";

  static final String DENIED = "there is no such story, or this user has no access to it";

  static final String REMADE_ELSEWHERE =
      "another copy of this laptop may have sent its own version of these edits, so sending them"
          + " could double their words";

  private static final int PREFETCHED_EDITS = 64;

  private final LaptopContext context;
  private final Owner owner;
  private final String story;
  private final String copy;
  private final PersistentReplica stored;

  private final UnsavedEdits unsavedEdits;

  /// Each is moved by itself, so their order does not matter.
  private final Set<MovingCaret> carets = Collections.newSetFromMap(new WeakHashMap<>(2));

  private @Nullable Subscription subscription;
  private boolean hasCatchUpBroken;
  private @Nullable StoryWatcher watcher;
  private byte @Nullable [] presenceBytes;
  private boolean loaded;
  private boolean isDenied;

  /// It then has no subscription. A restart finds that out again.
  private boolean isRemadeElsewhere;

  private long unchangedSinceMillis;

  LocalStory(LaptopContext context, Owner owner, String story) {
    this.context = context;
    this.owner = owner;
    this.story = story;
    copy = context.folderIndex().copyOf(story);
    stored =
        new PersistentReplica(
            copy,
            context.clock(),
            context.random(),
            context.storage(),
            context.folderIndex(),
            context.settings().looseBytes(),
            this::onDurable,
            () -> owner.onChange(this));

    unsavedEdits = stored.unsavedEdits();
  }

  String story() {
    return story;
  }

  /// The name under which the folder has it.
  String copy() {
    return copy;
  }

  /// Whether it belongs to a cluster other than the token's. It then has no subscription.
  boolean isOfUnrelatedCluster() {
    return context.folderIndex().isOfUnrelatedCluster(copy, context.folderIndex().expected());
  }

  /// Says whether it may be subscribed at `cluster`, and tells the listener if not.
  boolean mayMeet(ClusterIdentity cluster) {
    if (context.folderIndex().isOfUnrelatedCluster(copy, cluster)) {
      context.listener().onRefused(story, false, OF_UNRELATED_CLUSTER);
      return false;
    }
    assignTo(cluster);
    return !isRemadeElsewhere;
  }

  PersistentReplica stored() {
    return stored;
  }

  boolean isLoaded() {
    return loaded;
  }

  boolean isLive() {
    return subscription != null
        && subscription.isLive()
        && !subscription.lostEdits().areLacked()
        && !subscription.lostEdits().differs();
  }

  /// Whether the node is still checking receipts or fetching lost edits.
  boolean isReturning() {
    return subscription != null && subscription.isLive() && subscription.lostEdits().isReturning();
  }

  /// Whether the cluster lacks saved edits that this laptop has, so that each that comes matters.
  boolean awaitsLostEdits() {
    return subscription != null && subscription.lostEdits().areLacked();
  }

  /// Whether it has caught up, and has lost edits that this laptop can do no more about.
  boolean isStranded() {
    return subscription != null && subscription.isLive() && !isReturning() && !isLive();
  }

  /// The cluster that it is subscribed at, once that has welcomed the laptop.
  ClusterIdentity cluster() {
    return subscription == null ? ClusterIdentity.NONE : subscription.connection().cluster();
  }

  @Nullable String whyNotSaving() {
    if (isRemadeElsewhere) {
      return REMADE_ELSEWHERE;
    }
    String reason = isOfUnrelatedCluster() ? OF_UNRELATED_CLUSTER : owner.whyNotSaving();
    return reason != null || subscription == null ? reason : subscription.permanentRefusal();
  }

  void keepInPlace(MovingCaret caret) {
    carets.add(caret);
  }

  @Nullable StoryWatcher watcher() {
    return watcher;
  }

  /// Why the cluster will send nothing of this story, or null if it may.
  @Nullable String whyClosed() {
    return subscription == null ? null : subscription.whyClosed();
  }

  boolean awaitsAdmin() {
    return subscription != null && subscription.awaitsAdmin();
  }

  boolean hasEditsToSend() {
    return unsavedEdits.unsavedCount() > 0
        || (subscription != null && subscription.unacknowledgedBytes() > 0);
  }

  long unchangedSinceMillis() {
    return unchangedSinceMillis;
  }

  void onLoaded() {
    loaded = true;
    noteChange();
    if (unsavedEdits.unsavedCount() > 0) {
      context.folderIndex().markUnsaved(copy);
    }
  }

  void watch(@Nullable StoryWatcher newWatcher) {
    watcher = newWatcher;
  }

  boolean isWatched() {
    return watcher != null;
  }

  void here(byte[] newPresenceBytes) {
    presenceBytes = newPresenceBytes;
    if (subscription != null) {
      subscription.announce(newPresenceBytes);
    }
  }

  void leave() {
    watcher = null;
    presenceBytes = null;
    carets.clear();
  }

  /// Makes the edit that `make` applies to the replica, and returns its number.
  long edit(Function<Author, List<? extends Edit>> make) {
    owner.checkWorking();
    CurrentAuthor author = owner.authorOf(story);
    List<? extends Edit> parts = make.apply(author.forNextEdit(stored::stepsOf));
    author.onMade(parts.getLast().end());
    return keepAndSend(parts);
  }

  long take(List<Edit> edits) {
    owner.checkWorking();
    apply(edits);
    return keepAndSend(edits);
  }

  private long keepAndSend(List<? extends Edit> parts) {
    noteChange();
    if (subscription != null) {
      subscription.offerSoon(parts.getFirst().author(), parts.getFirst().number());
    } else {
      owner.onSubscriptionWanted(this);
    }
    context.folderIndex().markUnsaved(copy);
    return stored.recordTyped(parts);
  }

  void subscribe(NodeConnection connection) {
    subscription = new Subscription(context, connection, this);
    if (presenceBytes != null) {
      subscription.announce(presenceBytes);
    }
  }

  /// @param tellNode false if the node already knows
  void unsubscribe(boolean tellNode) {
    if (subscription != null) {
      subscription.end(tellNode);
      subscription = null;
    }
  }

  /// Whether the last catch-up that got anything ended before that was applied.
  boolean hasCatchUpBroken() {
    return hasCatchUpBroken;
  }

  void setCatchUpBroke(boolean broke) {
    hasCatchUpBroken = broke;
  }

  void offerAgain() {
    if (subscription != null) {
      subscription.offerAgain();
    }
  }

  void offerNow() {
    if (subscription != null) {
      subscription.offer();
    }
  }

  void onEdits(byte[] batch, List<Long> tags, AuthorTable table) {
    List<Edit> edits = stored.decodeStreamed(batch, table);
    if (!rebaseIfForked(edits)) {
      stored.expectReceipts(cluster().issuer(), edits, tags);
      stored.recordStreamed(batch);
      applySaved(edits);
    }
  }

  /// The same for a standalone batch.
  void onDelivery(Delivery delivery) {
    List<Edit> edits = Batch.decode(delivery.batch(), Protocol.MAX_BATCH_WEIGHT);
    if (!rebaseIfForked(edits)) {
      stored.expectReceipts(cluster().issuer(), edits, delivery.tags());
      stored.recordPage(delivery.batch());
      applySaved(edits);
    }
  }

  /// The same for many, which the watcher hears of as one edit.
  void onMerged(BulkMerge merge) {
    Id fork = stored.findFork(merge);
    if (fork != null && rebase(fork)) {
      return;
    }
    Replica original = stored.replica();
    History before = original.history();
    stored.adopt(merge);
    noteChangeSince(before.steps());
    StoryWatcher listener = watcher;
    if (listener != null) {
      var changes = new ChangeCoalescer(listener);
      merge.difference().tell(original, merge.replica(), changes);
      changes.finish();
      listener.onMerged(merge.replica().history(), before.version());
    }
  }

  private void applySaved(List<Edit> edits) {
    apply(edits);
    if (subscription != null) {
      subscription.onStreamed(edits);
    }
  }

  /// Applies a standalone batch of whole, saved transactions, if all that it builds on is here.
  boolean applyIfReady(byte[] batch, List<Long> tags) {
    List<Edit> edits = Batch.decode(batch, Protocol.MAX_BATCH_WEIGHT);
    // Most are copies of what the current node has sent, and must cost next to nothing.
    History history = stored.replica().history();
    if (edits.stream().allMatch(it -> it.end() <= history.count(it.author()))) {
      return true;
    }
    boolean isReady = stored.assembler().isEmpty() && stored.mayApplyOutOfTurn(edits);
    if (isReady) {
      onDelivery(new Delivery(batch, tags));
    }
    return isReady;
  }

  /// Says whether saved `edits` have other content than this laptop's own under the same ids. Then
  /// they must not be applied: the subscription has been replaced, and the next one will bring them
  /// again.
  boolean rebaseIfForked(List<Edit> edits) {
    Id fork = stored.findFork(edits);
    return fork != null && rebase(fork);
  }

  /// Makes again the edits from the one that took `step`, which can never be saved, or stops if
  /// that could double them. Returns false if that is no unacknowledged step of this laptop's.
  boolean rebase(Id step) {
    if (subscription == null
        || !unsavedEdits.isUnacknowledged(step.author(), step.number(), step.number() + 1)) {
      return false;
    }
    NodeConnection connection = subscription.connection();
    unsubscribe(true);
    owner.authorOf(story).giveUp();
    Replica before = stored.replica();
    if (stored.rebase(step, this::offerNow)) {
      carets.forEach(caret -> caret.follow(before, stored.replica()));
      subscribe(connection);
    } else {
      isRemadeElsewhere = true;
      context.listener().onRefused(story, false, REMADE_ELSEWHERE);
      owner.onChange(this);
    }
    return true;
  }

  /// The user's own steps among these are unsaved again.
  void onLacked(List<Id> firstLacked) {
    History history = stored.replica().history();
    stored.recordLost(
        firstLacked.stream()
            .filter(step -> step.number() < history.count(step.author()))
            .map(Id::author)
            .filter(author -> author.user().equals(context.settings().user()))
            .toList());
    if (unsavedEdits.unsavedCount() > 0) {
      context.folderIndex().markUnsaved(copy);
    }
  }

  /// Unsent edits mean nothing without the rest of the copy, so all of that is then kept.
  void onDenied(boolean erase) {
    if (!isDenied || hasEditsToSend()) {
      context.listener().onRefused(story, false, DENIED);
    }
    isDenied = true;
    if (erase && !hasEditsToSend()) {
      owner.erase(this);
    } else {
      settle();
    }
  }

  boolean mayBeEditor() {
    return owner.mayBeEditor();
  }

  void onLive(long downloadedBytes) {
    isDenied = false;
    stored.recordCaughtUp(downloadedBytes);
    stored.replica().putInOrder();
    if (watcher != null) {
      watcher.onLive();
    }
    settle();
  }

  void onPresences(List<Presence> presences) {
    if (watcher != null) {
      watcher.onPresences(presences);
    }
  }

  void settle() {
    if (stored.settle()) {
      context.listener().onSaved(story, unsavedEdits.saved());
    }
    owner.onChange(this);
  }

  private void onDurable(long edit) {
    unsavedEdits.onDurable(edit);
    settle();
  }

  /// Quicker than [#apply], for a story that nobody watches.
  void applyPage(byte[] batch, List<Long> tags) {
    if (unsavedEdits.unsavedCount() > 0
        && rebaseIfForked(Batch.decode(batch, Protocol.MAX_BATCH_WEIGHT))) {
      return;
    }
    long steps = stored.replica().history().steps();
    stored.applyPage(batch, cluster().issuer(), tags);
    noteChangeSince(steps);
  }

  private void noteChangeSince(long steps) {
    assignTo(cluster());
    if (stored.replica().history().steps() != steps) {
      noteChange();
    }
  }

  /// Applies all but the parts of a transaction whose end has not come.
  void apply(List<Edit> edits) {
    boolean changed = false;
    for (int i = 0; i < edits.size(); i++) {
      prefetch(edits, i);
      changed |= applyWhole(stored.assembler().add(edits.get(i)));
    }
    assignTo(cluster());
    if (changed) {
      noteChange();
    }
  }

  /// Returns whether the text or a field may have changed.
  private boolean applyWhole(List<Edit> parts) {
    Replica replica = stored.replica();
    StoryWatcher listener = watcher;
    ChangeCoalescer coalescer =
        listener != null && !parts.isEmpty() && parts.getFirst().transactionSteps() > 0
            ? new ChangeCoalescer(listener)
            : null;
    ChangeListener changes = coalescer != null ? coalescer : listener;
    boolean changed = false;
    for (int i = 0; i < parts.size(); i++) {
      prefetch(parts, i);
      Edit edit = parts.get(i);
      ApplyResult result = changes == null ? replica.apply(edit) : replica.apply(edit, changes);
      if (coalescer != null && i == parts.size() - 1) {
        coalescer.finish();
      }
      if (result instanceof ApplyResult.Applied(Edit part)) {
        changed |= !(part instanceof Edit.SignOff || part instanceof Edit.Annotation);
        if (listener != null) {
          listener.onApplied(part);
        }
      } else if (!PersistentReplica.fits(result)) {
        throw new MalformedException("a node sent an edit that does not apply: " + result);
      }
    }
    return changed;
  }

  private void prefetch(List<Edit> edits, int next) {
    if (watcher != null && next % PREFETCHED_EDITS == 0 && edits.size() >= PREFETCHED_EDITS / 4) {
      stored
          .replica()
          .prefetch(edits.subList(next, Math.min(edits.size(), next + PREFETCHED_EDITS)));
    }
  }

  private void noteChange() {
    unchangedSinceMillis = context.clock().epochMillis();
    assignTo(subscription == null ? context.folderIndex().expected() : cluster());
  }

  /// A story that nobody has written leaves no trace.
  private void assignTo(ClusterIdentity cluster) {
    if (stored.replica().history().steps() > 0 || !stored.assembler().isEmpty()) {
      context.folderIndex().assign(copy, cluster);
    }
  }
}
