package org.quillhouse.cli.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.delivery.PushPermit;
import org.quillhouse.node.delivery.PushPermits;
import org.quillhouse.node.signoff.FakeWire;
import org.quillhouse.node.signoff.FeedRoutes;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.customer.FeedPlace;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireEntry;
import org.quillhouse.sync.ledger.Ledger;

/// Which revisions a deliverer leaves out. `DeliverySimulationTest` has the races.
class PushPermitsTest {
  private final FakeWire wire = new FakeWire();
  private final SortedMap<String, Customer> records = new TreeMap<>();
  private PostedItem deliverer = new PostedItem(1, 1);
  private boolean areRecordsInReach = true;
  private boolean awaitsAdmin;

  PushPermitsTest() {
    buy("times", Customer.Purchase.EVERYTHING);
    buy("post", Customer.Purchase.EVERYTHING);
  }

  @Test
  void aFormerBuyerGetsACorrectionThoughOthersHaveHadALaterUpdate() throws Exception {
    SignOffSummary correction =
        wire.sign(wire.next(SignOffKind.CORRECTION, wire.sign(wire.release("toll"))));
    SignOffSummary update = wire.sign(wire.next(SignOffKind.UPDATE, correction));
    buy(
        "times",
        new Customer.Purchase(List.of("arts"), List.of(), List.of()),
        new Customer.Past(Customer.Purchase.EVERYTHING, wire.now.plusSeconds(1)));
    assertThat(objectionTo("post", update, 0)).isEmpty();

    deliverer = new PostedItem(2, 2);

    assertThat(objectionTo("times", correction, 0)).isEmpty();
    assertThat(objectionTo("post", correction, 0)).contains(leftOutFor(update));
  }

  @Test
  void wordsThatCannotBePermittedGiveWayToTheirHoldAlone() throws Exception {
    SignOffSummary update =
        wire.sign(wire.next(SignOffKind.UPDATE, wire.sign(wire.release("toll"))));
    SignOffSummary correction = wire.sign(wire.next(SignOffKind.CORRECTION, update));
    areRecordsInReach = false;
    assertThat(objectionTo("times", update, 60_000)).containsInstanceOf(Outcome.NotYet.class);

    SignOffSummary hold = wire.sign(wire.next(SignOffKind.HOLD, correction));

    assertThat(objectionTo("times", update, 4_999)).containsInstanceOf(Outcome.NotYet.class);
    assertThat(objectionTo("times", update, 5_000)).contains(leftOutFor(hold));
    assertThat(objectionTo("times", hold, 5_000)).isEmpty();
  }

  @Test
  void aReleaseIsNotPostedAfterAHoldThatAnEarlierReleaseMayHavePosted() throws Exception {
    SignOffSummary first = wire.sign(wire.release("toll"));
    SignOffSummary hold = wire.sign(wire.next(SignOffKind.HOLD, first));
    var statements = new ArrayList<String>();
    for (WireEntry entry : wire.signOffsOf("toll").entries()) {
      String old = entry.encode().replace("{\"format\":3,", "{\"format\":2,");
      statements.addAll(new Ledger(statements).statementsToAdd(old, statements.size() + 1));
    }
    wire.stories.remove(SignOffs.storedAs("toll"));
    wire.node().enterAll(SignOffs.storedAs("toll"), statements);

    assertThat(objectionTo("times", first, 0)).contains(leftOutFor(hold));
    assertThat(objectionTo("times", hold, 0)).isEmpty();
  }

  @Test
  void aCustomerThatWasBehindWaitsForNoPostToAnother() throws Exception {
    SignOffSummary update =
        wire.sign(wire.next(SignOffKind.UPDATE, wire.sign(wire.release("toll"))));
    SignOffSummary correction = wire.sign(wire.next(SignOffKind.CORRECTION, update));
    assertThat(objectionTo("post", update, 0)).isEmpty();

    deliverer = new PostedItem(2, 2);

    assertThat(objectionTo("post", correction, 0)).contains(new Outcome.NotYet(2_500));
    assertThat(objectionTo("times", update, 0)).isEmpty();
    assertThat(objectionTo("times", correction, 0)).isEmpty();
  }

  @Test
  void aCustomerThatBuysMoreGetsACorrectionThoughOthersHaveHadALaterUpdate() throws Exception {
    SignOffSummary correction =
        wire.sign(wire.next(SignOffKind.CORRECTION, wire.sign(wire.release("toll"))));
    SignOffSummary update = wire.sign(wire.next(SignOffKind.UPDATE, correction));
    buy("times", new Customer.Purchase(List.of("arts"), List.of(), List.of()));
    assertThat(objectionTo("post", update, 0)).isEmpty();
    buy("times", Customer.Purchase.EVERYTHING);

    deliverer = new PostedItem(2, 2);

    assertThat(objectionTo("times", correction, 0)).isEmpty();
  }

  @Test
  void aRevisionThatGivesWayPutsTheNextInTheOutboxThoughTheFeedDidNot() throws Exception {
    SignOffSummary correction =
        wire.sign(wire.next(SignOffKind.CORRECTION, wire.sign(wire.release("toll"))));
    SignOffSummary update = wire.sign(wire.next(SignOffKind.UPDATE, correction));
    var outbox = new Outbox();
    outbox.add(pushOf(correction), 0);
    var refusedThrice = new Outbox.Attempt(outbox.begin(0).orElseThrow().push(), true, 0);

    outbox.end(refusedThrice.push(), objectionTo("times", refusedThrice, 0).orElseThrow(), 0);

    assertThat(outbox.begin(0).map(Outbox.Attempt::push)).contains(pushOf(update));
  }

  @Test
  void wordsThatCannotBePermittedGiveWayToAHoldThatACorrectionFollows() throws Exception {
    SignOffSummary update =
        wire.sign(wire.next(SignOffKind.UPDATE, wire.sign(wire.release("toll"))));
    SignOffSummary hold = wire.sign(wire.next(SignOffKind.HOLD, update));
    wire.sign(wire.next(SignOffKind.CORRECTION, hold));
    areRecordsInReach = false;

    assertThat(objectionTo("times", update, 5_000)).contains(leftOutFor(hold));
  }

  @Test
  void aKillStaysOwedToACustomerWhoseRecordIsLost() throws Exception {
    SignOffSummary release = wire.sign(wire.release("toll"));
    SignOffSummary kill = wire.sign(wire.next(SignOffKind.KILL, release));
    records.remove("times");
    wire.rebuildFrom(Map.of(), Customers.STORED_AS);
    awaitsAdmin = true;

    assertThat(objectionTo("times", release, 60_000)).containsInstanceOf(Outcome.LeftOut.class);
    assertThat(objectionTo("times", kill, 60_000)).containsInstanceOf(Outcome.NotYet.class);

    buy("times", Customer.Purchase.EVERYTHING);
    assertThat(objectionTo("times", kill, 60_000)).isEmpty();
  }

  @Test
  void aKillStaysOwedToACustomerWhoseUrlIsTakenAway() throws Exception {
    SignOffSummary kill = wire.sign(wire.next(SignOffKind.KILL, wire.sign(wire.release("toll"))));
    takeUrlFrom("times");

    assertThat(objectionTo("times", kill, 60_000)).containsInstanceOf(Outcome.NotYet.class);

    buy("times", Customer.Purchase.EVERYTHING);
    assertThat(objectionTo("times", kill, 60_000)).isEmpty();
  }

  @Test
  void aKillStaysOwedToACustomerWhoseRecordIsGoneAfterAnAdminHasConfirmedTheOthers()
      throws Exception {
    SignOffSummary kill = wire.sign(wire.next(SignOffKind.KILL, wire.sign(wire.release("toll"))));
    records.remove("times");

    assertThat(objectionTo("times", kill, 60_000)).containsInstanceOf(Outcome.NotYet.class);
  }

  @Test
  void aCustomerThatGetsItsUrlBackGetsACorrectionThoughOthersHaveHadALaterUpdate()
      throws Exception {
    SignOffSummary correction =
        wire.sign(wire.next(SignOffKind.CORRECTION, wire.sign(wire.release("toll"))));
    SignOffSummary update = wire.sign(wire.next(SignOffKind.UPDATE, correction));
    takeUrlFrom("times");
    assertThat(objectionTo("post", update, 0)).isEmpty();
    buy("times", Customer.Purchase.EVERYTHING);

    deliverer = new PostedItem(2, 2);

    assertThat(objectionTo("times", correction, 0)).isEmpty();
  }

  @Test
  void anItemThatWaitsIsRememberedThroughAnyBacklogAndThenForgotten() {
    var items = new PostedItems();
    PostedItem waiting = items.openFor("times", "toll");
    Runnable backlog =
        () ->
            IntStream.range(0, 5_000)
                .mapToObj(Integer::toString)
                .forEach(uri -> {
                  items.openFor("times", uri);
                  items.closeFor("times", uri);
                });

    backlog.run();
    assertThat(items.openFor("times", "toll")).isSameAs(waiting);
    items.closeFor("times", "toll");
    backlog.run();
    assertThat(items.openFor("times", "toll")).isNotSameAs(waiting);
  }

  private static Outcome leftOutFor(SignOffSummary next) {
    return new Outcome.LeftOut(Optional.of(pushOf(next)));
  }

  private static FeedRoutes.Push pushOf(SignOffSummary it) {
    return new FeedRoutes.Push(it.id(), it.story(), it.uri(), it.revision(), it.kind(), Set.of());
  }

  private void buy(String name, Customer.Purchase purchase, Customer.Past... earlier) {
    var terms = new Customer.Terms(name, purchase, "http://" + name, "ninjs");
    records.put(name, new Customer(terms, "", new FeedPlace("", FakeWire.NOON), List.of(earlier)));
  }

  private void takeUrlFrom(String name) {
    var terms = new Customer.Terms(name, Customer.Purchase.EVERYTHING, "", "ninjs");
    records.put(name, new Customer(terms, "", null, List.of()));
  }

  private Optional<Outcome> objectionTo(String customer, SignOffSummary it, long waitedMillis)
      throws Exception {
    return objectionTo(customer, new Outbox.Attempt(pushOf(it), false, 0), waitedMillis);
  }

  private Optional<Outcome> objectionTo(String customer, Outbox.Attempt attempt, long waitedMillis)
      throws Exception {
    FakeWire.FakeNode node = wire.node();
    PushPermit permit =
        new PushPermits(node, node.feed)
            .grant(
                deliverer.claimOf(customer, attempt.push()),
                () ->
                    new CustomerRecords(records, areRecordsInReach, wire.lastLoss(), awaitsAdmin));
    return deliverer.tryBegin(customer, attempt, permit, waitedMillis);
  }
}
