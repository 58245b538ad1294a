package org.quillhouse.node.signoff;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.net.Chores;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.customer.WireLoss;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.FeedCursor;
import org.quillhouse.node.signoff.feed.FeedRepair;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.sync.node.feature.ClusterView;
import org.quillhouse.sync.node.feature.SignOffNews;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.sync.node.feature.WriteQuota;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.edit.Edit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps the wire right across [Rebuilds]. Each [FeedRepair] ends with a new [Feed], so nothing
/// that a node remembered outlasts it. After a loss the old one answers 503 until then, since a
/// story may have lost a kill that the feed log still has. A returned disk only adds to the wire,
/// so its repair runs while that is in use. A story whose sign-offs do not load is left out, and
/// only that one goes on answering 503.
///
/// The node that began the rebuild runs the repair, and so does any node that cannot reach that
/// one. Any thread may call this.
public final class FeedAfterRebuilds {
  private static final Logger LOG = LoggerFactory.getLogger(FeedAfterRebuilds.class);
  private static final Duration RETRY_TIME = Duration.ofMillis(500);
  private static final Duration LEFT_OUT_RETRY_TIME = Duration.ofSeconds(5);

  private static final Duration COUNT_TIME = Duration.ofSeconds(5);

  /// Each takes up to 2.5 s.
  private static final int READS_BEFORE_LEAVING_OUT = 3;

  /// More than this is an outage, which the repair waits for.
  private static final int MAX_LEFT_OUT = 16;

  /// The feed as it is from the repair after `rebuild` until the next repair ends.
  public record Current(long rebuild, SignOffStore store, Feed feed) {}

  /// Another node has finished this repair, or a later rebuild needs one of its own.
  private static final class Superseded extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final CoreLoop core;
  private final ClusterView node;
  private final SignOffStore store;
  private final ClusterListing listing;
  private final ReturnedDisk returnedDisk;
  private final Rebuilds rebuilds;
  private Current current;
  private long lastSeenRebuild = Rebuilds.NONE;
  private volatile long silentSetsOfHomes;

  public FeedAfterRebuilds(
      CoreLoop core,
      ClusterView node,
      StatementLog log,
      SignOffNews news,
      WriteQuota quota,
      HeapBudget heapBudget,
      NodeClient others,
      Rebuilds rebuilds) {
    this.core = core;
    this.node = node;
    this.rebuilds = rebuilds;
    var own = new CoreSignOffStore(core, node, log, news, quota, heapBudget, rebuilds);
    own.surveyStalls();
    store = own;
    listing = new ClusterListing(core, node, others);
    returnedDisk = new ReturnedDisk(listing, rebuilds, core.chores());
    current = feedAfter(Rebuilds.NONE);
  }

  /// Call it when there may be news of a rebuild, so that the repair does not wait for a request.
  public void onOrdersChanged() {
    current();
  }

  /// How many sets of homes have lately served this node no read, because two of the three are out
  /// of reach or not in sync. No story of theirs can be saved through it either.
  public long silentSetsOfHomes() {
    return silentSetsOfHomes;
  }

  /// Call it once the node has started.
  public void keepCountingSilentHomes() {
    core.chores().start("counting silent homes", COUNT_TIME, this::countSilentHomes);
  }

  private Chores.Next countSilentHomes() throws InterruptedException, CoreBusyException {
    long silent = 0;
    for (String probe :
        core.ask(node::isReady) ? store.emptyStoryOnEachSetOfHomes() : List.<String>of()) {
      silent += store.isInReach(probe) ? 0 : 1;
    }
    silentSetsOfHomes = silent;
    return Chores.Next.AGAIN;
  }

  public synchronized Current current() {
    long rebuild = rebuilds.latest();
    if (rebuild != lastSeenRebuild) {
      lastSeenRebuild = rebuild;
      returnedDisk.settleIfAbsent();
      core.chores().start("repairing the feed", RETRY_TIME, () -> repairAfter(rebuild));
    }
    long repaired = rebuilds.lastRepaired();
    if (repaired != current.rebuild()) {
      current = feedAfter(repaired);
    }
    return current;
  }

  /// Throws a 503 until the repair has ended. That would take an offer to refuse new words for one
  /// from before the loss, and their story's kills would wait for it.
  void checkRepaired() {
    rebuilds.checkRepairedAfter(rebuilds.latest());
  }

  /// Whether a returned disk may have brought sign-offs that a page of this feed has passed over.
  boolean mayLackSome(Current feed) {
    return rebuilds.latest() > feed.rebuild();
  }

  private Current feedAfter(long rebuild) {
    var gated = new GatedStore(rebuild);
    return new Current(rebuild, gated, new Feed(gated));
  }

  /// Takes a cursor back if it is older than the last rebuild. What it had passed may be gone, and
  /// new sign-offs filed in that place.
  FeedCursor resume(CursorSignatures.Checked given, Current now) {
    if (given.rebuild() >= now.rebuild()) {
      return given.cursor();
    }
    rebuilds.checkNothingLostSince(now.rebuild());
    return given.cursor().backTo(rebuilds.firstVolumeChangedAfter(given.rebuild()));
  }

  private Chores.Next repairAfter(long rebuild) throws InterruptedException, CoreBusyException {
    try {
      if (rebuild != rebuilds.latest()) {
        return Chores.Next.DONE;
      } else if (!rebuilds.isFeedRepairedAfter(rebuild)) {
        repairAll(rebuild);
      } else if (rebuilds.leftOut().isEmpty()) {
        return Chores.Next.DONE;
      } else {
        Thread.sleep(LEFT_OUT_RETRY_TIME);
        repairLeftOut(rebuild);
      }
    } catch (Superseded | HttpProblem _) {
      // Two nodes' repairs can fill each other's volumes.
    }
    return Chores.Next.AGAIN;
  }

  private void repairAll(long rebuild) throws InterruptedException, CoreBusyException {
    var patient =
        new PatientStore(
            rebuilds.begunBy(),
            () -> rebuild == rebuilds.latest() && !rebuilds.isFeedRepairedAfter(rebuild));
    patient.retry(this::checkOwnDisk);
    FeedRepair repair = repairWith(patient);
    int volume = repair.firstChangedVolume(rebuilds.firstTrustInDoubt());
    patient.retry(() -> {
      rebuilds.noteFeedChanged(rebuild, volume);
      return true;
    });
    Set<String> leftOut = repair.run(patient::readOrGiveUp);
    patient.retry(() -> {
      rebuilds.noteFeedRepairedAfter(rebuild, leftOut);
      return true;
    });
    LOG.info("The sign-offs agree again after the rebuilding of shards");
    leftOut.forEach(it -> LOG.warn("{} does not load, and answers 503 until it does", it));
  }

  private void repairLeftOut(long rebuild) throws InterruptedException, CoreBusyException {
    for (Map.Entry<String, String> leftOut : rebuilds.leftOut().entrySet()) {
      String story = leftOut.getKey();
      var patient =
          new PatientStore(
              rebuilds.self(), () -> rebuild == rebuilds.latest() && rebuilds.isLeftOut(story));
      if (isToActFor(leftOut.getValue()) && patient.readOrGiveUp(story).isPresent()) {
        repairWith(patient).runFor(story);
        rebuilds.noteStoryRepairedAfter(rebuild, story);
      }
    }
  }

  private FeedRepair repairWith(PatientStore patient) {
    FeedRepair.Listing stories =
        prefix -> {
          var listed = new HashSet<Integer>();
          var found = new TreeSet<String>();
          return patient.retry(() -> {
            listing.addStoriesWith(prefix, listed, found);
            return found;
          });
        };
    return new FeedRepair(
        patient, stories, patient, new WireLoss(rebuilds)::noteDropped, rebuilds.clock());
  }

  private boolean checkOwnDisk() throws InterruptedException, CoreBusyException {
    if (returnedDisk.isWorthWaitingFor()) {
      throw HttpProblem.notNow("The homes are still copying from this disk.");
    }
    return true;
  }

  private boolean isToActFor(String other) throws InterruptedException, CoreBusyException {
    return core.ask(
        () -> node.isReady() && (other.equals(rebuilds.self()) || !node.isReachable(other)));
  }

  /// The node's store, with reads and writes of its own.
  private abstract class WrappedStore implements SignOffStore {
    @Override
    public void chargeStory(String user, int characters)
        throws InterruptedException, CoreBusyException {
      store.chargeStory(user, characters);
    }

    @Override
    public Map<String, Set<String>> homesOf(Set<String> stories)
        throws InterruptedException, CoreBusyException {
      return store.homesOf(stories);
    }

    @Override
    public List<String> emptyStoryOnEachSetOfHomes()
        throws InterruptedException, CoreBusyException {
      return store.emptyStoryOnEachSetOfHomes();
    }

    @Override
    public boolean hasAllHomesInReach(String story) throws InterruptedException, CoreBusyException {
      return store.hasAllHomesInReach(story);
    }

    @Override
    public HeapBudget heapBudget() {
      return store.heapBudget();
    }

    @Override
    public void openLane(int number) throws InterruptedException, CoreBusyException {
      store.openLane(number);
    }

    @Override
    public Set<Integer> openLanes() {
      return store.openLanes();
    }

    @Override
    public boolean isArchived(String story) {
      return store.isArchived(story);
    }

    @Override
    public Rebuilds.Loss lastLossOf(String story) {
      return store.lastLossOf(story);
    }

    @Override
    public Optional<Rebuilds.Loss> unconfirmedLoss() {
      return store.unconfirmedLoss();
    }

    @Override
    public void announce(String story) {
      store.announce(story);
    }
  }

  /// Serves only between the repair after one rebuild and the next loss.
  private final class GatedStore extends WrappedStore {
    private final long rebuild;

    GatedStore(long rebuild) {
      this.rebuild = rebuild;
    }

    @Override
    public List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException {
      checkOpen(story);
      List<Edit.SignOff> edits = store.read(story);
      // A node that was away may have heard of a rebuild only in the course of that read.
      checkOpen(story);
      if (rebuilds.isRepairPending()
          && FeedRepair.hasOfferToVoid(story, edits, store.lastLossOf(story))) {
        throw HttpProblem.notNow("This story's sign-offs are being checked after a disk's return.");
      }
      return edits;
    }

    @Override
    public boolean isInReach(String story) throws InterruptedException, CoreBusyException {
      return store.isInReach(story);
    }

    private void checkOpen(String story) {
      rebuilds.checkNothingLostSince(rebuild);
      if (rebuilds.isLeftOut(story)) {
        throw HttpProblem.notNow(
            "This story's sign-offs could not be checked after the rebuilding of shards.");
      }
    }

    @Override
    public void enterAll(String story, List<String> statements)
        throws InterruptedException, CoreBusyException {
      checkOpen(story);
      store.enterAll(story, statements);
      checkOpen(story);
    }
  }

  /// Waits before each step until the repair is this node's to do, and repeats a step that fails.
  private final class PatientStore extends WrappedStore implements FeedRepair.Patience {
    private final BooleanSupplier isNeeded;
    private final String first;
    private final AtomicInteger leftOut = new AtomicInteger();

    /// @param first the node for which this one only stands in
    PatientStore(String first, BooleanSupplier isNeeded) {
      this.first = first;
      this.isNeeded = isNeeded;
    }

    Optional<List<Edit.SignOff>> readOrGiveUp(String story) throws InterruptedException {
      var reads = new AtomicInteger();
      return retry(() ->
          reads.incrementAndGet() > READS_BEFORE_LEAVING_OUT
                  && leftOut.incrementAndGet() <= MAX_LEFT_OUT
              ? Optional.empty()
              : Optional.of(store.read(story)));
    }

    @Override
    public List<Edit.SignOff> read(String story) throws InterruptedException {
      return retry(() -> store.read(story));
    }

    @Override
    public void enterAll(String story, List<String> statements) throws InterruptedException {
      retry(() -> {
        store.enterAll(story, statements);
        return true;
      });
    }

    @Override
    public void openLane(int number) throws InterruptedException {
      retry(() -> {
        store.openLane(number);
        return true;
      });
    }

    /// It waits for homes that are not.
    @Override
    public boolean isInReach(String story) {
      return true;
    }

    @Override
    public <T> T retry(ConcurrencyLimit.Work<T> step) throws InterruptedException {
      while (isNeeded.getAsBoolean()) {
        try {
          if (!isToActFor(first)) {
            throw HttpProblem.notNow(first + " is repairing the feed.");
          }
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
