package org.quillhouse.trials.faults.nemesis;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;
import org.quillhouse.trials.cluster.LocalCluster;
import org.quillhouse.trials.faults.history.Guarantee;
import org.quillhouse.trials.faults.history.HistoryEntry;
import org.quillhouse.trials.faults.rig.Parallel;
import org.quillhouse.trials.faults.rig.Recorder;
import org.quillhouse.trials.faults.rig.TrackedStory;
import org.quillhouse.trials.faults.workload.FaultContext;

/// Checks that a retiring node deletes its replica of a story only once its rack has another.
///
/// A replica that is deleted too early is missing for only milliseconds, so this polls in a tight
/// loop.
final class HandoverWatch {
  private static final int STORIES = 8;

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Node leaving;
  private final List<String> stories;
  private volatile boolean over;

  HandoverWatch(FaultContext context, LocalCluster cluster, Node leaving) {
    this.cluster = cluster;
    recorder = context.recorder();
    this.leaving = leaving;
    stories =
        context.workload().stories().editedSince(0).reversed().stream()
            .map(TrackedStory::id)
            .filter(story -> cluster.homes(story).contains(leaving))
            .filter(story -> cluster.localText(leaving, story).status() == 200)
            .limit(STORIES)
            .toList();
  }

  /// Watches for as long as `retiring` runs.
  void during(Runnable retiring) {
    var watching =
        CompletableFuture.runAsync(
            () -> Parallel.forEach(stories, STORIES, this::watch), Thread::startVirtualThread);
    try {
      retiring.run();
    } finally {
      over = true;
      watching.join();
    }
  }

  private void watch(String story) {
    while (cluster.localText(leaving, story).status() != 404) {
      if (over) {
        return;
      }
    }
    recorder.add(new HistoryEntry.Checked(Guarantee.HEALS, 1));
    // Asking for the homes would take too long: the new one is some other node of the rack.
    boolean taken =
        cluster.nodes().stream()
            .filter(node -> node.rack().equals(leaving.rack()) && !node.equals(leaving))
            .map(node -> cluster.get(node, "/api/stories/" + story + "/text?copy=local"))
            .toList()
            .stream()
            .anyMatch(answer -> answer.join().status() != 404);
    if (!taken) {
      recorder.incident(
          Guarantee.HEALS,
          leaving.name() + " deleted " + story + " before its rack had another copy");
    }
  }
}
