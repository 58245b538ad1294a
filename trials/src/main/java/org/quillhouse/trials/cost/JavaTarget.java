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
import org.quillhouse.sync.quota.Limit;
import org.quillhouse.sync.wire.Wire;
import org.quillhouse.text.Author;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Replica;

/// Measures code that runs on this thread: a cluster's core, or the Java laptop's replica.
///
/// @param prepare does what is not measured, and returns the work, which returns what it keeps
record JavaTarget(
    String name, Set<Measure> measures, Function<List<Offer>, Supplier<Object>> prepare)
    implements CostTarget {
  private static final String STORY = "story";
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /// Three homes save the edits. One is then asked for the text, and another opens the story.
  static JavaTarget threeNodes(Set<Measure> measures) {
    return new JavaTarget(
        "three nodes",
        measures,
        offers -> {
          // A sender who is slowed down costs as much in the end, and idle time would blur that.
          var cluster = new InProcessCluster(3, Map.of(Limit.WEIGHT_PER_SECOND, 1L << 40));
          List<Node> homes = cluster.homesOf(STORY);
          var sender = new ScriptedLaptop(cluster, homes.get(0), EditGenerator.USER, STORY);
          sender.awaitLive();
          return () -> {
            offers.stream().takeWhile(sender::save).forEach(_ -> {});
            cluster.runFor(100);
            cluster.read(homes.get(1), STORY).utf8();
            new ScriptedLaptop(cluster, homes.get(2), "reader", STORY).awaitLive();
            return cluster;
          };
        });
  }

  /// One replica follows the edits as they come. Another loads them, and is read and typed in.
  static JavaTarget laptop(Set<Measure> measures) {
    return new JavaTarget(
        "Java laptop",
        measures,
        offers ->
            () -> {
              var watching = new Replica();
              for (Offer offer : offers) {
                Batch.decode(offer.bytes(), Wire.MAX_BATCH_WEIGHT)
                    .forEach(edit -> watching.apply(edit, (_, _, _) -> {}));
              }
              Replica loaded = Replica.load(offers.stream().map(Offer::bytes).toList());
              if (!loaded.text().equals(watching.text())) {
                throw new IllegalStateException("two replicas of the same edits differ");
              }
              loaded.insert(new Author("eve", 1), loaded.length() / 2, "x", 0);
              return loaded;
            });
  }

  @Override
  public Map<Measure, Long> measure(List<Offer> offers) {
    Supplier<Object> work = prepare.apply(offers);
    long keptBefore = keptBytes();
    long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
    long cpuBefore = THREADS.getCurrentThreadCpuTime();
    Object kept = work.get();
    var cost = new EnumMap<Measure, Long>(Measure.class);
    cost.put(Measure.CPU_NANOS, THREADS.getCurrentThreadCpuTime() - cpuBefore);
    cost.put(Measure.ALLOCATED_BYTES, THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore);
    try {
      cost.put(Measure.KEPT_BYTES, keptBytes() - keptBefore);
    } finally {
      Reference.reachabilityFence(kept);
    }
    cost.keySet().retainAll(measures);
    return cost;
  }

  private long keptBytes() {
    if (!measures.contains(Measure.KEPT_BYTES)) {
      return 0;
    }
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
