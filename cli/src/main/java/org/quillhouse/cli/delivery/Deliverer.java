package org.quillhouse.cli.delivery;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import org.quillhouse.node.delivery.TurnQueue;

/// Asks all nodes for the turn twice a second, and runs a [DeliveryTerm] while it has that.
final class Deliverer {
  private static final Duration BEAT_TIME = Duration.ofMillis(500);

  /// How long it reaches no customer before it lets another try. That doubles each time, since it
  /// may be the customers that are down.
  private static final long FIRST_PATIENCE_MILLIS = 10_000;

  private static final long MOST_PATIENCE_MILLIS = 40_000;

  private final DeliverySource source;
  private final Webhooks webhooks;
  private final LiveFeed live;
  private final long id = new SecureRandom().nextLong();
  private final TurnTicket ticket = new TurnTicket();
  private volatile Optional<DeliveryTerm> term = Optional.empty();
  private volatile boolean isLeaving;
  private long patienceMillis = FIRST_PATIENCE_MILLIS;
  private String lastSaid = "";

  Deliverer(DeliverySource source, Webhooks webhooks) {
    this.source = source;
    this.webhooks = webhooks;
    live = new LiveFeed(source);
  }

  void runUntilLeaving() throws InterruptedException {
    Daemons.start(live::followForEver);
    while (!isLeaving) {
      long askedMillis = Daemons.nowMillis();
      var beat =
          new TurnQueue.Heartbeat(
              id, ticket.number(), term.map(DeliveryTerm::lagSeconds).orElse(0L));
      TurnTicket.Standing standing =
          ticket.take(source.askForTurn(beat), askedMillis, Daemons.nowMillis());
      switch (standing) {
        case UNHEARD -> say("No node answers. Still trying.");
        case QUEUED -> endTerm();
        case STANDING_BY -> {
          endTerm();
          say("Standing by for another deliverer.");
        }
        case DELIVERING -> deliver();
      }
      if (standing != TurnTicket.Standing.QUEUED) {
        Thread.sleep(BEAT_TIME.minusMillis(Daemons.nowMillis() - askedMillis));
      }
    }
  }

  /// Saves the progress, and lets another deliverer take over at once.
  void leave() {
    isLeaving = true;
    try {
      DeliveryTerm last = term.orElse(null);
      if (last != null) {
        last.end();
        last.saveProgress();
      }
      source.askForTurn(new TurnQueue.Heartbeat(id, 0, 0));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void deliver() {
    say("Delivering.");
    if (term.isEmpty()) {
      var next =
          new DeliveryTerm(source, live, webhooks, () -> ticket.hasTurn(Daemons.nowMillis()));
      term = Optional.of(next);
      next.begin();
    } else if (term.get().takeUnreachedFor(patienceMillis)) {
      patienceMillis = Math.min(2 * patienceMillis, MOST_PATIENCE_MILLIS);
      ticket.goToBack();
    }
  }

  private void endTerm() {
    term.ifPresent(DeliveryTerm::end);
    term = Optional.empty();
  }

  private void say(String news) {
    if (!news.equals(lastSaid)) {
      System.err.println(news);
    }
    lastSaid = news;
  }
}
