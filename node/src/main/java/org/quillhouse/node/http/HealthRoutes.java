package org.quillhouse.node.http;

import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.node.Node;

/// How the node and its cluster are doing. The answers come from the core, so a node whose core is
/// stuck is not ready.
public final class HealthRoutes {
  private static final String STATUS = "/api/status";

  private final String name;
  private final CoreLoop core;
  private final Node node;
  private final NodeClient others;
  private final Supplier<List<NodeView.Bucket>> saveTimes;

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
  }

  public List<Route> routes() {
    return List.of(
        Route.open(
            "/ready",
            _ -> {
              requireReady();
              return Response.text(name + " is ready\n");
            }),
        Route.get(STATUS, Role.ADMIN, _ -> Response.json(view())),
        Route.get("/api/cluster", Role.ADMIN, _ -> Response.json(survey())));
  }

  private NodeView view() throws InterruptedException, CoreBusyException {
    requireReady();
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

  private void requireReady() throws InterruptedException, CoreBusyException {
    if (!core.ask(node::isReady)) {
      throw Problem.notNow("This node is not taking laptops.");
    }
  }
}
