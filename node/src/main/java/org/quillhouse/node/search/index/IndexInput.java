package org.quillhouse.node.search.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.node.disk.RocksDisk;
import org.quillhouse.sync.StoryState;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.TextSnapshot;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// A story as the desk reads it off this node's disk: with all that is durable there, which for a
/// moment may be more than is saved.
///
/// @param typedAtMillis when its latest burst began, by its author's clock
/// @param buildBytes the memory that reading it took, which is also a measure of the work
record IndexInput(
    String id,
    Map<String, String> fields,
    StoryState state,
    String text,
    Set<String> writers,
    long typedAtMillis,
    long buildBytes) {

  /// A story is read only as far as fits in this: with the usual heap, several million characters.
  private static final long MAX_BUILD_BYTES = Runtime.getRuntime().maxMemory() / 6;

  private static final int MEMORY_RETRY_MILLIS = 1_000;
  private static final int MAX_FIELD_CHARS = 300;

  /// A burst lasts ten seconds. The rest is for a laptop's clock and line.
  private static final long LIVE_MILLIS = 30_000;

  interface User {
    void use(IndexInput story) throws IOException;
  }

  /// Waits, if need be, until `heapBudget` has room for it. The room that its history took is then
  /// enough for the index's buffers, so it is kept until `user` returns.
  static void read(String id, RocksDisk disk, HeapBudget heapBudget, User user)
      throws IOException, InterruptedException {
    List<byte[]> batches = disk.readNow(DiskLayout.storyPrefix(id), IndexInput::firstBatches);
    long bytes = batches.stream().mapToLong(Batch::bytesToBuild).sum();
    while (!heapBudget.tryBorrow(bytes)) {
      Thread.sleep(MEMORY_RETRY_MILLIS);
    }
    try {
      user.use(build(id, batches, bytes));
    } finally {
      heapBudget.giveBack(bytes);
    }
  }

  private static List<byte[]> firstBatches(Iterator<Disk.Entry> entries) {
    var batches = new ArrayList<byte[]>();
    for (long bytes = 0; entries.hasNext() && bytes < MAX_BUILD_BYTES; ) {
      Disk.Entry entry = entries.next();
      if (DiskLayout.holdsEdits(entry.key())) {
        batches.add(entry.value());
        bytes += Batch.bytesToBuild(entry.value());
      }
    }
    return batches;
  }

  private static IndexInput build(String id, List<byte[]> batches, long bytes) {
    var history = new History();
    var writers = new HashSet<String>();
    var states = new StoryState.Reader();
    long typedAtSeconds = 0;
    for (byte[] batch : batches) {
      for (Edit edit : Batch.decode(batch, Integer.MAX_VALUE)) {
        history.apply(edit);
        states.add(edit);
        CausalStamp stamp = edit.stamp();
        if (stamp != null) {
          writers.add(edit.author().user());
          typedAtSeconds = Math.max(typedAtSeconds, stamp.epochSeconds());
        }
      }
    }
    TextSnapshot story = TextSnapshot.of(history);
    String text = story.text();
    Map<String, String> fields = story.fields();
    StoryState state = states.state(fields.getOrDefault(StoryState.FIELD, ""));
    return new IndexInput(id, fields, state, text, writers, typedAtSeconds * 1000, bytes);
  }

  /// When the story last changed, given that it had by `seenAtMillis`. A disk is also written by
  /// repairs and moves, which must not bring old stories to the top, so the node's own exact time
  /// counts only if the author's rough one is near it.
  long changedAtMillis(long seenAtMillis) {
    return seenAtMillis - typedAtMillis < LIVE_MILLIS ? seenAtMillis : typedAtMillis;
  }

  StorySummary summary(long changedAtMillis) {
    return new StorySummary(
        id,
        field("slug"),
        field("headline"),
        field("byline"),
        field("urgency"),
        state,
        SearchTerms.excerpt(text, 0),
        changedAtMillis,
        List.of(),
        0,
        List.of());
  }

  String field(String name) {
    return SearchTerms.beginning(fields.getOrDefault(name, ""), MAX_FIELD_CHARS);
  }
}
