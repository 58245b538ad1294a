package org.quillhouse.node.membership;

import static org.quillhouse.node.membership.HelixLayout.CLUSTER;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.helix.HelixDataAccessor;
import org.apache.helix.InstanceType;
import org.apache.helix.NotificationContext;
import org.apache.helix.PropertyKey;
import org.apache.helix.PropertyPathBuilder;
import org.apache.helix.api.listeners.IdealStateChangeListener;
import org.apache.helix.model.IdealState;
import org.apache.helix.model.ParticipantHistory;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSession;

/// This node's presence in Helix for the length of a session. While it lasts, Helix counts the node
/// as alive and tells it the assignment. The membership thread calls it.
final class HelixParticipant implements IdealStateChangeListener, AutoCloseable {
  private final String self;
  private final ZooKeeperSession session;
  private final Runnable onChange;
  private @Nullable HelixConnection helix;
  private volatile List<List<String>> assignment = List.of();

  HelixParticipant(String self, ZooKeeperSession session, Runnable onChange) {
    this.self = self;
    this.session = session;
    this.onChange = onChange;
  }

  /// Whether the [HelixController] has finished adding `name`: its history is the last thing
  /// written.
  static boolean isExpected(ZooKeeperSession session, String name)
      throws KeeperException, InterruptedException {
    return session.exists(PropertyPathBuilder.instanceHistory(CLUSTER, name));
  }

  /// Has Helix count `name` as dead, without waiting for its session to expire.
  static void remove(ZooKeeperSession session, String name)
      throws KeeperException, InterruptedException {
    session.delete(PropertyPathBuilder.liveInstance(CLUSTER, name));
  }

  /// Joins if it has not, and can. Returns whether it is in.
  boolean join() throws Exception {
    if (helix == null && isExpected(session, self)) {
      // This process holds the data folder's lock, so an earlier presence is its own. Helix would
      // sleep until that expired.
      remove(session, self);
      helix = new HelixConnection(self, InstanceType.PARTICIPANT, session);
      helix.await().addIdealStateChangeListener(this);
    }
    return helix != null && helix.await().isConnected();
  }

  /// For each shard, the nodes that should be its homes. Empty until Helix has said.
  List<List<String>> assignment() {
    return assignment;
  }

  @Override
  public void onIdealStateChange(List<IdealState> resources, NotificationContext context) {
    assignment =
        resources.stream()
            .flatMap(resource ->
                IntStream.range(0, resource.getNumPartitions())
                    .mapToObj(HelixLayout::partition)
                    .map(resource::getPreferenceList)
                    .map(homes -> Objects.requireNonNullElse(homes, List.<String>of())))
            .toList();
    onChange.run();
  }

  /// Makes sure that Helix still has this node as alive. The controller can stamp a node as offline
  /// just as it joins, and would then count the wait after its next death from that stamp.
  void checkPresence() throws ExecutionException, InterruptedException {
    if (helix == null) {
      return;
    }
    HelixDataAccessor data = helix.await().getHelixDataAccessor();
    if (data.getPropertyStat(data.keyBuilder().liveInstance(self)) == null) {
      throw new IllegalStateException("Helix no longer has this node as alive");
    }
    PropertyKey key = data.keyBuilder().participantHistory(self);
    ParticipantHistory history = data.getProperty(key);
    if (history != null && history.getLastOfflineTime() != ParticipantHistory.ONLINE) {
      history.getRecord().setLongField("LAST_OFFLINE_TIME", ParticipantHistory.ONLINE);
      data.setProperty(key, history);
    }
  }

  @Override
  public void close() {
    if (helix != null) {
      helix.close();
    }
  }
}
