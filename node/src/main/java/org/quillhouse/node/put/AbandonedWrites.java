package org.quillhouse.node.put;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;

/// Has a write cancelled if it is still undecided when its request's time is up. Its only copy may
/// be on the disk of a failed node, and would otherwise land whenever that node returns.
///
/// Every node that has the story in memory does this, since all make the same cancellation. Each
/// entry is a step in a loaded story, which its user has paid for. Any thread may call it.
final class AbandonedWrites {
  private static final int RETRY_MILLIS = 1_000;

  record Write(String story, Author author) {}

  interface Canceller {
    /// @throws HttpProblem with status 503 if it is to be tried again
    void cancel(Write write) throws InterruptedException;
  }

  private final Set<Write> undecided = ConcurrentHashMap.newKeySet();
  private final InstantSource clock;
  private final Canceller canceller;

  AbandonedWrites(InstantSource clock, Canceller canceller) {
    this.clock = clock;
    this.canceller = canceller;
  }

  int undecided() {
    return undecided.size();
  }

  /// Costs a keystroke one comparison.
  void onSaved(String story, List<Edit> edits) {
    if (!(edits.getFirst() instanceof Edit.Field first) || !first.name().equals(PutField.NAME)) {
      return;
    }
    var write = new Write(story, first.author());
    if (edits.getLast().end() > PutField.DECIDING_STEP) {
      undecided.remove(write);
    } else if (undecided.add(write)) {
      cancelAfter(millisLeftFor(first), write);
    }
  }

  private long millisLeftFor(Edit.Field opening) {
    long mostMillis = NodeWriteTarget.TIMEOUT.toMillis();
    CausalStamp stamp = opening.stamp();
    long openedByMillis = stamp == null ? clock.millis() : (stamp.epochSeconds() + 1) * 1000;
    return Math.clamp(openedByMillis + mostMillis - clock.millis(), 0, mostMillis);
  }

  private void cancelAfter(long millis, Write write) {
    CompletableFuture.delayedExecutor(millis, MILLISECONDS, Thread::startVirtualThread)
        .execute(() -> cancelIfUndecided(write));
  }

  private void cancelIfUndecided(Write write) {
    try {
      if (undecided.contains(write)) {
        canceller.cancel(write);
      }
    } catch (HttpProblem problem) {
      // Any other refusal, as of an archived story, meets the write itself too.
      if (problem.status() == 503) {
        cancelAfter(RETRY_MILLIS, write);
        return;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    undecided.remove(write);
  }
}
