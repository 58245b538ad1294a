package org.quillhouse.node.signoff.customer;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quillhouse.node.orders.Rebuilds;
import org.quillhouse.node.signoff.item.InterimHold;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.StandInHold;

/// Says which customers get one sign-off. New words go to those who have bought them. A correction,
/// a hold, its lifting and a kill also go to all who could have had earlier words of the item,
/// though its desk or their purchase has changed since. So does an update that withdraws one of
/// those.
///
/// After a loss, anybody may have had any older item. So everybody gets its holds and kills, which
/// are [bare][SignOffRecord#bare] for those who are not known to have had it. And whoever does not
/// get its correction gets a [StandInHold]. An [InterimHold] is for everybody.
///
/// @param earlier the item's other words that are known to have gone out, or to be in doubt
/// @param mayBeAnywhere whether any customer may be using the item
/// @param standsInFor that of the words, if this is a [StandInHold]
public record Entitlement(
    SignOffRecord signOff,
    List<SignOffRecord> earlier,
    boolean mayBeAnywhere,
    @Nullable Entitlement standsInFor) {
  /// @param loss the cluster's last, in any shard, since the records may have been in that
  public static Entitlement to(String id, SignOffs signOffs, Rebuilds.Loss loss) {
    SignOffRecord signOff = signOffs.findWithStandIns(id).orElseThrow();
    if (StandInHold.isDerived(id)) {
      boolean isNeeded = signOffs.isItemOlderThan(id, loss) && !signOffs.isKilled(id);
      return new Entitlement(
          signOff,
          List.of(),
          isNeeded,
          StandInHold.standsInFor(id).map(it -> to(it, signOffs, loss)).orElse(null));
    }
    List<SignOffRecord> earlier = signOffs.amends(id) ? signOffs.wordsOutBefore(id) : List.of();
    boolean mayBeAnywhere =
        !signOff.kind().hasWords() && (earlier.isEmpty() || signOffs.isItemOlderThan(id, loss));
    return new Entitlement(signOff, earlier, mayBeAnywhere, null);
  }

  /// The releases that had no ledgers gave every customer every item, and noted none of them.
  ///
  /// @param customer null for a user with no record, who gets all words
  public boolean includes(@Nullable Customer customer) {
    if (StandInHold.isDerived(signOff.id())) {
      return mayBeAnywhere && (standsInFor == null || !standsInFor.includes(customer));
    }
    return customer == null
        || mayBeAnywhere
        || (signOff.kind().hasWords() && customer.hasBought(signOff.fields()))
        || couldHaveHadEarlier(customer);
  }

  /// Whether it is a hold or a kill with words, which the customer gets only because of a loss.
  boolean isUnboughtStopFor(Customer customer) {
    return isStop() && !earlier.isEmpty() && !couldHaveHadEarlier(customer);
  }

  private boolean couldHaveHadEarlier(Customer customer) {
    return earlier.stream().anyMatch(it -> it.cameBeforeLedgers() || customer.couldHaveHad(it));
  }

  /// Whether it [#includes] the customer, or did by an earlier purchase.
  public boolean hasIncluded(Customer customer) {
    return includes(customer) || (signOff.kind().hasWords() && customer.couldHaveHad(signOff));
  }

  /// Whether it is a hold or a kill that an editor has sent.
  boolean isStop() {
    return !signOff.kind().hasWords() && !StandInHold.isDerived(signOff.id());
  }

  boolean isInterimHold() {
    return InterimHold.comesBefore(signOff.id()).isPresent();
  }

  /// Whether it is a derived hold that nobody gets, whatever the records say.
  public boolean isForNobody() {
    return StandInHold.isDerived(signOff.id()) && !mayBeAnywhere;
  }
}
