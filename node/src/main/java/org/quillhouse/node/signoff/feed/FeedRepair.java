package org.quillhouse.node.signoff.feed;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireEntry;
import org.quillhouse.node.signoff.item.WireRules;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.text.edit.Edit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Makes the feed's logs, its embargo schedules and the stories' ledgers agree again after a shard
/// was rebuilt. They are in different shards, and any of them may have lost what another still has.
///
/// 1. Each volume that has a later one is filled, since readers and writers stop at the first that
///    is not full.
/// 2. Each ledger drops any verdict that was only offered before the loss, and gets back the
///    verdicts that the log has copies of, and then decides on the log's other requests, as
///    [WireRules] says of those whose verdicts may be lost.
/// 3. Each sign-off that the log or the schedule lacks is filed again.
/// 4. Words that have waited since before a loss are kept in, and a hold or a kill that has met
///    another branch of its item is repeated.
///
/// All of that is safe to repeat, and to do on two nodes at once. It reads every sign-off, and
/// keeps about 100 bytes for each. Used once, by one thread.
public final class FeedRepair {
  /// Names the internal stories.
  public interface Listing {
    /// Those whose ids start with `prefix`, among them all that have a saved edit.
    Collection<String> storiesWith(String prefix) throws InterruptedException, CoreBusyException;
  }

  /// Reads a story's ledger, or gives up on it. Several threads call it at once.
  public interface Loader {
    Optional<List<Edit.SignOff>> load(String stored) throws InterruptedException, CoreBusyException;
  }

  /// Tries a step again after a 503, so that one slow step does not begin a long repair anew. The
  /// store must do the same for its reads and writes.
  public interface Patience {
    <T> T retry(ConcurrencyLimit.Work<T> step) throws InterruptedException, CoreBusyException;
  }

  /// Hears of each request for words whose verdict is lost. Customers may have those words.
  public interface Dropped {
    void note(SignOffRecord words) throws InterruptedException, CoreBusyException;
  }

  private record Hour(int lane, Instant start) {}

  private static final Logger LOG = LoggerFactory.getLogger(FeedRepair.class);

  /// Far more than nodes' clocks differ by, and more than an earlier release's `takenAt` is early.
  private static final Duration TIMES_DIFFER_BY_AT_MOST = Duration.ofMinutes(15);

  private final SignOffStore store;
  private final Listing listing;
  private final Patience patience;
  private final Dropped dropped;
  private final InstantSource clock;
  private final FeedLanes lanes;
  private final Publisher publisher;
  private final Map<Hour, Set<String>> notedByHour = new HashMap<>();
  private final DecidedRequests decided = new DecidedRequests();

  /// The story of each sign-off that has not been seen in the log yet.
  private final Map<Long, String> unfiled = new LinkedHashMap<>();

  /// The stories for which step 4 may have something to do.
  private final Set<String> toSettle = new TreeSet<>();

  public FeedRepair(
      SignOffStore store,
      Listing listing,
      Patience patience,
      Dropped dropped,
      InstantSource clock) {
    this.dropped = dropped;
    this.patience = patience;
    this.clock = clock;
    this.store = store;
    this.listing = listing;
    lanes = new FeedLanes(store);
    publisher = new Publisher(store, lanes);
  }

  /// Whether an internal story has sign-offs or their words. The rest can be made from those.
  public static boolean isOfTheWire(String story) {
    return Stream.of(FeedLog.PREFIX, SignOffs.PREFIX, SignedTextStore.PREFIX)
        .anyMatch(story::startsWith);
  }

  /// Whether this is a ledger to which nobody but a repair may append.
  public static boolean hasOfferToVoid(String story, List<Edit.SignOff> edits, Rebuilds.Loss loss) {
    return story.startsWith(SignOffs.PREFIX)
        && loss.rebuild() != Rebuilds.NONE
        && new Ledger(edits.stream().map(Edit.SignOff::statement).toList())
            .undecided()
            .filter(it ->
                WireRules.mayBeOlderThan(loss, WireEntry.parse(it), SignOffs.in(story, edits)))
            .isPresent();
  }

  /// The volume of the main lane from which a reader must go on, if it had got further. Ask before
  /// [#run].
  ///
  /// @param trustedAt volumes that were filled after this may have lacked entries that are back now
  public int firstChangedVolume(Instant trustedAt) throws InterruptedException, CoreBusyException {
    int volume = 0;
    try (ReadAhead volumes = lanes.get(FeedLane.MAIN).log().volumesBefore(Integer.MAX_VALUE)) {
      while (wasFullBefore(trustedAt, volumes.next().edits().orElseThrow())) {
        volume++;
      }
    }
    // An entry that came too late for the volume before may have lost its copy in this one.
    return Math.max(0, volume - 1);
  }

  /// Returns the internal stories that `loader` gave up on. Each may still lack a kill, so nobody
  /// may use it until [#runFor] it has run.
  public Set<String> run(Loader loader) throws InterruptedException, CoreBusyException {
    Map<Integer, List<String>> volumesByLane =
        listing.storiesWith(FeedLog.PREFIX).stream()
            .collect(Collectors.groupingBy(it -> VolumeName.of(it).lane()));
    for (Map.Entry<Integer, List<String>> lane : volumesByLane.entrySet()) {
      lanes.get(lane.getKey()).log().fillGaps(lane.getValue());
      if (!lanes.inUse().contains(lane.getKey())) {
        store.openLane(lane.getKey());
      }
    }
    var leftOut = new TreeSet<String>();
    Collection<String> all = listing.storiesWith(SignOffs.PREFIX);
    LOG.info("Reading the sign-offs of {} stories", all.size());
    try (var stories = new ReadAhead(all.iterator(), loader)) {
      while (stories.hasNext()) {
        ReadAhead.Read read = stories.next();
        if (read.edits().isPresent()) {
          take(read.story(), read.edits().get());
        } else {
          leftOut.add(read.story());
        }
      }
    }
    LOG.info("Checking them against the feed");
    reconcile(story -> !leftOut.contains(SignOffs.storedAs(story)));
    return leftOut;
  }

  /// Repairs a story that was left out, while the rest of the wire is in use.
  public void runFor(String stored) throws InterruptedException, CoreBusyException {
    take(stored, store.read(stored));
    reconcile(SignOffs.storyOf(stored)::equals);
  }

  private static boolean wasFullBefore(Instant time, List<Edit.SignOff> entries) {
    Instant safely = time.minus(TIMES_DIFFER_BY_AT_MOST);
    return FeedLog.isFull(entries)
        && FeedLine.requestsIn(entries).stream().allMatch(it -> it.takenAt().isBefore(safely));
  }

  private void take(String stored, List<Edit.SignOff> edits)
      throws InterruptedException, CoreBusyException {
    var ledger = new Ledger(edits.stream().map(Edit.SignOff::statement).toList());
    var signOffs = new SignOffs(SignOffs.storyOf(stored), ledger);
    if (hasOfferToVoid(stored, edits, store.lastLossOf(signOffs.story()))) {
      store.enterAll(stored, ledger.statementsToVoidOffers(WireEntry.Gap.FILLER.encode()));
    }
    decided.addAllIn(signOffs);
    signOffs.ids().forEach(id -> unfiled.put(DecidedRequests.shortened(id), signOffs.story()));
    var rules = new WireRules(store.lastLossOf(signOffs.story()), clock.instant());
    if (rules.keepIn(signOffs).isPresent() || !WireRules.stopsToRepeat(signOffs).isEmpty()) {
      toSettle.add(signOffs.story());
    }
  }

  private void reconcile(Predicate<String> isWanted)
      throws InterruptedException, CoreBusyException {
    var toRevisit = new LinkedHashSet<FeedLanes.Filing>();
    for (int lane : lanes.inUse()) {
      putBackVerdicts(lanes.get(lane), isWanted, toRevisit);
    }
    for (FeedLanes.Filing volume : toRevisit) {
      decideTheRest(volume.lane().log().entriesOf(volume.volume()), isWanted);
    }
    for (String story : new LinkedHashSet<>(unfiled.values())) {
      SignOffs signOffs = patience.retry(() -> publisher.signOffsOf(story));
      for (String id : signOffs.ids()) {
        if (unfiled.containsKey(DecidedRequests.shortened(id))) {
          publishAgain(signOffs.find(id).orElseThrow());
        }
      }
    }
    for (String story : toSettle) {
      settle(story);
    }
  }

  /// @param toRevisit gets the volumes that may have requests with no verdict
  private void putBackVerdicts(
      FeedLane lane, Predicate<String> isWanted, Set<FeedLanes.Filing> toRevisit)
      throws InterruptedException, CoreBusyException {
    try (ReadAhead volumes = lane.log().volumesBefore(lane.log().open() + 1)) {
      for (int volume = 0; volumes.hasNext(); volume++) {
        List<Edit.SignOff> edits = volumes.next().edits().orElseThrow();
        for (FeedLine line : FeedLine.allIn(edits)) {
          if (line instanceof FeedLine.Verdict copy && isWanted.test(copy.story())) {
            putBack(copy);
          }
        }
        for (SignOffRecord request : FeedLine.requestsIn(edits)) {
          if (!lacksNote(lane, request)) {
            unfiled.remove(DecidedRequests.shortened(request.id()));
          }
          if (!decided.has(request.id())) {
            toRevisit.add(new FeedLanes.Filing(lane, volume));
          }
        }
      }
    }
  }

  private void putBack(FeedLine.Verdict copy) throws InterruptedException, CoreBusyException {
    if (decided.add(copy.id())) {
      patience.retry(
          () -> publisher.enter(publisher.signOffsOf(copy.story()), copy.id(), copy.entry()));
      unfiled.put(DecidedRequests.shortened(copy.id()), copy.story());
      toSettle.add(copy.story());
    }
  }

  /// Readers may have passed these when they had other verdicts, so each is filed again.
  private void decideTheRest(List<Edit.SignOff> volume, Predicate<String> isWanted)
      throws InterruptedException, CoreBusyException {
    List<SignOffRecord> requests =
        FeedLine.requestsIn(volume).stream().filter(it -> isWanted.test(it.story())).toList();
    for (SignOffRecord request : requests) {
      if (decided.add(request.id())) {
        SignOffs known = patience.retry(() -> publisher.signOffsOf(request.story()));
        if (request.kind().hasWords()
            && publisher.rulesFor(known, clock.instant()).hasLostVerdict(known, request)) {
          // Before its verdict, after which no repair would come to it again.
          patience.retry(() -> {
            dropped.note(request);
            return true;
          });
        }
        publishAgain(request);
        toSettle.add(request.story());
      }
    }
  }

  private void settle(String story) throws InterruptedException, CoreBusyException {
    SignOffs signOffs =
        patience.retry(() -> publisher.keepIn(publisher.signOffsOf(story), clock.instant()));
    for (SignOffRecord stop : WireRules.stopsToRepeat(signOffs)) {
      signOffs = publishAgain(stop);
    }
    store.announce(story);
    for (SignOffRecord words : signOffs.heldAfterLoss()) {
      LOG.warn("The sign-off {} of {} is held until an editor releases it", words.id(), story);
    }
  }

  private SignOffs publishAgain(SignOffRecord signOff)
      throws InterruptedException, CoreBusyException {
    return patience.retry(() ->
        publisher.publishAgain(publisher.signOffsOf(signOff.story()), signOff, clock.instant()));
  }

  private boolean lacksNote(FeedLane lane, SignOffRecord signOff)
      throws InterruptedException, CoreBusyException {
    Instant embargo = signOff.embargo().orElse(null);
    if (embargo == null) {
      return false;
    }
    var hour = new Hour(lane.number(), embargo.truncatedTo(ChronoUnit.HOURS));
    Set<String> noted = notedByHour.get(hour);
    if (noted == null) {
      noted = lane.schedule().idsInHourOf(hour.start);
      notedByHour.put(hour, noted);
    }
    return !noted.contains(signOff.id());
  }
}
