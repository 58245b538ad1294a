package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.Customer.Purchase;
import org.quillhouse.node.signoff.customer.CustomerRecords;
import org.quillhouse.node.signoff.customer.Customers;
import org.quillhouse.node.signoff.customer.Entitlement;
import org.quillhouse.node.signoff.feed.Readership;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.trials.KnownBug;

/// Which customers get a sign-off. `DeliveryTest` has real nodes.
class EntitlementTest {

  private final FakeWire wire = new FakeWire();

  @Test
  void anItemMustPassEachKindOfFilterThatIsBought() {
    FakeWire.Ask ask = wire.release("final");
    ask.fields.putAll(Map.of("desk", "Sport ", "language", "pt-BR", "subject:20001065", "soccer"));
    ask.fields.put("broader-subjects", "15000000");
    SignOffSummary item = wire.sign(ask);

    assertThat(
            gets(
                buying(new Purchase(List.of("world", "sport"), List.of("pt"), List.of("15000000"))),
                item))
        .isTrue();
    assertThat(gets(buying(new Purchase(List.of("sport"), List.of("pt-PT"), List.of())), item))
        .isFalse();
    assertThat(gets(buying(new Purchase(List.of(), List.of(), List.of("11000000"))), item))
        .isFalse();
    assertThat(gets(buying(desk("sport")), wire.sign(wire.release("no-desk")))).isFalse();
  }

  @Test
  void whatAmendsAnItemFollowsItToThoseWhoHadItOnAnotherDesk() {
    SignOffSummary first = sign(wire.release("riot"), "sport");
    SignOffSummary update = sign(wire.next(SignOffKind.UPDATE, first), "world");
    SignOffSummary correction = sign(wire.next(SignOffKind.CORRECTION, update), "world");
    SignOffSummary hold = wire.sign(wire.next(SignOffKind.HOLD, correction));
    SignOffSummary lift = sign(wire.next(SignOffKind.RELEASE, hold), "world");
    SignOffSummary kill = wire.sign(wire.next(SignOffKind.KILL, lift));
    List<SignOffSummary> all = List.of(first, update, correction, hold, lift, kill);

    assertThat(all).filteredOn(it -> !gets(buying(desk("sport")), it)).containsExactly(update);
    assertThat(all).filteredOn(it -> !gets(buying(desk("world")), it)).containsExactly(first);
    assertThat(all).noneMatch(it -> gets(buying(desk("arts")), it));
  }

  @Test
  void aCustomerThatHasDroppedADeskStillGetsTheKillsOfWhatItHad() {
    SignOffSummary before = sign(wire.release("match"), "sport");
    Customer customer =
        buying(desk("world"), new Customer.Past(desk("sport"), wire.now.plusSeconds(1)));
    wire.now = wire.now.plusSeconds(2);
    SignOffSummary after = sign(wire.release("match"), "sport");

    assertThat(gets(customer, wire.sign(wire.next(SignOffKind.KILL, before)))).isTrue();
    assertThat(gets(customer, wire.sign(wire.next(SignOffKind.KILL, after)))).isFalse();
  }

  @Test
  void anUpdateThatWithdrawsACorrectionGoesToAllWhoWereOwedThat() {
    SignOffSummary hold =
        wire.sign(wire.next(SignOffKind.HOLD, sign(wire.release("riot"), "sport")));
    SignOffSummary correction =
        sign(wire.next(SignOffKind.CORRECTION, hold).until(FakeWire.EMBARGO), "world");
    SignOffSummary moved =
        sign(wire.next(SignOffKind.UPDATE, correction).until(FakeWire.EMBARGO), "world");

    assertThat(gets(buying(desk("sport")), sign(wire.next(SignOffKind.UPDATE, moved), "world")))
        .isTrue();
  }

  @Test
  void aDeskThatWasDroppedUnderAnItemsEmbargoGivesNoneOfIt() {
    SignOffSummary first = sign(wire.release("match").until(FakeWire.EMBARGO), "sport");
    Customer customer =
        buying(desk("world"), new Customer.Past(desk("sport"), wire.now.plusSeconds(1)));
    wire.now = FakeWire.EMBARGO;

    assertThat(gets(customer, sign(wire.next(SignOffKind.CORRECTION, first), "sport"))).isFalse();
  }

  @Test
  void afterARestoreEverybodyGetsTheKillOfAnOlderItemButNotOfANewerOne() {
    SignOffSummary older = sign(wire.release("crush"), "sport");
    wire.now = wire.now.plusSeconds(60);
    wire.restore(wire.snapshot());
    SignOffSummary newer = sign(wire.release("crush"), "sport");

    assertThat(gets(buying(desk("world")), wire.sign(wire.next(SignOffKind.KILL, older)))).isTrue();
    assertThat(gets(buying(desk("world")), wire.sign(wire.next(SignOffKind.KILL, newer))))
        .isFalse();
  }

  @Test
  void afterARestoreTheKillOfAnUnboughtItemHasNoneOfItsWords() {
    FakeWire.Ask ask = wire.release("crush");
    ask.fields.put("headline", "Nine dead");
    SignOffSummary older = sign(ask, "sport");
    wire.now = wire.now.plusSeconds(60);
    wire.restore(wire.snapshot());
    SignOffSummary kill = wire.sign(wire.next(SignOffKind.KILL, older));
    FakeWire.Customer herald = wire.customer();
    herald.readership = readerOf("world", true);
    FakeWire.Customer buyer = wire.customer();
    buyer.readership = readerOf("sport", true);
    FakeWire.Customer unknown = wire.customer();
    unknown.readership =
        () -> new CustomerRecords(new TreeMap<>(), false, wire.lastLoss(), true).ruleFor("times");
    FakeWire.Customer plain = wire.customer();
    plain.readership =
        () -> new CustomerRecords(new TreeMap<>(), true, wire.lastLoss(), true).ruleFor("plain");

    assertThat(plain.poll().getLast().fields()).containsEntry("headline", "Nine dead");
    assertThat(buyer.poll().getLast().fields()).containsEntry("headline", "Nine dead");
    assertThat(Stream.concat(herald.poll().stream(), unknown.poll().stream()))
        .hasSize(2)
        .allMatch(it -> it.id().equals(kill.id()) && it.reason().isEmpty())
        .flatExtracting(it -> it.fields().values())
        .as("the unbought kill's fields")
        .isEmpty();
  }

  @Test
  @KnownBug("the killed release's fields")
  void aCustomerThatFirstPollsAfterAKillIsNotListedTheKilledHeadline() {
    FakeWire.Ask flash = wire.release("libel");
    flash.fields.put("headline", "He lied");
    SignOffSummary release = wire.sign(flash);
    wire.sign(wire.next(SignOffKind.KILL, release));

    assertThat(wire.customer().poll())
        .filteredOn(it -> it.id().equals(release.id()))
        .flatExtracting(it -> it.fields().values())
        .as("the killed release's fields")
        .doesNotContain("He lied");
  }

  @Test
  void recordsThatMayBeOldGiveOnlyKillsAndSkipNothing() {
    FakeWire.Customer times = wire.customer();
    SignOffSummary had = sign(wire.release("shares"), "markets");
    times.poll();
    sign(wire.release("bonds"), "markets");
    List<String> sport =
        Stream.generate(() -> sign(wire.release("match"), "sport").id()).limit(80).toList();
    SignOffSummary kill = wire.sign(wire.next(SignOffKind.KILL, had));

    times.readership = readerOf("markets", false);
    assertThat(times.idsAt(wire.now)).containsExactly(kill.id());
    assertThat(times.delayed).isGreaterThan(sport.size());

    times.readership = readerOf("sport", true);
    assertThat(times.idsAt(wire.now)).hasSameElementsAs(sport);
    assertThat(times.delayed).isZero();
  }

  @Test
  void aLanguageMatchesByEachOfItsPrefixes() {
    FakeWire.Ask ask = wire.release("ferry");
    ask.fields.put("language", "zh-Hant-TW");
    SignOffSummary item = wire.sign(ask);

    assertThat(List.of("zh", "zh-Han", "zh-Hant", "zh-Hans", "zh-TW", "zh-Hant-TW"))
        .filteredOn(it -> gets(buying(new Purchase(List.of(), List.of(it), List.of())), item))
        .containsExactly("zh", "zh-Hant", "zh-Hant-TW");
  }

  @Test
  void wordsWhoseLanguageIsNoTagAreRefused() {
    FakeWire.Ask ask = wire.release("ferry");
    ask.fields.put("language", "en_GB");

    assertThat(wire.node().statusOf(ask)).isEqualTo(422);
  }

  @Test
  void aDeskMatchesWhateverIsUnseenAtItsEnds() {
    assertThat(gets(buying(desk("sport\u00a0")), sign(wire.release("final"), "\ufeffSport")))
        .isTrue();
  }

  @Test
  void aLateBuyerThatGetsDelayedWordsGetsTheCorrectionThatItHadPassed() {
    FakeWire.Customer times = wire.customer();
    FakeWire.Ask release = wire.release("riot");
    release.fields.put("desk", "sport");
    var corrections = new ArrayList<String>();
    // A first attempt is held up, and files the release again long after a second.
    wire.node()
        .beforeWrite(
            0,
            () -> {
              SignOffSummary correction =
                  sign(wire.next(SignOffKind.CORRECTION, wire.sign(release)), "sport");
              corrections.add(correction.id());
              sign(wire.next(SignOffKind.UPDATE, correction), "world");
              times.readership = readerOf("markets", true);
              assertThat(times.poll()).isEmpty();
            })
        .sign(release);

    Customer buyer =
        buying(desk("sport"), new Customer.Past(desk("markets"), wire.now.plusSeconds(1)));
    times.readership = readerOf(buyer, true);

    assertThat(times.idsAt(wire.now)).containsExactly(release.id(), corrections.getFirst());
  }

  @Test
  void afterTheRecordsAloneAreRebuiltEverybodyGetsEveryKillOfAnOlderItemAndNoneOfANewer() {
    SignOffSummary older = sign(wire.release("crush"), "sport");
    SignOffSummary before =
        wire.sign(wire.next(SignOffKind.KILL, sign(wire.release("crush"), "sport")));
    loseOnlyTheRecords();
    FakeWire.Customer times = wire.customer();
    times.readership = readerOf("world", true);
    wire.sign(wire.next(SignOffKind.KILL, sign(wire.release("crush"), "sport")));

    SignOffSummary after = wire.sign(wire.next(SignOffKind.KILL, older));

    assertThat(times.idsAt(wire.now)).containsExactly(before.id(), after.id());
  }

  @Test
  void anUpdateOfACorrectionThatARestoreKeptInGoesToAllWhoWereOwedThat() {
    SignOffSummary first = sign(wire.release("riot"), "sport");
    SignOffSummary correction =
        sign(wire.next(SignOffKind.CORRECTION, first).until(FakeWire.EMBARGO), "world");
    wire.restore(wire.snapshot());

    assertThat(
            gets(buying(desk("sport")), sign(wire.next(SignOffKind.UPDATE, correction), "world")))
        .isTrue();
  }

  @Test
  void
      aCustomerThatHadAnItemByALostUpdateGetsAWordlessHoldForItsCorrectionUntilThatUpdateIsRepeated() {
    SignOffSummary first = sign(wire.release("crush"), "sport");
    var backup = wire.snapshot();
    SignOffSummary lost = sign(wire.next(SignOffKind.UPDATE, first), "world");
    wire.now = wire.now.plusSeconds(60);
    wire.restore(backup);
    FakeWire.Ask ask = wire.ask("crush", "eve", SignOffKind.CORRECTION, first.id(), "Toll is 12");
    ask.fields.put("headline", "Twelve dead");
    SignOffSummary correction = sign(ask, "sport");
    FakeWire.Customer times = wire.customer();
    times.readership = readerOf("world", true);

    List<SignOffSummary> got = times.poll();

    assertThat(got).extracting(SignOffSummary::kind).containsExactly(SignOffKind.HOLD);
    assertThat(got.getFirst().uri()).isEqualTo(lost.uri());
    assertThat(got.getFirst().revision()).isGreaterThan(lost.revision());
    assertThat(got.toString()).doesNotContain("Toll", "Twelve", "sport", "words=SignedText");
    assertThat(wire.fetch("crush", got.getFirst().id())).isEqualTo(200);
    SignOffSummary repeated = sign(wire.next(SignOffKind.UPDATE, correction), "world");
    assertThat(times.idsAt(wire.now)).containsExactly(repeated.id());
    assertThat(repeated.revision()).isGreaterThan(got.getFirst().revision());
  }

  @Test
  void aCustomerThatHadAnItemByALostRecordGetsAHoldForItsCorrection() {
    SignOffSummary first = sign(wire.release("crush"), "world");
    loseOnlyTheRecords();
    sign(wire.next(SignOffKind.CORRECTION, first), "world");
    FakeWire.Customer times = wire.customer();
    times.readership = readerOf("sport", true);

    assertThat(times.poll()).extracting(SignOffSummary::kind).containsExactly(SignOffKind.HOLD);
  }

  @Test
  void noHoldStandsInForACorrectionThatIsGivenOrOfAnItemThatIsNewerThanTheLoss() {
    SignOffSummary older = sign(wire.release("crush"), "sport");
    loseOnlyTheRecords();
    SignOffSummary given = sign(wire.next(SignOffKind.CORRECTION, older), "world");
    sign(wire.next(SignOffKind.CORRECTION, sign(wire.release("riot"), "world")), "world");
    FakeWire.Customer times = wire.customer();
    times.readership = readerOf("sport", true);

    assertThat(times.idsAt(wire.now)).containsExactly(older.id(), given.id());
    assertThat(wire.customer().poll()).noneMatch(it -> it.kind() == SignOffKind.HOLD);
  }

  @Test
  void untilAnAdminConfirmsAUserWithNoRecordGetsOnlyStopsAndThenAllThatWasDelayed() {
    SignOffSummary libel = sign(wire.release("libel"), "world");
    SignOffSummary toll = sign(wire.release("toll"), "world");
    loseOnlyTheRecords();
    SignOffSummary kill = wire.sign(wire.next(SignOffKind.KILL, libel));
    SignOffSummary correction = sign(wire.next(SignOffKind.CORRECTION, toll), "world");
    FakeWire.Customer plain = wire.customer();

    plain.readership =
        () -> new CustomerRecords(new TreeMap<>(), true, wire.lastLoss(), true).ruleFor("plain");
    assertThat(plain.idsAt(wire.now)).containsExactly(kill.id(), correction.id() + "-wait");
    assertThat(plain.delayed).isEqualTo(3);

    plain.readership =
        () -> new CustomerRecords(new TreeMap<>(), true, wire.lastLoss(), false).ruleFor("plain");
    assertThat(plain.idsAt(wire.now))
        .containsExactlyInAnyOrder(libel.id(), toll.id(), correction.id());
    assertThat(plain.delayed).isZero();
  }

  @Test
  void aCorrectionBeforeConfirmStopsTheWrongWords() {
    SignOffSummary wrong = sign(wire.release("toll"), "world");
    FakeWire.Customer plain = wire.customer();
    plain.poll();
    loseOnlyTheRecords();
    sign(wire.next(SignOffKind.CORRECTION, wrong), "world");
    plain.readership =
        () -> new CustomerRecords(new TreeMap<>(), true, wire.lastLoss(), true).ruleFor("plain");

    assertThat(plain.poll())
        .as("what stops the wrong words")
        .anyMatch(it -> it.uri().equals(wrong.uri()) && it.revision() > wrong.revision());
    assertThat(plain.poll()).as("repeats, which would end every wait at once").isEmpty();
  }

  @Test
  void allThatWaitedForConfirmOutranksTheOneHoldThatCameMeanwhile() {
    SignOffSummary wrong = sign(wire.release("toll"), "world");
    FakeWire.Customer plain = wire.customer();
    plain.poll();
    loseOnlyTheRecords();
    SignOffSummary update = sign(wire.next(SignOffKind.UPDATE, wrong), "world");
    SignOffSummary first = sign(wire.next(SignOffKind.CORRECTION, update), "world");
    SignOffSummary second = sign(wire.next(SignOffKind.CORRECTION, first), "world");

    plain.readership = plainReader(true);
    assertThat(plain.poll())
        .singleElement()
        .satisfies(hold -> {
          assertThat(hold.kind()).isEqualTo(SignOffKind.HOLD);
          assertThat(hold.fields()).isEmpty();
          assertThat(hold.revision()).isStrictlyBetween(wrong.revision(), update.revision());
          assertThat(wire.fetch("toll", hold.id())).isEqualTo(200);
        });

    plain.readership = plainReader(false);
    assertThat(plain.idsAt(wire.now)).containsExactly(update.id(), first.id(), second.id());
  }

  @Test
  void aKillWhoseStoryWasBrieflyUnreadableDoesNotWaitBehindWordsThatWaitForConfirm() {
    SignOffSummary libel = sign(wire.release("libel"), "world");
    FakeWire.Customer plain = wire.customer();
    plain.poll();
    loseOnlyTheRecords();
    plain.readership = plainReader(true);
    for (int i = 0; i < 60; i++) {
      sign(wire.release("result-" + i), "sport");
    }
    SignOffSummary kill = wire.sign(wire.next(SignOffKind.KILL, libel));
    wire.isDown = it -> it.endsWith("@libel");
    assertThat(plain.poll()).isEmpty();

    wire.isDown = _ -> false;

    assertThat(plain.idsAt(wire.now)).containsExactly(kill.id());
  }

  private Readership plainReader(boolean awaitsAdmin) {
    return () ->
        new CustomerRecords(new TreeMap<>(), true, wire.lastLoss(), awaitsAdmin).ruleFor("plain");
  }

  private void loseOnlyTheRecords() {
    wire.now = wire.now.plusSeconds(60);
    wire.rebuildFrom(Map.of(), Customers.STORED_AS);
  }

  private Readership readerOf(String desk, boolean areCurrent) {
    return readerOf(buying(desk(desk)), areCurrent);
  }

  private Readership readerOf(Customer customer, boolean areCurrent) {
    var byName = new TreeMap<>(Map.of("times", customer));
    return () -> new CustomerRecords(byName, areCurrent, wire.lastLoss(), false).ruleFor("times");
  }

  private SignOffSummary sign(FakeWire.Ask ask, String desk) {
    ask.fields.put("desk", desk);
    return wire.sign(ask);
  }

  private boolean gets(Customer customer, SignOffSummary item) {
    return Entitlement.to(item.id(), wire.signOffsOf(item.story()), wire.lastLoss())
        .includes(customer);
  }

  private static Purchase desk(String name) {
    return new Purchase(List.of(name), List.of(), List.of());
  }

  private static Customer buying(Purchase purchase, Customer.Past... earlier) {
    return new Customer(
        new Customer.Terms("times", purchase, "", "ninjs"), "", null, List.of(earlier));
  }
}
