package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;

/// One node that restarts has had no blackout, so it stands in for another at once.
class ReturnedStandbyTest {
  private final UncheckedCluster cluster = new UncheckedCluster(3, 512L << 20);

  @Test
  void aBusyNodeThatHasJustReturnedStandsInForOneThatIsKilled() {
    Server victim = cluster.servers.get(1);
    List<OpenStory> itsOwn = open("ben", cluster.servers.getLast(), true);
    cluster.pass(15_000);
    itsOwn.forEach(story -> story.insert(0, "x"));
    cluster.diskMillis = 100;
    Server back = cluster.restart(cluster.servers.getLast());
    cluster.millisUntil(() -> back.node.meter(Meter.OFFER_GAP_MILLIS) > 0);
    cluster.diskMillis = 1;
    cluster.millisUntil(() -> itsOwn.stream().allMatch(story -> story.unsaved() == 0));
    cluster.pass(500);
    List<OpenStory> stories = open("ana", victim, false);
    cluster.pass(300);
    assertThat(back.node.meter(Meter.OFFER_GAP_MILLIS)).as("it is still busy").isPositive();

    victim.process().end();
    victim.process().host.onDeath(false);
    stories.forEach(story -> story.insert(0, "x"));
    cluster.pass(100);

    assertThat(stories).allMatch(story -> story.unsaved() == 0, "has its key saved");
  }

  private List<OpenStory> open(String user, Server server, boolean only) {
    return IntStream.range(0, 20)
        .mapToObj(it -> cluster.laptop(user + it, server, only).open(user + "-" + it))
        .toList();
  }
}
