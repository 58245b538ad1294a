package org.quillhouse.node.orders;

import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.config.KeyRing;
import org.quillhouse.node.http.ApiRequest;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.node.access.UserAction;

/// Tells every node which key signs and which are dropped, as it is told of a revocation. So a node
/// that was silent during `keys use` or `keys drop` obeys before it serves, whatever its file has.
/// Only ids travel. For any thread but the core's.
public record KeyOrders(
    AdminWriteQuorum quorum, UnawareShards unaware, Tokens tokens, InstantSource clock)
    implements Feature {
  public static final String PATH = "/api/cluster/keys";

  private static final String SIGNING = "keys/signing";
  private static final String DROPPED = "keys/dropped/";

  /// @param mustBindAll whether it fails while two homes of a shard may be working on without it
  public record Order(String signing, List<String> dropped, boolean mustBindAll) {}

  /// @param unconfirmed the nodes that will hear of it when they are back
  public record Outcome(List<String> unconfirmed) {}

  /// Takes the dropped keys out of this node's ring. Any thread may call it.
  public static void apply(GossipMap orders, ClusterSecret secret) {
    secret.drop(orders.under(DROPPED).keySet());
  }

  /// Whether this node does not have the key that signs new tokens.
  public static boolean isKeyLacking(ClusterSecret secret, GossipMap orders) {
    return Optional.ofNullable(orders.get(SIGNING))
        .map(GossipMap.Entry::value)
        .filter(id -> !secret.ring().ids().contains(id) && !secret.isDropped(id))
        .isPresent();
  }

  @Override
  public List<Route> routes() {
    return List.of(Route.post(PATH, UserAction.ADMINISTER, this::give));
  }

  private ApiResponse give(ApiRequest request) throws InterruptedException, CoreBusyException {
    Order order = request.json(Order.class);
    if (order.signing == null
        || order.dropped == null
        || !KeyRing.isId(order.signing)
        || !order.dropped.stream().allMatch(it -> it != null && KeyRing.isId(it))
        || order.dropped.contains(order.signing)) {
      throw HttpProblem.badRequest(
          "This needs the ids of one key that signs, and of dropped ones.");
    }
    // A dropped key cannot be taken back, so a token alone must not be able to drop the last.
    if (!tokens.provesACurrentKey(request.token())) {
      throw new HttpProblem(403, "Only `quillhouse keys` changes the keys.");
    }
    long second = OrderTime.of(request).orElseGet(clock::millis) / 1000;
    var entries = new HashMap<>(Map.of(SIGNING, new GossipMap.Entry(second, order.signing)));
    order.dropped.forEach(id -> entries.put(DROPPED + id, new GossipMap.Entry(0, "")));
    List<String> unconfirmed = quorum.save(entries);
    if (order.mustBindAll && unaware.existAmong(unconfirmed)) {
      throw HttpProblem.notNow(AdminWriteQuorum.notEverywhere(unconfirmed));
    }
    return ApiResponse.json(new Outcome(unconfirmed));
  }
}
