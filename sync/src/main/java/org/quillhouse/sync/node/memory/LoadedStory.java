package org.quillhouse.sync.node.memory;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.CoalescingTimer;
import org.quillhouse.sync.EditLists;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.AppliedAccess;
import org.quillhouse.sync.node.cluster.ClusterTime;
import org.quillhouse.sync.node.cluster.Shard;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.replica.AuthorProgress;
import org.quillhouse.sync.node.replica.ChangeDating;
import org.quillhouse.sync.node.replica.HeapReservation;
import org.quillhouse.sync.node.replica.LoadedReplica;
import org.quillhouse.sync.node.replica.MeasuredParts;
import org.quillhouse.sync.node.replica.SavedPage;
import org.quillhouse.sync.node.replica.SnapshotPages;
import org.quillhouse.sync.node.replica.StoryLog;
import org.quillhouse.sync.node.replica.StoryReplica;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.protocol.DatedReplica;
import org.quillhouse.text.edit.Edit;

/// One story's replica in memory, with its log if this node is a home, and its share of the heap.
/// It is the data that saving, serving and copying work on, and it knows none of them. For the
/// node's thread.
public final class LoadedStory {
  /// What joins the story's parts.
  public interface Owner extends StoryLog.Listener {
    /// See [LoadedStory#settle].
    void settle();

    /// See [LoadedStory#requestTicks].
    void requestTicks();

    /// Somebody has a use for the story, so it must follow its homes.
    void onUse();
  }

  private static final int PAGES_PER_SNAPSHOT = 8;
  private static final int PAGES_TO_CATCH_UP = 3;

  private final String id;
  private final Shard shard;
  private final StoryReplica replica;
  private final AppliedAccess access;
  private final SnapshotPages pages;
  private final HeapReservation reservation;
  private final ChangeDating dating;
  private final Residency residency;
  private final @Nullable StoryLog log;
  private final NodeContext context;
  private final GroupCommit commit;
  private final ClusterTime clusterTime;
  private final Owner owner;
  private final CoalescingTimer sealing;
  private long meteredUnsavedBytes;
  private int adoptedPages;
  private final boolean cameWithALog;
  private boolean sealedAny;
  private boolean dropped;

  public LoadedStory(
      String id,
      Shard shard,
      NodeContext context,
      GroupCommit commit,
      ClusterTime clusterTime,
      Owner owner,
      LoadedReplica loaded) {
    this.id = id;
    this.shard = shard;
    this.context = context;
    this.commit = commit;
    this.clusterTime = clusterTime;
    this.owner = owner;
    replica = loaded.replica();
    cameWithALog = !replica.unsettled().isEmpty();
    access =
        new AppliedAccess(
            id,
            replica.saved(),
            replica.unsaved(it -> AccessRecord.isOne(it.edit())),
            () -> context.lastLossOf(id));
    pages = loaded.pages();
    reservation = loaded.reservation();
    dating = new ChangeDating(loaded, shard::wholeUntilEpochMillis, clusterTime::latest);
    log =
        shard.isHome()
            ? new StoryLog(id, loaded, shard.digests(), dating, context, commit, owner)
            : null;
    boolean isAudit = Names.isAudit(id);
    residency = new Residency(context.clock(), owner::onUse, () -> isAudit && !reservation.isBig());
    sealing = new CoalescingTimer(context.clock(), this::seal);
    reservation.readers().onLoaded(origin());
    noteActivity();
  }

  public String id() {
    return id;
  }

  public Shard shard() {
    return shard;
  }

  public AppliedAccess access() {
    return access;
  }

  public StoryReplica replica() {
    return replica;
  }

  public SnapshotPages pages() {
    return pages;
  }

  public HeapReservation reservation() {
    return reservation;
  }

  public ChangeDating dating() {
    return dating;
  }

  public Residency residency() {
    return residency;
  }

  public boolean isHome() {
    return log != null;
  }

  public boolean isDropped() {
    return dropped;
  }

  /// Whether it had unsaved steps on this disk when it was loaded, as after a crash.
  public boolean cameWithALog() {
    return cameWithALog;
  }

  public boolean hasUnsaved() {
    return !replica.unsettled().isEmpty();
  }

  /// When the replica last changed, if this node is a home and knows that.
  public Optional<DatedReplica> dated() {
    return isHome() ? dating.current() : Optional.empty();
  }

  /// This home has come into sync for the story, so any further change is a new one.
  public void onCaughtUp() {
    dating.onCaughtUp(clusterTime.earliestAt(context.clock().nowMillis()));
  }

  public void onNewEdit() {
    dating.onNewEdit(clusterTime.earliestAt(context.clock().nowMillis()));
  }

  /// Takes edits from a home's stream. Returns false if they do not follow from what is here.
  public boolean addSaved(List<Edit> edits) {
    for (int i = 0; i < edits.size(); i++) {
      if (!replica.addSaved(edits.get(i))) {
        return false;
      }
    }
    return true;
  }

  /// Takes a source's page for the next one here, unless it builds on steps that are on no page. A
  /// source skips the pages of steps that it sent before it had sealed them. The steps of a page
  /// that is not taken stay in the tail, and are sealed here.
  public void offerPage(SnapshotPages.Page page) {
    if (pages.mayBeFollowedBy(page)) {
      pages.add(page);
      if (log != null) {
        log.snapshot();
      }
    }
  }

  /// Keeps a page that has just been saved as part of the snapshot. A log comes back from disk as
  /// unsaved edits, which take ten times the memory, so the snapshot is written every few pages.
  public void adopt(SavedPage page) {
    // A snapshot writes all that is unsaved again, which in a crowd is a page for each author.
    if (pages.adopt(page)
        && ++adoptedPages >= Math.max(PAGES_PER_SNAPSHOT, replica.unsettled().size())
        && log != null
        && !pages.maySeal()) {
      adoptedPages = 0;
      log.snapshot();
    }
  }

  /// Promises, on a home, to give these steps up only for saved ones.
  public void pledge(AuthorProgress progress, int count) {
    if (log != null && count > progress.pledged()) {
      progress.pledge(count);
      log.pledge(progress);
    }
  }

  public boolean hasDisputesOnDisk() {
    return log == null || log.hasDisputesOnDisk();
  }

  /// Whether more edits would only pile up in front of this home's disk.
  public boolean isDiskBehind() {
    return isHome()
        && (commit.isBehind()
            || !reservation.budget().hasRoomForQueue(context.meters().get(Meter.UNWRITTEN_BYTES)));
  }

  public void logApplied(MeasuredParts parts) {
    if (log != null) {
      log.append(parts);
    }
  }

  public void logSetAside(List<Edit> edits) {
    if (log != null) {
      log.setAside(edits);
    }
  }

  public void logQuarantine() {
    if (log != null) {
      log.quarantine();
    }
  }

  /// Has the next write say which steps are saved, as a log does not (R19). Returns false if it
  /// cannot yet, or if a pledge is in dispute, since another home may then have pledged its rival.
  public boolean recordSaved() {
    if (log == null
        || pages.maySeal()
        || replica.unsettled().stream()
            .anyMatch(
                it -> it.pledged() > it.saved() && replica.quarantined().contains(it.author))) {
      return false;
    }
    log.snapshot();
    return true;
  }

  /// Whether the disk has all that it needs for the story to leave memory. If not, starts on that.
  public boolean finishWriting() {
    return log == null || log.finish();
  }

  /// Whoever changes the replica or counts a deciding vote calls this afterwards. It saves,
  /// acknowledges and answers whatever has become possible.
  public void settle() {
    owner.settle();
  }

  /// Has the story's parts ticked ten times a second, until none has anything that may be overdue.
  public void requestTicks() {
    owner.requestTicks();
  }

  /// Counts the memory that the replica now takes, and seals the pages that have filled.
  public void onSettled() {
    meterUnsaved(replica.unsavedBytes());
    reservation.follow(replica);
    noteActivity();
    if (log != null && log.holdsTooManySavedEdits()) {
      catchUpWithSealing(log);
    }
    if (pages.maySeal() && !sealedAny) {
      sealing.runWithin(1);
    }
  }

  /// Whether another thread is reading the history, so that dropping the story would free little.
  public boolean isBeingRead() {
    return reservation.readers().isBeingRead(origin());
  }

  public void countOutgrownArrays() {
    reservation.readers().countOutgrown(replica.saved().logs);
  }

  /// The story has begun to leave memory. [#release] ends that.
  public void markDropped() {
    dropped = true;
  }

  public void release() {
    if (log != null) {
      log.abandon();
    }
    meterUnsaved(0);
    reservation.readers().onDropped(origin());
    reservation.release();
  }

  /// One page at a time, so that keystrokes get a turn between the pages of a large paste. The
  /// snapshot waits for the last, or each would write the rest of the paste again as its tail.
  private void seal() {
    if (!dropped && pages.maySeal() && pages.seal()) {
      reservation.follow(replica);
      sealing.runWithin(EditLists.ROUND_MILLIS);
      sealedAny = true;
    } else if (sealedAny) {
      sealedAny = false;
      if (log != null) {
        log.snapshot();
      }
    }
  }

  /// Edits that come page after page would outrun [#seal], so each page that comes pays for a few.
  private void catchUpWithSealing(StoryLog log) {
    int left = PAGES_TO_CATCH_UP;
    while (left > 0 && pages.maySeal() && pages.seal()) {
      left--;
    }
    if (!pages.maySeal()) {
      log.snapshot();
    }
  }

  private void meterUnsaved(long bytes) {
    context.meters().add(Meter.UNSAVED_BYTES, bytes - meteredUnsavedBytes);
    meteredUnsavedBytes = bytes;
  }

  private void noteActivity() {
    residency.noteProgress(
        replica.saved().steps() + replica.arrivingBytes() + replica.unsavedBytes());
  }

  private Object origin() {
    return replica.saved().logs.origin();
  }
}
