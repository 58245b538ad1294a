package org.quillhouse.node.signoff;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quillhouse.node.signoff.FeedRoutes.Push;
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.customer.Entitlement;
import org.quillhouse.node.signoff.feed.Readership;
import org.quillhouse.node.signoff.feed.RevisionOrder;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;

/// Makes of the feed's pages what a deliverer is to post, and to whom.
///
/// @param ledgers of the pages' stories
public record PushList(Map<String, SignOffs> ledgers, CustomerRecords records, Instant now) {
  /// @param caughtUpAt when the reader last had all that was listed, with nothing delayed
  public List<Push> of(List<SignOffSummary> page, Instant caughtUpAt) {
    var listed = new ArrayList<>(page);
    for (SignOffSummary item : page) {
      SignOffs signOffs = ledgerOf(item);
      signOffs
          .standingAfter(item.id(), now)
          .filter(it ->
              records.pushed().stream()
                  .anyMatch(to -> records.mayHaveChangedSince(to.terms().name(), it)))
          .forEach(it -> listed.add(signOffs.summaryOf(it)));
    }
    return RevisionOrder.withoutGaps(listed, ledgers, caughtUpAt).stream()
        .flatMap(this::pushesOf)
        .toList();
  }

  /// For a customer whose place may have been lost, so that it may have any older item: only what
  /// corrects, holds or kills one of those, and what stands after that.
  public List<Push> amendmentsIn(List<SignOffSummary> page) {
    var listed = new LinkedHashSet<SignOffSummary>();
    for (SignOffSummary item : page) {
      SignOffs signOffs = ledgerOf(item);
      if (signOffs.amends(item.id()) && signOffs.isItemOlderThan(item.id(), records.loss())) {
        listed.add(item);
        signOffs.standingAfter(item.id(), now).forEach(it -> listed.add(signOffs.summaryOf(it)));
      }
    }
    return listed.stream().flatMap(this::pushesOf).toList();
  }

  private Stream<Push> pushesOf(SignOffSummary item) {
    SignOffs signOffs = ledgerOf(item);
    return signOffs
        .withStandIns(item.id())
        .map(id -> records.entitlementTo(id, signOffs))
        .filter(it -> !it.isForNobody())
        .map(it -> Push.of(it.signOff(), mayBeOwed(it)));
  }

  private Set<String> mayBeOwed(Entitlement entitlement) {
    return records.pushed().stream()
        .map(it -> it.terms().name())
        .filter(name -> records.shareOf(name, entitlement) != Readership.Share.LEFT_OUT)
        .collect(Collectors.toSet());
  }

  private SignOffs ledgerOf(SignOffSummary item) {
    return Objects.requireNonNull(ledgers.get(item.story()));
  }
}
