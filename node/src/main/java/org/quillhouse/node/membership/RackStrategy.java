package org.quillhouse.node.membership;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.helix.controller.dataproviders.ResourceControllerDataProvider;
import org.apache.helix.controller.rebalancer.strategy.RebalanceStrategy;
import org.apache.helix.zookeeper.datamodel.ZNRecord;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Shards;

/// Tells Helix's controller where each shard belongs, among the nodes that it counts as present. It
/// is the function that made the first placement, so a whole cluster has nothing to move. Public
/// only because Helix loads it by name.
public final class RackStrategy implements RebalanceStrategy<ResourceControllerDataProvider> {
  @Override
  @SuppressWarnings("NonApiType") // The signature is Helix's.
  public void init(
      String resource, List<String> partitions, LinkedHashMap<String, Integer> states, int most) {}

  @Override
  public ZNRecord computePartitionAssignment(
      List<String> all,
      List<String> present,
      Map<String, Map<String, String>> current,
      ResourceControllerDataProvider cluster) {
    List<Member> members =
        present.stream()
            .map(name -> Objects.requireNonNull(cluster.getInstanceConfigMap().get(name)))
            .map(HelixLayout::member)
            .toList();
    var assignment = new ZNRecord(HelixLayout.RESOURCE);
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      assignment.setListField(
          HelixLayout.partition(shard),
          Placement.preferred(shard, members).stream().map(Member::name).toList());
    }
    return assignment;
  }
}
