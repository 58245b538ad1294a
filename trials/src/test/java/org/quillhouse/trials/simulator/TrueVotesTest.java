package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// One false vote loses nothing by itself, so the other checks seldom notice it.
class TrueVotesTest {
  @Test
  void aHomeVotesOnlyForWhatIsOnItsDisk() {
    Simulation.silenceLogs();

    List<Simulation.Outcome> runs =
        LongStream.range(0, 20).mapToObj(Simulation::runCheckingVotes).toList();

    assertThat(runs)
        .filteredOn(it -> it.failure() != null)
        .map(it -> "seed " + it.seed() + ": " + it.failure())
        .isEmpty();
    assertThat(runs).anyMatch(it -> it.coverage().containsKey("checked: a vote is on its disk"));
  }
}
