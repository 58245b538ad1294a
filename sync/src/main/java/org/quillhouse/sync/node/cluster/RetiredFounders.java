package org.quillhouse.sync.node.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.Member;
import org.quillhouse.sync.Network;
import org.quillhouse.sync.Placement;
import org.quillhouse.sync.Receiver;
import org.quillhouse.sync.node.env.NodeContext;

/// Keeps three retired founders from founding the cluster again (R11). If their data is erased and
/// they start, they know only each other, and nobody there remembers them. So once all three of a
/// first placement have left, each node goes on greeting the one of its own rack. That one then
/// dials back, and learns of the moves and of its retirement. For the node's thread.
public final class RetiredFounders {
  private static final int GREET_MILLIS = 500;
  private static final int HANG_UP_MILLIS = 4_000;

  /// How long a founder with an empty disk waits for such a greeting.
  static final int AWAITED_MILLIS = 4 * GREET_MILLIS;

  private record Call(Connection connection, long sinceMillis) {}

  private final NodeContext context;
  private final Network network;
  private final Peers peers;
  private final List<Member> ofThisRack;
  private final List<List<String>> firstHomes;
  private final Map<Member, Call> calls = new HashMap<>();
  private long greetAtMillis = Long.MIN_VALUE;

  public RetiredFounders(
      NodeContext context,
      Network network,
      Peers peers,
      List<Member> founders,
      List<Placement> first) {
    this.context = context;
    this.network = network;
    this.peers = peers;
    ofThisRack = founders.stream().filter(it -> it.rack().equals(context.self().rack())).toList();
    firstHomes = first.stream().map(Placement::names).distinct().toList();
  }

  public void tick() {
    long now = context.clock().nowMillis();
    if (now < greetAtMillis) {
      return;
    }
    greetAtMillis = now + GREET_MILLIS;
    for (Member founder : ofThisRack) {
      Call call = calls.get(founder);
      if (call != null && now - call.sinceMillis() >= HANG_UP_MILLIS) {
        hangUp(founder);
      }
      if (!calls.containsKey(founder) && mayFoundAgain(founder)) {
        calls.put(founder, new Call(greet(founder), now));
      }
    }
  }

  private boolean mayFoundAgain(Member founder) {
    return peers.members().stream().noneMatch(it -> it.url().equals(founder.url()))
        && firstHomes.stream()
            .anyMatch(homes ->
                homes.contains(founder.name()) && homes.stream().noneMatch(peers::isMember));
  }

  private Connection greet(Member founder) {
    Connection connection =
        network.dial(
            founder.url(),
            new Receiver() {
              @Override
              public void onMessage(byte[] message) {}

              @Override
              public void onClosed() {
                hangUp(founder);
              }
            });
    connection.send(peers.get(founder.name()).greeting());
    return connection;
  }

  private void hangUp(Member founder) {
    Call call = calls.remove(founder);
    if (call != null) {
      call.connection().close();
    }
  }
}
