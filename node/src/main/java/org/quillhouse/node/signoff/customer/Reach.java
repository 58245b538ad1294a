package org.quillhouse.node.signoff.customer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.quillhouse.node.signoff.customer.Customer.Purchase;
import org.quillhouse.sync.DeskFields;

/// How many of the customers that have a record would be given a new item.
///
/// @param unbought those of `desk` and `language` by which some customer buys, though none buys the
///   item's. So the item lacks that field, or it may be mistyped.
public record Reach(int customers, long reached, List<String> unbought) {
  /// @param fields as a sign-off has them
  public static Reach of(Collection<Purchase> purchases, Map<String, String> fields) {
    var unbought = new ArrayList<String>();
    if (isUnbought(purchases, fields, it -> new Purchase(it.desks(), List.of(), List.of()))) {
      unbought.add(DeskFields.DESK);
    }
    if (isUnbought(purchases, fields, it -> new Purchase(List.of(), it.languages(), List.of()))) {
      unbought.add(DeskFields.LANGUAGE);
    }
    return new Reach(
        purchases.size(), purchases.stream().filter(it -> it.covers(fields)).count(), unbought);
  }

  private static boolean isUnbought(
      Collection<Purchase> purchases,
      Map<String, String> fields,
      Function<Purchase, Purchase> oneFilter) {
    List<Purchase> filters =
        purchases.stream().map(oneFilter).filter(it -> !it.equals(Purchase.EVERYTHING)).toList();
    return !filters.isEmpty() && filters.stream().noneMatch(it -> it.covers(fields));
  }
}
