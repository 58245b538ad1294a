package org.quillhouse.node.signoff.feed;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.sync.Names;
import org.quillhouse.text.edit.Edit;

/// A place to file requests: one [FeedLog], and its [EmbargoSchedule]. Lane 0 is the main one,
/// whose internal stories are spread over the shards. Any other is a *spare*, and lies wholly in
/// the shard of its [#anchorOf]. For any thread.
record FeedLane(int number, FeedLog log, EmbargoSchedule schedule) {
  static final int MAIN = 0;
  static final String ANCHOR = "lane";

  FeedLane(int number, StatementStore store) {
    this(
        number,
        new FeedLog(store, name -> idOf(name, number)),
        new EmbargoSchedule(store, name -> idOf(name, number)));
  }

  /// The id of a story, which need not exist, in the shard of a spare lane.
  static String anchorOf(int number) {
    return ANCHOR + number;
  }

  /// Returns a volume in which every reader will find the request.
  int file(SignOffRecord request) throws InterruptedException, CoreBusyException {
    Optional<Instant> embargo = request.embargo();
    if (embargo.isPresent()) {
      schedule.note(request, embargo.get());
    }
    return log.file(request);
  }

  /// The same for a new request.
  ///
  /// @throws HttpProblem 422 if its editor has too many embargoes in its hour
  int fileIfRoom(SignOffRecord request) throws InterruptedException, CoreBusyException {
    Optional<Instant> embargo = request.embargo();
    if (embargo.isPresent()) {
      schedule.checkRoom(request, embargo.get());
    }
    return file(request);
  }

  /// The place before all requests that were taken since `time`, or may still be undecided. The
  /// time only chooses the place: whatever is filed later comes after it, however long ago it was
  /// taken.
  LaneCursor placeBefore(Instant time, EmbargoSchedule.Place schedulePlace)
      throws InterruptedException, CoreBusyException {
    int volume = log.open();
    while (volume > 0
        && FeedLine.requestsIn(log.entriesOf(volume - 1)).stream()
            .anyMatch(it -> !it.takenAt().isBefore(time))) {
      volume--;
    }
    List<Edit.SignOff> entries = log.entriesOf(volume);
    Set<String> decided =
        FeedLine.allIn(entries).stream()
            .filter(FeedLine.Verdict.class::isInstance)
            .map(FeedLine::id)
            .collect(Collectors.toSet());
    var counts = new TreeMap<Long, Integer>();
    for (Edit.SignOff entry : entries) {
      boolean isPast =
          FeedLine.requestsIn(List.of(entry)).stream()
              .allMatch(it -> it.takenAt().isBefore(time) && decided.contains(it.id()));
      if (isPast && entry.number() == counts.getOrDefault(entry.author().nonce(), 0)) {
        counts.put(entry.author().nonce(), entry.end());
      }
    }
    return new LaneCursor(volume, counts, schedulePlace, List.of(), null);
  }

  private static String idOf(String name, int number) {
    return number == MAIN ? Names.INTERNAL + name : Names.attachedTo(anchorOf(number), name);
  }
}
