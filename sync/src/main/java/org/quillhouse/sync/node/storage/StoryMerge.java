package org.quillhouse.sync.node.storage;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.protocol.StoredStory;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// Works out how a disk gets all that a source has of a story, from the two disks' bytes (R12). It
/// builds no history, and of this disk's own copy it keeps only the tail and the log in memory. Any
/// thread may call it.
///
/// The disk ends up with the longer of the two snapshots, and with a log of whatever else either
/// had. So it loses no step, no pledge and no knowledge of what is saved, and it calls saved only
/// what one of the two did. Anything that smacks of a dispute is left to the story in memory.
///
/// @param takesUnsaved whether this home may now log the source's unsaved steps (R5)
/// @param shortensLog whether a longer snapshot is worth writing though it brings no new step
public record StoryMerge(
    Shards shards, Checksum checksum, boolean takesUnsaved, boolean shortensLog) {
  public sealed interface Outcome {}

  /// @param had the digest that the disk has until `changes` are made
  public record Write(
      List<Disk.Change> changes, long had, long digest, StoryForm form, Optional<ChangeTime> time)
      implements Outcome {
    public long sizeBytes() {
      return changes.stream()
          .mapToLong(it -> it instanceof Disk.Put put ? put.value().length : 0)
          .sum();
    }
  }

  public enum NoWrite implements Outcome {
    NOTHING_NEW,
    MUST_BE_LOADED,
    /// The source's bytes do not add up to their digest.
    DAMAGED,
    /// Only what this disk lacked was sent, and more is needed to join it or to tell what is wrong.
    MUST_COME_WHOLE,
    /// There is no room for the work, or the source has not sent it all.
    NOT_NOW
  }

  public StoryMerge(Shards shards, Checksum checksum, boolean takesUnsaved) {
    this(shards, checksum, takesUnsaved, /* shortensLog= */ false);
  }

  public StoryMerge ofSavedOnly() {
    return new StoryMerge(shards, checksum, /* takesUnsaved= */ false, shortensLog);
  }

  public StoryMerge shorteningLog() {
    return new StoryMerge(shards, checksum, takesUnsaved, /* shortensLog= */ true);
  }

  /// For a disk that has nothing of the story.
  public Outcome ontoNothing(StoredStory sent) {
    StoryCopy theirs = StoryCopy.of(sent, checksum);
    if (!sent.omitted().isEmpty()) {
      return NoWrite.MUST_COME_WHOLE;
    } else if (theirs == null) {
      return NoWrite.DAMAGED;
    } else if (theirs.hasQuarantine || (!theirs.log.isEmpty() && !takesUnsaved)) {
      return NoWrite.MUST_BE_LOADED;
    }
    var changes = new ArrayList<Disk.Change>(3);
    theirs.putSnapshot(sent.story(), changes);
    return finish(sent.story(), changes, theirs.log, 0, sent.digest(), theirs.time);
  }

  /// A [Write] holds only if nothing else has written the story since this call began.
  ///
  /// @param hasRoomFor says whether the work may take so many bytes in all, apart from `sent`
  public Outcome onto(Disk.View disk, StoredStory sent, LongPredicate hasRoomFor) {
    String story = sent.story();
    long had = PackedStories.digestOf(disk, shards, story);
    if (had == sent.digest() && !shortensLog) {
      return NoWrite.NOTHING_NEW;
    }
    if (had == 0 && !disk.read(DiskLayout.storyPrefix(story), Iterator::hasNext)) {
      return ontoNothing(sent);
    }
    boolean isWhole = sent.omitted().isEmpty();
    StoryCopy theirs = StoryCopy.of(sent, checksum);
    if (theirs == null) {
      return isWhole ? NoWrite.DAMAGED : NoWrite.MUST_COME_WHOLE;
    }
    long[] onlyHere = {0};
    var own = new StoryCopy(checksum, edit -> onlyHere[0] += checksumBeyond(theirs.all, edit));
    try {
      if (!disk.read(DiskLayout.storyPrefix(story), entries -> own.tryRead(entries, hasRoomFor))) {
        return NoWrite.NOT_NOW;
      }
    } catch (MalformedException _) {
      // Loading finds this disk's own damage, and deals with it (R4).
      return NoWrite.MUST_BE_LOADED;
    }
    if (own.all.digest() != had || own.hasQuarantine || theirs.hasQuarantine) {
      return NoWrite.MUST_BE_LOADED;
    } else if (!own.saved.covers(sent.omitted())) {
      return NoWrite.MUST_COME_WHOLE;
    }
    // This disk's content of each id counts, so this adds up to theirs only if no id has two.
    long union = own.digestWith(theirs);
    if (union - onlyHere[0] != sent.digest()) {
      return isWhole ? NoWrite.MUST_BE_LOADED : NoWrite.MUST_COME_WHOLE;
    }
    boolean isNew = union != had || (shortensLog && !own.saved.covers(theirs.saved));
    return isNew ? join(sent, own, theirs, union) : NoWrite.NOTHING_NEW;
  }

  private long checksumBeyond(RunningDigest steps, Edit edit) {
    int from = Math.max(edit.number(), steps.count(edit.author()));
    return from < edit.end() ? checksum.of(edit.slice(from, edit.end())) : 0;
  }

  private Outcome join(StoredStory sent, StoryCopy own, StoryCopy theirs, long union) {
    String story = sent.story();
    StoryCopy base = own.saved.covers(theirs.saved) ? own : theirs;
    if (!base.saved.covers(own.saved)) {
      // Saved steps would go into the log, which takes ten times the memory when it is loaded.
      return NoWrite.MUST_BE_LOADED;
    }
    var fresh = new ArrayList<Edit>();
    RunningDigest sum = base.saved.fork(fresh::add);
    var log = new ArrayList<byte[]>();
    for (StoryCopy copy : List.of(own, theirs)) {
      for (byte[] batch : copy.log) {
        sum.add(batch);
        if (!fresh.isEmpty()) {
          // Only the story in memory can tell whether a write is still wanted (R22).
          if (copy == theirs && (!takesUnsaved || fresh.stream().anyMatch(PutField::beginsWrite))) {
            return NoWrite.MUST_BE_LOADED;
          }
          log.add(Batch.encode(fresh));
          fresh.clear();
        }
      }
    }

    var changes = new ArrayList<Disk.Change>();
    boolean isReplaced = base == theirs && sent.omitted().isEmpty();
    for (long place : own.places) {
      boolean stays =
          switch (DiskLayout.sectionAt(place).orElseThrow()) {
            case PAGE, TAIL -> !isReplaced;
            // With no log, all that was pledged is saved.
            case PLEDGED -> !log.isEmpty();
            case LOG, CHANGED, QUARANTINED -> false;
          };
      if (!stays) {
        changes.add(new Disk.Delete(DiskLayout.keyAt(story, place)));
      }
    }
    if (isReplaced) {
      theirs.putSnapshot(story, changes);
    } else if (base == theirs && !own.tryExtendSnapshot(story, theirs, changes)) {
      return NoWrite.MUST_COME_WHOLE;
    }
    Optional<ChangeTime> time =
        union == sent.digest() ? theirs.time : laterOf(own.time, theirs.time);
    return finish(story, changes, log, own.all.digest(), union, time);
  }

  private Write finish(
      String story,
      List<Disk.Change> changes,
      List<byte[]> log,
      long had,
      long digest,
      Optional<ChangeTime> time) {
    for (int index = 0; index < log.size(); index++) {
      changes.add(new Disk.Put(DiskLayout.batch(story, Section.LOG, index), log.get(index)));
    }
    time.ifPresent(it -> changes.add(DiskLayout.changeTime(story, it)));
    StoryForm form = StoryForm.of(!log.isEmpty(), false);
    changes.add(
        new Disk.Put(DiskLayout.digestKey(shards, story), DiskLayout.digestValue(digest, form)));
    return new Write(changes, had, digest, form, time);
  }

  private static Optional<ChangeTime> laterOf(
      Optional<ChangeTime> one, Optional<ChangeTime> other) {
    return one.isEmpty()
            || (other.isPresent() && other.get().latestMillis() > one.get().latestMillis())
        ? other
        : one;
  }
}
