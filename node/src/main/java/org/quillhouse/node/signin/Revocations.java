package org.quillhouse.node.signin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.quillhouse.node.config.DurableFiles;
import org.quillhouse.node.config.Json;
import org.quillhouse.node.config.SetupException;
import org.quillhouse.text.ByteReader;
import org.quillhouse.text.ByteWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// For each revoked user, the last second in which a token of theirs that is now void was issued.
///
/// The list only grows, and the later time wins, so copies merge in any order with no ZooKeeper. A
/// node acts on news at once, writes `revoked.json`, and then posts the whole list as its bulletin.
/// So a bulletin both spreads a revocation and confirms it, and a node that was away has it before
/// any peer lets it answer for a story (R10). Any thread may call it; a check is one lookup.
public final class Revocations {
  static final int MAX_USERS = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(Revocations.class);

  private record Stored(Map<String, Long> revokedAtEpochSeconds) {}

  /// An admin waiting to hear which nodes have a revocation on disk.
  private static final class Wait {
    final String user;
    final long epochSeconds;
    final Set<String> holders = ConcurrentHashMap.newKeySet();

    Wait(String user, long epochSeconds) {
      this.user = user;
      this.epochSeconds = epochSeconds;
    }
  }

  private final String self;
  private final Path file;
  private final Runnable onNews;
  private final Consumer<byte[]> post;
  private final Map<String, Long> revoked = new ConcurrentHashMap<>();
  private final Set<Wait> waits = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean writeIsDue = new AtomicBoolean();
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("revocations").daemon().factory());

  /// Makes an empty list.
  ///
  /// @param onNews ends the connections whose tokens have become void
  /// @param post tells every other node, now and whenever one connects
  public Revocations(String self, Path data, Runnable onNews, Consumer<byte[]> post) {
    this.self = self;
    this.file = data.resolve("revoked.json");
    this.onNews = onNews;
    this.post = post;
  }

  /// Takes up what is on disk. It must be called before any token is checked.
  public void load() {
    if (Files.exists(file)) {
      try {
        revoked.putAll(Json.read(file, Stored.class).revokedAtEpochSeconds());
        post.accept(bulletinOf(all()));
      } catch (SetupException e) {
        LOG.warn("{}; the other nodes have copies", e.getMessage());
      }
    }
  }

  public boolean voids(String user, long issuedAtEpochSeconds) {
    Long until = revoked.get(user);
    return until != null && issuedAtEpochSeconds <= until;
  }

  public void onBulletin(byte[] bulletin) {
    var in = new ByteReader(bulletin);
    String sender = in.readString();
    var theirs = new TreeMap<String, Long>();
    for (int left = in.readInt(); left > 0; left--) {
      theirs.put(in.readString(), in.readVarint());
    }
    confirm(sender, theirs);
    if (theirs.entrySet().stream().anyMatch(entry -> !voids(entry.getKey(), entry.getValue()))) {
      take(theirs);
    }
  }

  Map<String, Long> all() {
    return new TreeMap<>(revoked);
  }

  boolean hasRoomFor(String user) {
    return revoked.size() < MAX_USERS || revoked.containsKey(user);
  }

  /// Revokes, and returns the nodes that have it on disk once they are `enough`, or time is up.
  Set<String> revoke(
      String user, long epochSeconds, Predicate<Set<String>> enough, Duration patience)
      throws InterruptedException {
    var wait = new Wait(user, epochSeconds);
    waits.add(wait);
    try {
      take(Map.of(user, epochSeconds));
      long endNanos = System.nanoTime() + patience.toNanos();
      while (!enough.test(wait.holders) && System.nanoTime() - endNanos < 0) {
        Thread.sleep(20);
      }
      return new TreeSet<>(wait.holders);
    } finally {
      waits.remove(wait);
    }
  }

  private void take(Map<String, Long> news) {
    news.forEach((user, epochSeconds) -> revoked.merge(user, epochSeconds, Math::max));
    onNews.run();
    if (writeIsDue.compareAndSet(false, true)) {
      writer.execute(this::write);
    }
  }

  private void write() {
    writeIsDue.set(false);
    Map<String, Long> all = all();
    try {
      DurableFiles.write(file, Json.pretty(new Stored(all)));
      confirm(self, all);
      post.accept(bulletinOf(all));
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  private void confirm(String node, Map<String, Long> onItsDisk) {
    for (Wait wait : waits) {
      if (onItsDisk.getOrDefault(wait.user, -1L) >= wait.epochSeconds) {
        wait.holders.add(node);
      }
    }
  }

  private byte[] bulletinOf(Map<String, Long> all) {
    var out = new ByteWriter();
    out.writeString(self);
    out.writeVarint(all.size());
    all.forEach((user, epochSeconds) -> {
      out.writeString(user);
      out.writeVarint(epochSeconds);
    });
    return out.toBytes();
  }
}
