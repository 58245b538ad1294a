package org.quillhouse.node.membership;

import static org.quillhouse.node.membership.HelixLayout.CLUSTER;

import java.util.Map;
import java.util.Optional;
import org.apache.helix.HelixAdmin;
import org.apache.helix.InstanceType;
import org.apache.helix.PropertyPathBuilder;
import org.apache.helix.constants.InstanceConstants.InstanceOperation;
import org.apache.helix.manager.zk.ZKHelixAdmin;
import org.apache.helix.model.HelixConfigScope.ConfigScopeProperty;
import org.apache.helix.model.builder.HelixConfigScopeBuilder;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.config.NodeConfig;
import org.quillhouse.node.membership.zookeeper.ZooKeeperSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs the Helix controller on one ZooKeeper host at a time, elected by an ephemeral znode that
/// ends with the session. The leader sets Helix up in an empty ZooKeeper, and keeps Helix's
/// instances in step with the roster. The membership thread calls it.
final class HelixController implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HelixController.class);

  private static final String LEADER_PATH = "/steward";

  private final NodeConfig config;
  private final ZooKeeperSession session;
  private boolean isLeader;
  private @Nullable Roster followed;
  private @Nullable HelixConnection controller;

  HelixController(NodeConfig config, ZooKeeperSession session) {
    this.config = config;
    this.session = session;
  }

  void tick(Roster roster) throws Exception {
    if (!isLeader && !(roster.zooKeeperHosts().contains(config.self()) && tryToLead())) {
      return;
    }
    if (!roster.equals(followed)) {
      HelixAdmin admin = new ZKHelixAdmin.Builder().setZkAddress("" + session.server()).build();
      try {
        if (controller == null) {
          found(admin);
        }
        followed = follow(roster, admin) ? roster : null;
      } finally {
        admin.close();
      }
    }
    if (controller == null) {
      // Only now, so that it never sees half of the nodes and gives them everything.
      session.delete(PropertyPathBuilder.controllerLeader(CLUSTER));
      controller = new HelixConnection(config.self().name(), InstanceType.CONTROLLER, session);
      controller.await();
      LOG.info("This node now runs the cluster's controller");
    }
    controller.await();
  }

  private boolean tryToLead() throws KeeperException, InterruptedException {
    String self = config.self().name();
    Optional<String> holder = session.read(LEADER_PATH, String.class);
    if (holder.isPresent() && !holder.get().equals(self)) {
      return false;
    }
    if (holder.isPresent()) {
      // Left by an earlier session of this node's.
      session.delete(LEADER_PATH);
    }
    isLeader = session.tryCreate(LEADER_PATH, self, CreateMode.EPHEMERAL);
    return isLeader;
  }

  private void found(HelixAdmin admin) throws KeeperException, InterruptedException {
    if (!session.exists(HelixLayout.FOUNDED)) {
      LOG.info("ZooKeeper is empty. Setting the cluster up in it");
      if (!admin.addCluster(CLUSTER, true)) {
        throw new IllegalStateException("Helix could not set the cluster up");
      }
      admin.addStateModelDef(CLUSTER, HelixLayout.stateModel().getId(), HelixLayout.stateModel());
      admin.addResource(CLUSTER, HelixLayout.RESOURCE, HelixLayout.resource(config.shards()));
      session.tryCreate(HelixLayout.FOUNDED, "", CreateMode.PERSISTENT);
    }
    admin.setConfig(
        new HelixConfigScopeBuilder(ConfigScopeProperty.CLUSTER).forCluster(CLUSTER).build(),
        Map.of(
            "DELAY_REBALANCE_ENABLED", "true",
            "DELAY_REBALANCE_TIME", "" + config.replaceAfter().toMillis(),
            "PERSIST_BEST_POSSIBLE_ASSIGNMENT", "true"));
  }

  /// Returns false if a retired node has yet to leave, so that this must be done again.
  private boolean follow(Roster roster, HelixAdmin admin)
      throws KeeperException, InterruptedException {
    boolean done = true;
    for (Roster.Entry entry : roster.entries()) {
      String name = entry.member().name();
      if (entry.standing() == Roster.Standing.RETIRED) {
        if (session.exists(PropertyPathBuilder.liveInstance(CLUSTER, name))) {
          done = false;
        } else {
          drop(name);
        }
        continue;
      }
      if (!HelixParticipant.isExpected(session, name)) {
        drop(name);
        admin.addInstance(CLUSTER, HelixLayout.instance(entry.member(), entry.triple()));
      }
      if (entry.standing() == Roster.Standing.RETIRING
          && admin.getInstanceConfig(CLUSTER, name).isAssignable()) {
        admin.setInstanceOperation(CLUSTER, name, InstanceOperation.EVACUATE);
      }
    }
    return done;
  }

  /// Helix's own `dropInstance` refuses an instance that was only half added.
  private void drop(String name) throws KeeperException, InterruptedException {
    session.delete(PropertyPathBuilder.instanceConfig(CLUSTER, name));
    session.delete(PropertyPathBuilder.instance(CLUSTER, name));
  }

  @Override
  public void close() {
    if (controller != null) {
      controller.close();
    }
  }
}
