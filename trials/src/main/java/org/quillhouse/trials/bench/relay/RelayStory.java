package org.quillhouse.trials.bench.relay;

import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.AuthorTable;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.ApplyResult;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.text.history.Version;

/// One story on one home of the relay: its history, its readers, and the saved edits that they have
/// yet to get.
final class RelayStory {
  final String id;
  final long hash;
  final History history = new History();
  final List<RelayLaptop.Reader> readers = new ArrayList<>(2);

  /// The story's number on this home's own stream, or -1 until it has one.
  int number = -1;

  private final AuthorTable toReaders = new AuthorTable();
  private final AuthorTable[] onStream = new AuthorTable[RelayStreams.HOMES];
  private final List<Edit> unsent = new ArrayList<>(0);
  private final List<Runnable> opening = new ArrayList<>(0);
  private int unsavedBatches;
  private long sendAtNanos = System.nanoTime();

  RelayStory(String id) {
    this.id = id;
    hash = Shards.hash(id);
  }

  AuthorTable authorsOn(int stream) {
    if (onStream[stream] == null) {
      onStream[stream] = new AuthorTable();
    }
    return onStream[stream];
  }

  /// The history also has unsaved edits, so a catch-up waits for a moment when it has none.
  void open(RelayLaptop.Reader reader, Version has) {
    opening.add(() -> catchUp(reader, has));
    openIfSettled();
  }

  void apply(List<Edit> edits) {
    for (Edit edit : edits) {
      ApplyResult result = history.apply(edit);
      if (result instanceof ApplyResult.Missing || result instanceof ApplyResult.Invalid) {
        throw new IllegalStateException(edit + " does not apply: " + result);
      }
    }
    unsavedBatches++;
  }

  /// Returns whether these are the first edits of the next batch.
  boolean onSaved(List<Edit> edits) {
    unsavedBatches--;
    if (readers.isEmpty()) {
      openIfSettled();
      return false;
    }
    boolean isFirst = unsent.isEmpty();
    unsent.addAll(edits);
    return isFirst;
  }

  /// Returns whether the batch has gone.
  boolean sendIfDue(long nowNanos, RelayTuning tuning) {
    if (nowNanos - sendAtNanos < 0) {
      return false;
    }
    sendAtNanos = nowNanos + tuning.holdNanos(readers.size());
    byte[] batch = Batch.encode(unsent, toReaders);
    unsent.clear();
    // Readers are in the order of their subscriptions' ids, so most share a message.
    int subscription = -1;
    byte[] message = batch;
    for (RelayLaptop.Reader reader : readers) {
      if (reader.subscription != subscription) {
        subscription = reader.subscription;
        message = ReplyCodec.encode(new Reply.Edits(subscription, batch, List.of()));
      }
      reader.deliver(message, readers.size());
    }
    openIfSettled();
    return true;
  }

  String text() {
    var replica = new Replica();
    history.lacking(Version.EMPTY, Integer.MAX_VALUE).forEach(replica::apply);
    return replica.text();
  }

  private void openIfSettled() {
    if (unsavedBatches == 0 && unsent.isEmpty() && !opening.isEmpty()) {
      opening.forEach(Runnable::run);
      opening.clear();
    }
  }

  private void catchUp(RelayLaptop.Reader reader, Version from) {
    if (reader.isClosed) {
      return;
    }
    Version has = from;
    while (!has.covers(history.version())) {
      List<Edit> edits = history.lacking(has, Protocol.WINDOW_WEIGHT);
      reader.send(new Reply.Chunk(reader.subscription, 0, false, Batch.encode(edits), List.of()));
      has = has.with(edits);
    }
    reader.send(new Reply.Live(reader.subscription, toReaders.authors()));
    int at = readers.size();
    while (at > 0 && readers.get(at - 1).subscription > reader.subscription) {
      at--;
    }
    readers.add(at, reader);
  }
}
