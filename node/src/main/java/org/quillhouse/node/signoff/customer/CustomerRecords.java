package org.quillhouse.node.signoff.customer;

import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import org.quillhouse.node.signoff.feed.Readership;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;

/// The customers' records, as one request found them.
///
/// @param isConfirmed whether they have every change that was acknowledged before they were asked
///   for. Otherwise they are the last that this node has stored.
/// @param lostAt when a restore or a rebuild may last have taken changes from them
/// @param lacksSome whether a user with no record may have had one
public record CustomerRecords(
    SortedMap<String, Customer> byName, boolean isConfirmed, Instant lostAt, boolean lacksSome) {
  /// The user as whom a deliverer fetches items. Its permits say who gets them.
  public static final String DELIVERER = "(deliver)";

  public CustomerRecords(SortedMap<String, Customer> byName, boolean isConfirmed, Instant lostAt) {
    this(byName, isConfirmed, lostAt, false);
  }

  public Readership.Rule ruleFor(String user) {
    return new Readership.Rule() {
      @Override
      public Readership.Share shareOf(String id, SignOffs signOffs) {
        return CustomerRecords.this.shareOf(user, Entitlement.to(id, signOffs));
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
    return !isConfirmed
        || (customer != null
            && customer.earlier().stream().anyMatch(it -> signOff.takenAt().isBefore(it.until())));
  }

  /// Records that may be old give only holds and kills, and leave nothing out.
  public Readership.Share shareOf(String user, Entitlement entitlement) {
    Customer customer = byName.get(user);
    if (customer == null && lacksSome && !user.equals(DELIVERER)) {
      return entitlement.signOff().kind().hasWords()
          ? Readership.Share.DELAYED
          : Readership.Share.GIVEN;
    }
    // A node that has stored no records cannot tell who has none.
    boolean isIncluded =
        customer == null
            ? isConfirmed || !byName.isEmpty()
            : entitlement.includes(customer) || entitlement.stopsWordsFromBefore(lostAt);
    if (isConfirmed) {
      return isIncluded ? Readership.Share.GIVEN : Readership.Share.LEFT_OUT;
    }
    return isIncluded && !entitlement.signOff().kind().hasWords()
        ? Readership.Share.GIVEN
        : Readership.Share.DELAYED;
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
