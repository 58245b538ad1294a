package org.quillhouse.sync.node.storage;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout.Section;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.StoredStory;
import org.quillhouse.sync.protocol.StoredStory.Part;
import org.quillhouse.sync.protocol.ValueCodecs;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.MalformedException;
import org.quillhouse.text.edit.Edit;

/// What one disk has of a story, for a [StoryMerge], with the sums of its snapshot and of all its
/// edits. A source's copy lacks what this disk has said that it has, and this disk's own lacks its
/// pages, which are only added up.
final class StoryCopy {
  /// Twice a usual page, which still fits in a message to a laptop.
  private static final int MAX_PAGE_WEIGHT = Protocol.MAX_BATCH_WEIGHT / 8;

  final List<byte[]> log = new ArrayList<>(0);
  final List<Long> places = new ArrayList<>(2);
  final RunningDigest saved;
  RunningDigest all;
  Optional<ChangeTime> time = Optional.empty();
  boolean hasQuarantine;

  private final List<Part> snapshot = new ArrayList<>(1);
  private final Consumer<Edit> each;
  private int pages;

  /// @param each is shown every step once
  StoryCopy(Checksum checksum, Consumer<Edit> each) {
    this.each = each;
    saved = new RunningDigest(checksum, each);
    all = saved;
  }

  /// Null unless the parts decode, apply in order and, if they are all, add up to the digest. That
  /// was made from the edits as they were first applied, so this finds damage from any cause. A
  /// story with a quarantine is not checked, since none of it is taken.
  static @Nullable StoryCopy of(StoredStory sent, Checksum checksum) {
    var copy = new StoryCopy(checksum, _ -> {});
    copy.saved.skip(sent.omitted());
    try {
      sent.parts().forEach(part -> copy.add(part, /* keepsPage= */ true));
    } catch (MalformedException _) {
      return null;
    }
    if (!sent.omitted().isEmpty()) {
      return copy;
    }
    long digest = sent.digest();
    return copy.hasQuarantine || copy.all.digest() == digest ? copy : null;
  }

  /// Reads this disk's own copy, unless there is no room for what must be kept or decoded.
  ///
  /// @throws MalformedException if it is damaged
  boolean tryRead(Iterator<Disk.Entry> entries, LongPredicate hasRoomFor) {
    for (long keptBytes = 0; entries.hasNext(); ) {
      Disk.Entry entry = entries.next();
      var part = new Part(DiskLayout.placeOf(entry.key()), entry.value());
      // Twice, since the merge may write it again.
      keptBytes += sectionOf(part) == Section.PAGE ? 0 : 2L * part.sizeBytes();
      long decodedBytes = DiskLayout.holdsEdits(entry.key()) ? Batch.bytesToBuild(part.bytes()) : 0;
      if (!hasRoomFor.test(keptBytes + decodedBytes)) {
        return false;
      }
      add(part, /* keepsPage= */ false);
    }
    return true;
  }

  /// The digest of this copy's steps, and of those that only `other` has.
  long digestWith(StoryCopy other) {
    RunningDigest sum = all.fork(_ -> {});
    other.snapshot.forEach(part -> sum.add(part.bytes()));
    other.log.forEach(sum::add);
    return sum.digest();
  }

  void putSnapshot(String story, List<Disk.Change> changes) {
    snapshot.forEach(
        part -> changes.add(new Disk.Put(DiskLayout.keyAt(story, part.place()), part.bytes())));
  }

  /// Adds to this disk's own snapshot the steps that only the other's has. Pages never change, so
  /// the other's go behind them, and behind the tail, which then becomes a page. False if that is
  /// too heavy for one.
  boolean tryExtendSnapshot(String story, StoryCopy other, List<Disk.Change> changes) {
    var tail = new ArrayList<Edit>();
    try {
      snapshot.forEach(it -> tail.addAll(Batch.decode(it.bytes(), MAX_PAGE_WEIGHT)));
    } catch (MalformedException _) {
      return false;
    }
    var fresh = new ArrayList<Edit>();
    RunningDigest sum = saved.fork(fresh::add);
    int page = pages;
    for (Part part : other.snapshot) {
      boolean isAllNew = sum.add(part.bytes());
      if (sectionOf(part) == Section.TAIL) {
        tail.addAll(fresh);
      } else if (!fresh.isEmpty()) {
        if (!tail.isEmpty()) {
          changes.add(put(story, Section.PAGE, page++, Batch.pack(tail)));
          tail.clear();
        }
        changes.add(put(story, Section.PAGE, page++, isAllNew ? part.bytes() : Batch.pack(fresh)));
      }
      fresh.clear();
    }
    changes.add(put(story, Section.TAIL, 0, Batch.pack(tail)));
    return true;
  }

  private void add(Part part, boolean keepsPage) {
    if (!places.isEmpty() && part.place() <= places.getLast()) {
      throw new MalformedException("a story's parts are out of order");
    }
    places.add(part.place());
    switch (sectionOf(part)) {
      case PAGE -> {
        saved.add(part.bytes());
        pages++;
        if (keepsPage) {
          snapshot.add(part);
        }
      }
      case TAIL -> {
        saved.add(part.bytes());
        snapshot.add(part);
      }
      case LOG -> {
        all = log.isEmpty() ? saved.fork(each) : all;
        all.add(part.bytes());
        log.add(part.bytes());
      }
      case QUARANTINED -> hasQuarantine = true;
      case CHANGED -> time = Optional.of(ValueCodecs.readTime(new ByteReader(part.bytes())));
      case PLEDGED -> {}
    }
  }

  private static Section sectionOf(Part part) {
    return DiskLayout.sectionAt(part.place())
        .orElseThrow(() -> new MalformedException("not a section of a story"));
  }

  private static Disk.Put put(String story, Section section, int index, byte[] batch) {
    return new Disk.Put(DiskLayout.batch(story, section, index), batch);
  }
}
