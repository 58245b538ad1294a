package org.quillhouse.node.signoff.feed;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.Shards;
import org.quillhouse.text.edit.Edit;

/// Chooses the [FeedLane] for each request, so that no set of homes but the story's own can stop
/// it.
///
/// A request goes to the main lane. If that cannot be written, it goes to the first spare whose
/// homes are in reach, or else to the first that has its story's homes. A spare is *opened* before
/// it is written, which tells every node to read it from then on. So a cluster that has never lost
/// two homes at once has none to read, and most others have one. For any thread.
public final class FeedLanes {
  private static final int ANCHORS_AT_ONCE = 512;

  /// Enough to find one in any of the most shards that a cluster may have.
  private static final int MOST_ANCHORS = 16 * Shards.MAX_COUNT;

  /// Leaves a kill time to open a spare lane within its second.
  private static final Duration PATIENCE = Duration.ofMillis(250);

  /// Where a request was filed.
  record Filing(FeedLane lane, int volume) {}

  interface Write {
    /// Returns the volume.
    int in(FeedLane lane) throws InterruptedException, CoreBusyException;
  }

  private final SignOffStore store;
  private final Map<Integer, FeedLane> lanes = new ConcurrentHashMap<>();
  private final Set<Integer> opened = ConcurrentHashMap.newKeySet();

  /// Spares most searches for a lane that is in reach.
  private volatile int lastInReach = 1;

  FeedLanes(SignOffStore store) {
    this.store = store;
  }

  /// The spare lane of which this story is a volume, if it is one.
  public static Optional<Integer> spareOf(String story) {
    return Optional.of(story)
        .filter(it -> it.startsWith(FeedLog.PREFIX))
        .map(it -> VolumeName.of(it).lane())
        .filter(it -> it != FeedLane.MAIN);
  }

  /// A story that has the same homes as this spare lane.
  public static String anchorOf(int spare) {
    return FeedLane.anchorOf(spare);
  }

  StatementStore quickToFail() {
    return new QuickToFail();
  }

  FeedLane get(int number) {
    return lanes.computeIfAbsent(number, _ -> new FeedLane(number, new QuickToFail()));
  }

  SortedSet<Integer> inUse() {
    var numbers = new TreeSet<>(store.openLanes());
    numbers.add(FeedLane.MAIN);
    return numbers;
  }

  /// A write that failed may be saved all the same, so the request can end up in several lanes.
  Filing file(String story, Write write) throws InterruptedException, CoreBusyException {
    Optional<Filing> filing = unlessDown(() -> fileIn(FeedLane.MAIN, write));
    if (filing.isPresent()) {
      return filing.get();
    }
    Iterator<Integer> spares = sparesFor(story).iterator();
    while (filing.isEmpty() && spares.hasNext()) {
      int spare = spares.next();
      filing = unlessDown(() -> fileIn(spare, write));
    }
    return filing.orElseThrow(() ->
        HttpProblem.notNow("The sign-off may or may not be saved. Send the same request again."));
  }

  /// The same for a hold or a kill, which must not wait until a write times out. While a node is
  /// away, a slow write is repeated in a spare lane that has all its homes.
  Filing fileUrgently(String story, Write write) throws InterruptedException, CoreBusyException {
    var usual = new Forked<>(() -> file(story, write));
    while (!usual.endsWithin(PATIENCE)) {
      Optional<Integer> spare = wholeSpareInAnOutage();
      if (spare.isPresent()) {
        Optional<Filing> filing = unlessDown(() -> fileIn(spare.get(), write));
        if (filing.isEmpty()) {
          break;
        }
        // It would go on to open another lane.
        usual.cancel();
        return filing.get();
      }
    }
    return usual.join();
  }

  /// The first spare lane that has all its homes, if some other set lacks one.
  Optional<Integer> wholeSpareInAnOutage() throws InterruptedException, CoreBusyException {
    var whole = new ArrayList<Integer>();
    Map<Set<String>, Integer> spares = firstLaneByHomes(1);
    for (int spare : spares.values()) {
      if (store.hasAllHomesInReach(FeedLane.anchorOf(spare))) {
        whole.add(spare);
      }
    }
    return whole.stream().findFirst().filter(_ -> whole.size() < spares.size());
  }

  /// Throws a 503 if the story's homes are not worth waiting for, since others are in reach.
  void checkReach(String story) throws InterruptedException, CoreBusyException {
    if (!store.isInReach(story)
        && (store.isInReach(FeedLane.anchorOf(lastInReach)) || !sparesInReach().isEmpty())) {
      throw HttpProblem.notNow("Two homes of a part of the feed are out of reach.");
    }
  }

  /// For a read that has failed. A node that can read nothing must send its customers to another.
  boolean canReadFromOtherHomes() throws InterruptedException, CoreBusyException {
    for (int spare : sparesInReach().stream().limit(2).toList()) {
      if (unlessDown(() -> get(spare).log().entriesOf(0)).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /// Empty after a 503.
  public static <T> Optional<T> unlessDown(ConcurrencyLimit.Work<T> work)
      throws InterruptedException, CoreBusyException {
    try {
      return Optional.of(work.run());
    } catch (HttpProblem problem) {
      if (problem.status() != 503) {
        throw problem;
      }
      return Optional.empty();
    }
  }

  private Filing fileIn(int number, Write write) throws InterruptedException, CoreBusyException {
    // That this node has heard of a lane does not show that two racks have.
    if (number != FeedLane.MAIN && !opened.contains(number)) {
      store.openLane(number);
      opened.add(number);
    }
    return new Filing(get(number), write.in(get(number)));
  }

  private List<Integer> sparesFor(String story) throws InterruptedException, CoreBusyException {
    List<Integer> inReach = sparesInReach();
    if (inReach.isEmpty()) {
      return inReach;
    }
    Set<String> homes = store.homesOf(Set.of(story)).get(story);
    for (int first = 1; first < MOST_ANCHORS; first += ANCHORS_AT_ONCE) {
      Integer own = firstLaneByHomes(first).get(homes);
      if (own != null) {
        return Stream.of(inReach.getFirst(), own).distinct().toList();
      }
    }
    return List.of(inReach.getFirst());
  }

  /// The first on each set of homes that is in reach. None if the cluster has only one set.
  private List<Integer> sparesInReach() throws InterruptedException, CoreBusyException {
    var inReach = new ArrayList<Integer>();
    var seen = new HashSet<Set<String>>();
    for (int first = 1; inReach.isEmpty(); first += ANCHORS_AT_ONCE) {
      Map<Set<String>, Integer> more = firstLaneByHomes(first);
      if (!seen.addAll(more.keySet()) || seen.size() == 1) {
        break;
      }
      for (int spare : more.values()) {
        if (store.isInReach(FeedLane.anchorOf(spare))) {
          inReach.add(spare);
          lastInReach = spare;
        }
      }
    }
    return inReach;
  }

  /// For each set of homes, a story that has them. One with a tiny share of the shards may be
  /// missed.
  Map<Set<String>, String> anchorByHomes() throws InterruptedException, CoreBusyException {
    var anchors = new LinkedHashMap<Set<String>, String>();
    firstLaneByHomes(1).forEach((homes, lane) -> anchors.put(homes, FeedLane.anchorOf(lane)));
    return anchors;
  }

  private Map<Set<String>, Integer> firstLaneByHomes(int first)
      throws InterruptedException, CoreBusyException {
    List<Integer> numbers = IntStream.range(first, first + ANCHORS_AT_ONCE).boxed().toList();
    Map<String, Set<String>> homes =
        store.homesOf(numbers.stream().map(FeedLane::anchorOf).collect(Collectors.toSet()));
    var firsts = new LinkedHashMap<Set<String>, Integer>();
    numbers.forEach(it -> firsts.putIfAbsent(homes.get(FeedLane.anchorOf(it)), it));
    return firsts;
  }

  /// Does not wait for homes that are known to be out of reach.
  private final class QuickToFail implements StatementStore {
    @Override
    public List<Edit.SignOff> read(String story) throws InterruptedException, CoreBusyException {
      checkReach(story);
      return store.read(story);
    }

    @Override
    public void enterAll(String story, List<String> statements)
        throws InterruptedException, CoreBusyException {
      checkReach(story);
      store.enterAll(story, statements);
    }
  }
}
