package org.quillhouse.node.search;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.quillhouse.node.access.AccessLists;
import org.quillhouse.node.access.AuditLog;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.search.index.Indexer;
import org.quillhouse.node.search.index.PendingChanges;
import org.quillhouse.node.search.index.WatchedDisk;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.topics.MediaTopics;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.access.AccessRecord;
import org.quillhouse.sync.node.feature.ClusterView;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.feature.StoryReads;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.TextSnapshot;

/// Builds the search classes, and connects them to a node. Making it touches neither the disk nor
/// Lucene.
public final class SearchService implements Feature {
  /// In the data folder. It may be deleted whenever the node is stopped.
  private static final String FOLDER = "index";

  /// For how long an answer may be shared: first by a home, and then by the node that gathers it.
  public static final Duration ANSWER_AGE =
      Duration.ofMillis(2L * QueryCoalescer.SHARE_MILLIS + 100);

  /// No row or count is from a disk that lacks what was saved this long before the question.
  public static final Duration MAX_AGE = ANSWER_AGE.plusMillis(LocalSearch.LAG_MILLIS);

  private final Indexer indexer;
  private final PendingChanges changes;
  private final LocalSearch localSearch;
  private final WireCandidates wireCandidates;
  private final SearchRoutes routes;

  public SearchService(
      NodeConfig config,
      WatchedDisk watched,
      CoreLoop core,
      ClusterView node,
      StoryReads reads,
      HeapBudget heapBudget,
      NodeClient others,
      MediaTopics topics,
      AuditLog audit,
      ArchivedStories archived) {
    Path folder = config.data().resolve(FOLDER);
    changes = watched.changes();
    changes.learnWhatIsUnsavedFrom(new UnsavedInCore(core, reads));
    changes.dateBy(node.clusterTime()::latest);
    indexer =
        new Indexer(
            folder,
            config.shards(),
            config.members().stream()
                .map(Member::rack)
                .distinct()
                .sorted()
                .toList()
                .indexOf(config.self().rack()),
            watched.disk(),
            watched.changes(),
            heapBudget,
            core,
            story -> savedText(core, reads, story),
            // Loading it is how the node finds damage, and has the story copied again (R4).
            story -> core.execute(() -> reads.readText(story, _ -> {})));
    indexer.giveWayWhile(() -> core.turnNanos() > 0);
    var states = new SignOffStates(watched.disk(), archived::originOf);
    wireCandidates =
        new WireCandidates(
            config.shards(),
            shard ->
                watched
                    .disk()
                    .readNow(DiskLayout.digestsPrefix(shard), DiskLayout::digests)
                    .keySet()
                    .stream(),
            states::statesEverIn,
            () -> archived.snapshot().table());
    localSearch =
        new LocalSearch(
            core,
            node,
            indexer,
            changes,
            states,
            wireCandidates,
            story -> AccessLists.on(watched.disk(), story, reads.lastLossOf(story)),
            story ->
                core.execute(() -> {
                  reads.readText(AccessRecord.copiesOf(story), _ -> {});
                  reads.readText(SignOffs.storedAs(archived.originOf(story)), _ -> {});
                }),
            archived);
    var lists = new SharedLists(config.self(), core, node, localSearch, others, audit, archived);
    routes = new SearchRoutes(core, node, lists, localSearch, topics);
  }

  /// Call it for each story that the disk has taken.
  public void onWritten(String story) {
    wireCandidates.onWritten(story);
  }

  private static Optional<TextSnapshot> savedText(CoreLoop core, StoryReads reads, String story)
      throws InterruptedException {
    try {
      ReadResult<TextSnapshot> result = core.await(answer -> reads.readText(story, answer));
      return result instanceof ReadResult.Found<TextSnapshot>(TextSnapshot text)
          ? Optional.of(text)
          : Optional.empty();
    } catch (CoreBusyException _) {
      return Optional.empty();
    }
  }

  @Override
  public List<Route> routes() {
    return routes.routes();
  }

  @Override
  public Optional<String> trouble() {
    return Optional.of(indexer.leftOut())
        .filter(it -> !it.isEmpty())
        .map(it ->
            "cannot index "
                + it.first()
                + (it.size() > 1 ? " and " + (it.size() - 1) + " more" : ""));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add(
        "index_changes",
        "Changed stories that the search index tracks",
        () -> changes.all().size());
    meters.add("index_left_out", "Stories that cannot be indexed", () -> indexer.leftOut().size());
    meters.add("searches", "Lists and searches being gathered", routes.lists()::underWay);
    meters.add("index_questions", "Waiting for this node's index", localSearch::waiting);
  }

  /// @param delayMillis how long the indexer waits, unless somebody asks sooner
  public void start(long delayMillis) {
    indexer.start(delayMillis);
  }

  /// See [Indexer#purge].
  public void purge(Collection<String> stories) throws InterruptedException {
    indexer.purge(stories);
  }
}
