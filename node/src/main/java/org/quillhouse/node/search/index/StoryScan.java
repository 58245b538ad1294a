package org.quillhouse.node.search.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quillhouse.node.signoff.item.WireFingerprint;
import org.quillhouse.sync.ChangeTime;
import org.quillhouse.sync.Embargoes;
import org.quillhouse.sync.PutField;
import org.quillhouse.sync.StoryExistence;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.access.StoryAccess;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.env.LossStamp;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// One pass over a story on disk, off the core's thread. Text and fields need a history, so they
/// come from another copy, or only from the first batches, as many as fit in memory. The state, the
/// writers and the time need none and come from all, or the story list would never hear that a very
/// large story is ready.
final class StoryScan {
  private final List<byte[]> kept = new ArrayList<>();
  private final Set<String> writers = new HashSet<>();
  private boolean isImport;
  private boolean isEdited;
  private final StoryState.Reader states = new StoryState.Reader();
  private final Set<AccessRecord> accessRecords = new HashSet<>();
  private final Addressees addressees = new Addressees();
  private final List<Edit.Field> handIns = new ArrayList<>();
  private final Map<Author, Integer> ends = new HashMap<>();
  private Optional<ChangeTime> changeTime = Optional.empty();
  private boolean hasNotedKept;
  private long typedAtSeconds;
  private long keptBytes;
  private long allBytes;

  StoryScan(Iterator<Disk.Entry> entries, long maxBuildBytes) {
    entries.forEachRemaining(entry -> {
      if (DiskLayout.holdsEdits(entry.key())) {
        allBytes += Batch.bytesToBuild(entry.value());
        if (keptBytes < maxBuildBytes) {
          kept.add(entry.value());
          keptBytes = allBytes;
        } else {
          Batch.decode(entry.value(), Integer.MAX_VALUE).forEach(this::note);
        }
      } else if (changeTime.isEmpty()) {
        changeTime = DiskLayout.changeTimeIn(entry);
      }
    });
  }

  /// Empty if building the whole story would take more than `maxBuildBytes`. It then reads no
  /// further.
  static Optional<StoryScan> ifAtMost(Iterator<Disk.Entry> entries, long maxBuildBytes) {
    var read = new ArrayList<Disk.Entry>();
    long bytes = 0;
    while (entries.hasNext() && bytes <= maxBuildBytes) {
      Disk.Entry entry = entries.next();
      if (DiskLayout.holdsEdits(entry.key())) {
        bytes += Batch.bytesToBuild(entry.value());
      }
      read.add(entry);
    }
    return bytes <= maxBuildBytes
        ? Optional.of(new StoryScan(read.iterator(), Long.MAX_VALUE))
        : Optional.empty();
  }

  /// The memory that [#build] takes.
  long bytesToBuild() {
    return keptBytes;
  }

  /// Whether [#build] leaves out some edits.
  boolean isCut() {
    return keptBytes < allBytes;
  }

  /// Whether `copy` has every edit that is on the disk. One that it lacks may be saved later, with
  /// no further write to tell of that.
  boolean isCoveredBy(TextSnapshot copy) {
    if (!hasNotedKept) {
      noteKept(_ -> {});
    }
    return copy.version().covers(Version.of(ends));
  }

  IndexInput build(String id) {
    var history = new History();
    noteKept(history::apply);
    return inputOf(id, TextSnapshot.of(history), isCut());
  }

  /// @param copy of which [#isCoveredBy] is true
  IndexInput withTextOf(String id, TextSnapshot copy) {
    return inputOf(id, copy, false);
  }

  private IndexInput inputOf(String id, TextSnapshot story, boolean isCut) {
    String text = story.text();
    Map<String, String> fields = Embargoes.fieldsOf(story);
    long typedAtMillis = typedAtSeconds * 1000;
    return new IndexInput(
        id,
        fields,
        states.state(),
        text,
        WireFingerprint.of(story, text, fields),
        isImport && !isEdited ? Set.of() : writers,
        changeTime.map(it -> it.given(typedAtMillis)).orElse(typedAtMillis),
        allBytes,
        isCut,
        isCut || StoryExistence.exists(story),
        // A loss changes no document. Whether it has closed the story is asked of the disk.
        StoryAccess.of(id, accessRecords, LossStamp.NONE),
        states.state() == StoryState.READY ? handedInAtMillis(typedAtMillis) : 0,
        addressees.all(
            story.fieldChanges().stream()
                .filter(it -> it.name().equals(StoryState.FIELD))
                .toList()));
  }

  private long handedInAtMillis(long otherwise) {
    return handIns.stream()
        .filter(states::stands)
        .flatMap(it -> Stream.ofNullable(it.stamp()))
        .mapToLong(it -> 1000 * it.epochSeconds())
        .min()
        .orElse(otherwise);
  }

  private void noteKept(Consumer<Edit> also) {
    for (byte[] batch : kept) {
      for (Edit edit : Batch.decode(batch, Integer.MAX_VALUE)) {
        also.accept(edit);
        if (!hasNotedKept) {
          note(edit);
        }
      }
    }
    hasNotedKept = true;
  }

  private void note(Edit edit) {
    states.add(edit);
    addressees.add(edit);
    if (AccessRecord.isOne(edit)) {
      accessRecords.add(AccessRecord.in(edit));
    } else if (edit instanceof Edit.Field field && StoryState.isHandIn(field)) {
      handIns.add(field);
    }
    ends.merge(edit.author(), edit.end(), Math::max);
    CausalStamp stamp = edit.stamp();
    if (stamp != null) {
      if (PutField.isImport(edit)) {
        isImport = true;
      } else if (!PutField.mayBeOfRefusedWrite(edit)) {
        writers.add(edit.author().user());
        isEdited |= !PutField.isOfUnchangedWrite(edit);
      }
      typedAtSeconds = Math.max(typedAtSeconds, stamp.epochSeconds());
    }
  }
}
