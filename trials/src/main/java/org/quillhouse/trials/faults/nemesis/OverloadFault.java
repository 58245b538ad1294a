package org.quillhouse.trials.faults.nemesis;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quillhouse.sync.Shards;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Parallel;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.workload.BulkLaptops;
import org.quillhouse.trials.faults.workload.FaultContext;

/// Overloads a node until it refuses, and kills it while it does.
///
/// A node takes two unsaved pages from each subscription, so this takes 2,880 stories, and pauses
/// two racks so that nothing is saved. A node takes edits only with news from two homes (R20), so a
/// second home runs until the node is full. The two cannot save, since the first one's witnesses
/// are paused (R18). The desk's own laptops on that node may be refused too.
///
/// When the node listens again the typing stops, as at the end of any round. Five seconds later all
/// must be saved, and every home must match.
final class OverloadFault {
  private static final int FEEDS = 10;
  private static final int STORIES_A_FEED = 288;
  private static final int PASTES = 2;
  private static final int PASTE_CHARACTERS = 15_000;
  private static final int STORIES_AT_ONCE = 8;
  private static final String NODE_IS_FULL = "too many edits are waiting to be saved";

  private final FaultContext context;
  private final Machines machines;
  private final Map<String, String> feedOf = new ConcurrentHashMap<>();

  OverloadFault(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
  }

  /// @param racks the victim's first
  void run(Node victim, List<List<Node>> racks) {
    try (BulkLaptops bulkLaptops = context.workload().bulkLaptops()) {
      Node spare = context.any(racks.get(1));
      Node secondHome = racks.get(2).getLast();
      openStories(bulkLaptops, List.of(victim, spare), secondHome);
      List<Node> frozen = machines.allBut(racks.getFirst());
      machines.pause(frozen.stream().filter(node -> !node.equals(secondHome)).toList());
      try {
        for (int i = 0; i < PASTES; i++) {
          for (var story : feedOf.entrySet()) {
            bulkLaptops.type(story.getValue(), story.getKey(), -1, paste(story.getKey(), i));
          }
          bulkLaptops.awaitReplies();
        }
        bulkLaptops.await(
            Guarantee.NO_SILENT_LOSS,
            "a refusal from a full node, without which the round shows nothing",
            () -> bulkLaptops.refusals().containsKey(NODE_IS_FULL));
        machines.pause(List.of(secondHome));
        context.letRun(0.5);
      } finally {
        machines.resume(frozen);
      }
      context.recorder().sleep(0.5 * context.random().nextDouble());
      machines.kill(List.of(victim));
      context.letRun(0.5);
      machines.startAndAwait(List.of(victim));
      checkWithinFiveSeconds(bulkLaptops);
    }
  }

  private void checkWithinFiveSeconds(BulkLaptops bulkLaptops) {
    Recorder recorder = context.recorder();
    long healedMicros;
    context.workload().pause();
    try {
      healedMicros = recorder.nowMicros();
      long limitMicros = recorder.after(BulkLaptops.LIMIT_SECONDS);
      bulkLaptops.awaitSaved();
      bulkLaptops.checkTime("the flood was saved", healedMicros, recorder.nowMicros());
      recorder.note("it drew these refusals: " + bulkLaptops.refusals());
      // A read before then would prompt the repair that must happen unasked.
      recorder.sleepUntil(limitMicros);
    } finally {
      context.workload().resume();
    }
    bulkLaptops.check(
        feedOf.keySet().stream().collect(Collectors.toMap(it -> it, OverloadFault::errorIn)));
    var matchedMicros = new LongAccumulator(Math::max, 0);
    Parallel.forEach(
        feedOf.keySet(),
        STORIES_AT_ONCE,
        story -> {
          for (Node home : machines.cluster().homes(story)) {
            matchedMicros.accumulate(bulkLaptops.lastChangeMicros(home, story));
          }
        });
    bulkLaptops.checkTime("the flood's homes matched", healedMicros, matchedMicros.get());
  }

  private void openStories(BulkLaptops bulkLaptops, List<Node> nodes, Node secondHome) {
    Map<Integer, Boolean> isHomeOfShard = new ConcurrentHashMap<>();
    Predicate<String> isHome =
        story ->
            isHomeOfShard.computeIfAbsent(
                Shards.DEFAULT.of(story),
                _ -> machines.cluster().homes(story).contains(secondHome));
    Parallel.forEach(
        newIds("feed").limit(FEEDS).toList(),
        FEEDS,
        feed -> {
          bulkLaptops.start(feed, nodes);
          for (String story : newIds("results").filter(isHome).limit(STORIES_A_FEED).toList()) {
            bulkLaptops.open(feed, story);
            feedOf.put(story, feed);
          }
        });
  }

  private Stream<String> newIds(String kind) {
    return Stream.generate(() -> context.workload().stories().newId(kind));
  }

  private static String paste(String story, int number) {
    String line = story + " " + number + "\n";
    return line.repeat(PASTE_CHARACTERS / line.length());
  }

  private static Function<String, Optional<String>> errorIn(String story) {
    return text -> {
      String typed =
          IntStream.range(0, PASTES).mapToObj(i -> paste(story, i)).collect(Collectors.joining());
      return text.equals(typed)
          ? Optional.empty()
          : Optional.of(
              "its %,d characters are not the %,d typed".formatted(text.length(), typed.length()));
    };
  }
}
