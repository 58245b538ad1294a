package org.quillhouse.node.signoff.feed;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.text.edit.Edit;

/// One lane's part of a page of the [Feed]. It reads on in the lane's log and its embargo schedule,
/// and has a [FeedPage] look each request up. A clock decides when an embargo ends, and never
/// whether a sign-off is listed.
///
/// If the log or the schedule cannot be read, the cursor waits there, and goes on in the other. If
/// later volumes can be read, it passes on to those, and comes back once this one can be too.
record LanePoll(
    SignOffStore store,
    Publisher publisher,
    FeedLanes lanes,
    FeedLane lane,
    Readership readership,
    Forked<LaneSurvey.Result> survey,
    Instant now) {
  /// @param from where it began
  /// @param unread the ids of the volumes that it came to or is owed, and could not read
  record Result(
      List<SignOffSummary> items,
      LaneCursor from,
      LaneCursor cursor,
      boolean more,
      int delayed,
      List<String> unread) {}

  /// The next entries of the log, and the place after them.
  ///
  /// @param passedOver how many volumes before that place could not be read
  private record Stretch(
      List<LaneCursor.Entry> entries,
      int volume,
      Map<Long, Integer> counts,
      boolean more,
      int passedOver) {}

  Result after(LaneCursor cursor) throws InterruptedException, CoreBusyException {
    // If the last node's clock was ahead of this one's, the embargo schedule is read again from
    // here.
    var present = EmbargoSchedule.Place.at(now);
    EmbargoSchedule.Place from =
        cursor.schedulePlace().compareTo(present) < 0 ? cursor.schedulePlace() : present;
    Optional<Stretch> read = unlessDown(() -> readOn(cursor));
    Stretch filed = read.isPresent() ? read.get() : passOver(cursor);
    List<String> justMissed =
        IntStream.range(0, read.isPresent() ? 0 : Math.max(1, filed.passedOver))
            .mapToObj(it -> lane.log().idOf(cursor.volume() + it))
            .toList();
    // After the log, since a request is noted in the schedule before it is filed.
    Optional<EmbargoSchedule.Due> due =
        unlessDown(() -> lane.schedule().between(from, present, Feed.PAGE_ITEMS));
    EmbargoSchedule.Place reached = due.map(EmbargoSchedule.Due::reached).orElse(from);
    List<LaneCursor.Entry> noted =
        due.stream()
            .flatMap(it -> it.notes().stream())
            .map(it ->
                new LaneCursor.Entry(it.story(), it.due().id(), LaneCursor.Entry.NOT_FROM_LOG))
            .toList();

    List<LaneCursor.Entry> all =
        Stream.of(cursor.delayed(), filed.entries, noted).flatMap(List::stream).toList();
    var page = new FeedPage(store, publisher, lanes, lane, readership, now, all);
    page.addNamed(cursor.delayed());
    // No later than `from`: a named entry that is under embargo by this clock has been dropped.
    LaneCursor.Overflow earlier = cursor.overflowWith(0, from, 0);
    if (earlier != null
        && (cursor.delayed().isEmpty()
            || !page.delayed().containsAll(cursor.delayed())
            || (earlier.outage() != 0 && earlier.outage() != survey.join().outage()))) {
      // A shard is back, so some of the overflow may be too.
      var back =
          new LaneCursor(earlier.volume(), Map.of(), earlier.schedulePlace(), page.delayed(), null);
      return new Result(
          page.items(),
          cursor,
          back,
          true,
          page.delayed().size() + earlier.count(),
          withThoseStillOwed(justMissed, page));
    }
    int overflow =
        page.add(filed.entries) + page.add(noted) + Feed.UNKNOWN_ITEMS * filed.passedOver;
    var next =
        new LaneCursor(
            filed.volume,
            filed.counts,
            reached,
            page.delayed(),
            cursor.overflowWith(
                overflow, from, page.hasUnnamedHomes() ? survey.join().outage() : 0));
    int awaited = (read.isEmpty() && filed.passedOver == 0 ? 1 : 0) + (due.isEmpty() ? 1 : 0);
    return new Result(
        page.items(),
        cursor,
        next,
        filed.more || (due.isPresent() && !reached.equals(present)),
        next.owedCount() + Feed.UNKNOWN_ITEMS * awaited,
        withThoseStillOwed(justMissed, page));
  }

  private static List<String> withThoseStillOwed(List<String> volumes, FeedPage page) {
    Stream<String> owed =
        page.delayed().stream().filter(LaneCursor.Entry::isVolume).map(LaneCursor.Entry::story);
    return Stream.concat(volumes.stream(), owed).distinct().toList();
  }

  private <T> Optional<T> unlessDown(ConcurrencyLimit.Work<T> read)
      throws InterruptedException, CoreBusyException {
    try {
      return Optional.of(read.run());
    } catch (HttpProblem problem) {
      if (problem.status() != 503 || !lanes.canReadFromOtherHomes()) {
        throw problem;
      }
      return Optional.empty();
    }
  }

  private Stretch readOn(LaneCursor given) throws InterruptedException, CoreBusyException {
    FeedLog.Volume volume = lane.log().read(given.volume());
    LaneCursor cursor = given.spelledOut(volume.entries());
    checkBelongs(cursor, volume);
    Iterator<Edit.SignOff> unread =
        volume.entries().stream().filter(it -> !hasRead(cursor, it)).iterator();
    var counts = new TreeMap<>(cursor.counts());
    var entries = new ArrayList<LaneCursor.Entry>();
    while (unread.hasNext() && entries.size() < Feed.PAGE_ITEMS) {
      Edit.SignOff edit = unread.next();
      counts.put(edit.author().nonce(), edit.end());
      FeedLine.requestsIn(List.of(edit))
          .forEach(it -> entries.add(new LaneCursor.Entry(it.story(), it.id(), cursor.volume())));
    }
    return !unread.hasNext() && volume.isFinal()
        ? new Stretch(entries, cursor.volume() + 1, Map.of(), true, 0)
        : new Stretch(entries, cursor.volume(), counts, unread.hasNext(), 0);
  }

  private Stretch passOver(LaneCursor cursor) throws InterruptedException, CoreBusyException {
    int later = lane.log().nextInReach(cursor.volume());
    List<LaneCursor.Entry> volumes =
        IntStream.range(cursor.volume(), later)
            .mapToObj(it -> new LaneCursor.Entry(lane.log().idOf(it), "", it))
            .toList();
    return new Stretch(
        volumes,
        later,
        volumes.isEmpty() ? cursor.counts() : Map.of(),
        !volumes.isEmpty(),
        volumes.size());
  }

  /// A cursor from another cluster, or from after the backup that this one was restored from, would
  /// pass over sign-offs in silence.
  private void checkBelongs(LaneCursor cursor, FeedLog.Volume volume)
      throws InterruptedException, CoreBusyException {
    long claimed = cursor.counts().values().stream().mapToLong(count -> count).sum();
    long found = volume.entries().stream().filter(entry -> hasRead(cursor, entry)).count();
    boolean isBegun =
        cursor.volume() == 0
            || FeedLanes.unlessDown(() -> lane.log().isFull(cursor.volume() - 1)).orElse(true);
    if (claimed != found || !isBegun) {
      throw new HttpProblem(409, "That cursor is not from this feed. Start again without one.");
    }
  }

  private static boolean hasRead(LaneCursor cursor, Edit.SignOff entry) {
    return entry.number() < cursor.counts().getOrDefault(entry.author().nonce(), 0);
  }
}
