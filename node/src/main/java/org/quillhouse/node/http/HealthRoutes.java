package org.quillhouse.node.http;

import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.node.Node;

/// How the node and its cluster are doing. A node that is cut off is not ready, but still tells an
/// admin what it sees.
public final class HealthRoutes {
  private static final String STATUS = "/api/status";

  private final String name;
  private final CoreLoop core;
  private final Node node;
  private final NodeClient others;
  private final Supplier<List<NodeView.Bucket>> saveTimes;
  private final Readiness readiness;

  public HealthRoutes(
      String name,
      CoreLoop core,
      Node node,
      NodeClient others,
      Supplier<List<NodeView.Bucket>> saveTimes) {
    this.name = name;
    this.core = core;
    this.node = node;
    this.others = others;
    this.saveTimes = saveTimes;
    readiness = new Readiness(core, node::canServe);
    core.execute(readiness::keepLooking);
  }

  public List<Route> routes() {
    return List.of(
        Route.open(Router.READY_PATH, _ -> ready()),
        Route.get(STATUS, Role.ADMIN, _ -> Response.json(view())),
        Route.get("/api/cluster", Role.ADMIN, _ -> Response.json(survey())));
  }

  private Response ready() {
    if (!readiness.isReady()) {
      throw Problem.notNow(name + " is starting, has stopped, or cannot reach another rack.");
    }
    return Response.text(name + " is ready\n");
  }

  private NodeView view() throws InterruptedException, CoreBusyException {
    if (!core.ask(node::isReady)) {
      throw Problem.notNow("This node is not taking laptops.");
    }
    List<NodeView.Bucket> saves = saveTimes.get();
    return core.ask(() -> NodeView.of(name, node, saves));
  }

  /// A node that the core cannot reach is not waited for.
  private ClusterStatus survey() throws InterruptedException, CoreBusyException {
    NodeView own = view();
    var views = new HashMap<String, NodeView>();
    views.put(name, own);
    var answers =
        own.members().stream()
            .filter(it -> !it.name().equals(name) && !own.unreachable().contains(it.name()))
            .map(it -> others.get(it, STATUS, NodeView.class))
            .toList();
    answers.forEach(answer -> answer.join().ifPresent(view -> views.put(view.node(), view)));
    return ClusterStatus.of(own.members(), views);
  }
}
