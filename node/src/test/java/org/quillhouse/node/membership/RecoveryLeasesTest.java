package org.quillhouse.node.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.node.membership.RecoveryLeases.LEASE_MILLIS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Clock;
import org.quillhouse.sync.node.env.Freshness;

class RecoveryLeasesTest {
  /// Runs all that is scheduled at each [#pass].
  private static final class SteppedClock implements Clock {
    final List<Runnable> due = new ArrayList<>();
    long nowMillis;
    long leadMillis = 1_000_000_000;

    @Override
    public long nowMillis() {
      return nowMillis;
    }

    @Override
    public long epochMillis() {
      return nowMillis + leadMillis;
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
      due.add(task);
    }

    void pass(long millis) {
      nowMillis += millis;
      List<Runnable> tasks = List.copyOf(due);
      due.clear();
      tasks.forEach(Runnable::run);
    }
  }

  private final SteppedClock clock = new SteppedClock();
  private final List<Integer> stopped = new ArrayList<>();
  private final RecoveryLeases leases =
      new RecoveryLeases(clock, new Freshness(clock), stopped::add);

  @Test
  void aShardIsRebuiltOnlyWhileACommandAsksForIt() {
    leases.renew(List.of(1, 2), clock.epochMillis());
    clock.pass(LEASE_MILLIS);
    assertThat(stopped).isEmpty();

    leases.renew(List.of(2), clock.epochMillis());
    clock.pass(1_000);
    assertThat(stopped).containsExactly(1);

    clock.pass(LEASE_MILLIS);
    assertThat(stopped).containsExactly(1, 2);
    assertThat(clock.due).isEmpty();
  }

  @Test
  void aSuspensionDoesNotProlongALease() {
    leases.renew(List.of(1), clock.epochMillis());
    clock.pass(100);

    clock.leadMillis += 3_600_000;
    clock.pass(100);

    assertThat(stopped).containsExactly(1);
  }

  @Test
  void anOrderThatItsCommandsStopHasOvertakenIsRefused() {
    long orderedMillis = clock.epochMillis();
    leases.renew(List.of(1), orderedMillis);
    clock.pass(100);

    leases.endAll();
    clock.pass(7_000);

    assertThat(stopped).containsExactly(1);
    assertThat(leases.renew(List.of(1), orderedMillis)).isFalse();
    assertThat(leases.renew(List.of(1), clock.epochMillis())).as("the next command").isTrue();
  }

  @Test
  void aClockThatIsSetBackAfterAStopDoesNotKeepTheNextCommandOut() {
    leases.endAll();

    clock.leadMillis -= 3_600_000;

    assertThat(leases.renew(List.of(1), clock.epochMillis())).isTrue();
  }
}
