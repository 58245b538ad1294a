package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.world.SimSocket;

/// Ten crowds open their stories through any of 30 nodes, all at once.
class EvenCrowdsTest {
  private static final int NODES = 30;
  private static final int CROWDS = 10;
  private static final int LAPTOPS = Integer.getInteger("crowd.laptops", 300);

  private final UncheckedCluster cluster =
      new UncheckedCluster(NODES, 512 << 20, Long.getLong("seed", 1), Shards.DEFAULT);
  private final List<Laptop> laptops = new ArrayList<>();
  private final List<OpenStory> typists = new ArrayList<>();
  private int opensByNodes;

  @Test
  void everyNodeServesAboutAsManyAndNoneFetchesAStoryTwice() {
    cluster.observe((caller, _) -> opensOf(caller));
    for (int i = 0; i < CROWDS * LAPTOPS; i++) {
      laptops.add(cluster.laptop("user" + i, cluster.random.pick(cluster.servers), false));
      Consumer<OpenStory> onOpen = i < CROWDS ? typists::add : _ -> {};
      laptops.getLast().machine.open("desk" + i % CROWDS, onOpen, _ -> {});
    }

    type(Integer.getInteger("crowd.seconds", 50));
    int moves = moves();
    type(5);

    var stories = cluster.servers.stream().map(it -> it.node.meter(Meter.STORIES_LOADED)).toList();
    System.out.printf("Stories %s, after %d moves and %d opens%n", stories, moves, opensByNodes);
    long mean = stories.stream().mapToLong(it -> it).sum() / NODES;
    assertThat(mean).isLessThan(CROWDS);
    assertThat(stories).allSatisfy(count -> assertThat(count).isBetween(mean - 1, mean + 1));
    // The nodes of one crowd may still be evening out a few laptops between them.
    assertThat(moves()).isLessThan(laptops.size()).isLessThan(moves + laptops.size() / 100);
    assertThat(opensByNodes)
        .as("one for each other home")
        .isLessThanOrEqualTo(CROWDS * 3 * (NODES - 1));
  }

  private void type(int seconds) {
    for (int second = 0; second < seconds; second++) {
      typists.forEach(story -> story.insert(0, "x"));
      cluster.pass(1_000);
    }
  }

  private int moves() {
    return laptops.stream().mapToInt(laptop -> laptop.links.size() - 1).sum();
  }

  private SimSocket.Observer opensOf(String caller) {
    return new SimSocket.Observer() {
      @Override
      public void onRequest(byte[] message) {
        if (!caller.startsWith("user") && RequestCodec.decode(message) instanceof Request.Open) {
          opensByNodes++;
        }
      }

      @Override
      public void onReply(byte[] message) {}
    };
  }
}
