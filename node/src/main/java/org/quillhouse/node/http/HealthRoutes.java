package org.quillhouse.node.http;

import java.util.List;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.sync.Role;
import org.quillhouse.sync.node.Node;

/// How the node is doing. Both answers come from the core, so a node whose core is stuck is not
/// ready.
public final class HealthRoutes {
  private final String name;
  private final CoreLoop core;
  private final Node node;

  public HealthRoutes(String name, CoreLoop core, Node node) {
    this.name = name;
    this.core = core;
    this.node = node;
  }

  public List<Route> routes() {
    return List.of(
        Route.open(
            "/ready",
            _ -> {
              requireReady();
              return Response.text(name + " is ready\n");
            }),
        Route.get(
            "/api/status",
            Role.ADMIN,
            _ -> {
              requireReady();
              return Response.json(core.ask(() -> NodeView.of(name, node)));
            }));
  }

  private void requireReady() throws InterruptedException, CoreBusyException {
    if (!core.ask(node::isReady)) {
      throw Problem.notNow("This node is not taking laptops.");
    }
  }
}
