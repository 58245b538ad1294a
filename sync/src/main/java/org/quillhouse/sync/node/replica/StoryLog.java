package org.quillhouse.sync.node.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.node.storage.GroupCommit;
import org.quillhouse.sync.node.storage.ShardDigests;
import org.quillhouse.sync.node.storage.StoryForm;
import org.quillhouse.sync.node.storage.StoryWrite;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.sync.protocol.Vote;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteWriter;
import org.quillhouse.text.edit.Edit;

/// Keeps a home's disk up to date with its [StoryReplica] of one story (R4).
///
/// Each write holds all that has been applied since the last, so the disk always has a state that
/// the replica once had. Usually that adds to the [LogRecords]. Now and then it is a snapshot
/// instead: the new pages, the tail, and only the unsaved edits with their pledges.
public final class StoryLog implements GroupCommit.Writer {
  private static final int MAX_ADDITIONS = 2048;

  /// So many take 8 MB when they are loaded, and a log may hold as many again that are unsaved.
  private static final int MAX_SAVED_EDITS = 20_000;

  public interface Listener {
    /// This node's disk now has these authors this far, and these pledges.
    void onDurable(List<Vote> reached, List<Vote> pledged);
  }

  private final String story;
  private final StoryWrite.Keys keys;
  private final LogRecords records;
  private final StoryReplica replica;
  private final SnapshotPages pages;
  private final ShardDigests digests;
  private final ChangeDating dating;
  private final NodeContext context;
  private final GroupCommit commit;
  private final Listener listener;
  private final UnloggedEdits unwritten = new UnloggedEdits();
  private final AuthorSet authors = new AuthorSet(AuthorSet.Kind.UNWRITTEN);
  private final AuthorSet pledging = new AuthorSet(AuthorSet.Kind.PLEDGING);
  private final List<Edit> aside = new ArrayList<>();
  private int disputes;
  private int disputesOnDisk;
  private int pagesWritten;
  private long durableDigest;
  private long unwrittenBytes;

  /// About how many edits the log holds, or soon will.
  private long loggedEdits;

  private boolean unwrittenChangesState;
  private boolean snapshotWanted;
  private boolean isLeaving;
  private StoryForm listedForm = StoryForm.QUIET;
  private boolean queued;
  private boolean writing;
  private boolean abandoned;

  /// @param digests those of the story's shard
  public StoryLog(
      String story,
      LoadedReplica loaded,
      ShardDigests digests,
      ChangeDating dating,
      NodeContext context,
      GroupCommit commit,
      Listener listener) {
    this.story = story;
    this.replica = loaded.replica();
    this.pages = loaded.pages();
    this.digests = digests;
    this.dating = dating;
    this.context = context;
    this.commit = commit;
    this.listener = listener;
    this.keys = StoryWrite.Keys.of(context.shards(), story);
    this.records = new LogRecords(story, loaded);
    this.pagesWritten = loaded.pages().size();
    this.durableDigest = loaded.replica().digest();
    this.loggedEdits = replica.usage().mostUnsavedEdits();
  }

  public void append(MeasuredParts parts) {
    unwritten.add(parts);
    loggedEdits += parts.edits().size();
    unwrittenChangesState |= parts.mayChangeState();
    authors.include(replica.get(parts.edits().getFirst().author()));
    unwrittenBytes += parts.weight();
    context.meters().add(Meter.UNWRITTEN_BYTES, parts.weight());
    enqueue();
  }

  public void setAside(List<Edit> edits) {
    aside.addAll(edits);
    quarantine();
  }

  public void pledge(AuthorProgress progress) {
    pledging.include(progress);
    enqueue();
  }

  public void quarantine() {
    disputes++;
    snapshot();
  }

  /// Whether a restart would find every quarantine, and nothing that has been set aside.
  public boolean hasDisputesOnDisk() {
    return disputesOnDisk == disputes;
  }

  /// Whether a snapshot is overdue. A log is loaded as unsaved edits, which take twenty times the
  /// memory of saved ones, so a story with too long a log could never be loaded again. A snapshot
  /// writes the unsaved edits again, so it waits until those are the smaller part.
  public boolean holdsTooManySavedEdits() {
    long unsavedEdits = replica.usage().mostUnsavedEdits();
    return !snapshotWanted && loggedEdits - unsavedEdits > Math.max(MAX_SAVED_EDITS, unsavedEdits);
  }

  public void snapshot() {
    snapshotWanted = true;
    enqueue();
  }

  /// Whether the story can leave memory. If not, starts on what will let it.
  public boolean finish() {
    if (records.additions() > 0 && replica.unsettled().isEmpty() && !writing) {
      if (pages.maySeal()) {
        // The tail is one array, and for a large paste that takes several times the story's memory.
        return false;
      }
      isLeaving = true;
      snapshot();
    }
    return !queued && !writing;
  }

  /// The node is no longer a home. What is not yet on its way to the disk was never voted for.
  public void abandon() {
    abandoned = true;
    forgetUnwritten();
  }

  @Override
  public void gather(List<Disk.Change> changes, List<Runnable> whenDurable) {
    queued = false;
    if (abandoned) {
      return;
    }

    if (snapshotWanted || records.additions() >= MAX_ADDITIONS) {
      gatherSnapshot(changes);
    } else {
      unwritten.addTo(records, changes);
      records.addPledges(pledging, changes);
    }
    long digest = replica.digest();
    StoryForm form = StoryForm.of(records.hasEdits(), !replica.quarantined().isEmpty());
    if (form != StoryForm.QUIET && form != listedForm) {
      // Already now, since anti-entropy may read the new digest before this write is confirmed.
      digests.setForm(story, form);
    }

    List<Vote> reached = reach();
    List<AuthorProgress> pledgers = pledging.isEmpty() ? List.of() : List.copyOf(pledging);
    // Steps that have been saved meanwhile are as good as pledged, and the asker may not know yet.
    List<Vote> pledged =
        pledgers.isEmpty()
            ? List.of()
            : pledgers.stream().map(progress -> progress.voteAt(progress.bound())).toList();
    pledging.clear();
    if (unwrittenChangesState) {
      whenDurable.add(() -> context.onStoryStateWritten(story));
    }
    ChangeTime time = digest == durableDigest ? null : Objects.requireNonNull(dating.time());
    changes.add(new StoryWrite(keys, records.lastKey(), records.takeGrown(), digest, form, time));
    forgetUnwritten();
    writing = true;
    int disputesWritten = disputes;
    whenDurable.add(() -> {
      if (time != null) {
        context.onStoryChanged(story, time);
      }
      writing = false;
      disputesOnDisk = disputesWritten;
      digests.change(keys.storyHash(), durableDigest, digest);
      if (form == StoryForm.QUIET) {
        digests.setForm(story, form);
      }
      listedForm = form;
      durableDigest = digest;
      if (!abandoned) {
        // What was set aside during the write is not what the replica has now.
        if (aside.isEmpty()) {
          listener.onDurable(reached, pledged);
        } else {
          reached.forEach(vote -> authors.include(replica.get(vote.author())));
          pledgers.forEach(pledging::include);
        }
      }
    });
  }

  /// How far the write that is being gathered takes its authors, of whom there is usually one.
  private List<Vote> reach() {
    return authors.size() == 1
        ? List.of(reachOf(authors.getFirst()))
        : authors.stream().map(StoryLog::reachOf).toList();
  }

  private static Vote reachOf(AuthorProgress progress) {
    return progress.voteAt(progress.applied());
  }

  private void gatherSnapshot(List<Disk.Change> changes) {
    snapshotWanted = false;
    loggedEdits = replica.usage().mostUnsavedEdits();
    for (; pagesWritten < pages.size(); pagesWritten++) {
      changes.add(put(Section.PAGE, pagesWritten, pages.get(pagesWritten).batch()));
    }
    // Only a tail that may lie there for years is worth packing.
    List<Edit> tail = pages.tail();
    changes.add(put(Section.TAIL, 0, isLeaving ? Batch.pack(tail) : Batch.encode(tail)));
    isLeaving = false;
    records.deleteAll(changes);
    // An unsaved edit needs only saved steps and its own author's (R6), so authors go in any order.
    var unsaved = new UnloggedEdits();
    replica.unsettled().forEach(progress -> progress.addUnsavedTo(unsaved));
    unsaved.addTo(records, changes);
    records.addPledges(
        replica.unsettled().stream().filter(it -> it.pledged() > it.saved()).toList(), changes);
    if (!replica.quarantined().isEmpty()) {
      var out = new ByteWriter();
      ValueCodecs.writeList(out, List.copyOf(replica.quarantined()), ByteWriter::writeAuthor);
      changes.add(put(Section.QUARANTINED, 0, out.toBytes()));
    }
    if (!aside.isEmpty()) {
      byte[] key = DiskLayout.setAside(story, context.clock().epochMillis());
      changes.add(new Disk.Put(key, Batch.encode(aside)));
      aside.clear();
    }
  }

  private Disk.Put put(Section section, int index, byte[] batch) {
    return new Disk.Put(DiskLayout.batch(story, section, index), batch);
  }

  private void forgetUnwritten() {
    unwritten.clear();
    unwrittenChangesState = false;
    authors.clear();
    context.meters().add(Meter.UNWRITTEN_BYTES, -unwrittenBytes);
    unwrittenBytes = 0;
  }

  private void enqueue() {
    if (!queued) {
      queued = true;
      commit.add(this);
    }
  }
}
