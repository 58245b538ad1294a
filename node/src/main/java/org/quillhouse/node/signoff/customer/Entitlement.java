package org.quillhouse.node.signoff.customer;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;

/// Says which customers get one sign-off. New words go to those who have bought them. A correction,
/// a hold, its lifting and a kill also go to all who could have had earlier words of the item,
/// though its desk or their purchase has changed since. So does an update that withdraws one of
/// those.
///
/// @param earlier the item's other words that may have gone out. It is empty if a loss may have
///   taken some, so that anybody could have had them.
public record Entitlement(SignOffRecord signOff, Optional<List<SignOffRecord>> earlier) {
  public static Entitlement to(String id, SignOffs signOffs) {
    SignOffRecord signOff = signOffs.find(id).orElseThrow();
    return new Entitlement(
        signOff, signOffs.amends(id) ? signOffs.wordsOutBefore(id) : Optional.of(List.of()));
  }

  /// The releases that had no ledgers gave every customer every item, and noted none of them.
  public boolean includes(Customer customer) {
    return (signOff.kind().hasWords() && customer.hasBought(signOff.fields()))
        || earlier
            .map(all ->
                all.stream().anyMatch(it -> it.cameBeforeLedgers() || customer.couldHaveHad(it)))
            .orElse(true);
  }

  /// Whether it is a hold or a kill that came after `time`, of words that came before.
  boolean stopsWordsFromBefore(Instant time) {
    return !signOff.kind().hasWords()
        && !signOff.takenAt().isBefore(time)
        && earlier.stream().flatMap(List::stream).anyMatch(it -> it.takenAt().isBefore(time));
  }

  /// Whether it [#includes] the customer, or did by an earlier purchase.
  public boolean hasIncluded(Customer customer) {
    return includes(customer) || (signOff.kind().hasWords() && customer.couldHaveHad(signOff));
  }
}
