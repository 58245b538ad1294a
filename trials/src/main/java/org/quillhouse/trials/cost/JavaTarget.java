package org.quillhouse.trials.cost;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.protocol.Protocol;
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;

/// Measures code that runs on this thread: a cluster's core, or the Java laptop's replica.
///
/// @param prepare does what is not measured, and returns the work, which returns what it keeps
record JavaTarget(
    String name, Set<CostMetric> measures, Function<List<EncodedEdits>, Supplier<Object>> prepare)
    implements CostTarget {
  private static final String STORY = "story";
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /// Three homes save the edits. One is then asked for the text, and another opens the story.
  static JavaTarget threeNodes(Set<CostMetric> metrics) {
    return new JavaTarget(
        "three nodes",
        metrics,
        offers -> {
          // A sender who is slowed down costs as much in the end, and idle time would blur that.
          var cluster = new InProcessCluster(3, Map.of(Limit.WEIGHT_PER_SECOND, 1L << 40));
          List<Node> homes = cluster.homesOf(STORY);
          var sender = new ScriptedLaptop(cluster, homes.get(0), EditGenerator.USER, STORY);
          sender.awaitLive();
          return () -> {
            offers.stream().takeWhile(sender::save).forEach(_ -> {});
            cluster.runFor(100);
            cluster
                .read(homes.get(1), STORY)
                .body(0, Integer.MAX_VALUE)
                .utf8Slices()
                .forEachRemaining(_ -> {});
            new ScriptedLaptop(cluster, homes.get(2), "reader", STORY).awaitLive();
            return cluster;
          };
        });
  }

  /// One replica follows the edits as they come. Another loads them, and is read and typed in.
  static JavaTarget laptop(Set<CostMetric> metrics) {
    return new JavaTarget(
        "Java laptop",
        metrics,
        offers ->
            () -> {
              var watching = new Replica();
              for (EncodedEdits offer : offers) {
                Batch.decode(offer.bytes(), Protocol.MAX_BATCH_WEIGHT)
                    .forEach(edit -> watching.apply(edit, (_, _, _) -> {}));
              }
              Replica loaded = Replica.load(offers.stream().map(EncodedEdits::bytes).toList());
              if (!loaded.text().equals(watching.text())) {
                throw new IllegalStateException("two replicas of the same edits differ");
              }
              loaded.insert(new Author("eve", 1), loaded.length() / 2, "x", 0);
              return loaded;
            });
  }

  @Override
  public Map<CostMetric, Long> measure(List<EncodedEdits> offers) {
    Supplier<Object> work = prepare.apply(offers);
    long keptBefore = keptBytes();
    long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
    long cpuBefore = THREADS.getCurrentThreadCpuTime();
    Object kept = work.get();
    var cost = new EnumMap<CostMetric, Long>(CostMetric.class);
    cost.put(CostMetric.CPU_NANOS, THREADS.getCurrentThreadCpuTime() - cpuBefore);
    cost.put(
        CostMetric.ALLOCATED_BYTES, THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore);
    try {
      cost.put(CostMetric.KEPT_BYTES, keptBytes() - keptBefore);
    } finally {
      Reference.reachabilityFence(kept);
    }
    cost.keySet().retainAll(measures);
    return cost;
  }

  private long keptBytes() {
    if (!measures.contains(CostMetric.KEPT_BYTES)) {
      return 0;
    }
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
