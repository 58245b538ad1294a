package org.quillhouse.sync.node.serving;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.quillhouse.sync.protocol.Presence;

/// Tells one story's laptops of each other's presence, without ever holding up a key. Every laptop
/// comes to know every window, but a node sends only so much for each laptop that it has. So when a
/// crowd moves, the carets come late, and the cost each second does not grow with its square.
///
/// Nothing is queued. Each window's latest presence has a number, and each laptop knows how far it
/// has been told. The windows of those who write in the story go first. For the node's thread.
final class PresenceFeed {
  /// What one round may send is this for each laptop, but at least [#LEAST_ROUND_BYTES].
  private static final int ROUND_BYTES_A_LAPTOP = 400;

  private static final int LEAST_ROUND_BYTES = 256 << 10;

  /// A key waits behind one message at most, which even a thin line carries in a moment.
  private static final int MESSAGE_BYTES = 8 << 10;

  private static final int HEADER_BYTES = 12;

  /// A laptop that reads nothing for so many departures may go on showing the earliest.
  private static final int MAX_DEPARTURES = 20_000;

  private static final int WRITERS = 0;
  private static final int OTHERS = 1;

  private record Item(int lane, long number) {}

  private static final class Reader {
    final long ownKey;

    /// Whoever left before this number is no news to it.
    final long joinedAt;

    /// For each lane, the number up to which it has been told.
    final long[] toldUpTo = new long[2];

    Reader(long ownKey, long joinedAt) {
      this.ownKey = ownKey;
      this.joinedAt = joinedAt;
    }
  }

  private final List<NavigableMap<Long, Presence>> lanes =
      List.of(new TreeMap<>(), new TreeMap<>());
  private final Map<Long, Item> itemsByKey = new HashMap<>();
  private final Queue<Item> departures = new ArrayDeque<>();

  /// Whoever was sent something longest ago is first.
  private final SequencedMap<LaptopSubscriber, Reader> readers = new LinkedHashMap<>();

  private long lastNumber;

  void add(LaptopSubscriber laptop, long ownKey) {
    readers.putFirst(laptop, new Reader(ownKey, lastNumber));
  }

  void remove(LaptopSubscriber laptop) {
    readers.remove(laptop);
  }

  /// Takes the place of any earlier presence of that window. One with no bytes has left.
  void put(Presence presence, boolean isWriter) {
    var item = new Item(isWriter ? WRITERS : OTHERS, ++lastNumber);
    Item earlier = itemsByKey.put(presence.key(), item);
    if (earlier != null) {
      lanes.get(earlier.lane()).remove(earlier.number());
    }
    lanes.get(item.lane()).put(item.number(), presence);
    if (isGone(presence)) {
      departures.add(item);
    }
  }

  /// Whether the window waits among those of people who have not written.
  boolean isAmongOthers(long key) {
    Item item = itemsByKey.get(key);
    return item != null && item.lane() == OTHERS;
  }

  /// Sends one round, and says whether any laptop has more to come.
  boolean send() {
    long roundBytes = Math.max(LEAST_ROUND_BYTES, (long) ROUND_BYTES_A_LAPTOP * readers.size());
    // The writers leave a quarter for the others.
    long leftBytes = roundBytes / 4 + send(WRITERS, roundBytes / 4 * 3);
    var _ = send(OTHERS, leftBytes);
    forgetDepartures();
    return readers.values().stream().anyMatch(it -> lacks(it, WRITERS) || lacks(it, OTHERS));
  }

  /// Returns what is left of `bytes`.
  private long send(int lane, long bytes) {
    long leftBytes = bytes;
    for (Map.Entry<LaptopSubscriber, Reader> each : List.copyOf(readers.entrySet())) {
      LaptopSubscriber laptop = each.getKey();
      Reader reader = each.getValue();
      if (leftBytes > 0 && lacks(reader, lane) && laptop.takesPresences()) {
        List<Presence> news = takeNews(reader, lane);
        if (!news.isEmpty()) {
          readers.putLast(laptop, reader);
          leftBytes -= laptop.sendPresences(news);
        }
      }
    }
    return leftBytes;
  }

  private List<Presence> takeNews(Reader reader, int lane) {
    var news = new ArrayList<Presence>();
    Iterator<Map.Entry<Long, Presence>> untold =
        lanes.get(lane).tailMap(reader.toldUpTo[lane], false).entrySet().iterator();
    for (int bytes = 0; bytes < MESSAGE_BYTES && untold.hasNext(); ) {
      Map.Entry<Long, Presence> next = untold.next();
      Presence presence = next.getValue();
      reader.toldUpTo[lane] = next.getKey();
      if (presence.key() != reader.ownKey
          && !(isGone(presence) && next.getKey() <= reader.joinedAt)) {
        news.add(presence);
        bytes += HEADER_BYTES + presence.user().length() + presence.presenceBytes().length;
      }
    }
    return news;
  }

  private boolean lacks(Reader reader, int lane) {
    return lanes.get(lane).higherKey(reader.toldUpTo[lane]) != null;
  }

  /// A departure is kept until every laptop that may show that window has been told.
  private void forgetDepartures() {
    long[] toldToAll = {lastNumber, lastNumber};
    for (Reader reader : readers.values()) {
      for (int lane = WRITERS; lane <= OTHERS; lane++) {
        if (lacks(reader, lane)) {
          toldToAll[lane] =
              Math.min(toldToAll[lane], Math.max(reader.toldUpTo[lane], reader.joinedAt));
        }
      }
    }
    while (!departures.isEmpty()
        && (departures.size() > MAX_DEPARTURES
            || departures.element().number() <= toldToAll[departures.element().lane()])) {
      Item item = departures.remove();
      Presence gone = lanes.get(item.lane()).remove(item.number());
      if (gone != null) {
        itemsByKey.remove(gone.key());
      }
    }
  }

  private static boolean isGone(Presence presence) {
    return presence.presenceBytes().length == 0;
  }
}
