package org.quillhouse.node.api;

import java.util.HashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.NodeClient;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.http.Router;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.access.UserAction;

/// How the node and its cluster are doing. A node that is cut off is not ready, but still tells an
/// admin what it sees.
public final class HealthRoutes implements Feature {
  private static final String STATUS = "/api/status";

  private final String name;
  private final CoreLoop core;
  private final Node node;
  private final NodeClient others;
  private final Supplier<List<NodeStatus.Bucket>> saveTimes;
  private final Supplier<MembershipStatus> membership;
  private final Supplier<String> storeDamage;
  private final Supplier<List<String>> awaitsConfirm;
  private final BooleanSupplier lacksKey;
  private final Readiness readiness;

  public HealthRoutes(
      String name,
      CoreLoop core,
      Node node,
      NodeClient others,
      Supplier<List<NodeStatus.Bucket>> saveTimes,
      Supplier<MembershipStatus> membership,
      Supplier<String> storeDamage,
      Supplier<List<String>> awaitsConfirm,
      BooleanSupplier lacksKey) {
    this.lacksKey = lacksKey;
    this.name = name;
    this.core = core;
    this.node = node;
    this.others = others;
    this.saveTimes = saveTimes;
    this.membership = membership;
    this.storeDamage = storeDamage;
    this.awaitsConfirm = awaitsConfirm;
    readiness = new Readiness(core, node::canServe);
    core.execute(readiness::keepSampling);
  }

  @Override
  public List<Route> routes() {
    return List.of(
        Route.open(Router.READY_PATH, _ -> ready()),
        Route.get(STATUS, UserAction.ADMINISTER, _ -> ApiResponse.json(view())),
        Route.get("/api/cluster", UserAction.ADMINISTER, _ -> ApiResponse.json(clusterStatus())));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add(
        "awaits_confirm",
        "1 while something waits for `quillhouse confirm`",
        () -> awaitsConfirm.get().isEmpty() ? 0 : 1);
  }

  private ApiResponse ready() {
    if (!readiness.isReady()) {
      throw HttpProblem.notNow(name + " is starting, has stopped, or cannot reach another rack.");
    }
    if (lacksKey.getAsBoolean()) {
      throw HttpProblem.notNow(name + " lacks the key from `keys use`. Copy cluster.key to it.");
    }
    return ApiResponse.text(name + " is ready\n");
  }

  private NodeStatus view() throws InterruptedException, CoreBusyException {
    if (!core.ask(node::isReady)) {
      throw HttpProblem.notNow("This node is not taking laptops.");
    }
    List<NodeStatus.Bucket> saves = saveTimes.get();
    String damage = storeDamage.get();
    List<String> waiting = awaitsConfirm.get();
    return core.ask(() -> NodeStatus.of(name, node, membership.get(), damage, waiting, saves));
  }

  /// A node that the core cannot reach is not waited for.
  private ClusterStatus clusterStatus() throws InterruptedException, CoreBusyException {
    NodeStatus own = view();
    var views = new HashMap<String, NodeStatus>();
    views.put(name, own);
    var answers =
        own.members().stream()
            .filter(it -> !it.name().equals(name) && own.knowsToBeRunning(it.name()))
            .map(it -> others.get(it, STATUS, NodeStatus.class))
            .toList();
    answers.forEach(answer -> answer.join().ifPresent(view -> views.put(view.node(), view)));
    return ClusterStatus.of(own.members(), views);
  }
}
