package org.quillhouse.node.signoff.feed;

import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireRules;
import org.quillhouse.sync.Names;

/// Keeps nodes from racing for a kill in a ledger that is full. Each racer's claim would stay there
/// for good, and no kill may be refused for room. So each saves a ticket in a story of the item's
/// own, and gives those ahead of it time to finish. The ledger still decides. For any thread.
record KillTurns(SignOffStore store, SignOffLedgers ledgers) {
  private static final Duration TURN = Duration.ofMillis(250);
  private static final Duration PAUSE = Duration.ofMillis(20);

  /// Whoever has more ahead of it is told to ask again.
  private static final int MOST_AHEAD = 3;

  /// An older ticket is from an attempt that has failed.
  private static final Duration TICKET_LIFE = Duration.ofSeconds(2);

  /// Returns the ledger, once the kill needs no entry or it is this request's turn to add one.
  SignOffs await(SignOffRecord kill, WireRules rules)
      throws InterruptedException, CoreBusyException {
    String stored = Names.attachedTo(kill.story(), "kill-turns." + kill.origin().id());
    String ticket = spelled(rules.now()) + UUID.randomUUID();
    String oldest = spelled(rules.now().minus(TICKET_LIFE));
    store.enter(stored, ticket);
    long ahead =
        store.read(stored).stream()
            .filter(
                it -> it.statement().compareTo(oldest) > 0 && it.statement().compareTo(ticket) < 0)
            .count();
    long endNanos = System.nanoTime() + TURN.toNanos() * Math.min(ahead, MOST_AHEAD + 1);
    SignOffs signOffs = ledgers.read(kill.story());
    while (rules.decide(signOffs, kill).isPresent() && System.nanoTime() - endNanos < 0) {
      Thread.sleep(PAUSE);
      signOffs = ledgers.read(kill.story());
    }
    if (ahead > MOST_AHEAD && rules.decide(signOffs, kill).isPresent()) {
      throw HttpProblem.notNow("Other nodes are killing this item. Send the same request again.");
    }
    return signOffs;
  }

  private static String spelled(Instant time) {
    return "%016x ".formatted(time.toEpochMilli());
  }
}
