package org.quillhouse.trials.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.laptop.OpenStory;
import org.quillhouse.sync.node.env.Meter;
import org.quillhouse.sync.node.pacing.CrowdNodes;
import org.quillhouse.sync.protocol.Reply;
import org.quillhouse.sync.protocol.ReplyCodec;
import org.quillhouse.sync.protocol.Request;
import org.quillhouse.sync.protocol.RequestCodec;
import org.quillhouse.trials.simulator.UncheckedCluster.Laptop;
import org.quillhouse.trials.simulator.UncheckedCluster.Server;
import org.quillhouse.trials.simulator.world.SimSocket;

/// 300 laptops open one story through any node, and 20 of them type. What that costs the cluster
/// must not depend on its size. `-Dcrowd.small=30 -Dcrowd.large=300` compares other sizes.
class CrowdNodesTest {
  private static final String STORY = "count";
  private static final int LAPTOPS = 300;
  private static final int TYPISTS = 20;
  private static final int SECONDS = 4;

  /// Messages are for one second, between nodes.
  ///
  /// @param ofStory those of the story's subscriptions, on the busiest node
  /// @param others all the rest, on the busiest node
  /// @param links the most nodes that any one has exchanged a message with
  private record Cost(int followers, long storyBytes, int ofStory, int others, int links) {}

  @Test
  void aCrowdCostsALargerClusterNoMoreFollowersMemoryOrMessages() {
    Cost small = costAmong(Integer.getInteger("crowd.small", 15));
    Cost large = costAmong(Integer.getInteger("crowd.large", 30));
    System.out.printf("A crowd costs the smaller cluster %s, and the larger %s%n", small, large);

    assertThat(List.of(small.followers(), large.followers())).containsOnly(9);
    assertThat(large.storyBytes()).isLessThan(small.storyBytes() * 6 / 5);
    assertThat(large.ofStory()).isLessThan(small.ofStory() * 6 / 5);
  }

  @Test
  void aCrowdsTypistsMoveToItsHomesAndThenNobodyMoves() {
    var crowd = new Crowd(9);
    List<String> homes = crowd.cluster.servers.getFirst().node.placementOf(STORY).names();

    crowd.type(25);
    int moves = crowd.moves();
    crowd.type(12);

    assertThat(crowd.laptops.subList(0, TYPISTS))
        .allMatch(it -> homes.contains(it.links.getLast()));
    assertThat(crowd.moves()).isEqualTo(moves);
    crowd.assertAllHaveEveryKey();
  }

  @Test
  void aStoryWithFiveLaptopsOnEachOfThreeNodesGathersOnOne() {
    var cluster = new UncheckedCluster(3, 512 << 20);
    var laptops = new ArrayList<Laptop>();
    for (int i = 0; i < 15; i++) {
      laptops.add(cluster.laptop("user" + i, cluster.servers.get(i % 3), false));
      laptops.getLast().open(STORY);
    }

    cluster.pass(5_000);

    assertThat(laptops.stream().map(it -> it.links.getLast()).distinct()).hasSize(1);
  }

  private static Cost costAmong(int nodes) {
    var crowd = new Crowd(nodes);
    UncheckedCluster cluster = crowd.cluster;
    // A guest keeps a story for 20 s after its last laptop has left.
    for (int second = 0; crowd.followers().size() > CrowdNodes.LEAST_NODES; second++) {
      assertThat(second)
          .as("seconds until %d nodes are left", CrowdNodes.LEAST_NODES)
          .isLessThan(90);
      crowd.press();
      cluster.pass(1_000);
    }
    crowd.type(SECONDS);

    var traffic = new Traffic();
    cluster.observe(traffic::between);
    crowd.type(SECONDS);
    crowd.assertAllHaveEveryKey();

    List<Server> followers = crowd.followers();
    return new Cost(
        followers.size(),
        followers.stream().mapToLong(it -> it.node.meter(Meter.STORIES_BYTES)).sum(),
        most(traffic.ofStory) / SECONDS,
        most(traffic.others) / SECONDS,
        traffic.links.values().stream().mapToInt(Set::size).max().orElse(0));
  }

  private static int most(Map<String, Integer> counts) {
    return counts.values().stream().max(Integer::compare).orElse(0);
  }

  private static final class Crowd {
    final UncheckedCluster cluster;
    final List<Laptop> laptops = new ArrayList<>();
    private final List<OpenStory> screens = new ArrayList<>();
    private int keys;

    Crowd(int nodes) {
      cluster = new UncheckedCluster(nodes, 512 << 20, 1, new Shards(128));
      for (int i = 0; i < LAPTOPS; i++) {
        laptops.add(cluster.laptop("user" + i, cluster.random.pick(cluster.servers), false));
        screens.add(laptops.getLast().open(STORY));
      }
    }

    /// Each typist presses about one key a second.
    void type(int seconds) {
      for (int key = 0; key < seconds * TYPISTS; key++) {
        press();
        cluster.pass(cluster.random.nextInt(2 * 1_000 / TYPISTS + 1));
      }
    }

    void press() {
      OpenStory screen = screens.get(keys++ % TYPISTS);
      screen.insert(screen.replica().length(), "x");
    }

    List<Server> followers() {
      return cluster.servers.stream()
          .filter(it -> it.node.meter(Meter.STORIES_LOADED) > 0)
          .toList();
    }

    int moves() {
      return laptops.stream().mapToInt(laptop -> laptop.links.size() - 1).sum();
    }

    void assertAllHaveEveryKey() {
      cluster.pass(100);
      assertThat(screens).allMatch(screen -> screen.replica().length() == keys);
    }
  }

  private static final class Traffic {
    final Map<String, Integer> ofStory = new HashMap<>();
    final Map<String, Integer> others = new HashMap<>();
    final Map<String, Set<String>> links = new HashMap<>();

    SimSocket.Observer between(String caller, String node) {
      return new SimSocket.Observer() {
        @Override
        public void onRequest(byte[] message) {
          count(caller, node, RequestCodec.decode(message) instanceof Request.OnSubscription);
        }

        @Override
        public void onReply(byte[] message) {
          count(caller, node, ReplyCodec.decode(message) instanceof Reply.OnSubscription);
        }
      };
    }

    private void count(String caller, String node, boolean isOfStory) {
      if (!caller.startsWith("user")) {
        for (String end : List.of(caller, node)) {
          (isOfStory ? ofStory : others).merge(end, 1, Integer::sum);
        }
        links.computeIfAbsent(node, _ -> new HashSet<>()).add(caller);
      }
    }
  }
}
