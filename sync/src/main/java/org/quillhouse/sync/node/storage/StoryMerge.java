package org.quillhouse.sync.node.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.protocol.StoredStory;
import org.quillhouse.sync.protocol.StoredStory.Part;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// Works out how a disk gets all that a source has of a story, from the two disks' bytes (R12). It
/// builds no history, so it needs only the memory of those bytes. Any thread may call it.
///
/// The disk ends up with the longer of the two snapshots, and with a log of whatever else either
/// had. So it loses no step, no pledge and no knowledge of what is saved, and it calls saved only
/// what one of the two did. Anything that smacks of a dispute is left to the story in memory.
///
/// @param takesUnsaved whether this home may now log the source's unsaved steps (R5)
public record StoryMerge(Shards shards, Checksum checksum, boolean takesUnsaved) {
  public sealed interface Outcome {}

  /// @param had the digest that the disk has until `changes` are made
  public record Write(
      List<Disk.Change> changes, long had, long digest, StoryForm form, Optional<ChangeTime> time)
      implements Outcome {}

  public enum NoWrite implements Outcome {
    NOTHING_NEW,
    MUST_BE_LOADED,
    /// The source's bytes do not add up to their digest.
    DAMAGED
  }

  public StoryMerge ofSavedOnly() {
    return new StoryMerge(shards, checksum, /* takesUnsaved= */ false);
  }

  /// For a disk that has nothing of the story.
  public Outcome ontoNothing(StoredStory sent) {
    Copy theirs = Copy.of(sent.parts(), sent.digest(), checksum);
    if (theirs == null) {
      return NoWrite.DAMAGED;
    } else if (theirs.hasQuarantine || (!theirs.log.isEmpty() && !takesUnsaved)) {
      return NoWrite.MUST_BE_LOADED;
    }
    var changes = new ArrayList<Disk.Change>(3);
    theirs.putSnapshot(sent.story(), changes);
    return finish(sent.story(), changes, theirs.log, 0, sent.digest(), theirs.time);
  }

  /// A [Write] holds only if nothing else has written the story since this call began.
  public Outcome onto(Disk.View disk, StoredStory sent) {
    String story = sent.story();
    long had = PackedStories.digestOf(disk, shards, story);
    if (had == sent.digest()) {
      return NoWrite.NOTHING_NEW;
    }
    var parts = new ArrayList<Part>();
    disk.read(
        DiskLayout.storyPrefix(story),
        entries -> {
          entries.forEachRemaining(
              it -> parts.add(new Part(DiskLayout.placeOf(it.key()), it.value())));
          return parts;
        });
    if (parts.isEmpty() && had == 0) {
      return ontoNothing(sent);
    }
    Copy theirs = Copy.of(sent.parts(), sent.digest(), checksum);
    if (theirs == null) {
      return NoWrite.DAMAGED;
    }
    // Loading finds this disk's own damage, and deals with it (R4).
    Copy own = Copy.of(parts, had, checksum);
    if (own == null || own.hasQuarantine || theirs.hasQuarantine) {
      return NoWrite.MUST_BE_LOADED;
    }
    // The first content of each id counts, so the order matters only if an id has two.
    long union = own.digestWith(theirs);
    if (union != theirs.digestWith(own)) {
      return NoWrite.MUST_BE_LOADED;
    }
    return union == had ? NoWrite.NOTHING_NEW : join(story, parts, own, theirs);
  }

  private Outcome join(String story, List<Part> ownParts, Copy own, Copy theirs) {
    Copy base = own.saved.covers(theirs.saved) ? own : theirs;
    if (!base.saved.covers(own.saved)) {
      // Saved steps would go into the log, which takes ten times the memory when it is loaded.
      return NoWrite.MUST_BE_LOADED;
    }
    var fresh = new ArrayList<Edit>();
    RunningDigest sum = base.saved.fork(fresh::add);
    var log = new ArrayList<byte[]>();
    for (Copy copy : List.of(own, theirs)) {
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
    for (Part part : ownParts) {
      boolean stays =
          switch (DiskLayout.sectionAt(part.place()).orElseThrow()) {
            case PAGE, TAIL -> base == own;
            // With no log, all that was pledged is saved.
            case PLEDGED -> !log.isEmpty();
            case LOG, CHANGED, QUARANTINED -> false;
          };
      if (!stays) {
        changes.add(new Disk.Delete(DiskLayout.keyAt(story, part.place())));
      }
    }
    if (base == theirs) {
      theirs.putSnapshot(story, changes);
    }
    Optional<ChangeTime> time =
        sum.digest() == theirs.all.digest() ? theirs.time : laterOf(own.time, theirs.time);
    return finish(story, changes, log, own.all.digest(), sum.digest(), time);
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

  /// What one disk has of the story, with the sums of its snapshot and of all its edits.
  private static final class Copy {
    final List<Part> snapshot = new ArrayList<>(1);
    final List<byte[]> log = new ArrayList<>(0);
    final RunningDigest saved;
    RunningDigest all;
    Optional<ChangeTime> time = Optional.empty();
    boolean hasQuarantine;

    private Copy(Checksum checksum) {
      saved = new RunningDigest(checksum, _ -> {});
      all = saved;
    }

    /// Null unless the parts decode, apply in order and add up to `digest`. That was made from the
    /// edits as they were first applied, so this finds damage from any cause. A story with a
    /// quarantine is not checked, since none of it is taken.
    static @Nullable Copy of(List<Part> parts, long digest, Checksum checksum) {
      var copy = new Copy(checksum);
      long lastPlace = -1;
      try {
        for (Part part : parts) {
          if (part.place() <= lastPlace) {
            return null;
          }
          lastPlace = part.place();
          copy.add(part);
        }
      } catch (MalformedException _) {
        return null;
      }
      return copy.hasQuarantine || copy.all.digest() == digest ? copy : null;
    }

    private void add(Part part) {
      switch (DiskLayout.sectionAt(part.place())
          .orElseThrow(() -> new MalformedException("not a section of a story"))) {
        case PAGE, TAIL -> {
          saved.add(part.bytes());
          snapshot.add(part);
        }
        case LOG -> {
          all = log.isEmpty() ? saved.fork(_ -> {}) : all;
          all.add(part.bytes());
          log.add(part.bytes());
        }
        case QUARANTINED -> hasQuarantine = true;
        case CHANGED -> time = Optional.of(ValueCodecs.readTime(new ByteReader(part.bytes())));
        case PLEDGED -> {}
      }
    }

    /// The digest of this copy's steps, and of those that only `other` has.
    long digestWith(Copy other) {
      RunningDigest sum = all.fork(_ -> {});
      other.snapshot.forEach(part -> sum.add(part.bytes()));
      other.log.forEach(sum::add);
      return sum.digest();
    }

    void putSnapshot(String story, List<Disk.Change> changes) {
      snapshot.forEach(
          part -> changes.add(new Disk.Put(DiskLayout.keyAt(story, part.place()), part.bytes())));
    }
  }
}
