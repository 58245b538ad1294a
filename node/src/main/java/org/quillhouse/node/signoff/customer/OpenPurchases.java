package org.quillhouse.node.signoff.customer;

import java.time.Duration;
import java.time.InstantSource;
import org.quillhouse.node.http.EmbargoClock;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.Chores;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.net.CoreLoop;
import org.quillhouse.node.token.ClockSkew;

/// Ends the purchases that a change has left open, because its node died. Until then their
/// customers get the corrections of newer items too. Every node does this, and one's entry is
/// enough.
public record OpenPurchases(CoreLoop core, Customers customers, EmbargoClock clock) {
  /// Added to a purchase's end, so that it is no earlier than any node's time.
  public static final Duration CLOCK_MARGIN = ClockSkew.DIFFER_BY_AT_MOST.multipliedBy(2);

  private static final Duration PAUSE = Duration.ofSeconds(5);

  public void keepEnding() {
    core.execute(() ->
        core.schedule(
            PAUSE.toMillis(), () -> core.chores().start("ending purchases", PAUSE, this::endAll)));
  }

  private Chores.Next endAll() throws InterruptedException, CoreBusyException {
    try {
      for (String name : customers.namesWithOpenPurchases()) {
        clock.catchUp(System.nanoTime());
        customers.endEarlierPurchases(name, InstantSource.offset(clock, CLOCK_MARGIN));
      }
    } catch (HttpProblem _) {
      // The records' homes are out of reach.
    }
    return Chores.Next.AGAIN;
  }
}
