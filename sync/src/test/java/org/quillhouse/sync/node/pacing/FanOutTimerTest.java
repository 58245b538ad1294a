package org.quillhouse.sync.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;

/// Two homes save a key every millisecond, and stream them to ten guests that are a hop away.
class FanOutTimerTest implements Clock {
  /// So many readers make a period of 8 ms.
  private static final int CROWD = 400;

  private static final int PERIOD_MILLIS = 8;
  private static final int HOP_MILLIS = 1;

  private record Task(long atMillis, long number, Runnable work) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMillis).thenComparingLong(Task::number));
  private final List<Server> homes = List.of(new Server(), new Server());
  private final List<Server> guests = IntStream.range(0, 10).mapToObj(_ -> new Server()).toList();
  private final List<Long> savedAtMillis = new ArrayList<>();
  private long nowMillis = 1_000;
  private long scheduled;

  @Test
  void theLastReaderWaitsHalfAPeriodAtTheMedianAndOneAtMost() {
    // The nodes start out of step with each other.
    homes.getLast().timer.onUnsent();
    for (Server guest : guests) {
      guest.timer.onUnsent();
      pass(1);
    }
    // A lull would put them in step without any flush.
    typeWithoutALull(50);

    List<Long> waits = type(800);

    assertThat(waits.get(waits.size() / 2)).isLessThanOrEqualTo(PERIOD_MILLIS / 2 + HOP_MILLIS);
    assertThat(waits.getLast()).isLessThanOrEqualTo(PERIOD_MILLIS + HOP_MILLIS);
    assertThat(guests).allMatch(guest -> guest.sends < 850 / PERIOD_MILLIS + 10);
  }

  @Test
  void whenTheLeadingHomeStopsTheNextTakesOver() {
    type(50);
    schedule(20, () -> homes.getFirst().paused = true);

    // Two periods without a flush, and half of one since the guest gave up waiting and sent.
    assertThat(type(100).getLast()).isLessThanOrEqualTo(5 * PERIOD_MILLIS / 2 + HOP_MILLIS);
    assertThat(type(100).getLast()).isLessThanOrEqualTo(PERIOD_MILLIS + HOP_MILLIS);
  }

  @Test
  void aKeyAfterALullWaitsForNothing() {
    type(50);

    assertThat(type(1)).containsExactly((long) HOP_MILLIS);
  }

  @Test
  void aGuestWithManyMoreReadersThanTheHomesSkipsFlushes() {
    Server crowded = guests.getFirst();
    crowded.readers = 25 * CROWD;

    type(800);

    assertThat(crowded.sends).isLessThan(guests.getLast().sends / 2);
  }

  @Test
  void aBusyNodeBatchesForOneReaderToo() {
    Server busy = guests.getFirst();
    busy.readers = 1;
    busy.delay.setBusyMillis(_ -> 25);

    type(100);

    assertThat(busy.sends).as("13 without the delay").isLessThanOrEqualTo(6);
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    tasks.add(new Task(nowMillis + delayMillis, scheduled++, task));
  }

  /// Returns how long each key took to leave the last guest, shortest first.
  private List<Long> type(int keys) {
    int first = savedAtMillis.size();
    typeWithoutALull(keys);
    pass(100);
    return IntStream.range(first, first + keys).mapToObj(this::lastWaitMillis).sorted().toList();
  }

  private void typeWithoutALull(int keys) {
    for (int key = 0; key < keys; key++) {
      savedAtMillis.add(nowMillis);
      homes.forEach(home -> home.learn(savedAtMillis.size()));
      pass(1);
    }
  }

  private long lastWaitMillis(int key) {
    return guests.stream().mapToLong(guest -> guest.sentAtMillis.get(key)).max().orElseThrow()
        - savedAtMillis.get(key);
  }

  private void pass(long millis) {
    long endMillis = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.element().atMillis() < endMillis) {
      Task task = tasks.remove();
      nowMillis = task.atMillis();
      task.work().run();
    }
    nowMillis = endMillis;
  }

  private final class Server implements FanOutTimer.Readers {
    final FanOutDelay delay = new FanOutDelay(10, new SaveLatency());
    final FanOutTimer timer = new FanOutTimer(FanOutTimerTest.this, delay, this);
    final List<Long> sentAtMillis = new ArrayList<>();
    int readers = CROWD;
    int known;
    int sends;
    boolean paused;

    void learn(int keys) {
      boolean hadUnsent = hasUnsent();
      known = Math.max(known, keys);
      if (!hadUnsent && hasUnsent()) {
        timer.onUnsent();
      }
    }

    @Override
    public int count() {
      return readers;
    }

    @Override
    public boolean hasUnsent() {
      return sentAtMillis.size() < known;
    }

    @Override
    public void send() {
      sends++;
      while (hasUnsent()) {
        sentAtMillis.add(nowMillis);
      }
      int keys = known;
      followers().forEach(server -> schedule(HOP_MILLIS, () -> server.learn(keys)));
    }

    @Override
    public void lead(int periodMillis) {
      followers().forEach(server -> schedule(HOP_MILLIS, () -> server.timer.onFlush(periodMillis)));
    }

    private List<Server> followers() {
      var followers = new ArrayList<Server>();
      if (homes.contains(this) && !paused) {
        followers.addAll(homes.subList(homes.indexOf(this) + 1, homes.size()));
        followers.addAll(guests);
      }
      return followers;
    }
  }
}
