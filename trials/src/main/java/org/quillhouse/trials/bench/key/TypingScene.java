package org.quillhouse.trials.bench.key;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.feature.ReadResult;
import org.quillhouse.sync.node.pacing.HomeAffinity;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.history.History;

/// Nodes and typists on one thread. Each story's typists are on the home to which nodes would send
/// them, unless they are a crowd, which is spread over all nodes.
final class TypingScene {
  /// What all the nodes together have spent, in all or for each key.
  record Cost(
      double cpuMicros,
      double allocatedBytes,
      double messagesToNodes,
      double bytesToNodes,
      double messagesToLaptops) {}

  private static final int KEYS_A_TURN = 18;
  private static final int KEYS_A_BURST = 12;
  private static final int TURNS_A_SECOND = 1_000 / TurnNode.TURN_MILLIS;
  private static final int TURNS_A_PING = 5 * TURNS_A_SECOND;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final SplittableRandom random;
  private final Map<String, TurnNode> byName = new LinkedHashMap<>();
  private final List<TurnNode> nodes;
  private final List<BareTypist> typists = new ArrayList<>();
  private final Map<String, List<BareTypist>> byStory = new LinkedHashMap<>();
  private final BareTypist.Unread unread = new BareTypist.Unread();
  private long turns;
  private long cpuNanos;
  private long allocatedBytes;
  private long messagesToLaptops;

  /// @param audiences how many typists each story has
  TypingScene(int nodeCount, List<Integer> audiences, long seed) {
    random = new SplittableRandom(seed);
    List<Member> members =
        IntStream.range(0, nodeCount)
            .mapToObj(i -> new Member("n" + i, "rack" + i % 3, "n" + i))
            .toList();
    members.forEach(it -> byName.put(it.name(), new TurnNode(it, members, this::named)));
    nodes = List.copyOf(byName.values());
    nodes.forEach(it -> it.node.start());
    idle(5);
    audiences.forEach(this::addStory);
    idle(2);
    nodes.forEach(it -> it.keepsWrites = false);
  }

  /// Has 9,000 keys typed in each of so many seconds, and returns the cost of one.
  Cost type(int seconds) {
    cpuNanos = 0;
    allocatedBytes = 0;
    messagesToLaptops = 0;
    nodes.forEach(it -> it.messagesToNodes = 0);
    nodes.forEach(it -> it.bytesToNodes = 0);
    for (int left = seconds * TURNS_A_SECOND; left > 0; left--) {
      for (int key = 0; key < KEYS_A_TURN; key++) {
        press(anyOf(typists));
      }
      turn();
    }
    double keys = (double) seconds * TURNS_A_SECOND * KEYS_A_TURN;
    return new Cost(
        cpuNanos / 1e3 / keys,
        allocatedBytes / keys,
        nodes.stream().mapToLong(it -> it.messagesToNodes).sum() / keys,
        nodes.stream().mapToLong(it -> it.bytesToNodes).sum() / keys,
        messagesToLaptops / keys);
  }

  /// @throws IllegalStateException unless every key is acknowledged, and is in a quorum's read
  void check() {
    idle(1);
    var read = new LinkedHashMap<String, History>();
    for (String story : byStory.keySet()) {
      homesOf(story)
          .getLast()
          .node
          .read(
              story,
              answer -> {
                if (answer instanceof ReadResult.Found(List<byte[]> batches)) {
                  read.put(story, History.of(batches));
                }
              });
      turn();
    }
    idle(2);
    for (BareTypist typist : typists) {
      int stored = read.getOrDefault(typist.story, new History()).count(typist.author);
      if (typist.saved != typist.typed || stored != typist.typed) {
        throw new IllegalStateException(
            "%s typed %d keys, of which %d were acknowledged and %d read"
                .formatted(typist.author, typist.typed, typist.saved, stored));
      }
    }
  }

  private void addStory(int audience) {
    String story = "story-" + byStory.size();
    boolean isCrowd = audience > HomeAffinity.MAX_LAPTOPS_ON_HOME;
    List<TurnNode> seats = isCrowd ? nodes : homesOf(story);
    var colleagues = new ArrayList<BareTypist>();
    for (int i = 0; i < audience; i++) {
      int seat = isCrowd ? i : 0;
      var author = new Author("typist-" + (typists.size() + i), random.nextLong());
      TurnNode own = seats.get(seat % seats.size());
      TurnNode standby = seats.get((seat + 1) % seats.size());
      colleagues.add(new BareTypist(story, author, own, standby, unread));
    }
    byStory.put(story, colleagues);
    typists.addAll(colleagues);
    turn();
  }

  private void press(BareTypist typist) {
    if (typist.typed == 0 || random.nextInt(KEYS_A_BURST) == 0) {
      typist.beginBurst(anyOf(Objects.requireNonNull(byStory.get(typist.story))));
    } else {
      typist.goOn();
    }
  }

  private void idle(int seconds) {
    for (int left = seconds * TURNS_A_SECOND; left > 0; left--) {
      turn();
    }
  }

  private void turn() {
    for (int i = (int) (++turns % TURNS_A_PING); i < typists.size(); i += TURNS_A_PING) {
      typists.get(i).ping();
    }
    long bytesBefore = THREADS.getCurrentThreadAllocatedBytes();
    long nanosBefore = THREADS.getCurrentThreadCpuTime();
    nodes.forEach(TurnNode::turn);
    cpuNanos += THREADS.getCurrentThreadCpuTime() - nanosBefore;
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - bytesBefore;
    messagesToLaptops += unread.readAll();
  }

  private List<TurnNode> homesOf(String story) {
    List<String> homes = nodes.getFirst().node.placementOf(story).names();
    return HomeAffinity.inOrder(story, homes).stream().map(this::named).toList();
  }

  private TurnNode named(String name) {
    return Objects.requireNonNull(byName.get(name));
  }

  private BareTypist anyOf(List<BareTypist> some) {
    return some.get(random.nextInt(some.size()));
  }
}
