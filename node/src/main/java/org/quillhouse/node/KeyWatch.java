package org.quillhouse.node;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.quillhouse.node.config.ClusterSecret;
import org.quillhouse.node.config.KeyRing;
import org.quillhouse.node.http.ApiResponse;
import org.quillhouse.node.http.Feature;
import org.quillhouse.node.http.MeterSink;
import org.quillhouse.node.http.Route;
import org.quillhouse.node.membership.Membership;
import org.quillhouse.node.net.Chores;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.net.peer.PeerNetwork;
import org.quillhouse.node.orders.KeyOrders;
import org.quillhouse.node.token.TokenUse;
import org.quillhouse.sync.node.Node;
import org.quillhouse.sync.node.access.UserAction;
import org.quillhouse.sync.node.env.ReceiptKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Rereads a running node's `cluster.key`, and has each part follow its ring. The node never sends
/// or takes a key, so whoever has stolen the old one cannot get the new. Any thread but the core's
/// may call it.
public final class KeyWatch implements Feature {
  /// Gives the [Report].
  public static final String PATH = KeyOrders.PATH;

  private static final Logger LOG = LoggerFactory.getLogger(KeyWatch.class);
  private static final Duration PERIOD = Duration.ofMillis(500);

  /// Checking every socket's token holds up the core, and a command asks several times a second.
  private static final Duration SOCKETS_AGE = Duration.ofSeconds(5);

  /// @param keys the ids of those that it accepts, oldest first
  /// @param isApplied whether its file, its sockets, its links and its ZooKeeper all go by these
  /// @param trouble why it cannot use its file, or nothing
  public record Report(
      List<String> keys,
      String signing,
      boolean isApplied,
      String trouble,
      List<TokenUse.Seen> tokens) {}

  private final ClusterSecret secret;
  private final CoreLoop core;
  private final Node node;
  private final PeerNetwork peers;
  private final Membership membership;
  private final TokenUse use;
  private final InstantSource clock;
  private KeyRing applied;
  private boolean areLinksApplied = true;
  private String trouble = "";
  private Instant socketsSeenAt = Instant.EPOCH;

  KeyWatch(
      ClusterSecret secret,
      CoreLoop core,
      Node node,
      PeerNetwork peers,
      Membership membership,
      TokenUse use,
      InstantSource clock) {
    this.secret = secret;
    this.core = core;
    this.node = node;
    this.peers = peers;
    this.membership = membership;
    this.use = use;
    this.clock = clock;
    applied = secret.ring();
  }

  void start() {
    core.chores().startOnOwnThread("following cluster.key", PERIOD, this::follow);
  }

  @Override
  public List<Route> routes() {
    return List.of(Route.get(PATH, UserAction.ADMINISTER, _ -> ApiResponse.json(report())));
  }

  @Override
  public void addMeters(MeterSink meters) {
    meters.add(
        "keys",
        "In this node's ring. All but one are to be dropped.",
        () -> secret.ring().keys().size());
    meters.add(
        "customer_token_expiry_seconds",
        "When the first of the tokens that customers use here expires, since 1970, or 0",
        () ->
            TokenUse.lastOfEach(use.recent(secret.ring(), clock.instant())).stream()
                .filter(TokenUse.Seen::isCustomer)
                .mapToLong(it -> it.expiresAt().getEpochSecond())
                .min()
                .orElse(0));
  }

  private synchronized Report report() throws InterruptedException, CoreBusyException {
    if (applied.keys().size() > 1
        && Duration.between(socketsSeenAt, clock.instant()).abs().compareTo(SOCKETS_AGE) > 0) {
      socketsSeenAt = clock.instant();
      // A laptop shows its token only when it connects.
      core.ask(() -> {
        node.recheckTokens();
        return true;
      });
    }
    return new Report(
        applied.ids(),
        applied.signing().id(),
        areLinksApplied && membership.followsRing() && !secret.hasDroppedKeysInFile(),
        trouble.isEmpty() && secret.hasDroppedKeysInFile()
            ? "its file still has dropped keys"
            : trouble,
        use.recent(applied, clock.instant()));
  }

  private synchronized Chores.Next follow() throws InterruptedException, CoreBusyException {
    String now = secret.reread().orElse("");
    if (!now.isEmpty() && !now.equals(trouble)) {
      LOG.warn("Keeping the keys that this node has: {}", now);
    }
    trouble = now;
    KeyRing ring = secret.ring();
    if (!ring.equals(applied)) {
      List<ReceiptKey> receiptKeys = secret.receiptKeys();
      core.ask(() -> {
        node.setReceiptKeys(receiptKeys);
        node.recheckTokens();
        return true;
      });
      applied = ring;
      areLinksApplied = false;
      LOG.info("This node now accepts the keys {}, and signs with {}", ring.ids(), ring.signing());
    }
    if (!areLinksApplied || ring.keys().size() > 1) {
      areLinksApplied = core.ask(peers::followRing);
    }
    return Chores.Next.AGAIN;
  }
}
