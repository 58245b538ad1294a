package org.quillhouse.node.signoff.customer;

import java.util.List;
import java.util.SortedMap;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.feed.Readership;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;

/// The customers' records, as one request found them.
///
/// @param areCurrent whether they have every change that was acknowledged before they were asked
///   for, and was not lost. Otherwise they are the last that this node has stored.
/// @param loss the cluster's last restore or rebuild
/// @param awaitAdmin whether no admin has confirmed them since that
/// @param awaitRepair whether a returned disk may have a kill that its story still lacks
public record CustomerRecords(
    SortedMap<String, Customer> byName,
    boolean areCurrent,
    Rebuilds.Loss loss,
    boolean awaitAdmin,
    boolean awaitRepair) {
  /// The user as whom a deliverer fetches items. Its permits say who gets them.
  public static final String DELIVERER = "(deliver)";

  public CustomerRecords(
      SortedMap<String, Customer> byName,
      boolean areCurrent,
      Rebuilds.Loss loss,
      boolean awaitAdmin) {
    this(byName, areCurrent, loss, awaitAdmin, false);
  }

  /// Whether words may be given or left out by them.
  public boolean isConfirmed() {
    return areCurrent && !awaitAdmin && !awaitRepair;
  }

  public Entitlement entitlementTo(String id, SignOffs signOffs) {
    return Entitlement.to(id, signOffs, loss);
  }

  public Readership.Rule ruleFor(String user) {
    return new Readership.Rule() {
      @Override
      public Readership.Share shareOf(String id, SignOffs signOffs) {
        return CustomerRecords.this.shareOf(user, entitlementTo(id, signOffs));
      }

      @Override
      public boolean getsBare(String id, SignOffs signOffs) {
        return CustomerRecords.this.getsBare(user, entitlementTo(id, signOffs));
      }

      @Override
      public boolean mayHaveChangedSince(SignOffRecord signOff) {
        return CustomerRecords.this.mayHaveChangedSince(user, signOff);
      }
    };
  }

  /// Whether the user may have had another purchase since this sign-off was taken.
  public boolean mayHaveChangedSince(String user, SignOffRecord signOff) {
    Customer customer = byName.get(user);
    return !areCurrent
        || (customer != null
            && customer.earlier().stream().anyMatch(it -> signOff.takenAt().isBefore(it.until())));
  }

  /// Records that may be old give only holds and kills, and leave nothing out.
  public Readership.Share shareOf(String user, Entitlement entitlement) {
    Customer customer = byName.get(user);
    if (entitlement.isInterimHold()) {
      // A correction from before the loss may have reached the customer already.
      return awaitAdmin && entitlement.includes(customer) && !entitlement.signOff().cameBefore(loss)
          ? Readership.Share.GIVEN
          : Readership.Share.LEFT_OUT;
    } else if (isConfirmed() || entitlement.isForNobody()) {
      return entitlement.includes(customer) ? Readership.Share.GIVEN : Readership.Share.LEFT_OUT;
    }
    // A node that has stored no records cannot tell who has none.
    boolean isKnown = areCurrent || !byName.isEmpty() || entitlement.mayBeAnywhere();
    return entitlement.isStop() && isKnown && entitlement.includes(customer)
        ? Readership.Share.GIVEN
        : Readership.Share.DELAYED;
  }

  /// Whether the user, if given this sign-off, gets it [bare][SignOffRecord#bare]. A node that has
  /// stored no records, and cannot read them, cannot tell who has bought the item.
  public boolean getsBare(String user, Entitlement entitlement) {
    Customer customer = byName.get(user);
    return customer != null
        ? entitlement.isUnboughtStopFor(customer)
        : entitlement.isStop() && !areCurrent && byName.isEmpty() && !user.equals(DELIVERER);
  }

  /// Those of [#pushed] that are given this sign-off now.
  public List<Customer> pushedWith(Entitlement entitlement) {
    return pushed().stream()
        .filter(it -> shareOf(it.terms().name(), entitlement) == Readership.Share.GIVEN)
        .toList();
  }

  /// Those that have a URL.
  public List<Customer> pushed() {
    return byName.values().stream().filter(it -> it.pushFrom() != null).toList();
  }
}
