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
  private final NodeConnection session;
  private final int subscriptionId;
  private final LocalStory localStory;
  private final ArrayDeque<byte[]> waiting = new ArrayDeque<>(0);

  /// What is left of the first waiting chunk, once that has been begun.
  private List<Edit> rest = List.of();

  private long bytes;

  Download(Clock clock, NodeConnection session, int subscriptionId, LocalStory localStory) {
    this.clock = clock;
    this.session = session;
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
      localStory.applyPage(chunk.batch());
      localStory.stored().replica().history().expect(chunk.remainingWeight());
      return;
    }
    waiting.add(chunk.batch());
    if (waiting.size() == 1) {
      goOn();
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

  /// The next link will ask for whatever has not been applied.
  void abandon() {
    waiting.clear();
    rest = List.of();
  }

  private void goOn() {
    if (!waiting.isEmpty()) {
      applySlice();
    }
    if (!waiting.isEmpty()) {
      long restedAtMillis = clock.nowMillis();
      clock.schedule(1, () -> session.guard(() -> goOnAfter(clock.nowMillis() - restedAtMillis)));
    }
  }

  /// A slice for each turn of a thread whose turns are long would starve the download.
  private void goOnAfter(long delayMillis) {
    if (delayMillis > LONG_TURN_MILLIS) {
      finish();
    } else {
      goOn();
    }
  }

  private void applySlice() {
    byte[] batch = waiting.element();
    if (rest.isEmpty()) {
      askForMore();
      rest = Batch.decode(batch, Protocol.MAX_BATCH_WEIGHT);
    }
    if (localStory.rebaseIfForked(rest)) {
      return;
    }
    List<Edit> slice = rest.subList(0, Math.min(rest.size(), SLICE_EDITS));
    rest = slice.size() == rest.size() ? List.of() : rest.subList(slice.size(), rest.size());
    if (rest.isEmpty()) {
      waiting.remove();
    }
    localStory.stored().recordPage(batch);
    localStory.apply(slice);
  }

  /// Before a chunk is applied, so that the next one travels meanwhile.
  private void askForMore() {
    session.askToCatchUp(new Request.More(subscriptionId));
  }
}
