package org.quillhouse.cli.delivery;

import java.util.Optional;
import org.quillhouse.node.delivery.PushPermit;
import org.quillhouse.node.signoff.FeedRoutes.Push;

/// Mends a post that ended without a valid permit, as after a pause. Another deliverer may have
/// posted a later revision meanwhile, so that one is posted again, and the customer's last post is
/// its latest. This needs no turn, since only the deliverer that was late can know of it. For any
/// thread.
record LatePosts(DeliverySource source, Webhooks webhooks) {
  /// @param claim under which the post was made, which has just ended
  void mend(String customer, PushPermit.Claim claim) {
    Daemons.start(() -> {
      Optional<Push> overtaker = permitAfterArrival(customer, claim).overtakerFor(customer);
      if (overtaker.isPresent()) {
        repeat(customer, overtaker.get());
      }
    });
  }

  /// A revision that is claimed after this permit was asked for comes after the late post.
  private PushPermit permitAfterArrival(String customer, PushPermit.Claim claim)
      throws InterruptedException {
    long arrivedMillis = Daemons.nowMillis() + PostedItem.TRANSIT_MILLIS;
    while (true) {
      Thread.sleep(PostedItem.TRANSIT_MILLIS);
      Optional<DeliverySource.Granted> granted =
          source.permit(customer, () -> claim).filter(it -> it.askedMillis() >= arrivedMillis);
      if (granted.isPresent()) {
        return granted.get().permit();
      }
    }
  }

  private void repeat(String customer, Push push) throws InterruptedException {
    var poster = new Poster(source, webhooks, () -> true);
    var attempt = new Outbox.Attempt(push, false, Daemons.nowMillis());
    while (true) {
      switch (poster.attempt(customer, attempt)) {
        case Outcome.Taken _, Outcome.LeftOut _ -> {
          return;
        }
        case Outcome.NotYet it -> Thread.sleep(it.waitMillis() + Outbox.FIRST_RETRY_MILLIS);
        case Outcome.Failed _ -> Thread.sleep(Outbox.LONGEST_RETRY_MILLIS);
      }
    }
  }
}
