package org.quillhouse.sync.node.session;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.NodeContext;
import org.quillhouse.sync.node.pacing.Slices;

/// Gives each of many sessions only the ticks that it asks for, so that a tick does not visit every
/// connection. Asking costs no allocation. For the node's thread.
final class TickWheel {
  private static final int MAX_TICKS = 10;
  private static final int SPREAD_MILLIS = NodeContext.TICK_MILLIS * 3 / 4;
  private static final long NEVER = Long.MAX_VALUE;

  /// One session's place.
  final class Entry {
    private final LongConsumer onTick;
    private long dueTick = NEVER;
    private long tickedAtMillis = totalMillis;

    /// @param onTick is given the time that ticks have counted since its last call
    Entry(LongConsumer onTick) {
      this.onTick = onTick;
    }

    /// Asks for one tick: the last within `millis` and within a second, or else the next.
    void tickWithin(long millis) {
      long wanted = tick + Math.clamp(millis / NodeContext.TICK_MILLIS, 1, MAX_TICKS);
      if (wanted < dueTick) {
        dueTick = wanted;
        slotOf(wanted).add(this);
      }
    }

    private void tickIfDueAt(long number) {
      if (dueTick == number) {
        long sinceMillis = totalMillis - tickedAtMillis;
        dueTick = NEVER;
        tickedAtMillis = totalMillis;
        onTick.accept(sinceMillis);
      }
    }
  }

  private final List<ArrayDeque<Entry>> slots =
      Stream.generate(ArrayDeque<Entry>::new).limit(MAX_TICKS + 1).toList();
  private final Clock clock;
  private long tick;
  private long totalMillis;

  TickWheel(Clock clock) {
    this.clock = clock;
  }

  /// The entries that are due are ticked in [Slices], before the next call.
  void tick(long elapsedMillis) {
    totalMillis += elapsedMillis;
    long dueTick = ++tick;
    List<Entry> due = List.copyOf(slotOf(dueTick));
    slotOf(dueTick).clear();
    Slices.walk(clock, due, SPREAD_MILLIS, entry -> entry.tickIfDueAt(dueTick), () -> {});
  }

  private ArrayDeque<Entry> slotOf(long number) {
    return slots.get(Math.floorMod(number, slots.size()));
  }
}
