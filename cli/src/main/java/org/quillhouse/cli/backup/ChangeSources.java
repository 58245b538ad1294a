package org.quillhouse.cli.backup;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.quillhouse.cli.common.AdminClient;
import org.quillhouse.node.archive.ArchivedStories.Succession;
import org.quillhouse.node.backup.BackupEntry;
import org.quillhouse.node.backup.BackupRoutes.Listing;
import org.quillhouse.node.backup.BackupRoutes.Wanted;
import org.quillhouse.node.backup.FollowRoutes;
import org.quillhouse.sync.node.replica.HeldEdits;

/// A cluster that seems to have only what a [FollowedFolder] lacks, so that an ordinary [BackupRun]
/// copies the difference, in its usual order. It goes on with the first two homes that answer. Any
/// thread may call it.
final class ChangeSources implements BackupSource {
  /// With the ids and digests of a request, this keeps within the 64 kB that a node takes.
  private static final int MAX_VERSIONS_BYTES = 32 << 10;

  private static final int STORIES_A_REQUEST = 128;

  private record Answer(String url, Optional<Listing> listing) {}

  private final AdminClient admin;
  private final ShardSources sources;
  private final Supplier<HeldStories> held;
  private final Map<String, FollowedNode> nodes = new ConcurrentHashMap<>();
  private final Map<String, NodeWatch> watches = new ConcurrentHashMap<>();
  private final AtomicBoolean mayHaveMoved = new AtomicBoolean(true);
  private volatile Future<?> locating = CompletableFuture.completedFuture(null);

  ChangeSources(AdminClient admin, ShardSources sources, Supplier<HeldStories> held) {
    this.admin = admin;
    this.sources = sources;
    this.held = held;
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
    return admin.archivedStoriesOfFirstRacks();
  }

  @Override
  public Optional<Contents> contentsOf(List<Integer> group, String prefix)
      throws InterruptedException {
    HeldStories folder = held.get();
    List<String> homes = answeringHomes(group.getFirst());
    if (homes.size() < 2) {
      mayHaveMoved.set(true);
      return Optional.empty();
    }
    var answers = new ExecutorCompletionService<Answer>(Thread::startVirtualThread);
    for (String url : homes) {
      FollowedNode node = nodes.computeIfAbsent(url, _ -> new FollowedNode(admin, sources, url));
      var _ =
          answers.submit(
              () -> new Answer(url, watchOf(url).ask(() -> node.differences(group, folder))));
    }
    var quorum = new ListingQuorum();
    for (int left = homes.size(); left > 0; left--) {
      Answer answer = answers.take().resultNow();
      Optional<Contents> contents =
          answer.listing().flatMap(it -> quorum.add(answer.url(), it.startingWith(prefix)));
      if (contents.isPresent()) {
        return contents;
      }
    }
    mayHaveMoved.set(true);
    return Optional.empty();
  }

  @Override
  public List<BackupEntry> fetch(String url, List<Wanted> wanted) throws InterruptedException {
    var asked = new ArrayList<Wanted>();
    int bytes = 0;
    for (Wanted each : wanted) {
      // Half, since base64 makes it longer.
      HeldEdits has = held.get().editsOf(each.story(), MAX_VERSIONS_BYTES / 2);
      String after = Base64.getEncoder().encodeToString(has.encode());
      bytes += after.length();
      if (!asked.isEmpty() && (bytes > MAX_VERSIONS_BYTES || asked.size() == STORIES_A_REQUEST)) {
        break;
      }
      asked.add(new Wanted(each.story(), each.digest(), after));
    }
    return watchOf(url).ask(() -> Optional.of(sources.fetch(url, asked))).orElse(List.of());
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
