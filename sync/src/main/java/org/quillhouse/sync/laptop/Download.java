package org.quillhouse.sync.laptop;

import java.util.ArrayDeque;
import java.util.List;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.laptop.connection.NodeConnection;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Edit;

/// The chunks by which one [Subscription] catches up.
///
/// With nobody watching, a chunk goes straight into the history, and the text is put in order once,
/// at the end. A [StoryWatcher] must be told where each edit went, which costs ten times as much.
/// So then a chunk is applied in slices, between which the thread serves the user and other
/// laptops.
final class Download {
  private static final int SLICE_EDITS = 1024;
  private static final int MAX_WAITING_CHUNKS = 3;
  private static final int LONG_TURN_MILLIS = 20;

  private final Clock clock;
  private final NodeConnection connection;
  private final int subscriptionId;
  private final LocalStory localStory;
  private final ArrayDeque<Reply.Chunk> waiting = new ArrayDeque<>(0);

  /// What is left of the first waiting chunk, once that has been begun.
  private List<Edit> unapplied = List.of();

  private long bytes;

  Download(Clock clock, NodeConnection connection, int subscriptionId, LocalStory localStory) {
    this.clock = clock;
    this.connection = connection;
    this.subscriptionId = subscriptionId;
    this.localStory = localStory;
  }

  long bytes() {
    return bytes;
  }

  void onChunk(Reply.Chunk chunk) {
    bytes += chunk.batch().length;
    if (waiting.isEmpty() && !localStory.isWatched()) {
      askForMore();
      localStory.applyPage(chunk.batch(), chunk.tags());
      localStory.stored().replica().history().expect(chunk.remainingWeight());
      return;
    }
    waiting.add(chunk);
    if (waiting.size() == 1) {
      applyNextSlice();
    } else if (waiting.size() > MAX_WAITING_CHUNKS) {
      finish();
    }
  }

  /// Applies all that has come.
  void finish() {
    while (!waiting.isEmpty()) {
      applySlice();
    }
  }

  /// The next subscription will ask for the chunks that have not been begun. One that has is
  /// finished, since its receipts are good only for all of it.
  void abandon() {
    List<Edit> rest = unapplied;
    waiting.clear();
    unapplied = List.of();
    if (!rest.isEmpty() && localStory.stored().findFork(rest) == null) {
      connection.guard(() -> localStory.apply(rest));
    }
  }

  private void applyNextSlice() {
    if (!waiting.isEmpty()) {
      applySlice();
    }
    if (!waiting.isEmpty()) {
      long pausedAtMillis = clock.nowMillis();
      clock.schedule(
          1, () -> connection.guard(() -> resumeAfter(clock.nowMillis() - pausedAtMillis)));
    }
  }

  /// If the thread is so busy that a 1 ms pause took over 20 ms, one slice for each pause would
  /// starve the download, so the rest is applied at once.
  private void resumeAfter(long delayMillis) {
    if (delayMillis > LONG_TURN_MILLIS) {
      finish();
    } else {
      applyNextSlice();
    }
  }

  private void applySlice() {
    Reply.Chunk chunk = waiting.element();
    byte[] batch = chunk.batch();
    if (unapplied.isEmpty()) {
      askForMore();
      unapplied = Batch.decode(batch, Protocol.MAX_BATCH_WEIGHT);
      localStory.stored().expectReceipts(connection.cluster().issuer(), unapplied, chunk.tags());
    }
    if (localStory.rebaseIfForked(unapplied)) {
      return;
    }
    List<Edit> slice = unapplied.subList(0, Math.min(unapplied.size(), SLICE_EDITS));
    unapplied =
        slice.size() == unapplied.size()
            ? List.of()
            : unapplied.subList(slice.size(), unapplied.size());
    if (unapplied.isEmpty()) {
      waiting.remove();
    }
    localStory.stored().recordPage(batch);
    localStory.apply(slice);
  }

  /// Before a chunk is applied, so that the next one travels meanwhile.
  private void askForMore() {
    connection.askToCatchUp(new Request.More(subscriptionId));
  }
}
