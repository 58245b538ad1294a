package org.quillhouse.node.search.index;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// One pass over a story on disk, off the core's thread. Text and fields need a history, so they
/// come only from the first batches, as many as fit in memory. The state, the writers and the time
/// need none and come from all, or the desk would never hear that a very large story is ready.
final class StoryScan {
  private final List<byte[]> kept = new ArrayList<>();
  private final Set<String> writers = new HashSet<>();
  private final StoryState.Reader states = new StoryState.Reader();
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
      }
    });
  }

  /// Empty if building the whole story would take more than `maxBuildBytes`. It then reads no
  /// further.
  static Optional<StoryScan> ifAtMost(Iterator<Disk.Entry> entries, long maxBuildBytes) {
    var edits = new ArrayList<Disk.Entry>();
    long bytes = 0;
    while (entries.hasNext() && bytes <= maxBuildBytes) {
      Disk.Entry entry = entries.next();
      if (DiskLayout.holdsEdits(entry.key())) {
        bytes += Batch.bytesToBuild(entry.value());
        edits.add(entry);
      }
    }
    return bytes <= maxBuildBytes
        ? Optional.of(new StoryScan(edits.iterator(), Long.MAX_VALUE))
        : Optional.empty();
  }

  /// The memory that [#build] takes.
  long bytesToBuild() {
    return keptBytes;
  }

  IndexInput build(String id) {
    var history = new History();
    for (byte[] batch : kept) {
      for (Edit edit : Batch.decode(batch, Integer.MAX_VALUE)) {
        history.apply(edit);
        note(edit);
      }
    }
    TextSnapshot story = TextSnapshot.of(history);
    String text = story.text();
    Map<String, String> fields = story.fields();
    return new IndexInput(
        id, fields, states.state(), text, writers, typedAtSeconds * 1000, allBytes);
  }

  private void note(Edit edit) {
    states.add(edit);
    CausalStamp stamp = edit.stamp();
    if (stamp != null) {
      writers.add(edit.author().user());
      typedAtSeconds = Math.max(typedAtSeconds, stamp.epochSeconds());
    }
  }
}
