package org.quillhouse.node.signoff.customer;

import java.util.List;
import java.util.SortedMap;
import org.quillhouse.node.signoff.feed.Readership;

/// The customers' records, as one request found them.
///
/// @param isConfirmed whether they have every change that was acknowledged before they were asked
///   for. Otherwise they are the last that this node has stored.
public record CustomerRecords(SortedMap<String, Customer> byName, boolean isConfirmed) {
  /// Records that may be old give only holds and kills, and leave nothing out.
  public Readership.Share shareOf(String user, Entitlement entitlement) {
    Customer customer = byName.get(user);
    // A node that has stored no records cannot tell who has none.
    boolean isIncluded =
        customer == null ? isConfirmed || !byName.isEmpty() : entitlement.includes(customer);
    if (isConfirmed) {
      return isIncluded ? Readership.Share.GIVEN : Readership.Share.LEFT_OUT;
    }
    return isIncluded && !entitlement.signOff().kind().hasWords()
        ? Readership.Share.GIVEN
        : Readership.Share.DELAYED;
  }

  /// Those that have a URL.
  public List<Customer> pushed() {
    return byName.values().stream().filter(it -> it.pushFrom() != null).toList();
  }
}
