package org.quillhouse.node.orders;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.quillhouse.node.http.ClockCheck;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.token.Tokens;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.env.Authenticator;
import org.quillhouse.sync.node.feature.ClusterView;

/// Writes a revocation or an archiving to the [GossipMap]. Like an edit, it is confirmed once it is
/// on disks in two racks.
public record AdminWriteQuorum(CoreLoop core, ClusterView node, GossipMap orders) {
  /// Begins the answer to an order that is on disks in two racks, and yet has not succeeded.
  public static final String IN_FORCE = "The order stays in force";

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /// The extra second is for the nodes in reach to write the order down and pass it on.
  private static final Duration UNAWARE_TIME =
      Duration.ofMillis(Authenticator.MAX_NEWS_AGE_MILLIS).plusSeconds(1);

  /// These have no story in them, and are needed most when a node is alone.
  private static final Pattern STATUS = Pattern.compile("/api/(me|status|cluster(/.*)?)");

  /// These answer only from a quorum's read, which brings the news with it.
  private static final Pattern READ_BY_QUORUM =
      Pattern.compile("/api/(wire|stories/\\{story}(/.*)?)");

  /// Has a route take no request before this node has heard of orders from another rack, unless it
  /// only shows the [#STATUS] or reads by a quorum.
  ///
  /// A token for one request is exempt, so that an operator can mend a node that is alone. Whoever
  /// made that has the cluster's key, which no revocation can stop.
  public Route guarding(Route route, Tokens tokens) {
    if (route.action() == null
        || (route.method().equals("GET") && STATUS.matcher(route.pattern()).matches())) {
      return route;
    }
    boolean isForAdmins = route.action() == UserAction.ADMINISTER;
    boolean readsByQuorum = !isForAdmins && READ_BY_QUORUM.matcher(route.pattern()).matches();
    return route.answeredBy(request -> {
      boolean isLocal = route.action() == UserAction.READ && request.query().containsKey("copy");
      if ((isLocal || !readsByQuorum) && !tokens.provesACurrentKey(request.token())) {
        if (isLocal) {
          ClockCheck.await(core, node);
        } else if (isForAdmins && !Tokens.isForOneRequest(request.token())) {
          // Each node confirms an order with all the orders that it has.
          spread(Map.of());
        }
        // A node with an empty disk confirms too, but has lost the revocations.
        NewsOfOrders.await(core, node);
        request.checkTokenAgain().run();
      }
      return route.handler().answer(request);
    });
  }

  /// Returns the nodes that have not confirmed, and will learn of it when they are back. Throws a
  /// 503 if fewer than two racks confirm within two seconds.
  public List<String> save(Map<String, GossipMap.Entry> order)
      throws InterruptedException, CoreBusyException {
    long beganNanos = System.nanoTime();
    List<String> unconfirmed = spread(order);
    if (!unconfirmed.isEmpty()) {
      // Until then, such a node may take edits and answer searches on the strength of older news.
      Thread.sleep(UNAWARE_TIME.minusNanos(System.nanoTime() - beganNanos));
    }
    return unconfirmed;
  }

  /// What to tell an admin if there are [UnawareShards].
  public static String notEverywhere(Collection<String> unconfirmed) {
    return IN_FORCE
        + ", but two homes of a shard may be working on without it. Repeat it once more of these nodes are back or retired: "
        + String.join(", ", unconfirmed)
        + ".";
  }

  /// Like [#save], but returns without waiting for nodes that are cut off to notice it.
  List<String> spread(Map<String, GossipMap.Entry> order)
      throws InterruptedException, CoreBusyException {
    return spread(order, _ -> true);
  }

  /// The same, but it does not wait at all for nodes that are known to be out of reach.
  public List<String> spreadInReach(Map<String, GossipMap.Entry> order)
      throws InterruptedException, CoreBusyException {
    return spread(order, node::isReachable);
  }

  /// @param isAwaited is asked on the core's thread
  private List<String> spread(Map<String, GossipMap.Entry> order, Predicate<String> isAwaited)
      throws InterruptedException, CoreBusyException {
    List<Member> members = core.ask(() -> node.isReady() ? node.members() : List.of());
    if (members.isEmpty()) {
      throw HttpProblem.notNow("This node is starting.");
    }
    List<String> names = members.stream().map(Member::name).toList();
    List<String> awaited = core.ask(() -> names.stream().filter(isAwaited).toList());
    Set<String> holders = orders.put(order, it -> it.containsAll(awaited), TIMEOUT);
    long racks =
        members.stream()
            .filter(it -> holders.contains(it.name()))
            .map(Member::rack)
            .distinct()
            .count();
    if (racks < 2) {
      throw HttpProblem.notNow("The order is not yet on disks in two racks.");
    }
    return names.stream().filter(name -> !holders.contains(name)).toList();
  }
}
