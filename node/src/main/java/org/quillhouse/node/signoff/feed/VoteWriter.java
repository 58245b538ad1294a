package org.quillhouse.node.signoff.feed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.quillhouse.node.net.CoreBusyException;

/// Writes each vote of this node once, however many requests want to cast it. All customers poll as
/// an embargo ends, and every copy would take room among the story's sign-offs. It is always safe
/// not to vote, since a [Ballot] goes only by what is read. For any thread.
final class VoteWriter {
  private static final int MAX_RECENT = 4_096;

  /// For each vote, the end of the last attempt to write it.
  private final SequencedMap<String, CountDownLatch> recent = new LinkedHashMap<>();

  private final SignOffStore store;

  VoteWriter(SignOffStore store) {
    this.store = store;
  }

  /// Writes each of `votes`, or waits for another request's attempt to. That may have failed, so a
  /// request leaves each vote to others only once, and notes those in `leftToOthers`.
  void cast(String story, List<String> votes, Set<String> leftToOthers)
      throws InterruptedException, CoreBusyException {
    var own = new ArrayList<String>();
    var ownAttempt = new CountDownLatch(1);
    var otherAttempts = new ArrayList<CountDownLatch>();
    synchronized (recent) {
      for (String vote : votes) {
        CountDownLatch attempt = recent.get(vote);
        if (attempt != null && leftToOthers.add(vote)) {
          otherAttempts.add(attempt);
        } else {
          own.add(vote);
          recent.putLast(vote, ownAttempt);
        }
      }
      while (recent.size() > MAX_RECENT) {
        recent.pollFirstEntry();
      }
    }
    try {
      store.enterAll(SignOffs.storedAs(story), own);
    } finally {
      ownAttempt.countDown();
    }
    for (CountDownLatch attempt : otherAttempts) {
      attempt.await();
    }
  }
}
