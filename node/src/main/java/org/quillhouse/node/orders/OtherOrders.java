package org.quillhouse.node.orders;

import java.util.Map;
import java.util.function.Predicate;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.sync.node.access.UserAction;

/// A node's orders but for its archivings, which are listed apart. A backup keeps them, and a
/// restore takes those that still bind the new cluster.
public record OtherOrders(Map<String, GossipMap.Entry> orders) {
  public static final String PATH = "/api/backup/orders";

  public static Route route(GossipMap map, Predicate<String> isArchiving) {
    return Route.get(
        PATH,
        UserAction.ADMINISTER,
        _ -> {
          Map<String, GossipMap.Entry> all = map.all();
          all.keySet().removeIf(isArchiving);
          return ApiResponse.json(new OtherOrders(all));
        });
  }
}
