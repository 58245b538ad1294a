package org.quillhouse.trials.faults.nemesis;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.rig.Machines;
import org.quillhouse.trials.faults.rig.Parallel;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.workload.BulkLaptops;
import org.quillhouse.trials.faults.workload.FaultContext;

/// Overloads a node until it refuses, and kills it while it does.
///
/// A laptop has few unsaved bytes in flight on each subscription, so this takes 320 stories, and
/// pauses two racks so that nothing is saved. A node takes edits only with news from another rack
/// (R9), so a bystander there, which is no home of these stories, runs until the node is full. The
/// desk's own laptops on that node may be refused too.
///
/// When the node listens again the typing stops, as at the end of any round. Five seconds later all
/// must be saved, and every home must match.
final class OverloadFault {
  private static final int FEEDS = 10;
  private static final int STORIES_A_FEED = 32;
  private static final int PASTES = 18;
  private static final int PASTE_CHARACTERS = 15_000;
  private static final int STORIES_AT_ONCE = 8;
  private static final String NODE_IS_FULL = "too many edits are waiting to be saved";

  private final FaultContext context;
  private final Machines machines;
  private final Map<String, String> feedOf = new LinkedHashMap<>();

  OverloadFault(FaultContext context, Machines machines) {
    this.context = context;
    this.machines = machines;
  }

  /// @param racks the victim's first
  void run(Node victim, List<List<Node>> racks) {
    try (BulkLaptops bulkLaptops = context.workload().bulkLaptops()) {
      Node spare = context.any(racks.get(1));
      Node bystander = racks.get(2).getLast();
      openStories(bulkLaptops, List.of(victim, spare), bystander);
      List<Node> frozen = machines.allBut(racks.getFirst());
      machines.pause(frozen.stream().filter(node -> !node.equals(bystander)).toList());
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
        machines.pause(List.of(bystander));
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

  private void openStories(BulkLaptops bulkLaptops, List<Node> nodes, Node bystander) {
    for (int i = 0; i < FEEDS; i++) {
      String feed = context.workload().stories().newId("feed");
      bulkLaptops.start(feed, nodes);
      for (int j = 0; j < STORIES_A_FEED; j++) {
        String story;
        do {
          story = context.workload().stories().newId("results");
        } while (machines.cluster().homes(story).contains(bystander));
        bulkLaptops.open(feed, story);
        feedOf.put(story, feed);
      }
    }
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
