package org.quillhouse.sync.node.pacing;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.replica.CheckedBatch;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.codec.MalformedException;

/// Has a node's packed offers decoded and measured off its thread, a few at a time, and each
/// caller's in turn. So the node's thread never has more than a few pages ahead of a keystroke, and
/// a flood delays only its own user. For the node's thread.
public final class PageChecks {
  /// Enough that the node's thread need not wait for the next.
  private static final int MAX_UNDER_WAY = 4;

  private final Clock clock;
  private final Checksum checksum;
  private final SequencedMap<String, ArrayDeque<OfferQueue>> waitingByCaller =
      new LinkedHashMap<>();
  private int underWay;

  public PageChecks(Clock clock, Checksum checksum) {
    this.clock = clock;
    this.checksum = checksum;
  }

  /// Has [OfferQueue#onTurn] called once, perhaps at once.
  void awaitTurn(String caller, OfferQueue queue) {
    waitingByCaller.computeIfAbsent(caller, _ -> new ArrayDeque<>(2)).add(queue);
    giveTurns();
  }

  /// `then` gets what gives the result, or throws if the batch is malformed.
  void checkInBackground(byte[] batch, Consumer<Supplier<CheckedBatch>> then) {
    underWay++;
    clock.inBackground(
        () -> check(batch),
        result -> {
          underWay--;
          giveTurns();
          then.accept(result);
        });
  }

  /// Any thread may call this.
  Supplier<CheckedBatch> check(byte[] batch) {
    try {
      var checked = CheckedBatch.of(batch, checksum);
      return () -> checked;
    } catch (MalformedException e) {
      return () -> {
        throw e;
      };
    }
  }

  private void giveTurns() {
    while (underWay < MAX_UNDER_WAY && !waitingByCaller.isEmpty()) {
      var first = waitingByCaller.pollFirstEntry();
      OfferQueue queue = first.getValue().remove();
      if (!first.getValue().isEmpty()) {
        waitingByCaller.put(first.getKey(), first.getValue());
      }
      queue.onTurn();
    }
  }
}
