package org.quillhouse.node.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.ledger.StatementStore;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.orders.Rebuilds;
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
/// by anybody who is not asking now, or whose claim a loss may have taken. For any thread.
public record PushPermits(SignOffStore store, Feed feed) {
  /// @param customers is read after the story, by when a node that was away has heard of any
  ///   records
  public PushPermit grant(PushPermit.Claim claim, ConcurrencyLimit.Work<CustomerRecords> customers)
      throws InterruptedException, CoreBusyException {
    List<PushPermit.Claim> claims = enter(claim);
    SignOffs signOffs = feed.publisher().signOffsOf(claim.story());
    String id = claim.id();
    if (!signOffs.fateOf(id).equals(Optional.of(Fate.OUT))
        || (signOffs.isKilled(id) && signOffs.find(id).orElseThrow().kind().hasWords())) {
      return new PushPermit(Map.of(), Set.of(), true, 0);
    }
    CustomerRecords records = customers.run();
    var entitlement = Entitlement.to(id, signOffs);
    var owed = new ArrayList<>(records.pushed());
    owed.removeIf(it -> records.shareOf(it.terms().name(), entitlement) != Readership.Share.GIVEN);

    Set<String> claimedByOthers =
        claims.stream()
            .filter(it -> it.memory() != claim.memory())
            .map(PushPermit.Claim::id)
            .collect(Collectors.toSet());
    Rebuilds.Loss loss = store.lastLossOf(claim.story());
    var overtaken = new TreeSet<String>();
    for (String later : signOffs.outAfter(id)) {
      if (owed.isEmpty()) {
        break;
      } else if (claimedByOthers.contains(later)
          || signOffs.find(later).orElseThrow().cameBefore(loss)) {
        owed.removeIf(Entitlement.to(later, signOffs)::hasIncluded);
      } else if (!owed.stream().allMatch(it -> overtaken.contains(it.terms().name()))) {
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
    return new PushPermit(targets, overtaken, records.isConfirmed(), rivalRevision);
  }

  /// Returns the story's claims, from a read that began after this one was saved.
  private List<PushPermit.Claim> enter(PushPermit.Claim claim)
      throws InterruptedException, CoreBusyException {
    StatementStore statements = feed.statementsInReach();
    String stored = Names.attachedTo(claim.story(), "pushed");
    String line = claim.id() + " " + claim.deliverer() + " " + claim.memory();
    if (statements.read(stored).stream().noneMatch(it -> it.statement().equals(line))) {
      statements.enter(stored, line);
    }
    return statements.read(stored).stream()
        .map(it -> it.statement().split(" ", -1))
        .map(it ->
            new PushPermit.Claim(
                claim.story(), it[0], Long.parseLong(it[1]), Long.parseLong(it[2])))
        .toList();
  }
}
