package org.quillhouse.trials.bench.harness;

import static org.quillhouse.trials.cluster.ClusterDirectory.sumOf;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.quillhouse.trials.cluster.ClusterDirectory;
import org.quillhouse.trials.cluster.ClusterDirectory.Node;

/// What the nodes say that they have used, at one moment. One that does not answer is left out.
public record ResourceUsage(long atNanos, List<OfNode> nodes) {
  public record OfNode(Node node, double cpuSeconds, double residentMegabytes) {}

  /// What a node used between two readings.
  public record Load(String node, double cores, double residentMegabytes) {}

  public static ResourceUsage read(ClusterDirectory cluster) {
    long atNanos = System.nanoTime();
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
                            sumOf(answer.body(), "process_cpu_time_ns_total") / 1e9,
                            sumOf(answer.body(), "process_resident_memory_bytes") / 1e6)));
    return new ResourceUsage(
        atNanos, nodes.stream().filter(node -> node.cpuSeconds() > 0).toList());
  }

  public static double ownCpuSeconds() {
    var system =
        ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
    return system.getProcessCpuTime() / 1e9;
  }

  /// The busiest first. A node that was restarted in between counts from its start.
  public List<Load> since(ResourceUsage before) {
    double seconds = (atNanos - before.atNanos) / 1e9;
    var loads = new ArrayList<Load>();
    for (OfNode now : nodes) {
      double earlier =
          before.nodes.stream()
              .filter(
                  then -> then.node().equals(now.node()) && then.cpuSeconds() <= now.cpuSeconds())
              .mapToDouble(OfNode::cpuSeconds)
              .sum();
      loads.add(
          new Load(
              now.node().name(), (now.cpuSeconds() - earlier) / seconds, now.residentMegabytes()));
    }
    loads.sort(Comparator.comparingDouble(Load::cores).reversed());
    return loads;
  }
}
