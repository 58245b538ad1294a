package org.quillhouse.trials.bench.harness;

import static org.quillhouse.trials.cluster.ClusterDirectory.sumOf;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// What the nodes say that they have used so far. One that does not answer is left out.
public record ResourceUsage(List<OfNode> nodes) {
  /// @param atNanos when the answer came, which from an overloaded node may be seconds late
  public record OfNode(
      Node node,
      long atNanos,
      double cpuSeconds,
      double residentMegabytes,
      double allocatedBytes) {}

  /// What a node used between two readings.
  public record Load(
      String node, double cores, double residentMegabytes, double allocatedBytesASecond) {}

  public static ResourceUsage read(ClusterDirectory cluster) {
    List<OfNode> nodes =
        BoundedWaits.forEach(
            cluster.nodes(),
            cluster.nodes().size(),
            node ->
                cluster
                    .get(node, "/metrics")
                    .thenApply(answer ->
                        new OfNode(
                            node,
                            System.nanoTime(),
                            sumOf(answer.body(), "process_cpu_time_ns_total") / 1e9,
                            sumOf(answer.body(), "process_resident_memory_bytes") / 1e6,
                            sumOf(answer.body(), "process_allocated_bytes_total"))));
    return new ResourceUsage(nodes.stream().filter(node -> node.cpuSeconds() > 0).toList());
  }

  public static double ownCpuSeconds() {
    var system =
        ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
    return system.getProcessCpuTime() / 1e9;
  }

  /// The nodes that are in both readings, the busiest first. One that was restarted in between
  /// counts from its start.
  public List<Load> since(ResourceUsage before) {
    var loads = new ArrayList<Load>();
    for (OfNode now : nodes) {
      for (OfNode then : before.nodes) {
        if (then.node().equals(now.node())) {
          boolean restarted = now.cpuSeconds() < then.cpuSeconds();
          double used = now.cpuSeconds() - (restarted ? 0 : then.cpuSeconds());
          double seconds = (now.atNanos() - then.atNanos()) / 1e9;
          double allocated = now.allocatedBytes() - (restarted ? 0 : then.allocatedBytes());
          loads.add(
              new Load(
                  now.node().name(), used / seconds, now.residentMegabytes(), allocated / seconds));
        }
      }
    }
    loads.sort(Comparator.comparingDouble(Load::cores).reversed());
    return loads;
  }
}
