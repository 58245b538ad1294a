package org.quillhouse.node.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.customer.Entitlement;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.Readership;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.item.Fate;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.Names;

/// Decides whether a revision is still the one to send. Each [PushPermit.Claim] is saved beside its
/// story's ledger, and the story's claims are read after that. So of two deliverers that claim
/// revisions of one item, at least one sees the other's claim, whoever has the turn.
///
/// A customer is not posted a revision if it may have been posted a later one: one that was claimed
/// for it by anybody who is not asking now, or whose claim a loss may have taken. A revision is
/// claimed for a customer only once that is owed no earlier one, so a takeover costs it none. For
/// any thread.
public record PushPermits(SignOffStore store, Feed feed) {
  /// @param customers is read after the story, by when a node that was away has heard of any
  ///   records
  public PushPermit grant(PushPermit.Claim claim, ConcurrencyLimit.Work<CustomerRecords> customers)
      throws InterruptedException, CoreBusyException {
    String stored = Names.attachedTo(claim.story(), "pushed");
    List<SavedClaim> claims =
        feed.statementsInReach().read(stored).stream()
            .map(it -> SavedClaim.parse(it.statement()))
            .toList();
    SignOffs signOffs = feed.publisher().signOffsOf(claim.story());
    String id = claim.id();
    if (!signOffs.fateOf(id).equals(Optional.of(Fate.OUT))
        || (signOffs.isKilled(id) && signOffs.find(id).orElseThrow().kind().hasWords())) {
      return new PushPermit(Map.of(), Set.of(), Set.of(), true, 0);
    }
    CustomerRecords records = customers.run();
    var entitlement = Entitlement.to(id, signOffs);
    var owed = new ArrayList<>(records.pushed());
    owed.removeIf(it -> records.shareOf(it.terms().name(), entitlement) != Readership.Share.GIVEN);

    List<SavedClaim> own =
        claims.stream().filter(it -> it.memory() == claim.memory() && it.id().equals(id)).toList();
    List<String> unclaimed =
        owed.stream().filter(it -> !isClaimedFor(it, own)).map(it -> it.terms().name()).toList();
    Predicate<String> isReady =
        it -> entitlement.signOff().revision() == 1 || claim.ready().contains(it);
    if (unclaimed.stream().anyMatch(isReady)) {
      List<String> names =
          unclaimed.stream().filter(own.isEmpty() ? isReady.negate() : isReady).toList();
      feed.statementsInReach()
          .enter(
              stored,
              new SavedClaim(id, claim.deliverer(), claim.memory(), own.isEmpty(), names).encode());
      return grant(claim, () -> records);
    }
    owed.removeIf(it -> !isClaimedFor(it, own));

    Map<String, List<SavedClaim>> othersById =
        claims.stream()
            .filter(it -> it.memory() != claim.memory())
            .collect(Collectors.groupingBy(SavedClaim::id));
    Rebuilds.Loss loss = store.lastLossOf(claim.story());
    var overtaken = new TreeSet<String>();
    for (String later : signOffs.outAfter(id)) {
      if (owed.isEmpty()) {
        break;
      }
      boolean mayBeLost = signOffs.find(later).orElseThrow().cameBefore(loss);
      Predicate<Customer> isPassed =
          it -> mayBeLost || isClaimedFor(it, othersById.getOrDefault(later, List.of()));
      if (owed.stream().anyMatch(isPassed)) {
        owed.removeIf(isPassed.and(Entitlement.to(later, signOffs)::hasIncluded));
      }
      if (!owed.stream().allMatch(it -> overtaken.contains(it.terms().name()))) {
        owed.stream()
            .filter(Entitlement.to(later, signOffs)::includes)
            .forEach(it -> overtaken.add(it.terms().name()));
      }
    }

    var targets = new TreeMap<String, PushPermit.Target>();
    owed.forEach(it ->
        targets.put(
            it.terms().name(),
            new PushPermit.Target(it.terms().push(), it.terms().format(), it.secret())));
    overtaken.retainAll(targets.keySet());
    int rivalRevision =
        claims.stream()
            .filter(it -> it.deliverer() != claim.deliverer())
            .mapToInt(it -> signOffs.revisionIfBefore(id, it.id()))
            .reduce(0, Math::max);
    return new PushPermit(
        targets, overtaken, Set.copyOf(unclaimed), records.isConfirmed(), rivalRevision);
  }

  private static boolean isClaimedFor(Customer customer, List<SavedClaim> claims) {
    return claims.stream().anyMatch(it -> it.isFor(customer.terms().name()));
  }
}
