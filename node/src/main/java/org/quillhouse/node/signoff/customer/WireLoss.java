package org.quillhouse.node.signoff.customer;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.peer.GossipMap;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.token.Revocations;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Whether an admin has confirmed the wire since the cluster's last restore or rebuild, and what
/// that admin must be told first. A loss may have taken kills and customers' records without a
/// trace, so until then customers get no words. It is all kept in the orders. For any thread.
public record WireLoss(Rebuilds rebuilds) {
  /// Comes before the [#lineFor] each request that was dropped.
  public static final String DROPPED =
      "The answers to these sign-offs are lost, so customers may have words that the desk's list lacks. Have an editor send each again, or kill it by its uri:";

  private static final Logger LOG = LoggerFactory.getLogger(WireLoss.class);

  /// Its number is that of the last loss that was confirmed. A restored cluster starts without it.
  private static final String CONFIRMED = "wire-confirmed";

  /// The value is when the backup began from which this cluster was restored.
  private static final String BACKED_UP = "backed-up";

  /// The value is a question that the restore could not ask, since no person was running it.
  private static final String UNASKED = "unasked";

  /// With the id of a request for words. The number is its loss's, and the value its [#lineFor].
  private static final String DROPPED_KEY = "dropped/";

  /// Orders are never removed, so any more are only logged.
  private static final int MOST_NAMED = 200;

  /// The order that dates a restored cluster's backup.
  public static Map<String, GossipMap.Entry> backedUpAt(Instant time) {
    return Map.of(BACKED_UP, new GossipMap.Entry(Rebuilds.NONE, time.toString()));
  }

  /// The order that leaves a question to whoever confirms the restore.
  public static Map<String, GossipMap.Entry> leaveToAdmin(String question) {
    return Map.of(UNASKED, new GossipMap.Entry(Rebuilds.NONE, question));
  }

  /// What an admin was still to be told in the cluster that made a backup, as orders for one that
  /// is restored from it. They replace that restore's own, since the earlier loss reaches further
  /// back.
  public static Map<String, GossipMap.Entry> unconfirmedIn(Map<String, GossipMap.Entry> backedUp) {
    long confirmed = numberOf(backedUp.get(CONFIRMED));
    var orders = new HashMap<String, GossipMap.Entry>();
    backedUp.forEach((key, entry) -> {
      if (entry.epochSeconds() > confirmed
          && (key.equals(BACKED_UP) || key.equals(UNASKED) || key.startsWith(DROPPED_KEY))) {
        orders.put(key, new GossipMap.Entry(Rebuilds.NONE, entry.value()));
      }
    });
    return orders;
  }

  /// The orders that name the requests which a restore has dropped.
  public static Map<String, GossipMap.Entry> ordersNaming(List<SignOffRecord> dropped) {
    var orders = new HashMap<String, GossipMap.Entry>();
    dropped.stream().limit(MOST_NAMED).forEach(it -> orders.putAll(naming(it, Rebuilds.NONE)));
    return orders;
  }

  public static String lineFor(SignOffRecord dropped) {
    return "%s: %s by %s at %s"
        .formatted(dropped.uri(), dropped.kind().word(), dropped.by(), dropped.signedAt());
  }

  private static Map<String, GossipMap.Entry> naming(SignOffRecord dropped, long rebuild) {
    return Map.of(DROPPED_KEY + dropped.id(), new GossipMap.Entry(rebuild, lineFor(dropped)));
  }

  /// Names a request that the repair after a rebuild drops.
  public void noteDropped(SignOffRecord words) throws InterruptedException, CoreBusyException {
    LOG.warn("The answer to this sign-off is lost, and it may be out: {}", lineFor(words));
    if (dropped().size() < MOST_NAMED) {
      rebuilds.quorum().spreadInReach(naming(words, last().rebuild()));
    }
  }

  /// The [#lineFor] each request that was dropped since an admin last confirmed.
  public List<String> dropped() {
    long confirmed = lastConfirmed();
    return orders().under(DROPPED_KEY).values().stream()
        .filter(it -> it.epochSeconds() > confirmed)
        .map(GossipMap.Entry::value)
        .sorted()
        .toList();
  }

  public Rebuilds.Loss last() {
    return rebuilds.lastLoss();
  }

  /// If a restore waits for an admin, the time before which it has everything.
  public Optional<Instant> backedUpAt() {
    return leftByRestore(BACKED_UP).map(Instant::parse);
  }

  /// If a restore waits for an admin, the question that it could not ask.
  public Optional<String> unasked() {
    return leftByRestore(UNASKED);
  }

  private Optional<String> leftByRestore(String key) {
    return Optional.ofNullable(orders().get(key))
        .filter(_ -> lastConfirmed() < Rebuilds.NONE)
        .map(GossipMap.Entry::value);
  }

  public boolean awaitsAdmin() {
    return isAfter(last(), lastConfirmed());
  }

  /// The number of the last loss that an admin has confirmed, or less than any.
  long lastConfirmed() {
    return numberOf(orders().get(CONFIRMED));
  }

  private static long numberOf(GossipMap.@Nullable Entry confirmed) {
    return confirmed == null ? Rebuilds.NONE - 1 : confirmed.epochSeconds();
  }

  static boolean isAfter(Rebuilds.Loss loss, long lastConfirmed) {
    return !loss.equals(Rebuilds.Loss.NEVER) && loss.rebuild() > lastConfirmed;
  }

  /// Returns once that is on disks in two racks. A later loss still waits.
  public void confirm(Rebuilds.Loss loss) throws InterruptedException, CoreBusyException {
    var confirmation = new HashMap<>(new Revocations(orders()).liftingOfBar());
    confirmation.put(CONFIRMED, new GossipMap.Entry(loss.rebuild(), ""));
    rebuilds.quorum().spreadInReach(confirmation);
  }

  private GossipMap orders() {
    return rebuilds.quorum().orders();
  }
}
