package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.ReplicationRequest;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// A home whose votes are always late does not slow the saves of the other two.
class LateHomeTest {
  private static final int ROUND_TRIP_MILLIS = 10;

  /// Too little for the home to be suspected of having stopped.
  private static final int LATER_MILLIS = 30;

  private final UncheckedCluster cluster = new UncheckedCluster(3, 64 << 20);
  private final Server own = cluster.servers.getFirst();
  private final Server late = cluster.servers.getLast();
  private final OpenStory story = cluster.laptop("ana", own, true).open("verdict");

  @BeforeEach
  void typeBesideALateHome() {
    cluster.delayBetweenServers(ROUND_TRIP_MILLIS / 2);
    late.host.siteMicros = 1_000 * LATER_MILLIS / 2;
    cluster.pass(10_000);
    slowestOf(300);
  }

  @Test
  void aKeyTakesTwoRoundTripsBetweenTheOtherTwo() {
    assertThat(slowestOf(100)).isLessThan(ROUND_TRIP_MILLIS + LATER_MILLIS - 5);
  }

  @Test
  void itIsNotAskedToPledge() {
    List<String> asked = new ArrayList<>();
    cluster.observe((_, to) ->
        new SimSocket.Observer() {
          @Override
          public void onRequest(byte[] message) {
            if (RequestCodec.decode(message) instanceof ReplicationRequest.AskForPledges) {
              asked.add(to);
            }
          }

          @Override
          public void onReply(byte[] message) {}
        });

    slowestOf(100);

    assertThat(asked).isNotEmpty().doesNotContain(late.member.name());
  }

  @Test
  void aKeyIsSavedThoughTheOtherHomeIsCutOff() {
    cluster.cutOff(cluster.servers.get(1));

    assertThat(slowestOf(20)).isLessThan(4 * (ROUND_TRIP_MILLIS + LATER_MILLIS));
  }

  @Test
  void onceItIsQuickAgainNobodyPledges() {
    late.host.siteMicros = 0;
    slowestOf(1_000);
    long rounds = own.node.meter(Meter.PLEDGE_ROUNDS_TOTAL);

    slowestOf(100);

    assertThat(own.node.meter(Meter.PLEDGE_ROUNDS_TOTAL)).isEqualTo(rounds);
  }

  /// Types so many keys, each after the last is saved, and returns the longest wait.
  private int slowestOf(int keys) {
    int slowest = 0;
    for (int key = 0; key < keys; key++) {
      story.insert(0, "x");
      int millis = 0;
      for (; story.unsaved() > 0 && millis < 5_000; millis++) {
        cluster.pass(1);
      }
      slowest = Math.max(slowest, millis);
      cluster.pass(50);
    }
    return slowest;
  }
}
