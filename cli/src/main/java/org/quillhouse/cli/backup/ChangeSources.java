package org.quillhouse.cli.backup;

import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.cli.common.ArchivingLists;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes.Listing;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.backup.FollowRoutes;
import org.quillhouse.node.net.peer.GossipMap;

/// A cluster that seems to have only what a [FollowedFolder] lacks, so that an ordinary [BackupRun]
/// copies the difference, in its usual order. It goes on with the first two homes that answer. Any
/// thread may call it.
final class ChangeSources implements BackupSource {
  /// With the ids and digests of a request, this keeps within the 64 kB that a node takes.
  private static final int MAX_VERSIONS_BYTES = 32 << 10;

  private static final int STORIES_A_REQUEST = 128;

  private record Answer(String url, Map<List<Integer>, Listing> listings) {}

  private final AdminClient admin;
  private final ShardSources sources;
  private final Supplier<HeldStories> held;
  private final Map<String, FollowedNode> nodes = new ConcurrentHashMap<>();
  private final Map<String, NodeWatch> watches = new ConcurrentHashMap<>();
  private final AtomicBoolean mayHaveMoved = new AtomicBoolean(true);
  private volatile Future<?> locating = CompletableFuture.completedFuture(null);
  private ArchivingLists archivings;
  private @Nullable HeldStories archivingsAreFor;

  ChangeSources(AdminClient admin, ShardSources sources, Supplier<HeldStories> held) {
    this.admin = admin;
    this.sources = sources;
    this.held = held;
    archivings = new ArchivingLists(admin);
  }

  @Override
  public void locate() {
    if (sources.byHomes().isEmpty()) {
      sources.locate();
    } else if (locating.isDone() && mayHaveMoved.getAndSet(false)) {
      // It waits for nodes that hang.
      locating = CompletableFuture.runAsync(sources::locate, Thread::startVirtualThread);
    }
  }

  @Override
  public int requestsAtOnce() {
    return sources.requestsAtOnce();
  }

  @Override
  public List<List<Integer>> groups(String prefix) {
    return sources.byHomes();
  }

  @Override
  public Optional<List<Succession>> archivedStories() {
    HeldStories now = held.get();
    if (!now.equals(archivingsAreFor)) {
      archivingsAreFor = now;
      archivings = new ArchivingLists(admin);
    }
    return archivings.allBut(now::has);
  }

  @Override
  public Optional<Map<String, GossipMap.Entry>> orders() {
    return admin.otherOrders().map(held.get()::newsIn);
  }

  @Override
  public Optional<Contents> contentsOf(List<Integer> group, String prefix)
      throws InterruptedException {
    Optional<Contents> whole = contentsOf(List.of(group), group.getFirst(), prefix);
    if (whole.isPresent()) {
      return whole;
    }
    // Some may be moving. An answer for each is too long to ask for every time.
    mayHaveMoved.set(true);
    return contentsOf(group.stream().map(List::of).toList(), group.getFirst(), prefix);
  }

  /// Of those `parts` of a group for which two homes of `shard` answer alike.
  private Optional<Contents> contentsOf(List<List<Integer>> parts, int shard, String prefix)
      throws InterruptedException {
    HeldStories folder = held.get();
    List<String> homes = answeringHomes(shard);
    if (homes.size() < 2) {
      return Optional.empty();
    }
    var answers = new ExecutorCompletionService<Answer>(Thread::startVirtualThread);
    for (String url : homes) {
      FollowedNode node = nodes.computeIfAbsent(url, _ -> new FollowedNode(admin, sources, url));
      var _ =
          answers.submit(() ->
              new Answer(
                  url, watchOf(url).ask(() -> node.differences(parts, folder)).orElse(Map.of())));
    }
    var quorums = new HashMap<List<Integer>, ListingQuorum>();
    parts.forEach(it -> quorums.put(it, new ListingQuorum()));
    var listed = new ArrayList<Contents>();
    for (int left = homes.size(); left > 0 && !quorums.isEmpty(); left--) {
      Answer answer = answers.take().resultNow();
      answer
          .listings()
          .forEach((part, listing) ->
              Optional.ofNullable(quorums.get(part))
                  .flatMap(it -> it.add(answer.url(), listing.startingWith(prefix)))
                  .filter(it -> listed.isEmpty() || it.rebuild() == listed.getFirst().rebuild())
                  .ifPresent(it -> {
                    listed.add(it);
                    quorums.remove(part);
                  }));
    }
    return listed.stream()
        .findFirst()
        .map(first ->
            new Contents(
                first.url(),
                listed.stream().flatMap(it -> it.stories().stream()).toList(),
                first.rebuild(),
                quorums.keySet().stream().flatMap(List::stream).toList()));
  }

  @Override
  public List<BackupEntry> fetch(String url, List<Wanted> wanted) throws InterruptedException {
    var asked = new ArrayList<Wanted>();
    int bytes = 0;
    for (Wanted each : wanted) {
      String after = heldOf(each.story());
      bytes += after.length();
      if (!asked.isEmpty() && (bytes > MAX_VERSIONS_BYTES || asked.size() == STORIES_A_REQUEST)) {
        break;
      }
      asked.add(new Wanted(each.story(), each.digest(), after));
    }
    return watchOf(url)
        .ask(() -> Optional.of(sources.fetch(url, asked, /* onlySmall= */ true)))
        .orElse(List.of());
  }

  @Override
  public Optional<BackupEntry> fetchAlone(String url, Wanted wanted)
      throws IOException, InterruptedException {
    String after = Objects.requireNonNullElseGet(wanted.after(), () -> heldOf(wanted.story()));
    return sources.fetchAlone(url, new Wanted(wanted.story(), wanted.digest(), after));
  }

  @Override
  public boolean isSound(BackupEntry entry) {
    return entry.continues()
        ? !entry.isWithheld() && held.get().isContinuedBy(entry)
        : sources.isSound(entry);
  }

  @Override
  public boolean mayBeIn(Set<Integer> shards, String story) {
    return shards.contains(sources.sharding().of(story));
  }

  private String heldOf(String story) {
    // Half, since base64 makes it longer.
    return Base64.getEncoder()
        .encodeToString(held.get().editsOf(story, MAX_VERSIONS_BYTES / 2).encode());
  }

  @Override
  public Optional<BackupEntry> fetchFromDisks(String story) {
    return answeringHomes(sources.sharding().of(story)).size() < 2
        ? Optional.empty()
        : sources.fetchFromDisks(story);
  }

  @Override
  public List<String> bestFirst(int shard) {
    List<String> answering = answeringHomes(shard);
    return answering.isEmpty() ? sources.bestFirst(shard) : answering;
  }

  private List<String> answeringHomes(int shard) {
    return sources.bestFirst(shard).stream().filter(url -> watchOf(url).mayAnswer()).toList();
  }

  private NodeWatch watchOf(String url) {
    return watches.computeIfAbsent(
        url,
        _ ->
            new NodeWatch(
                () ->
                    admin
                        .bytes(admin.request(url + FollowRoutes.LAG).build())
                        .thenApply(Optional::isPresent),
                InstantSource.system()));
  }
}
