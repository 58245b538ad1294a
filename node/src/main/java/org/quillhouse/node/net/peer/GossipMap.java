package org.quillhouse.node.net.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.ChecksummedJson;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.text.codec.ByteReader;
import org.quillhouse.text.codec.ByteWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A small last-writer-wins map that every node holds in full. It stores what admins have ordered:
/// who is revoked, which stories are archived, and when shards were rebuilt.
///
/// Keys are never removed, so replicas merge in any order with no ZooKeeper. A node applies a
/// change at once, writes `orders.json` and its copy, and then gossips the whole map. So one
/// message both spreads an entry and acknowledges it. A node that was down gets it before any
/// peer's reply can complete a read quorum (R10). Any thread may call it; a lookup is O(1).
public final class GossipMap {
  private static final Logger LOG = LoggerFactory.getLogger(GossipMap.class);

  /// Each has the whole map. A node that forgot it would still count in quorums.
  private static final List<String> FILES = List.of("orders.json", "orders-copy.json");

  private static final int ENTRY_BYTES = 200;
  private static final String REQUEST = "request/";
  private static final Comparator<Entry> EARLIEST_FIRST =
      Comparator.comparingLong(Entry::epochSeconds).thenComparing(Entry::value);

  public record Entry(long epochSeconds, String value) {}

  private record Stored(Map<String, Entry> orders) {}

  /// An admin waiting to hear which nodes have some entries on disk.
  private static final class Wait {
    final Map<String, Entry> entries;
    final Set<String> holders = ConcurrentHashMap.newKeySet();

    Wait(Map<String, Entry> entries) {
      this.entries = entries;
    }
  }

  private final String self;
  private final Path data;
  private final Runnable onChange;
  private final Consumer<byte[]> post;
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private final Set<Wait> waits = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean writeIsDue = new AtomicBoolean();
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("orders").daemon().factory());

  private UnaryOperator<Map<String, Entry>> amendment = UnaryOperator.identity();

  /// Makes an empty map.
  ///
  /// @param onChange applies new orders to the connections that are open
  /// @param post tells every other node, now and whenever one connects
  public GossipMap(String self, Path data, Runnable onChange, Consumer<byte[]> post) {
    this.self = self;
    this.data = data;
    this.onChange = onChange;
    this.post = post;
  }

  /// Has `amendment` see another node's map, and add to it, just before it is merged into this one.
  /// What it adds reaches the disk and the other nodes together with the rest.
  public synchronized void amendNewsWith(UnaryOperator<Map<String, Entry>> amendment) {
    this.amendment = amendment;
  }

  /// Of two entries under one key, the one that every node keeps.
  public static Entry later(Entry one, Entry other) {
    return EARLIEST_FIRST.compare(one, other) >= 0 ? one : other;
  }

  /// Replaces the map in a data folder.
  public static void write(Path data, Map<String, Entry> entries) throws IOException {
    for (String file : FILES) {
      ChecksummedJson.write(data.resolve(file), new Stored(new TreeMap<>(entries)));
    }
  }

  /// Takes up what is on disk. It must be called before any request is served.
  public void load() {
    List<Map<String, Entry>> copies = readableCopies();
    if (copies.isEmpty()) {
      return;
    }
    copies.forEach(this::merge);
    Map<String, Entry> all = Map.copyOf(entries);
    post.accept(gossipOf(all));
    if (!copies.equals(Collections.nCopies(FILES.size(), all))) {
      tryToWrite(all);
    }
  }

  /// Whether this node had orders on its disk, and can no longer read them.
  public boolean hasLostItsFiles() {
    return FILES.stream().anyMatch(file -> Files.exists(data.resolve(file)))
        && readableCopies().isEmpty();
  }

  private List<Map<String, Entry>> readableCopies() {
    var copies = new ArrayList<Map<String, Entry>>();
    for (String file : FILES) {
      if (Files.exists(data.resolve(file))) {
        try {
          copies.add(ChecksummedJson.read(data.resolve(file), Stored.class).orders());
        } catch (SetupException e) {
          LOG.warn("{}; there are other copies", e.getMessage());
        }
      }
    }
    return copies;
  }

  public @Nullable Entry get(String key) {
    return entries.get(key);
  }

  /// The entries whose keys start with `prefix`, by the rest of the key.
  public SortedMap<String, Entry> under(String prefix) {
    var found = new TreeMap<String, Entry>();
    entries.forEach((key, entry) -> {
      if (key.startsWith(prefix)) {
        found.put(key.substring(prefix.length()), entry);
      }
    });
    return found;
  }

  /// All that admins have ordered, without the entries by which nodes ask each other to confirm.
  public Map<String, Entry> all() {
    var all = new HashMap<>(entries);
    all.keySet().removeIf(it -> it.startsWith(REQUEST));
    return all;
  }

  /// About the memory that it takes, with its message and what is derived from it. O(entries).
  public long heapBytes() {
    return entries.entrySet().stream()
        .mapToLong(it -> ENTRY_BYTES + 4L * (it.getKey().length() + it.getValue().value().length()))
        .sum();
  }

  /// Whether the map takes half of the one message that must carry it. O(entries).
  public boolean isHalfFull() {
    return gossipOf(Map.copyOf(entries)).length > Protocol.MAX_NODE_MESSAGE_BYTES / 2;
  }

  /// Applies `order`, and waits for no disk.
  public synchronized void add(Map<String, Entry> order) {
    take(order);
  }

  /// Returns the nodes that have `order` on disk, once they are `enough` or time is up.
  public Set<String> put(Map<String, Entry> order, Predicate<Set<String>> enough, Duration timeout)
      throws InterruptedException {
    return await(announce(order), enough, timeout);
  }

  /// The same for an order that many requests give at once. A node counts as soon as it gossips the
  /// order, whichever request brought it there, so no request waits for the others' writes. That
  /// gossip may be from before this call.
  public Set<String> putShared(
      Map<String, Entry> order, Predicate<Set<String>> enough, Duration timeout)
      throws InterruptedException {
    var wait = new Wait(order);
    waits.add(wait);
    // Nodes that have the order already gossip only if they are asked.
    waits.remove(announce(order));
    return await(wait, enough, timeout);
  }

  private Set<String> await(Wait wait, Predicate<Set<String>> enough, Duration timeout)
      throws InterruptedException {
    try {
      long endNanos = System.nanoTime() + timeout.toNanos();
      while (!enough.test(wait.holders) && System.nanoTime() - endNanos < 0) {
        Thread.sleep(20);
      }
      return new TreeSet<>(wait.holders);
    } finally {
      waits.remove(wait);
    }
  }

  /// Nodes gossip only on a change, so each request needs an entry that is later than the last,
  /// even if the clock has been set back or two requests come together.
  private synchronized Wait announce(Map<String, Entry> order) {
    Instant now = Instant.now();
    var request = new Entry(now.getEpochSecond(), "%09d".formatted(now.getNano()));
    Entry last = entries.get(REQUEST + self);
    if (last != null && EARLIEST_FIRST.compare(request, last) <= 0) {
      request = new Entry(last.epochSeconds() + 1, request.value());
    }
    var news = new HashMap<>(order);
    news.put(REQUEST + self, request);
    var wait = new Wait(news);
    waits.add(wait);
    take(news);
    return wait;
  }

  public void onGossip(byte[] message) {
    var in = new ByteReader(message);
    String sender = in.readString();
    var theirs = new TreeMap<String, Entry>();
    for (int left = in.readInt(); left > 0; left--) {
      theirs.put(in.readString(), new Entry(in.readVarint(), in.readString()));
    }
    synchronized (this) {
      if (!covers(entries, theirs)) {
        take(amendment.apply(theirs));
      }
    }
    // Only now, so that whoever is waiting finds the sender's own orders here.
    confirm(sender, theirs);
  }

  private void merge(Map<String, Entry> news) {
    news.forEach((key, entry) -> entries.merge(key, entry, BinaryOperator.maxBy(EARLIEST_FIRST)));
  }

  private void take(Map<String, Entry> news) {
    merge(news);
    onChange.run();
    if (writeIsDue.compareAndSet(false, true)) {
      writer.execute(this::store);
    }
  }

  private void store() {
    writeIsDue.set(false);
    Map<String, Entry> all;
    synchronized (this) {
      all = Map.copyOf(entries);
    }
    if (tryToWrite(all)) {
      confirm(self, all);
      post.accept(gossipOf(all));
    }
  }

  private boolean tryToWrite(Map<String, Entry> all) {
    try {
      write(data, all);
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot write the orders in {}: {}", data, e.toString());
      return false;
    }
  }

  private void confirm(String node, Map<String, Entry> onItsDisk) {
    for (Wait wait : waits) {
      if (covers(onItsDisk, wait.entries)) {
        wait.holders.add(node);
      }
    }
  }

  private static boolean covers(Map<String, Entry> map, Map<String, Entry> others) {
    return others.entrySet().stream()
        .allMatch(other -> {
          Entry own = map.get(other.getKey());
          return own != null && EARLIEST_FIRST.compare(own, other.getValue()) >= 0;
        });
  }

  private byte[] gossipOf(Map<String, Entry> all) {
    var out = new ByteWriter();
    out.writeString(self);
    out.writeVarint(all.size());
    all.forEach((key, entry) -> {
      out.writeString(key);
      out.writeVarint(entry.epochSeconds());
      out.writeString(entry.value());
    });
    return out.toBytes();
  }
}
