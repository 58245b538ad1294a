package org.quillhouse.node.search;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.quillhouse.node.archive.ArchivedStories;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.search.index.Indexer;
import org.quillhouse.node.search.index.PendingChanges;
import org.quillhouse.node.search.index.WatchedDisk;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.ReadResult;
import org.quillhouse.text.TextSnapshot;

/// Builds the search classes, and connects them to a node. Making it touches neither the disk nor
/// Lucene.
public final class SearchService {
  /// In the data folder. It may be deleted whenever the node is stopped.
  private static final String FOLDER = "index";

  private final Indexer indexer;
  private final PendingChanges changes;
  private final LocalSearch localSearch;
  private final SearchRoutes routes;

  public SearchService(
      NodeConfig config,
      WatchedDisk watched,
      CoreLoop core,
      Node node,
      NodeClient others,
      ArchivedStories archived) {
    Path folder = config.data().resolve(FOLDER);
    changes = watched.changes();
    node.listenToStoryStates(watched::onStateWritten);
    node.listenToStoryChanges(watched::onChangeWritten);
    changes.dateBy(node.deskTime()::latest);
    indexer =
        new Indexer(
            folder,
            config.shards(),
            watched.disk(),
            watched.changes(),
            node.heapBudget(),
            core,
            story -> savedText(core, node, story),
            // Loading it is how the node finds damage, and has the story copied again (R4).
            story -> core.execute(() -> node.readText(story, _ -> {})));
    localSearch =
        new LocalSearch(
            core, node, indexer, new SignOffStates(watched.disk(), archived::originOf), archived);
    routes = new SearchRoutes(config.self(), core, node, localSearch, others, archived);
  }

  private static Optional<TextSnapshot> savedText(CoreLoop core, Node node, String story)
      throws InterruptedException {
    try {
      ReadResult<TextSnapshot> result = core.await(answer -> node.readText(story, answer));
      return result instanceof ReadResult.Found<TextSnapshot>(TextSnapshot text)
          ? Optional.of(text)
          : Optional.empty();
    } catch (CoreBusyException _) {
      return Optional.empty();
    }
  }

  public List<Route> routes() {
    return routes.routes();
  }

  /// Stories that have changed lately. Any thread may ask.
  public int changes() {
    return changes.all().size();
  }

  /// Lists and searches that this node is gathering answers to. Any thread may ask.
  public int searches() {
    return routes.underWay();
  }

  /// Questions, from any node, that wait for this node's index. Any thread may ask.
  public int questionsWaiting() {
    return localSearch.waiting();
  }

  public void start() {
    indexer.start();
  }
}
