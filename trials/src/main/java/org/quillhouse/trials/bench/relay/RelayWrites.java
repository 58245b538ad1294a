package org.quillhouse.trials.bench.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;

/// Decides when each laptop is written to: once a turn at most, a crowd in slices so that saves do
/// not wait behind it, and an idle laptop when it needs a heartbeat.
final class RelayWrites {
  private static final int CROWD = 64;
  private static final int SLICE = 48;
  private static final long SWEEP_NANOS = 100_000_000;
  private static final int SWEEP_STEPS = 10;
  private static final byte[] HEARTBEAT = ReplyCodec.encode(new Reply.Pong(0));

  private final List<RelayLaptop> laptops = new ArrayList<>();
  private final List<RelayLaptop> thisTurn = new ArrayList<>();
  private final ArrayDeque<RelayLaptop> crowd = new ArrayDeque<>();
  private long sweepAtNanos = System.nanoTime();
  private int swept;

  void add(RelayLaptop laptop) {
    laptops.add(laptop);
  }

  void remove(RelayLaptop laptop) {
    laptops.remove(laptop);
  }

  /// @param audience how many laptops get the same message
  void flushLater(RelayLaptop laptop, int audience) {
    if (audience <= CROWD && !laptop.awaitsFlush) {
      laptop.awaitsFlush = thisTurn.add(laptop);
    } else if (audience > CROWD && !laptop.awaitsSlice) {
      laptop.awaitsSlice = crowd.add(laptop);
    }
  }

  boolean hasBacklog() {
    return !crowd.isEmpty();
  }

  void endTurn(long nowNanos) {
    if (nowNanos - sweepAtNanos >= 0) {
      sweepSome(nowNanos);
    }
    for (RelayLaptop laptop : thisTurn) {
      laptop.awaitsFlush = false;
      flush(laptop, nowNanos);
    }
    thisTurn.clear();
    for (int left = SLICE; left > 0 && !crowd.isEmpty(); left--) {
      RelayLaptop laptop = crowd.remove();
      laptop.awaitsSlice = false;
      flush(laptop, nowNanos);
    }
  }

  private static void flush(RelayLaptop laptop, long nowNanos) {
    laptop.sentAtNanos = nowNanos;
    laptop.flush();
  }

  private void sweepSome(long nowNanos) {
    sweepAtNanos = nowNanos + SWEEP_NANOS / SWEEP_STEPS;
    int end = Math.min(laptops.size(), swept + laptops.size() / SWEEP_STEPS + 1);
    for (; swept < end; swept++) {
      RelayLaptop laptop = laptops.get(swept);
      long quietNanos = nowNanos + SWEEP_NANOS - laptop.sentAtNanos;
      if (quietNanos >= 1_000_000L * Protocol.HEARTBEAT_MILLIS && !laptop.isStandby()) {
        laptop.add(HEARTBEAT);
        flushLater(laptop, 1);
      }
    }
    if (swept >= laptops.size()) {
      swept = 0;
    }
  }
}
