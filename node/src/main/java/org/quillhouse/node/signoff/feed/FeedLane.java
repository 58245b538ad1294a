package org.quillhouse.node.signoff.feed;

import java.time.Instant;
import java.util.Optional;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.sync.Names;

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

  private static String idOf(String name, int number) {
    return number == MAIN ? Names.INTERNAL + name : Names.attachedTo(anchorOf(number), name);
  }
}
