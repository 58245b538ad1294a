package org.quillhouse.cli.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.cli.delivery.TurnTicket.Standing;
import org.quillhouse.node.delivery.TurnQueue;

class TurnTicketTest {
  private long nowMillis;
  private final List<TurnQueue> nodes =
      Stream.generate(() -> new TurnQueue(() -> nowMillis)).limit(3).toList();
  private final List<TurnTicket> tickets = List.of(new TurnTicket(), new TurnTicket());

  @BeforeEach
  void startTwoDeliverers() {
    assertThat(List.of(beat(0, nodes), beat(0, nodes), beat(1, nodes), beat(1, nodes)))
        .containsExactly(
            Standing.QUEUED, Standing.DELIVERING, Standing.QUEUED, Standing.STANDING_BY);
  }

  @Test
  void aStandbyThatLosesTheFirstNodeGetsNoTurnFromTheOthers() {
    assertThat(beat(1, nodes.subList(1, 3))).isEqualTo(Standing.STANDING_BY);
  }

  @Test
  void norFromANodeThatHasJustRestarted() {
    assertThat(beat(1, List.of(new TurnQueue(() -> nowMillis), nodes.get(1))))
        .isEqualTo(Standing.STANDING_BY);
  }

  @Test
  void oneThatWakesBeginsAgainEvenIfTheOtherHasGone() {
    nowMillis += 60_000;

    assertThat(tickets.getFirst().hasTurn(nowMillis)).isFalse();
    assertThat(List.of(beat(0, nodes), beat(0, nodes)))
        .containsExactly(Standing.QUEUED, Standing.DELIVERING);
  }

  @Test
  void oneThatYieldsGoesBehindItsStandby() {
    beat(0, nodes);
    tickets.getFirst().goToBack();

    assertThat(List.of(beat(0, nodes), beat(1, nodes)))
        .containsExactly(Standing.STANDING_BY, Standing.DELIVERING);
  }

  @Test
  void theLagGoesOnGrowingOnceTheDelivererHasDied() {
    TurnQueue node = new TurnQueue(() -> nowMillis);
    node.turnFor(new TurnQueue.Heartbeat(1, 1, /* lagSeconds= */ 10));

    nowMillis += 40_000;

    assertThat(node.lagSeconds()).isEqualTo(50);
  }

  private Standing beat(int deliverer, List<TurnQueue> inReach) {
    TurnTicket ticket = tickets.get(deliverer);
    var beat = new TurnQueue.Heartbeat(deliverer, ticket.number(), 0);
    return ticket.take(inReach.stream().map(it -> it.turnFor(beat)).toList(), nowMillis, nowMillis);
  }
}
