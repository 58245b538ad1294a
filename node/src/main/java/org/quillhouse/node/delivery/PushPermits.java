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
import java.util.stream.Stream;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.FeedRoutes;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.customer.Entitlement;
import org.quillhouse.node.signoff.feed.Feed;
import org.quillhouse.node.signoff.feed.SignOffStore;
import org.quillhouse.node.signoff.item.Fate;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.sync.Names;

/// Decides whether a revision is still the one to send. Each [PushPermit.Claim] is saved beside its
/// story's ledger, and the story's claims are read after that. So of two deliverers that claim
/// revisions of one item, at least one sees the other's claim, whoever has the turn.
///
/// A customer is not posted a revision if it may have been posted a later one: one that was claimed
/// for it by anybody who is not asking now, or that is older than a loss or than claims. A revision
/// is claimed for a customer only once that is owed no earlier one, so a takeover costs it none.
/// For any thread.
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
    CustomerRecords records = customers.run();
    List<FeedRoutes.Push> overtakers = overtakersOf(claim, claims, signOffs, records);
    if (!signOffs.fateOf(id).equals(Optional.of(Fate.OUT))
        || (signOffs.isKilled(id)
            && signOffs.find(id).filter(it -> !it.kind().hasWords()).isEmpty())) {
      return new PushPermit(Map.of(), List.of(), Set.of(), true, Set.of(), Map.of(), overtakers);
    }
    Entitlement entitlement = records.entitlementTo(id, signOffs);
    var owed = new ArrayList<>(records.pushedWith(entitlement));
    removePassed(owed, claim, claims, signOffs, records);
    List<SavedClaim> own =
        claims.stream().filter(it -> it.memory() == claim.memory() && it.id().equals(id)).toList();
    Set<String> unclaimed = namesOf(owed.stream().filter(it -> !isClaimedFor(it, own)));
    List<String> ready =
        unclaimed.stream()
            .filter(it -> entitlement.signOff().revision() == 1 || claim.ready().contains(it))
            .toList();
    if (!ready.isEmpty()) {
      // One who has not bought it yet, or has no URL just now, is behind too. But a first release
      // has nothing before it.
      List<String> behind =
          records.byName().keySet().stream()
              .filter(it -> entitlement.signOff().revision() > 1 && !ready.contains(it))
              .toList();
      boolean isAllBut = own.isEmpty() && behind.size() <= ready.size();
      var next =
          new SavedClaim(
              id, claim.deliverer(), claim.memory(), isAllBut, isAllBut ? behind : ready);
      feed.statementsInReach().enter(stored, next.encode());
      return grant(claim, () -> records);
    }
    owed.removeIf(it -> !isClaimedFor(it, own));

    var targets = new TreeMap<String, PushPermit.Target>();
    owed.forEach(it ->
        targets.put(
            it.terms().name(),
            new PushPermit.Target(
                it.terms().push(),
                it.terms().format(),
                it.secret(),
                records.getsBare(it.terms().name(), entitlement))));
    var rivalRevisions = new TreeMap<String, Integer>();
    for (SavedClaim other : claims) {
      int revision = signOffs.revisionIfBefore(id, other.id());
      if (revision > 0 && other.deliverer() != claim.deliverer()) {
        targets.keySet().stream()
            .filter(other::isFor)
            .forEach(it -> rivalRevisions.merge(it, revision, Math::max));
      }
    }
    return new PushPermit(
        targets,
        nextAfter(entitlement, signOffs, records),
        unclaimed,
        false,
        records.isConfirmed() ? namesOf(records.pushed().stream()) : Set.of(),
        rivalRevisions,
        overtakers);
  }

  /// A customer that has no URL just now is named too, since it may get one back.
  private static List<FeedRoutes.Push> overtakersOf(
      PushPermit.Claim claim, List<SavedClaim> claims, SignOffs signOffs, CustomerRecords records) {
    if (signOffs.fateOf(claim.id()).isEmpty()) {
      return List.of();
    }
    Map<String, List<SavedClaim>> othersById = othersById(claim, claims);
    var left = new ArrayList<>(records.byName().values());
    var overtakers = new ArrayList<FeedRoutes.Push>();
    for (String id : signOffs.outAfterWithStandIns(claim.id())) {
      List<SavedClaim> others = othersById.get(id);
      if (others != null && !left.isEmpty()) {
        Entitlement later = records.entitlementTo(id, signOffs);
        Set<String> names =
            namesOf(left.stream().filter(it -> isClaimedFor(it, others) && later.hasIncluded(it)));
        if (left.removeIf(it -> names.contains(it.terms().name()))) {
          overtakers.add(FeedRoutes.Push.of(later.signOff(), names));
        }
      }
    }
    return overtakers;
  }

  private static Map<String, List<SavedClaim>> othersById(
      PushPermit.Claim claim, List<SavedClaim> claims) {
    return claims.stream()
        .filter(it -> it.memory() != claim.memory())
        .collect(Collectors.groupingBy(SavedClaim::id));
  }

  /// Takes out those who may have been posted a later revision.
  private void removePassed(
      List<Customer> owed,
      PushPermit.Claim claim,
      List<SavedClaim> claims,
      SignOffs signOffs,
      CustomerRecords records) {
    Map<String, List<SavedClaim>> othersById = othersById(claim, claims);
    Rebuilds.Loss loss = store.lastLossOf(claim.story());
    for (String id : signOffs.outAfterWithStandIns(claim.id())) {
      if (owed.isEmpty()) {
        return;
      }
      SignOffRecord later = signOffs.findWithStandIns(id).orElseThrow();
      if (later.cameBefore(loss) || later.cameBeforeClaims()) {
        owed.removeIf(records.entitlementTo(id, signOffs)::includes);
      }
      List<SavedClaim> others = othersById.getOrDefault(id, List.of());
      Predicate<Customer> isClaimed = it -> isClaimedFor(it, others);
      if (owed.stream().anyMatch(isClaimed)) {
        owed.removeIf(isClaimed.and(records.entitlementTo(id, signOffs)::hasIncluded));
      }
    }
  }

  /// For each customer that may be owed a revision, the first later one that it can be given now.
  private static List<FeedRoutes.Push> nextAfter(
      Entitlement owed, SignOffs signOffs, CustomerRecords records) {
    Set<String> left =
        namesOf(
            records.pushed().stream().filter(it -> !records.isConfirmed() || owed.hasIncluded(it)));
    var next = new ArrayList<FeedRoutes.Push>();
    for (String id : signOffs.outAfterWithStandIns(owed.signOff().id()).reversed()) {
      if (left.isEmpty()) {
        break;
      }
      Entitlement later = records.entitlementTo(id, signOffs);
      Set<String> names = namesOf(records.pushedWith(later).stream());
      names.retainAll(left);
      if (left.removeAll(names)) {
        next.add(FeedRoutes.Push.of(later.signOff(), names));
      }
    }
    return next;
  }

  private static Set<String> namesOf(Stream<Customer> customers) {
    return customers.map(it -> it.terms().name()).collect(Collectors.toCollection(TreeSet::new));
  }

  private static boolean isClaimedFor(Customer customer, List<SavedClaim> claims) {
    return claims.stream().anyMatch(it -> it.isFor(customer.terms().name()));
  }
}
