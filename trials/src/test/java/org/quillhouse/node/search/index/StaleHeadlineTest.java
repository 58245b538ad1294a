package org.quillhouse.node.search.index;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.KnownBug;

/// A small story's headline is corrected while the indexer is busy with others. No node runs: this
/// puts the questions by which `LocalSearch` decides whether an answer has to wait for the index.
class StaleHeadlineTest implements Clock {
  private static final String WAITS = "a plain list waits for a correction that is 10 s old";

  private long nowMillis;

  @Test
  @KnownBug(WAITS)
  void aPlainListIsNotWholeWithAnOldHeadline() {
    var changes = new PendingChanges(Shards.DEFAULT, this);
    changes.onWritten("verdict", 1, false);
    changes.onRead("verdict", new PendingChanges.Reading(1, 0, nowMillis, 0, null, Set.of()));
    nowMillis += 1_000;
    changes.onWritten("verdict", 2, false);
    nowMillis += 10_000;

    PendingChanges.Change correction = requireNonNull(changes.of("verdict"));
    var plainList = new SearchQuery("", "", null, 0, 10);

    assertThat(correction.isNeededFor(nowMillis - 3_000)).isTrue();
    assertThat(correction.holdsUp(plainList, nowMillis - 3_000)).as(WAITS).isTrue();
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public long epochMillis() {
    return nowMillis;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException();
  }
}
