package org.quillhouse.node.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.delivery.WireProposal.Line;
import org.quillhouse.node.signoff.customer.Customer;

/// Which records `confirm` proposes, from the cluster's and those in the operator's folder.
final class WireProposalTest {
  private static final Customer SPORT = timesBuying("sport");
  private static final Customer WORLD = timesBuying("world");

  @Test
  void aRecordOrAChangeThatTheClusterNeverHadIsPutBackFromTheFolder() {
    assertThat(WireProposal.linesOf(Map.of(), List.of(SPORT)))
        .containsExactly(new Line(SPORT, true, null));
    assertThat(WireProposal.linesOf(Map.of("times", List.of(WORLD)), List.of(SPORT)))
        .containsExactly(new Line(SPORT, true, null));
  }

  @Test
  void aRecordThatReplacedTheFoldersStandsAndIsShownBesideIt() {
    assertThat(WireProposal.linesOf(Map.of("times", List.of(SPORT, WORLD)), List.of(SPORT)))
        .containsExactly(new Line(WORLD, false, SPORT.terms()));
  }

  @Test
  void aRecordThatTheFolderAgreesWithOrLacksStandsAsItIs() {
    for (List<Customer> noted : List.of(List.of(WORLD), List.<Customer>of())) {
      assertThat(WireProposal.linesOf(Map.of("times", List.of(SPORT, WORLD)), noted))
          .containsExactly(new Line(WORLD, false, null));
    }
  }

  private static Customer timesBuying(String desk) {
    var purchase = new Customer.Purchase(List.of(desk), List.of(), List.of());
    return new Customer(
        new Customer.Terms("times", purchase, "", "ninjs"), "secret", null, List.of());
  }
}
