package org.quillhouse.node.net.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.ChecksummedJson;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.sync.protocol.Protocol;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A small last-writer-wins map that every node holds in full. It stores what admins have ordered:
/// who is revoked, which stories are archived, and when shards were rebuilt.
///
/// Keys are never removed, so replicas merge in any order with no ZooKeeper. A node applies a
/// change at once, writes `orders.json` and its copy, and then gossips the whole map. So one
/// message both spreads an entry and acknowledges it. A node that was down gets it before any
/// peer's reply can complete a read quorum (R10). Any thread may call it; a lookup is O(1).
///
/// Archivings can be millions, so all but the latest are [FiledArchivings], and the map only names
/// their files. A node that lacks a file takes nothing from a peer that names it. To the rest of
/// the protocol that is a cut, which ends when the file has been copied.
public final class GossipMap {
  private static final Logger LOG = LoggerFactory.getLogger(GossipMap.class);

  /// Each has the whole map. A node that forgot it would still count in quorums.
  private static final List<String> FILES = List.of("orders.json", "orders-copy.json");

  private static final int RETRY_MILLIS = 500;
  private static final int ENTRY_BYTES = 200;
  private static final int MAX_FILES_IN_MESSAGE = 8;
  private static final String REQUEST = "request/";
  private static final Comparator<Entry> EARLIEST_FIRST =
      Comparator.comparingLong(Entry::epochSeconds).thenComparing(Entry::value);

  public record Entry(long epochSeconds, String value) {}

  /// Has [#copyFiles] called on another thread.
  public interface Copier {
    void copy(String node, String url, Collection<String> files);
  }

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
  private final AtomicBoolean retryIsDue = new AtomicBoolean();
  private final Executor writer;
  private volatile Optional<String> failure = Optional.empty();

  private final ArchivingFiles files;
  private final FiledArchivings archivings;

  private UnaryOperator<Map<String, Entry>> amendment = UnaryOperator.identity();
  private volatile String ownUrl = "";
  private volatile Copier copier = (_, _, _) -> {};

  /// Makes an empty map.
  ///
  /// @param onChange applies new orders to the connections that are open
  /// @param post tells every other node, now and whenever one connects
  public GossipMap(String self, Path data, Runnable onChange, Consumer<byte[]> post) {
    this(
        self,
        data,
        onChange,
        post,
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("orders").daemon().factory()));
  }

  GossipMap(String self, Path data, Runnable onChange, Consumer<byte[]> post, Executor writer) {
    this.writer = writer;
    this.self = self;
    this.data = data;
    this.onChange = onChange;
    this.post = post;
    files = new ArchivingFiles(data);
    archivings = new FiledArchivings(files);
  }

  /// Call it before [#load].
  ///
  /// @param ownUrl where other nodes can fetch this one's files
  public void copyFilesWith(String ownUrl, Copier copier) {
    this.ownUrl = ownUrl;
    this.copier = copier;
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
    writeAsTheyAre(data, FiledArchivings.file(entries, new ArchivingFiles(data)));
  }

  private static void writeAsTheyAre(Path data, Map<String, Entry> entries) throws IOException {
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
    FiledArchivings.Read named =
        archivings.read(
            copies.stream()
                .flatMap(it -> FiledArchivings.namesIn(it).stream())
                .distinct()
                .toList());
    if (!named.missing().isEmpty()) {
      LOG.error(
          "FILES OF ARCHIVINGS ARE LOST in {}: {}. This node serves nothing until it has copied them"
              + " from another. If no node has them, restore a backup",
          data,
          named.missing());
    }
    synchronized (this) {
      archivings.add(named);
      copies.forEach(this::merge);
    }
    fileWhatIsDue();
    Map<String, Entry> all = whole();
    post.accept(gossipOf(all, List.of()));
    if (!copies.equals(Collections.nCopies(FILES.size(), all))) {
      tryToWrite(all, List.of());
    }
    synchronized (this) {
      archivings.onAnnounced(archivings.unannounced());
    }
  }

  /// All that this node knows of archivings now.
  public ArchivingTable archivings() {
    return archivings.table();
  }

  public ArchivingFiles files() {
    return files;
  }

  /// Whether this disk has lost files of archivings, and has yet to copy them again.
  public boolean hasLostArchivings() {
    return !archivings.lost().isEmpty();
  }

  /// Takes all of these files, or none. Those that are on this disk already are not fetched.
  public void copyFiles(Collection<String> names, Function<String, Optional<byte[]>> fetch)
      throws IOException {
    for (String name : names) {
      files.write(
          files
              .read(name)
              .or(() -> fetch.apply(name).filter(it -> ArchivingFiles.nameOf(it).equals(name)))
              .orElseThrow(() -> new IOException("it does not give the file " + name)));
    }
    FiledArchivings.Read read = archivings.read(names);
    if (!read.missing().isEmpty()) {
      throw new IOException("cannot read back " + read.missing());
    }
    synchronized (this) {
      archivings.add(read);
      take(Map.of());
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

  /// Like [#under] and [#all], it has no archivings.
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
    return archivings.table().heapBytes()
        + whole().entrySet().stream()
            .mapToLong(
                it -> ENTRY_BYTES + 4L * (it.getKey().length() + it.getValue().value().length()))
            .sum();
  }

  /// Whether the map takes half of the one message that must carry it. O(entries).
  public boolean isHalfFull() {
    return gossipOf(whole(), List.of()).length > Protocol.MAX_NODE_MESSAGE_BYTES / 2;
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

  /// Returns false if this node lacks archivings. It has then taken nothing from the message, and
  /// must take nothing more from its connection.
  public boolean onGossip(byte[] bytes) {
    GossipMessage message = GossipMessage.decode(bytes);
    Map<String, Entry> theirs = message.entries();
    var lacking = new TreeSet<>(FiledArchivings.namesIn(theirs));
    lacking.removeIf(archivings::has);
    List<byte[]> newFiles =
        message.newFiles().stream()
            .filter(it -> lacking.contains(ArchivingFiles.nameOf(it)))
            .toList();
    if (lacking.size() > newFiles.size()) {
      copier.copy(message.sender(), message.url(), lacking);
      return false;
    } else if (!lacking.containsAll(archivings.lost())) {
      return false;
    }
    synchronized (this) {
      newFiles.forEach(archivings::add);
      if (!newFiles.isEmpty() || !theirs.entrySet().stream().allMatch(this::has)) {
        take(amendment.apply(theirs));
      }
    }
    // Only now, so that whoever is waiting finds the sender's own orders here.
    confirm(message.sender(), theirs);
    return true;
  }

  private boolean has(Map.Entry<String, Entry> order) {
    return FiledArchivings.owns(order.getKey())
        ? archivings.covers(order.getKey(), order.getValue())
        : covers(entries, order);
  }

  private void merge(Map<String, Entry> news) {
    archivings.merge(news);
    news.forEach((key, entry) -> {
      if (!FiledArchivings.owns(key)) {
        entries.merge(key, entry, GossipMap::later);
      }
    });
  }

  /// What the file and the message have.
  private synchronized Map<String, Entry> whole() {
    Map<String, Entry> all = archivings.entries();
    all.putAll(entries);
    return all;
  }

  private void take(Map<String, Entry> news) {
    merge(news);
    onChange.run();
    storeSoon();
  }

  private void storeSoon() {
    if (writeIsDue.compareAndSet(false, true)) {
      writer.execute(this::store);
    }
  }

  /// Why the orders in memory are not on the disk, or passed on, if their last write has failed.
  public Optional<String> failure() {
    return failure;
  }

  private void store() {
    writeIsDue.set(false);
    fileWhatIsDue();
    Map<String, Entry> all;
    List<byte[]> newFiles;
    synchronized (this) {
      all = whole();
      newFiles = archivings.unannounced();
    }
    if (tryToWrite(all, newFiles)) {
      synchronized (this) {
        archivings.onAnnounced(newFiles);
      }
      confirm(self, all);
      post.accept(gossipOf(all, newFiles.stream().limit(MAX_FILES_IN_MESSAGE).toList()));
    }
  }

  /// An entry leaves the map only once its file is on the disk.
  private void fileWhatIsDue() {
    List<byte[]> due;
    synchronized (this) {
      due = archivings.filesDue();
    }
    try {
      for (byte[] file : due) {
        files.write(file);
      }
    } catch (IOException e) {
      LOG.warn("Cannot write archivings in {}: {}", data, e.toString());
      return;
    }
    synchronized (this) {
      due.forEach(archivings::add);
    }
  }

  private boolean tryToWrite(Map<String, Entry> all, List<byte[]> newFiles) {
    try {
      for (byte[] file : newFiles) {
        files.write(file);
      }
      writeAsTheyAre(data, all);
      failure = Optional.empty();
      return true;
    } catch (IOException e) {
      if (failure.isEmpty()) {
        LOG.warn("Cannot write the orders in {}: {}", data, e.toString());
      }
      failure = Optional.of("keeps failing at writing its orders: " + e);
      // Hearing the same orders again is no change, and so would bring no other try.
      if (retryIsDue.compareAndSet(false, true)) {
        CompletableFuture.delayedExecutor(RETRY_MILLIS, TimeUnit.MILLISECONDS)
            .execute(() -> {
              retryIsDue.set(false);
              storeSoon();
            });
      }
      return false;
    }
  }

  private void confirm(String node, Map<String, Entry> onItsDisk) {
    for (Wait wait : waits) {
      if (wait.entries.entrySet().stream()
          .allMatch(it -> covers(onItsDisk, it) || isFiledIn(onItsDisk, it))) {
        wait.holders.add(node);
      }
    }
  }

  private synchronized boolean isFiledIn(Map<String, Entry> map, Map.Entry<String, Entry> order) {
    return archivings.isFiledIn(map, order.getKey(), order.getValue());
  }

  private static boolean covers(Map<String, Entry> map, Map.Entry<String, Entry> other) {
    Entry own = map.get(other.getKey());
    return own != null && EARLIEST_FIRST.compare(own, other.getValue()) >= 0;
  }

  private byte[] gossipOf(Map<String, Entry> all, List<byte[]> newFiles) {
    String url = FiledArchivings.namesIn(all).isEmpty() ? "" : ownUrl;
    return new GossipMessage(self, all, url, newFiles).encode();
  }
}
