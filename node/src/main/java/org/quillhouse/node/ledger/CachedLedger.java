package org.quillhouse.node.ledger;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.orders.AdminWriteQuorum;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.ledger.Ledger;

/// A ledger of settings, which seldom changes and which every node needs, even while its homes are
/// down. Each node keeps what it last made of it. A change is announced in the [GossipMap], which
/// has only a number, so a cluster that has none of these settings reads nothing. For any thread
/// but the core's.
public final class CachedLedger<T> {
  private static final String PREFIX = Names.INTERNAL + "settings.";

  /// For a change whose node died before it could announce it.
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  private record Known<T>(GossipMap.@Nullable Entry announcement, long readAtNanos, T value) {}

  private final String story;
  private final Ledgers ledgers;
  private final AdminWriteQuorum quorum;
  private final Function<List<String>, T> meaning;
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private final AtomicReference<Known<T>> known;

  /// @param meaning of the entries, earliest first
  public CachedLedger(
      String name, Ledgers ledgers, AdminWriteQuorum quorum, Function<List<String>, T> meaning) {
    this.ledgers = ledgers;
    this.quorum = quorum;
    this.meaning = meaning;
    story = PREFIX + name;
    known = new AtomicReference<>(new Known<>(null, System.nanoTime(), meaning.apply(List.of())));
  }

  /// What a restored cluster must be told, if its backup has this story.
  public static Map<String, GossipMap.Entry> announcementOf(String story) {
    return story.startsWith(PREFIX) ? Map.of(story, new GossipMap.Entry(0, "")) : Map.of();
  }

  /// With every change that this node has heard of. Throws a 503 if it has been unable to read one.
  public T get() throws InterruptedException, CoreBusyException {
    return isBehind() ? read() : lastKnown();
  }

  /// What [#get] last gave. It waits for nothing, so the core may call it too, and it has a change
  /// read in the background.
  public T lastKnown() {
    Known<T> last = last();
    boolean isOld =
        last.announcement != null && System.nanoTime() - last.readAtNanos > MAX_AGE.toNanos();
    if ((isOld || isBehind()) && isRefreshing.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::refresh);
    }
    return last.value;
  }

  /// Adds the entry that `wanted` makes of the settings, until it makes none. Returns once all
  /// nodes in reach have heard.
  public T change(Function<T, Optional<String>> wanted)
      throws InterruptedException, CoreBusyException {
    Ledger ledger = ledgers.append(story, it -> wanted.apply(meaningOf(it)));
    GossipMap.Entry last = quorum.orders().get(story);
    long number = Math.max(ledger.entries().size(), last == null ? 0 : last.epochSeconds() + 1);
    quorum.spreadInReach(Map.of(story, new GossipMap.Entry(number, "")));
    return meaningOf(ledger);
  }

  private boolean isBehind() {
    return !Objects.equals(last().announcement, quorum.orders().get(story));
  }

  private Known<T> last() {
    return Objects.requireNonNull(known.get());
  }

  private T read() throws InterruptedException, CoreBusyException {
    var fresh =
        new Known<>(quorum.orders().get(story), System.nanoTime(), meaningOf(ledgers.read(story)));
    known.updateAndGet(old -> fresh.readAtNanos - old.readAtNanos > 0 ? fresh : old);
    return fresh.value;
  }

  private T meaningOf(Ledger ledger) {
    return meaning.apply(ledger.entries().stream().map(Ledger.Entry::value).toList());
  }

  private void refresh() {
    try {
      read();
    } catch (HttpProblem | CoreBusyException | InterruptedException _) {
      // The next caller tries again.
    } finally {
      isRefreshing.set(false);
    }
  }
}
