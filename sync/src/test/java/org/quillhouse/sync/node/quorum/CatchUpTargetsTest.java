package org.quillhouse.sync.node.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.protocol.Completeness;
import org.quillhouse.sync.protocol.ReplicationReply.Report;
import org.quillhouse.text.history.Version;

class CatchUpTargetsTest {
  private static final int AUTHORS = 1_500;

  private final BitSet caughtUp = new BitSet();
  private int lookUps;
  private final CatchUpTargets pendingReports =
      new CatchUpTargets(_ ->
          CatchUpTargets.each(
              IntStream.range(0, AUTHORS).boxed().toList(),
              author -> {
                lookUps++;
                return caughtUp.get(author);
              }));

  @Test
  void aNodeThatIsBehindACrowdPaysLittleForEachMessage() {
    hear();
    caughtUp.set(0, AUTHORS - 1);
    for (int message = 0; message < 10_000; message++) {
      assertThat(pendingReports.check()).isFalse();
    }
    assertThat(lookUps).isLessThan(10_000 + AUTHORS);

    caughtUp.set(AUTHORS - 1);
    assertThat(pendingReports.check()).isTrue();
  }

  @Test
  void whatWasSetAsideMeanwhileIsWaitedForAgain() {
    hear();
    caughtUp.set(0, AUTHORS - 1);
    pendingReports.check();

    caughtUp.clear(0);
    caughtUp.set(AUTHORS - 1);
    assertThat(pendingReports.check()).isFalse();
  }

  private void hear() {
    pendingReports.hear(
        new Report(
            1,
            1,
            1,
            Completeness.COMPLETE,
            true,
            0,
            Version.EMPTY,
            List.of(),
            List.of(),
            List.of()));
  }
}
