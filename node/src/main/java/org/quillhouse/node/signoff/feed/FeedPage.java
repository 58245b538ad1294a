package org.quillhouse.node.signoff.feed;

import static java.util.stream.Collectors.groupingBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.InterimHold;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;

/// The items of one [LanePoll] as they are put together. Each entry is looked up in its story's
/// ledger, which says whether it is out. An entry whose story cannot be read just now is *delayed*:
/// the cursor carries it, and the page goes on.
///
/// Stories are read side by side, so unreadable ones cost a page one timeout in all. Used once.
final class FeedPage {
  /// What one story's entries come to, by their ids.
  private record Found(Map<String, List<SignOffSummary>> listed, Set<String> delayed) {}

  private final SignOffStore store;
  private final Publisher publisher;
  private final FeedLanes lanes;
  private final FeedLane lane;
  private final Instant now;
  private final Map<String, Forked<Found>> stories = new HashMap<>();
  private final Map<String, Set<String>> homes = new HashMap<>();
  private final ReentrantLock finishing = new ReentrantLock();
  private final List<SignOffSummary> items = new ArrayList<>();
  private final Set<LaneCursor.Entry> delayed = new LinkedHashSet<>();
  private boolean hasUnnamedHomes;

  /// Begins to look up `entries`, which are all that may be added.
  FeedPage(
      SignOffStore store,
      Publisher publisher,
      FeedLanes lanes,
      FeedLane lane,
      Readership readership,
      Instant now,
      List<LaneCursor.Entry> entries) {
    this.store = store;
    this.publisher = publisher;
    this.lanes = lanes;
    this.lane = lane;
    this.now = now;
    if (entries.isEmpty()) {
      return;
    }
    var rule = new Forked<>(readership::read);
    entries.stream()
        .collect(groupingBy(LaneCursor.Entry::story))
        .forEach((story, its) -> stories.put(story, new Forked<>(() -> lookUp(story, its, rule))));
  }

  /// Adds the entries that the cursor names. Those that are still delayed keep their room in it.
  void addNamed(List<LaneCursor.Entry> entries) throws InterruptedException, CoreBusyException {
    for (LaneCursor.Entry entry : entries) {
      tryAdd(entry).ifPresent(delayed::add);
    }
  }

  /// Adds entries in order, and returns how many were delayed and did not fit in a cursor.
  int add(List<LaneCursor.Entry> entries) throws InterruptedException, CoreBusyException {
    int overflow = 0;
    for (LaneCursor.Entry entry : entries) {
      LaneCursor.Entry owed = tryAdd(entry).orElse(null);
      if (owed == null || delayed.contains(entry) || delayed.contains(entry.asRead())) {
        continue;
      }
      if (homes.isEmpty()) {
        homes.putAll(store.homesOf(stories.keySet()));
      }
      // A spare lane names one entry, so that a cursor with several lanes fits in a URL.
      if ((lane.number() == FeedLane.MAIN || delayed.isEmpty())
          && LaneCursor.hasRoomFor(owed, delayed(), this::homesOf)) {
        delayed.add(owed);
      } else {
        overflow++;
        hasUnnamedHomes |= !LaneCursor.hasOneLike(owed, delayed(), this::homesOf);
      }
    }
    return overflow;
  }

  private Set<String> homesOf(String story) {
    return homes.getOrDefault(story, Set.of());
  }

  /// Returns the entry as a cursor must carry it, if the reader is still owed some of it.
  private Optional<LaneCursor.Entry> tryAdd(LaneCursor.Entry entry)
      throws InterruptedException, CoreBusyException {
    try {
      Found found = Objects.requireNonNull(stories.get(entry.story())).join();
      // A hold that came with each page would end every wait at once.
      found.listed.getOrDefault(entry.id(), List.of()).stream()
          .filter(it -> !entry.isRead() || InterimHold.comesBefore(it.id()).isEmpty())
          .forEach(items::add);
      return Optional.of(entry.asRead()).filter(_ -> found.delayed.contains(entry.id()));
    } catch (HttpProblem _) {
      return Optional.of(entry);
    }
  }

  /// Whether an entry did not fit, and none of those that did can show when to go back for it.
  boolean hasUnnamedHomes() {
    return hasUnnamedHomes;
  }

  List<SignOffSummary> items() {
    return List.copyOf(items);
  }

  List<LaneCursor.Entry> delayed() {
    return List.copyOf(delayed);
  }

  /// Has all of a story's entries decided before it lets any out, since one may be another's kill.
  private Found lookUp(String story, List<LaneCursor.Entry> entries, Forked<Readership.Rule> rule)
      throws InterruptedException, CoreBusyException {
    if (entries.getFirst().isVolume()) {
      lane.log().entriesOf(entries.getFirst().volume());
      return new Found(Map.of(), Set.of());
    }
    lanes.checkReach(story);
    SignOffs signOffs = publisher.signOffsOf(story);
    for (LaneCursor.Entry entry : entries) {
      // One from the embargo schedule that has no verdict is still ahead in the feed log, or was
      // never filed.
      if (signOffs.verdictOn(entry.id()).isEmpty()
          && entry.volume() != LaneCursor.Entry.NOT_FROM_LOG) {
        signOffs = finish(signOffs, entry);
      }
    }
    List<String> ids = entries.stream().map(LaneCursor.Entry::id).distinct().toList();
    SignOffs decided = publisher.letOut(signOffs, ids, now);
    var found = new Found(new HashMap<>(), new HashSet<>());
    // The embargo schedule will bring again any that are still under embargo.
    for (String id : ids.stream().filter(it -> decided.isListedAt(it, now)).toList()) {
      var listed = new ArrayList<SignOffSummary>();
      boolean isGiven = rule.join().shareOf(id, decided) == Readership.Share.GIVEN;
      List<String> signed = isGiven ? withLatest(id, decided, rule.join()) : List.of(id);
      for (String each : signed.stream().flatMap(decided::withStandIns).toList()) {
        switch (rule.join().shareOf(each, decided)) {
          case GIVEN -> {
            SignOffRecord given = decided.forCustomers(each);
            boolean isBare = rule.join().getsBare(each, decided);
            listed.add(decided.summaryOf(isBare ? given.bare() : given).forCustomers());
          }
          case DELAYED -> found.delayed.add(id);
          case LEFT_OUT -> {}
        }
      }
      found.listed.put(id, listed);
    }
    return found;
  }

  /// A reader may have passed what follows this sign-off without getting it. It may have bought the
  /// item only since, or have begun before this in a spare lane and after that in another.
  private List<String> withLatest(String id, SignOffs signOffs, Readership.Rule rule) {
    Stream<String> later =
        signOffs
            .standingAfter(id, now)
            .filter(it -> lane.number() != FeedLane.MAIN || rule.mayHaveChangedSince(it))
            .map(SignOffRecord::id);
    return Stream.concat(Stream.of(id), later).toList();
  }

  private SignOffs finish(SignOffs known, LaneCursor.Entry entry)
      throws InterruptedException, CoreBusyException {
    for (SignOffRecord request : FeedLine.requestsIn(lane.log().entriesOf(entry.volume()))) {
      if (request.id().equals(entry.id())) {
        // One at a time, or a page's own writes could fill each other's volume.
        finishing.lock();
        try {
          return publisher.finish(known, request, new FeedLanes.Filing(lane, entry.volume()), now);
        } finally {
          finishing.unlock();
        }
      }
    }
    return known;
  }
}
