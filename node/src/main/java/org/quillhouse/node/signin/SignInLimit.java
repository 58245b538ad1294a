package org.quillhouse.node.signin;

import java.util.HashMap;
import java.util.Map;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.net.ClientAddress;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.sync.quota.Quota;

/// Limits how many sign-ins run or wait at once. Those who sign in have no token yet, so the places
/// are shared by [ClientAddress]: among peers, and each peer's among its clients. Any thread may
/// call it.
final class SignInLimit {
  private static final int MAX_UNDER_WAY = 32;

  /// Each that waits is one of the requests that all without a token share, and those who ask for
  /// the editor's files must find some left.
  private static final int MAX_IN_FLIGHT = 2048;

  private static final class Peer {
    final ConcurrencyLimit running = new ConcurrencyLimit(MAX_UNDER_WAY / 2);
    final Quota inFlight = new Quota(MAX_IN_FLIGHT / 4);
  }

  private final ConcurrencyLimit running = new ConcurrencyLimit(MAX_UNDER_WAY);
  private final Quota inFlight = new Quota(MAX_IN_FLIGHT);
  private final Map<String, Peer> peers = new HashMap<>();

  Route.Handler serving(Route.Handler handler) {
    return request -> serve(request.raw().from(), () -> handler.answer(request));
  }

  <T> T serve(ClientAddress from, ConcurrencyLimit.Work<T> work)
      throws InterruptedException, CoreBusyException {
    Peer peer = enter(from);
    try {
      return peer.running.serve(from.client(), () -> running.serve(from.peer(), work));
    } finally {
      leave(from, peer);
    }
  }

  /// How many are being served, or wait to be.
  int inFlight() {
    return (int) inFlight.used();
  }

  private synchronized Peer enter(ClientAddress from) {
    Peer peer = peers.getOrDefault(from.peer(), new Peer());
    if (!inFlight.hasRoom(from.peer(), 1) || !peer.inFlight.tryTake(from.client(), 1)) {
      throw HttpProblem.notNow("Too many sign-ins from this address are under way.");
    }
    inFlight.add(from.peer(), 1);
    peers.put(from.peer(), peer);
    return peer;
  }

  private synchronized void leave(ClientAddress from, Peer peer) {
    inFlight.giveBack(from.peer(), 1);
    peer.inFlight.giveBack(from.client(), 1);
    if (peer.inFlight.used() == 0) {
      peers.remove(from.peer());
    }
  }
}
