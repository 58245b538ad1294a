package org.quillhouse.node.orders;

import java.util.Map;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.node.access.UserAction;

/// A node's orders but for its archivings, which are listed apart. A backup keeps them, and a
/// restore takes those that still bind the new cluster.
public record OtherOrders(Map<String, GossipMap.Entry> orders) {
  public static final String PATH = "/api/backup/orders";

  public static Route route(GossipMap map) {
    return Route.get(
        PATH, UserAction.ADMINISTER, _ -> ApiResponse.json(new OtherOrders(map.all())));
  }
}
