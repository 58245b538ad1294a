package org.quillhouse.node.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.ChecksummedJson;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.orders.AdminWriteQuorum;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.sync.Names;
import org.quillhouse.sync.ledger.Ledger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A ledger of settings, which seldom changes and which every node needs, even while its homes are
/// down. Each node keeps what it last read, on its disk too. A change is announced in the
/// [GossipMap], which has only a number, so a cluster that has none of these settings reads
/// nothing. For any thread but the core's.
public final class CachedLedger<T> {
  private static final Logger LOG = LoggerFactory.getLogger(CachedLedger.class);
  private static final String PREFIX = Names.INTERNAL + "settings.";

  /// For a change whose node died before it could announce it.
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  private record Known<T>(
      GossipMap.@Nullable Entry announcement, long readAtNanos, long fingerprint, T value) {}

  private record Stored(
      GossipMap.@Nullable Entry announcement, long fingerprint, List<String> entries) {}

  private final String story;
  private final Path file;
  private final Ledgers ledgers;
  private final AdminWriteQuorum quorum;
  private final Rebuilds rebuilds;
  private final Function<List<String>, T> meaning;
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private final AtomicReference<Known<T>> known;

  /// @param data the node's data folder
  /// @param meaning of the entries, earliest first
  public CachedLedger(
      String name,
      Ledgers ledgers,
      Rebuilds rebuilds,
      Path data,
      Function<List<String>, T> meaning) {
    this.ledgers = ledgers;
    this.rebuilds = rebuilds;
    quorum = rebuilds.quorum();
    this.meaning = meaning;
    story = storedAs(name);
    file = data.resolve(name + ".json");
    Stored stored = storedIn(file);
    known =
        new AtomicReference<>(
            new Known<>(
                stored.announcement,
                System.nanoTime(),
                stored.fingerprint,
                meaning.apply(stored.entries)));
  }

  public static String storedAs(String name) {
    return PREFIX + name;
  }

  /// What a restored cluster must be told, if its backup has this story.
  public static Map<String, GossipMap.Entry> announcementOf(String story) {
    return story.startsWith(PREFIX) ? Map.of(story, new GossipMap.Entry(0, "")) : Map.of();
  }

  /// With every change that this node has heard of. Throws a 503 if it has been unable to read one.
  public T get() throws InterruptedException, CoreBusyException {
    return isBehind() ? read(ledgers) : lastKnown();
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
    Ledger ledger =
        ledgers.append(
            story,
            it ->
                wanted
                    .apply(meaningOf(it))
                    .map(value -> SettingEntries.next(it, rebuilds.latest(), value)));
    GossipMap.Entry last = quorum.orders().get(story);
    long number = Math.max(ledger.entries().size(), last == null ? 0 : last.epochSeconds() + 1);
    quorum.spreadInReach(Map.of(story, new GossipMap.Entry(number, "")));
    return meaningOf(ledger);
  }

  /// With every change that was made before this call. Throws a 503 if its homes are out of reach.
  public T readFrom(StatementStore store) throws InterruptedException, CoreBusyException {
    return read(new Ledgers(store));
  }

  /// Whether this node has heard that there are any such settings.
  public boolean isAnnounced() {
    return quorum.orders().get(story) != null;
  }

  /// Whether this node has heard of a change that it has not read.
  public boolean isBehind() {
    return !Objects.equals(last().announcement, quorum.orders().get(story));
  }

  private Known<T> last() {
    return Objects.requireNonNull(known.get());
  }

  private T read(Ledgers from) throws InterruptedException, CoreBusyException {
    GossipMap.Entry announcement = quorum.orders().get(story);
    long beganNanos = System.nanoTime();
    Ledger ledger = from.read(story);
    Known<T> last = last();
    T value = ledger.fingerprint() == last.fingerprint ? last.value : meaningOf(ledger);
    keep(new Known<>(announcement, beganNanos, ledger.fingerprint(), value), ledger);
    return value;
  }

  private synchronized void keep(Known<T> fresh, Ledger ledger) {
    Known<T> old = last();
    if (fresh.readAtNanos - old.readAtNanos <= 0) {
      return;
    }
    known.set(fresh);
    if (fresh.fingerprint != old.fingerprint
        || !Objects.equals(fresh.announcement, old.announcement)) {
      try {
        ChecksummedJson.write(
            file,
            new Stored(fresh.announcement, fresh.fingerprint, SettingEntries.valuesIn(ledger)));
      } catch (IOException e) {
        LOG.warn("Cannot write {}: {}", file, e.toString());
      }
    }
  }

  private static Stored storedIn(Path file) {
    if (Files.exists(file)) {
      try {
        return ChecksummedJson.read(file, Stored.class);
      } catch (SetupException e) {
        LOG.warn("{}; it is read again from the cluster", e.getMessage());
      }
    }
    return new Stored(null, 0, List.of());
  }

  private T meaningOf(Ledger ledger) {
    return meaning.apply(SettingEntries.valuesIn(ledger));
  }

  private void refresh() {
    try {
      read(ledgers);
    } catch (HttpProblem | CoreBusyException | InterruptedException _) {
      // The next caller tries again.
    } finally {
      isRefreshing.set(false);
    }
  }
}
