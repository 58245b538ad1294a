package org.quillhouse.node.signoff.feed;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.text.edit.Edit;

/// Lists the sign-offs that are out, so that a wire system misses none. A page has a [LanePoll] of
/// each lane in use, and those run side by side. For any thread.
public final class Feed {
  /// What a part of the feed that cannot be read counts for, since nobody knows what it holds.
  public static final int UNKNOWN_ITEMS = FeedLog.FULL_ENTRIES;

  /// From each lane's log, and as many again from its embargo schedule.
  static final int PAGE_ITEMS = 50;

  /// A reader that begins with the recent sign-offs also gets those that have been under way for
  /// this long.
  static final Duration UNDER_WAY = Duration.ofMinutes(1);

  private static final Duration PATIENCE = Duration.ofMillis(100);

  /// A backup may lack a request that was under way, or not yet out, for about this long.
  private static final Duration RESTORE_OVERLAP = Duration.ofHours(1);

  /// @param more whether to ask again at once
  /// @param delayed how many sign-offs the cursor may still be owed, since they could not be read
  public record Page(List<SignOffSummary> items, String cursor, boolean more, int delayed) {}

  private final SignOffStore store;
  private final FeedLanes lanes;
  private final Publisher publisher;

  public Feed(SignOffStore store) {
    this.store = store;
    lanes = new FeedLanes(store);
    publisher = new Publisher(store, lanes);
  }

  public Publisher publisher() {
    return publisher;
  }

  /// The cluster's statements, with no wait for homes that are known to be out of reach.
  public StatementStore statementsInReach() {
    return lanes.quickToFail();
  }

  public static FeedCursor beginning(Instant now) {
    return new FeedCursor(new LaneCursor(0, EmbargoSchedule.Place.at(now)));
  }

  /// Before all that is filed, or comes out of embargo, from now on, and a few earlier ones.
  public FeedCursor recent(Instant now) throws InterruptedException, CoreBusyException {
    // A lane that this node has not heard of would be read from its start.
    var _ = new LaneSurvey(store, lanes).await();
    FeedLog log = lanes.get(FeedLane.MAIN).log();
    int volume = FeedLanes.unlessDown(log::open).orElse(log.knownFullBefore());
    List<Edit.SignOff> entries =
        FeedLanes.unlessDown(() -> log.entriesOf(volume)).orElse(List.of());
    Instant since =
        FeedLine.requestsIn(entries).stream()
            .map(SignOffRecord::takenAt)
            .reduce(now, BinaryOperator.minBy(Comparator.naturalOrder()))
            .minus(UNDER_WAY);
    var present = EmbargoSchedule.Place.at(now);
    var places = new TreeMap<>(Map.of(FeedLane.MAIN, new LaneCursor(volume, present)));
    for (int spare : lanes.inUse().tailSet(FeedLane.MAIN + 1)) {
      FeedLanes.unlessDown(() -> lanes.get(spare).placeBefore(since, present))
          .ifPresent(it -> places.put(spare, it));
    }
    return new FeedCursor(places);
  }

  /// Where a reader goes on whose cursor is from the cluster that this one was restored from.
  ///
  /// @param caughtUpAt when it last had everything
  public FeedCursor afterRestore(FeedCursor old, Instant caughtUpAt)
      throws InterruptedException, CoreBusyException {
    Instant since = Collections.max(List.of(Instant.EPOCH, caughtUpAt.minus(RESTORE_OVERLAP)));
    var places = new TreeMap<Integer, LaneCursor>();
    for (Map.Entry<Integer, LaneCursor> was : old.lanes().entrySet()) {
      LaneCursor place =
          lanes.get(was.getKey()).placeBefore(since, EmbargoSchedule.Place.at(since));
      places.put(was.getKey(), place.noFurtherThan(was.getValue()));
    }
    return new FeedCursor(places);
  }

  /// Whether a build that signed no cursors can have made this one, and it names no story to load.
  public boolean mayBeUnsigned(FeedCursor cursor) throws InterruptedException, CoreBusyException {
    return cursor.lanes().size() == 1
        && cursor.lanes().firstEntry().getValue().owedCount() == 0
        && FeedLine.requestsIn(lanes.get(FeedLane.MAIN).log().entriesOf(0)).stream()
            .anyMatch(SignOffRecord::cameBeforeLedgers);
  }

  /// If the page is slow in an outage, as when the main lane's homes answer and cannot save, a hold
  /// or a kill in a spare lane goes ahead on a page of its own.
  public Page after(FeedCursor cursor, Readership readership, Instant now)
      throws InterruptedException, CoreBusyException {
    var survey = new Forked<>(new LaneSurvey(store, lanes)::await);
    var whole = new Forked<>(() -> wholePage(cursor, readership, survey, now));
    Forked<Page> spares = null;
    while (!whole.endsWithin(PATIENCE)) {
      if (spares == null || spares.endsWithin(Duration.ZERO)) {
        if (spares != null && hasNewStop(spares.join(), cursor)) {
          return spares.join();
        }
        spares = new Forked<>(() -> pageOfSpares(cursor, readership, survey, now));
      }
    }
    return whole.join();
  }

  /// A hold comes with every page while its lifting is delayed, and must not starve the main lane.
  private static boolean hasNewStop(Page page, FeedCursor from) {
    List<String> seen =
        from.lanes().values().stream()
            .flatMap(it -> it.delayed().stream())
            .filter(LaneCursor.Entry::isRead)
            .map(LaneCursor.Entry::id)
            .toList();
    return page.items().stream().anyMatch(it -> !it.kind().hasWords() && !seen.contains(it.id()));
  }

  /// Reads only those that have all their homes, since any other may be as slow as the main lane.
  private Page pageOfSpares(
      FeedCursor cursor, Readership readership, Forked<LaneSurvey.Result> survey, Instant now)
      throws InterruptedException, CoreBusyException {
    var none = new Page(List.of(), cursor.encode(), true, UNKNOWN_ITEMS);
    if (lanes.inUse().size() == 1 || lanes.wholeSpareInAnOutage().isEmpty()) {
      return none;
    }
    var polls = new TreeMap<Integer, Forked<LanePoll.Result>>();
    for (Map.Entry<Integer, LaneCursor> lane : placesIn(cursor, now).entrySet()) {
      if (lane.getKey() == FeedLane.MAIN
          || !store.hasAllHomesInReach(FeedLane.anchorOf(lane.getKey()))) {
        LaneCursor place = lane.getValue();
        var unread =
            new LanePoll.Result(
                List.of(), place, place, true, place.owedCount() + UNKNOWN_ITEMS, List.of());
        polls.put(lane.getKey(), new Forked<>(() -> unread));
      }
    }
    pollNewLanes(cursor, readership, survey, now, polls);
    return FeedLanes.unlessDown(() -> pageOf(polls, 0, cursor, readership, now)).orElse(none);
  }

  private Page wholePage(
      FeedCursor cursor, Readership readership, Forked<LaneSurvey.Result> survey, Instant now)
      throws InterruptedException, CoreBusyException {
    var polls = new TreeMap<Integer, Forked<LanePoll.Result>>();
    pollNewLanes(cursor, readership, survey, now, polls);
    int unheard = survey.join().unheard().size();
    polls.firstEntry().getValue().join();
    // A node that was cut off may have heard of a lane only in the course of those reads.
    pollNewLanes(cursor, readership, survey, now, polls);
    return pageOf(polls, UNKNOWN_ITEMS * unheard, cursor, readership, now);
  }

  /// @param unknown how many items may be in lanes that this node has not heard of
  private Page pageOf(
      Map<Integer, Forked<LanePoll.Result>> polls,
      int unknown,
      FeedCursor cursor,
      Readership readership,
      Instant now)
      throws InterruptedException, CoreBusyException {
    int delayed = unknown;
    var results = new TreeMap<Integer, LanePoll.Result>();
    for (Map.Entry<Integer, Forked<LanePoll.Result>> poll : polls.entrySet()) {
      results.put(poll.getKey(), poll.getValue().join());
    }
    CursorLimit.fit(results);
    var places = new TreeMap<Integer, LaneCursor>();
    var items = new LinkedHashMap<String, SignOffSummary>();
    var kills = new ArrayList<LaneCursor.Entry>();
    boolean more = false;
    for (Map.Entry<Integer, LanePoll.Result> poll : results.entrySet()) {
      LanePoll.Result result = poll.getValue();
      places.put(poll.getKey(), result.cursor());
      result.items().forEach(it -> items.put(it.id(), it));
      more |= result.more();
      delayed += result.delayed();
      for (String volume : result.unread()) {
        kills.addAll(new KillCopies(store, lanes).of(volume));
      }
    }
    if (hashOf(kills) != cursor.copies()) {
      var page =
          new FeedPage(store, publisher, lanes, lanes.get(FeedLane.MAIN), readership, now, kills);
      page.addNamed(kills);
      // So the next page looks these up again.
      kills.removeIf(it -> page.delayed().contains(it) || page.delayed().contains(it.asRead()));
      if (hashOf(kills) != cursor.copies()) {
        page.items().forEach(it -> items.put(it.id(), it));
      }
    }
    Comparator<SignOffSummary> order =
        Comparator.comparingInt(SignOffSummary::revision).thenComparing(SignOffSummary::signedAt);
    return new Page(
        items.values().stream().sorted(order).toList(),
        new FeedCursor(places, hashOf(kills)).encode(),
        more,
        delayed);
  }

  private static long hashOf(List<LaneCursor.Entry> kills) {
    return kills.stream()
        .mapToLong(it -> Integer.toUnsignedLong(it.id().hashCode()))
        .distinct()
        .sum();
  }

  private Map<Integer, LaneCursor> placesIn(FeedCursor cursor, Instant now) {
    var places = new TreeMap<>(cursor.lanes());
    lanes
        .inUse()
        .forEach(it -> places.putIfAbsent(it, new LaneCursor(0, EmbargoSchedule.Place.at(now))));
    return places;
  }

  private void pollNewLanes(
      FeedCursor cursor,
      Readership readership,
      Forked<LaneSurvey.Result> survey,
      Instant now,
      Map<Integer, Forked<LanePoll.Result>> polls) {
    Map<Integer, LaneCursor> places = placesIn(cursor, now);
    places.keySet().removeAll(polls.keySet());
    places.forEach((lane, place) -> {
      var poll = new LanePoll(store, publisher, lanes, lanes.get(lane), readership, survey, now);
      polls.put(lane, new Forked<>(() -> poll.after(place)));
    });
  }
}
