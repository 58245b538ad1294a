package org.quillhouse.cli.delivery;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.quillhouse.node.delivery.PushPermit;
import org.quillhouse.node.http.HttpAnswer;
import org.quillhouse.node.signoff.FeedRoutes.Push;

/// Makes the attempts of one turn. It posts a revision only while it has a valid [PushPermit]. For
/// any thread.
final class Poster {

  private static final Duration RENEWAL_TIME = Duration.ofMillis(250);

  /// An upload that has taken this long gives way to a later revision.
  private static final long LONG_UPLOAD_MILLIS = 10_000;

  private static final Outcome NOT_YET = new Outcome.NotYet(DeliverySource.SHARE_MILLIS);

  private final DeliverySource source;
  private final Webhooks webhooks;
  private final BooleanSupplier hasTurn;
  private final PostedItems items = new PostedItems();

  Poster(DeliverySource source, Webhooks webhooks, BooleanSupplier hasTurn) {
    this.source = source;
    this.webhooks = webhooks;
    this.hasTurn = hasTurn;
  }

  Outcome attempt(String customer, Outbox.Attempt attempt) throws InterruptedException {
    String uri = attempt.push().uri();
    Outcome outcome = attempt(customer, attempt, items.openFor(customer, uri));
    if (outcome instanceof Outcome.Taken || outcome instanceof Outcome.LeftOut) {
      items.closeFor(customer, uri);
    }
    return outcome;
  }

  private Outcome attempt(String customer, Outbox.Attempt attempt, PostedItem item)
      throws InterruptedException {
    Push push = attempt.push();
    if (item.isPast(customer, push)) {
      return new Outcome.LeftOut();
    }
    Supplier<PushPermit.Claim> claim = () -> item.claimOf(customer, push);
    DeliverySource.Granted granted =
        hasTurn.getAsBoolean() ? source.permit(customer, claim).orElse(null) : null;
    if (granted == null) {
      return NOT_YET;
    } else if (!granted.permit().targets().containsKey(customer)
        && granted.askedMillis() < attempt.listedMillis()) {
      // It was asked for another customer, before this one was known to be owed the item.
      return NOT_YET;
    }
    Optional<Outcome> objection =
        item.tryBegin(customer, attempt, granted.permit(), Daemons.nowMillis());
    if (objection.isPresent()) {
      return objection.get();
    }
    PushPermit.Target target = Objects.requireNonNull(granted.permit().targets().get(customer));
    HttpAnswer body = source.item(push, target).orElse(null);
    if (body == null) {
      return NOT_YET;
    }
    // The words have been killed, or lost with two disks.
    return body.status() == 200
        ? post(customer, target, push, item, body.bytes().orElseThrow())
        : new Outcome.LeftOut();
  }

  private Outcome post(
      String customer, PushPermit.Target target, Push push, PostedItem item, byte[] body)
      throws InterruptedException {
    var lease = new Lease(customer, target, item.claimOf(customer, push));
    lease.renew();
    if (!lease.isValid()) {
      return NOT_YET;
    }
    Thread renewing = Daemons.repeat(RENEWAL_TIME, lease::renew);
    try {
      Outcome outcome = webhooks.post(target, push.id(), body, lease::isValid);
      if (outcome instanceof Outcome.Taken) {
        item.noteTaken(customer, push);
      }
      return outcome;
    } finally {
      renewing.interrupt();
      if (!lease.isValid()) {
        new LatePosts(source, webhooks).mend(customer, lease.claim);
      }
    }
  }

  /// How long one post may go on.
  private final class Lease {
    private final String customer;
    private final PushPermit.Target target;
    private final PushPermit.Claim claim;
    private final long beganMillis = Daemons.nowMillis();
    private volatile Optional<DeliverySource.Granted> granted = Optional.empty();

    Lease(String customer, PushPermit.Target target, PushPermit.Claim claim) {
      this.customer = customer;
      this.target = target;
      this.claim = claim;
    }

    boolean isValid() {
      return granted.filter(source::isValid).isPresent();
    }

    void renew() throws InterruptedException {
      boolean isLong = Daemons.nowMillis() - beganMillis > LONG_UPLOAD_MILLIS;
      source
          .permit(customer, () -> claim)
          .filter(it -> target.equals(it.permit().targets().get(customer)))
          .filter(it -> !(isLong && it.permit().nextFor(customer).isPresent()))
          .ifPresent(it -> granted = Optional.of(it));
    }
  }
}
