package org.quillhouse.sync.node;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quillhouse.sync.Connection;
import org.quillhouse.sync.wire.Reply;
import org.quillhouse.text.Budget;

/// All the connections that this node has accepted.
final class Sessions {
  private final Node node;
  private final Set<LaptopSession> laptops = new LinkedHashSet<>();
  private final Set<NodeSession> nodes = new LinkedHashSet<>();

  // Apart, so that a flood from laptops cannot crowd out what homes hold for each other.
  private final Budget heldForLaptops = new Budget(32L << 20);
  private final Budget heldForNodes = new Budget(32L << 20);

  Sessions(Node node) {
    this.node = node;
  }

  Session acceptLaptop(Connection connection) {
    var session = new LaptopSession(node, connection, heldForLaptops);
    laptops.add(session);
    return session;
  }

  Session acceptNode(Connection connection) {
    var session = new NodeSession(node, connection, heldForNodes);
    nodes.add(session);
    return session;
  }

  void remove(Session session) {
    switch (session) {
      case LaptopSession laptop -> laptops.remove(laptop);
      case NodeSession peer -> nodes.remove(peer);
    }
  }

  int laptopCount() {
    return laptops.size();
  }

  long heldBytes() {
    return heldForLaptops.usedBytes() + heldForNodes.usedBytes();
  }

  void tellNodes(Reply reply) {
    nodes.stream().filter(peer -> !peer.caller().isEmpty()).forEach(peer -> peer.send(reply));
  }

  void tellLaptops(Reply reply) {
    laptops.stream().filter(LaptopSession::isWelcome).forEach(laptop -> laptop.send(reply));
  }

  void recheckTokens() {
    List.copyOf(laptops).forEach(LaptopSession::recheckToken);
  }

  void closeThoseOf(String peer) {
    nodes.stream().filter(each -> each.caller().equals(peer)).toList().forEach(Session::close);
  }

  void closeNodes() {
    List.copyOf(nodes).forEach(Session::close);
  }

  void closeAll() {
    List.copyOf(laptops).forEach(Session::close);
    closeNodes();
  }

  void tick(long elapsedMillis) {
    List.copyOf(laptops).forEach(session -> session.tick(elapsedMillis));
    List.copyOf(nodes).forEach(session -> session.tick(elapsedMillis));
  }
}
