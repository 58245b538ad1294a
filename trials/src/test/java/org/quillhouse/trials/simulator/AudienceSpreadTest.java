package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.trials.simulator.ScriptedCluster.nodeOf;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.trials.simulator.actors.SimServer;
import org.quillhouse.trials.simulator.actors.SimUser;

/// 600 laptops have one story open on six nodes, and one rack fails and returns.
class AudienceSpreadTest {
  private final ScriptedCluster scene = new ScriptedCluster(6, 1);
  private final List<SimServer> rack = List.of(scene.a, scene.spareBeside(scene.a));

  @Test
  void aLargeAudienceSpreadsOutAgainWhenARackReturns() {
    rack.forEach(server -> server.crash(false));
    List<SimUser> users = IntStream.range(0, 600).mapToObj(this::startUser).toList();
    scene.pass(2_000);
    users.forEach(SimUser::openAll);
    scene.pass(3_000);
    long stranded = users.stream().filter(user -> !user.hasCaughtUp()).count();

    rack.forEach(SimServer::start);
    SimUser typist = users.stream().filter(SimUser::hasCaughtUp).findFirst().orElseThrow();
    OpenStory story = List.copyOf(typist.openStories()).getFirst();
    for (int second = 0; second < 70; second++) {
      typist.type(story);
      scene.pass(1_000);
    }

    // Only those that keep to one server would have come back by themselves.
    assertThat(laptopsOnRack()).isGreaterThan(Math.max(150, 2 * stranded));
    assertThat(users).allMatch(SimUser::hasCaughtUp);
  }

  private SimUser startUser(int number) {
    var user = new SimUser(scene.world, "laptop" + number, "user" + number);
    user.stopWorking();
    user.start();
    return user;
  }

  private long laptopsOnRack() {
    return rack.stream().mapToLong(server -> nodeOf(server).meter(Meter.LAPTOPS)).sum();
  }
}
