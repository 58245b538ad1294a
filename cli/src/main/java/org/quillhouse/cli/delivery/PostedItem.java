package org.quillhouse.cli.delivery;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import org.quillhouse.node.delivery.PushPermit;
import org.quillhouse.node.signoff.FeedRoutes.Push;

/// What a deliverer remembers of its own posts of one item. Its permits answer for all other posts,
/// so one that has forgotten an item begins again with a new `memory`. For any thread.
final class PostedItem {
  /// How long a post that has been sent is given to arrive.
  static final long TRANSIT_MILLIS = 500;

  /// A rival's permit has then run out, and what it had sent has arrived.
  private static final long RIVAL_MILLIS = PushPermit.VALID_MILLIS + TRANSIT_MILLIS;

  private static final long HOLD_WAIT_MILLIS = 5_000;

  private record Last(Push push, boolean isTaken) {}

  private record Claimed(String id, long atMillis) {}

  private final long deliverer;
  private final long memory;
  private final Map<String, Last> lastByCustomer = new HashMap<>();
  private final Map<String, String> nextIdByCustomer = new HashMap<>();
  private final Map<String, Claimed> waitingByCustomer = new HashMap<>();

  PostedItem(long deliverer, long memory) {
    this.deliverer = deliverer;
    this.memory = memory;
  }

  /// @param push is the first revision that `customer` is still owed
  synchronized PushPermit.Claim claimOf(String customer, Push push) {
    nextIdByCustomer.put(customer, push.id());
    var ready = new TreeSet<String>();
    nextIdByCustomer.forEach((name, id) -> {
      Last last = lastByCustomer.get(name);
      if (id.equals(push.id())
          || (last != null && last.isTaken && last.push.revision() == push.revision() - 1)) {
        ready.add(name);
      }
    });
    return new PushPermit.Claim(push.story(), push.id(), deliverer, memory, ready);
  }

  /// Whether the customer has taken it, or may have taken a later revision.
  synchronized boolean isPast(String customer, Push push) {
    Last last = lastByCustomer.get(customer);
    return last != null
        && (push.revision() < last.push.revision()
            || (last.isTaken && last.push.id().equals(push.id())));
  }

  /// Notes that the post begins, or else says why it must not.
  ///
  /// @param nowMillis is after the permit came
  synchronized Optional<Outcome> tryBegin(
      String customer, Outbox.Attempt attempt, PushPermit permit, long nowMillis) {
    Push push = attempt.push();
    if (!permit.targets().containsKey(customer)) {
      // Records that are in doubt permit no words, but a hold must not wait behind those.
      boolean holdsUpAHold =
          permit.nextFor(customer).isPresent()
              && nowMillis - attempt.listedMillis() >= HOLD_WAIT_MILLIS;
      return Optional.of(
          permit.isFinalFor(customer) || holdsUpAHold
              ? new Outcome.LeftOut(permit.nextFor(customer))
              : new Outcome.NotYet(PushPermit.VALID_MILLIS));
    } else if (isPast(customer, push)
        || (attempt.givesWay() && permit.nextFor(customer).isPresent())) {
      return Optional.of(new Outcome.LeftOut(permit.nextFor(customer)));
    }
    Last last = lastByCustomer.get(customer);
    if (permit.rivalRevisions().getOrDefault(customer, 0)
        >= (last == null ? 1 : last.push.revision())) {
      Claimed claimed =
          waitingByCustomer.merge(
              customer,
              new Claimed(push.id(), nowMillis),
              (old, next) -> old.id.equals(next.id) ? old : next);
      long leftMillis = claimed.atMillis + RIVAL_MILLIS - nowMillis;
      if (leftMillis > 0) {
        return Optional.of(new Outcome.NotYet(leftMillis));
      }
    }
    lastByCustomer.put(customer, new Last(push, false));
    return Optional.empty();
  }

  synchronized void noteTaken(String customer, Push push) {
    lastByCustomer.put(customer, new Last(push, true));
  }
}
