package org.quillhouse.node.signoff;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.http.Rebuilds;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.FeedCursor;
import org.quillhouse.node.signoff.feed.FeedRepair;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.sync.node.Node;
import org.quillhouse.text.edit.Edit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps the wire right across [Rebuilds]. Each rebuild gets a new [Feed], so nothing that a node
/// remembered outlasts it. That answers 503 until some node has run a [FeedRepair], since a story
/// may have lost a kill that the feed log still has.
///
/// The node that began the rebuild runs the repair, and so does any node that cannot reach that
/// one. Any thread may call this.
public final class FeedAfterRebuilds {
  private static final Logger LOG = LoggerFactory.getLogger(FeedAfterRebuilds.class);
  private static final Duration RETRY_TIME = Duration.ofMillis(500);

  /// The feed as it is after `rebuild`, and until the next.
  record Current(long rebuild, Feed feed) {}

  /// Another node has finished this repair, or a later rebuild needs one of its own.
  private static final class Superseded extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final CoreLoop core;
  private final Node node;
  private final SignOffStore store;
  private final ClusterListing listing;
  private final ReturnedDisk returnedDisk;
  private final Rebuilds rebuilds;
  private Current current;

  public FeedAfterRebuilds(CoreLoop core, Node node, NodeClient others, Rebuilds rebuilds) {
    this.core = core;
    this.node = node;
    this.rebuilds = rebuilds;
    store = new CoreSignOffStore(core, node);
    listing = new ClusterListing(core, node, others);
    returnedDisk = new ReturnedDisk(listing, rebuilds);
    current = new Current(Rebuilds.NONE, new Feed(new GatedStore(Rebuilds.NONE)));
  }

  /// Call it when there may be news of a rebuild, so that the repair does not wait for a request.
  public void onOrdersChanged() {
    current();
  }

  synchronized Current current() {
    long rebuild = rebuilds.latest();
    if (rebuild != current.rebuild()) {
      current = new Current(rebuild, new Feed(new GatedStore(rebuild)));
      returnedDisk.settleIfAbsent();
      Thread.ofVirtual().name("feed-repair").start(() -> repairAfter(rebuild));
    }
    return current;
  }

  /// Takes a cursor back if it is older than the last rebuild. What it had passed may be gone, and
  /// new sign-offs filed in that place.
  FeedCursor resume(CursorSignatures.Checked given, Current now) {
    if (given.rebuild() >= now.rebuild()) {
      return given.cursor();
    }
    rebuilds.checkRepairedAfter(now.rebuild());
    return given.cursor().backTo(rebuilds.firstVolumeChangedAfter(given.rebuild()));
  }

  private void repairAfter(long rebuild) {
    try {
      var patient = new PatientStore(rebuild);
      patient.retry(this::checkTurn);
      var repair =
          new FeedRepair(
              patient,
              prefix -> patient.retry(() -> listing.storiesWith(prefix)),
              rebuilds.clock());
      int volume = repair.firstChangedVolume();
      patient.retry(() -> {
        rebuilds.noteFeedChanged(rebuild, volume);
        return true;
      });
      repair.run();
      patient.retry(() -> {
        rebuilds.noteFeedRepairedAfter(rebuild);
        return true;
      });
      LOG.info("The sign-offs agree again after the rebuilding of shards");
    } catch (Superseded _) {
      // Nothing is left to do for this rebuild.
    } catch (HttpProblem | CoreBusyException _) {
      // Two nodes' repairs can fill each other's volumes.
      Thread.ofVirtual().name("feed-repair").start(() -> repairAfter(rebuild));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean checkTurn() throws InterruptedException, CoreBusyException {
    if (returnedDisk.isWorthWaitingFor()) {
      throw HttpProblem.notNow("The homes are still copying from this disk.");
    }
    String first = rebuilds.begunBy();
    if (!core.ask(
        () -> node.isReady() && (first.equals(rebuilds.self()) || !node.isReachable(first)))) {
      throw HttpProblem.notNow(first + " is repairing the feed.");
    }
    return true;
  }

  /// Serves only between the repair after one rebuild and the next rebuild.
  private final class GatedStore implements SignOffStore {
    private final long rebuild;

    GatedStore(long rebuild) {
      this.rebuild = rebuild;
    }

    @Override
    public List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException {
      rebuilds.checkRepairedAfter(rebuild);
      List<Edit.SignOff> edits = store.read(story);
      // A node that was away may have heard of a rebuild only in the course of that read.
      rebuilds.checkRepairedAfter(rebuild);
      return edits;
    }

    @Override
    public void enter(String story, String statement)
        throws InterruptedException, CoreBusyException {
      enterAll(story, List.of(statement));
    }

    @Override
    public void enterAll(String story, List<String> statements)
        throws InterruptedException, CoreBusyException {
      rebuilds.checkRepairedAfter(rebuild);
      store.enterAll(story, statements);
      rebuilds.checkRepairedAfter(rebuild);
    }

    @Override
    public Map<String, Set<String>> homesOf(Set<String> stories)
        throws InterruptedException, CoreBusyException {
      return store.homesOf(stories);
    }

    @Override
    public void announce(String story) {
      store.announce(story);
    }
  }

  /// Tries each step again after a 503, so that one slow read does not begin a long repair anew.
  private final class PatientStore implements SignOffStore {
    private final long rebuild;

    PatientStore(long rebuild) {
      this.rebuild = rebuild;
    }

    @Override
    public List<Edit.SignOff> read(String story) throws InterruptedException {
      return retry(() -> store.read(story));
    }

    @Override
    public void enter(String story, String statement) throws InterruptedException {
      enterAll(story, List.of(statement));
    }

    @Override
    public void enterAll(String story, List<String> statements) throws InterruptedException {
      retry(() -> {
        store.enterAll(story, statements);
        return true;
      });
    }

    @Override
    public void announce(String story) {
      store.announce(story);
    }

    <T> T retry(ConcurrencyLimit.Work<T> step) throws InterruptedException {
      while (rebuild == rebuilds.latest() && !rebuilds.isFeedRepairedAfter(rebuild)) {
        try {
          return step.run();
        } catch (HttpProblem | CoreBusyException e) {
          LOG.debug("The repair of the feed waits: {}", e.getMessage());
          Thread.sleep(RETRY_TIME);
        }
      }
      throw new Superseded();
    }
  }
}
