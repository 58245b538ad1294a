package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.node.signoff.FakeWire.EMBARGO;
import static org.quillhouse.node.signoff.FakeWire.NOON;
import static org.quillhouse.node.signoff.item.SignOffKind.CORRECTION;
import static org.quillhouse.node.signoff.item.SignOffKind.KILL;
import static org.quillhouse.node.signoff.item.SignOffKind.RELEASE;
import static org.quillhouse.node.signoff.item.SignOffKind.UPDATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.http.ConcurrencyLimit;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.net.CoreBusyException;
import org.quillhouse.node.signoff.FakeWire.Ask;
import org.quillhouse.node.signoff.FakeWire.Customer;
import org.quillhouse.node.signoff.FakeWire.FakeNode;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffRecord;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.WireEntry;
import org.quillhouse.node.signoff.item.WireItem;
import org.quillhouse.sync.ledger.Ledger;
import org.quillhouse.text.edit.Edit;

/// The wire after a restore, a rebuild, and the return of a disk that was given up.
/// `AfterRecoverTest` and `BackupTest` have real nodes.
class WireAfterLossTest {
  private final FakeWire wire = new FakeWire();
  private final Customer customer = wire.customer();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anItemWhoseKillWasLostUnderEmbargoWaitsForAnEditor(boolean isRestore) {
    SignOffSummary first = wire.sign(wire.release("hoax").until(EMBARGO));
    var old = wire.snapshot();
    wire.sign(wire.next(KILL, first));

    if (isRestore) {
      assertThat(wire.restore(old)).containsExactly(first.id());
    } else {
      wire.rebuildFrom(old, "_");
      wire.repair();
    }

    assertThat(customer.idsAt(EMBARGO)).isEmpty();
    assertThat(wire.fetch("hoax", first.id())).isEqualTo(410);
    assertThat(wire.itemOf(first).state()).isEqualTo(WireItem.State.HELD);
    assertThat(wire.node().statusOf(wire.next(UPDATE, first))).isEqualTo(422);
    SignOffSummary again = wire.sign(wire.next(RELEASE, first));
    assertThat(customer.idsAt(EMBARGO)).containsExactly(again.id());
  }

  @Test
  void aRefusalThatWasOnlyOfferedDoesNotReplaceTheSignOffThatOutbidIt() {
    FakeWire.Ask toll = wire.release("toll");
    var refusal = WireEntry.Refused.of(toll.id(), "eve", new HttpProblem(422, "Not saved."));
    SignOffSummary told = wire.sign(toll);
    wire.rebuildFrom(Map.of(), SignOffs.PREFIX);
    String offer = new Ledger(List.of()).statementsToAdd(refusal.encode(), 7).getFirst();
    wire.node().enterAll(SignOffs.storedAs("toll"), List.of(offer));

    wire.repair();

    assertThat(wire.sign(toll).id()).isEqualTo(told.id());
  }

  @Test
  void whatMayHaveGoneOutIsNeitherSentNorCalledWithdrawnAndItsKillIsHeard() {
    Ask release = wire.release("rates").until(EMBARGO);
    SignOffSummary first = wire.sign(release);
    var backup = wire.snapshot();
    assertThat(customer.idsAt(EMBARGO)).containsExactly(first.id());
    wire.restore(backup);

    SignOffSummary kill = wire.sign(wire.next(KILL, first));

    assertThat(wire.withdrawnIn("rates")).isEmpty();
    assertThat(wire.itemOf(first).tooLate()).containsExactly(first.id());
    assertThat(wire.customer().idsAt(EMBARGO)).containsExactly(kill.id());
    assertThat(wire.node().statusOf(release)).isEqualTo(410);
  }

  @Test
  void aRefusedRequestThatWasFiledStaysOffTheWireThoughItsRefusalIsLost() {
    Ask release = wire.release("toll");
    assertThat(wire.node().dyingAtWrite(1).statusOf(release)).isEqualTo(503);
    wire.now = NOON.plusSeconds(600);
    assertThat(wire.node().statusOf(release)).isEqualTo(422);

    wire.rebuildFrom(Map.of(), SignOffs.PREFIX);
    wire.repair();

    assertThat(customer.poll()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItGoOutIfItIsSentAgainAfterTheLoss(boolean isRestore) {
    SignOffSummary first = wire.sign(wire.release("toll"));
    var old = wire.snapshot();
    Ask correction = wire.next(CORRECTION, first);
    wire.sign(wire.next(KILL, first));
    assertThat(wire.node().statusOf(correction)).isEqualTo(422);
    wire.now = NOON.plusSeconds(30);
    goBackTo(old, isRestore);

    assertThat(wire.node().statusOf(correction)).isEqualTo(410);
    assertThat(customer.idsAt(wire.now)).containsExactly(first.id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKillIsHeardThoughTheUpdateThatEndedItsEmbargoIsLost(boolean isRestore) {
    Ask release = wire.release("rates").until(EMBARGO);
    release.fields.put("headline", "Rates rise");
    SignOffSummary first = wire.sign(release);
    var old = wire.snapshot();
    SignOffSummary early = wire.sign(wire.next(UPDATE, first));
    assertThat(customer.idsAt(NOON)).containsExactly(early.id());
    goBackTo(old, isRestore);

    SignOffSummary kill = wire.sign(wire.ask("rates", "eve", KILL, first.id(), "They will fall"));

    assertThat(kill.reason()).isEqualTo("They will fall");
    assertThat(wire.fetch("rates", kill.id())).isEqualTo(200);
    List<SignOffSummary> heard = wire.customer().poll();
    assertThat(heard).extracting(SignOffSummary::uri).containsOnly(early.uri());
    assertThat(heard.toString()).doesNotContain("rise", "fall");
  }

  @Test
  void theKillOfAnItemThatBeganAfterTheLossAndNeverWentOutIsNotHeard() {
    wire.sign(wire.release("rates").until(EMBARGO));
    goBackTo(wire.snapshot(), false);

    wire.sign(wire.next(KILL, wire.sign(wire.release("rates").until(EMBARGO))));

    assertThat(customer.idsAt(EMBARGO)).isEmpty();
  }

  @Test
  void aHoldThatIsFiledAndThenFindsNoRoomIsNotToldThatItWillNeverGoOut() {
    SignOffSummary first = wire.sign(wire.release("toll"));
    Ask hold = wire.next(SignOffKind.HOLD, first);
    assertThat(wire.node().dyingAtWrite(1).statusOf(hold)).isEqualTo(503);
    var old = wire.snapshot();
    wire.limit = new SignOffLimit(1 << 8, 0);

    int status = wire.node().statusOf(hold);
    goBackTo(old, false);

    assertThat(customer.poll()).extracting(SignOffSummary::kind).contains(SignOffKind.HOLD);
    assertThat(status).isEqualTo(413);
  }

  /// A backup copies the ledgers before the feed's log.
  @Test
  void whatWasSignedOffDuringABackupIsRestoredFromTheFeedsLog() {
    SignOffSummary first = wire.sign(wire.release("toll"));
    var ledgers = wire.snapshot();
    SignOffSummary kill = wire.sign(wire.next(KILL, first));
    SignOffSummary other = wire.sign(wire.release("weather"));
    wire.rebuildFrom(ledgers, SignOffs.PREFIX);

    assertThat(wire.restore(wire.snapshot())).isEmpty();

    assertThat(wire.fetch("toll", first.id())).isEqualTo(410);
    assertThat(customer.idsAt(NOON)).containsExactlyInAnyOrder(first.id(), kill.id(), other.id());
  }

  @ParameterizedTest
  @EnumSource(names = {"UPDATE", "HOLD", "KILL"})
  void wordsThatLostARaceAreNotListedIfTheBackupHasOnlyTheWinnersVerdict(SignOffKind kind) {
    SignOffSummary first = wire.sign(wire.release("toll"));
    Ask update = fileWithNoVerdict(wire.next(UPDATE, first));
    SignOffSummary winner = wire.sign(wire.next(kind, first));
    var backup = wire.snapshot();
    assertThat(wire.node().statusOf(update)).isEqualTo(422);

    wire.restore(backup);

    assertThat(wire.signOffsOf("toll").ids()).containsExactly(first.id(), winner.id());
    assertThat(wire.node().statusOf(update)).isEqualTo(410);
  }

  @Test
  void ifTheBackupHasNeitherVerdictNeitherUpdateGoesOutOrIsCalledRefused() {
    SignOffSummary first = wire.sign(wire.release("toll"));
    Ask one = fileWithNoVerdict(wire.next(UPDATE, first));
    Ask other = fileWithNoVerdict(wire.next(UPDATE, first));

    wire.restore(wire.snapshot());

    assertThat(customer.idsAt(NOON)).containsExactly(first.id());
    for (Ask update : List.of(one, other)) {
      assertThat(wire.fetch("toll", update.id())).isEqualTo(404);
      assertThat(wire.node().statusOf(update)).isEqualTo(410);
    }
    assertThat(wire.dropped).extracting(SignOffRecord::id).containsExactly(one.id(), other.id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKillWhoseVerdictIsLostComesBackUnderANewIdAndNotAsItselfWithoutItsSlug(boolean isRestore) {
    Ask release = wire.release("rates").until(EMBARGO);
    release.fields.put("slug", "RATES");
    SignOffSummary first = wire.sign(release);
    wire.now = EMBARGO.plusSeconds(1);
    Ask kill = fileWithNoVerdict(wire.next(KILL, first));
    var backup = wire.snapshot();
    SignOffSummary live = wire.sign(kill);
    assertThat(live.fields()).containsEntry("slug", "RATES");

    goBackTo(backup, isRestore);

    assertThat(wire.signOffsOf("rates").ids()).doesNotContain(kill.id());
    assertThat(wire.itemOf(first).state()).isEqualTo(WireItem.State.KILLED);
    SignOffSummary heard = customer.poll().getLast();
    assertThat(heard.kind()).isEqualTo(KILL);
    assertThat(heard.revision()).isGreaterThan(live.revision());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldThatWonARaceWithNoSurvivingVerdictIsRepeatedAndTheLoserIsNotListed(boolean isRestore) {
    SignOffSummary first = wire.sign(wire.release("toll"));
    Ask update = fileWithNoVerdict(wire.next(UPDATE, first));
    Ask hold = fileWithNoVerdict(wire.next(SignOffKind.HOLD, first));
    var backup = wire.snapshot();
    assertThat(wire.sign(hold).revision()).isEqualTo(2);
    assertThat(wire.node().statusOf(update)).isEqualTo(422);

    goBackTo(backup, isRestore);

    String repeat = wire.itemOf(first).latest();
    assertThat(wire.itemOf(first).state()).isEqualTo(WireItem.State.HELD);
    assertThat(repeat).isNotIn(hold.id(), update.id());
    assertThat(wire.signOffsOf("toll").ids()).containsExactly(first.id(), repeat);
    assertThat(customer.idsAt(NOON)).containsExactly(first.id(), repeat);
    assertThat(List.of(hold, update)).allMatch(it -> wire.node().statusOf(it) == 410);
    assertThat(wire.dropped).extracting(SignOffRecord::uri).containsExactly(first.uri());
  }

  /// The surviving disk has the update's offer to the ledger, and nothing of the hold that outbid
  /// it.
  @Test
  void aRebuildDoesNotTakeUpAnOfferThatHadLostItsRace() {
    SignOffSummary first = wire.sign(wire.release("toll"));
    Ask update = wire.next(UPDATE, first);
    String ledger = SignOffs.storedAs("toll");
    var lostStatements = new ArrayList<Edit.SignOff>();
    Runnable rival =
        () -> {
          int known = wire.node().read(ledger).size();
          wire.sign(wire.next(SignOffKind.HOLD, first));
          wire.node().read(ledger).stream().skip(known).forEach(lostStatements::add);
        };
    assertThat(wire.node().beforeWrite(2, rival::run).dyingAtWrite(3).statusOf(update))
        .isEqualTo(503);
    var disk = new ArrayList<>(wire.node().read(ledger));
    disk.removeAll(lostStatements);
    var log = wire.snapshot();
    assertThat(wire.node().statusOf(update)).isEqualTo(422);
    log.put(ledger, disk);

    goBackTo(log, false);

    assertThat(wire.signOffsOf("toll").ids()).doesNotContain(update.id());
    assertThat(customer.idsAt(NOON)).doesNotContain(update.id());
  }

  @Test
  void aStopOfAnItemWithNoKnownWordsIsHeardButSetsNoStateOfItsStory() {
    SignOffSummary first = wire.sign(wire.release("toll"));
    wire.restore(wire.snapshot());
    String madeUp = first.uri().replace(first.id(), "0".repeat(32));

    SignOffSummary kill = wire.sign(wire.ask("toll", "otto", KILL, madeUp, ""));

    assertThat(customer.idsAt(NOON)).contains(kill.id());
    assertThat(wire.signOffsOf("toll").itemsWithWords(NOON))
        .extracting(WireItem::state)
        .containsExactly(WireItem.State.RELEASED);
  }

  @ParameterizedTest
  @EnumSource(names = {"HOLD", "KILL"})
  void aStopThatADiskBringsBackIsRepeatedAboveAllThatWentOutMeanwhile(SignOffKind kind) {
    SignOffSummary first = wire.sign(wire.release("libel"));
    var old = wire.snapshot();
    wire.sign(wire.next(kind, first));
    var away = wire.snapshot();
    wire.rebuildFrom(old, "_");
    SignOffSummary third = wire.sign(wire.next(UPDATE, wire.sign(wire.next(UPDATE, first))));
    SignOffSummary waiting = wire.sign(wire.next(UPDATE, third).until(EMBARGO));
    customer.poll();

    wire.bringBack(away);
    wire.repair(customer);
    wire.repair(customer);

    wire.now = EMBARGO;
    List<SignOffSummary> got = customer.poll();
    assertThat(got).extracting(SignOffSummary::id).doesNotContain(waiting.id());
    assertThat(got.getLast().kind()).isEqualTo(kind);
    assertThat(got.getLast().revision()).isEqualTo(waiting.revision() + 1);
    assertThat(wire.itemOf(first).latest()).isEqualTo(got.getLast().id());
  }

  @Test
  void wordsThatADiskBringsBackAreFlaggedAndTheNextWordsReplaceBothBranches() {
    SignOffSummary first = wire.sign(wire.release("toll"));
    var old = wire.snapshot();
    SignOffSummary correction = wire.sign(wire.next(CORRECTION, first));
    var away = wire.snapshot();
    wire.rebuildFrom(old, "_");
    SignOffSummary update = wire.sign(wire.next(UPDATE, first));

    wire.bringBack(away);
    wire.repair();

    assertThat(wire.signOffsOf("toll").summaryOf(correction.id()).conflictsWith())
        .containsExactly(update.id());
    assertThat(wire.node().statusOf(wire.next(UPDATE, correction))).isEqualTo(422);
    assertThat(wire.sign(wire.next(UPDATE, update)).revision()).isEqualTo(update.revision() + 1);
  }

  @ParameterizedTest
  @CsvSource({"KILL,true", "CORRECTION,true", "HOLD,false", "CORRECTION,false"})
  void theNextRevisionPassesAllThatWereLost(SignOffKind kind, boolean isRestore) {
    SignOffSummary first = wire.sign(wire.release("toll"));
    var old = wire.snapshot();
    int highest = wire.sign(wire.next(UPDATE, wire.sign(wire.next(UPDATE, first)))).revision();

    for (int losses = 1; losses <= 2; losses++) {
      wire.now = NOON.plusSeconds(60L * losses);
      goBackTo(old, isRestore);
      int next = wire.sign(wire.next(kind, first)).revision();
      assertThat(next).isGreaterThan(highest);
      highest = next;
    }
  }

  @Test
  void anItemThatTheBackupLacksIsKilledByItsUri() {
    var backup = wire.snapshot();
    SignOffSummary update = wire.sign(wire.next(UPDATE, wire.sign(wire.release("libel"))));
    wire.now = NOON.plusSeconds(60);
    wire.restore(backup);

    assertThat(wire.node().statusOf(wire.next(KILL, update))).as("by a lost id").isEqualTo(422);
    SignOffSummary kill = wire.sign(wire.ask("libel", "eve", KILL, update.uri(), "Untrue"));

    assertThat(kill.revision()).isGreaterThan(update.revision());
    assertThat(wire.sign(wire.ask("libel", "eve", KILL, update.uri(), "Again"))).isEqualTo(kill);
    assertThat(customer.poll())
        .map(it -> it.kind().word() + it.reason() + " " + it.uri())
        .containsExactly("kill " + update.uri());
  }

  @Test
  void withNoLossAUriNamesOnlyAnItemThatIsThere() {
    SignOffSummary first = wire.sign(wire.release("libel"));
    String unknown = first.uri().replace(first.id(), "0".repeat(32));

    assertThat(wire.node().statusOf(wire.ask("libel", "eve", KILL, unknown, ""))).isEqualTo(422);
    assertThat(wire.sign(wire.ask("libel", "eve", KILL, first.uri(), "")).follows())
        .isEqualTo(first.id());
  }

  @Test
  void anItemThatCustomersMayStillUseIsNotCalledHeld() {
    SignOffSummary first = wire.sign(wire.release("toll"));
    SignOffSummary correction = wire.sign(wire.next(CORRECTION, first).until(EMBARGO));

    assertThat(wire.restore(wire.snapshot())).containsExactly(correction.id());

    assertThat(customer.idsAt(EMBARGO)).containsExactly(first.id());
    assertThat(wire.fetch("toll", correction.id())).isEqualTo(410);
    assertThat(wire.itemOf(first).state()).isEqualTo(WireItem.State.RELEASED);
    assertThat(wire.itemOf(first).keptIn()).isTrue();
  }

  @Test
  void aLaterRepairHoldsNothingThatWasSignedOffAfterTheLoss() {
    wire.sign(wire.release("rates"));
    wire.rebuildFrom(wire.snapshot(), "_");
    wire.repair();
    SignOffSummary later = wire.sign(wire.release("rates").until(EMBARGO));

    wire.bringBack(Map.of());
    wire.repair();

    assertThat(customer.idsAt(EMBARGO)).contains(later.id());
  }

  @ParameterizedTest
  @ValueSource(strings = {"_wire.0", "_wire.1", "_wire.2", "_wire.", "_embargo.", "_signoffs"})
  void whateverPartOfTheWireIsLostARepairBringsBackFromTheRest(String lost) {
    SignOffSummary first = wire.sign(wire.release("rates").until(EMBARGO));
    SignOffSummary budget = wire.sign(wire.release("budget").until(EMBARGO));
    var all = new ArrayList<>(List.of("budget", "after"));
    all.addAll(releaseMany(150));
    wire.sign(wire.next(KILL, first));
    customer.poll();

    wire.rebuildFrom(Map.of(), lost);
    wire.repair(customer);

    if (lost.equals("_signoffs")) {
      wire.sign(wire.next(RELEASE, budget).until(EMBARGO));
    }
    assertThat(wire.withdrawnIn("rates")).containsExactly(first.id());
    wire.sign(wire.release("after"));
    assertThat(customer.storiesAt(NOON)).contains("after").doesNotContain("budget");
    assertThat(customer.storiesAt(EMBARGO)).containsExactly("budget");
    assertThat(wire.customer().storiesAt(EMBARGO)).hasSameElementsAs(all);
  }

  /// No read of a story is answered until sixteen are under way.
  @Test
  void aRepairReadsManyStoriesAtOnce() throws Exception {
    releaseMany(40);
    var underWay = new CountDownLatch(16);

    Set<String> leftOut =
        wire.newRepair()
            .run(stored -> {
              underWay.countDown();
              assertThat(underWay.await(30, TimeUnit.SECONDS)).as("reads at once").isTrue();
              return Optional.of(wire.node().read(stored));
            });

    assertThat(leftOut).isEmpty();
  }

  @Test
  void aRepairGoesOnFromWhicheverWriteFailed() throws Exception {
    var hasFailed = new AtomicBoolean(true);
    for (int write = 0; hasFailed.getAndSet(false); write++) {
      var rebuilt = new FakeWire();
      SignOffSummary libel = rebuilt.sign(rebuilt.release("libel"));
      var beforeKill = rebuilt.snapshot();
      rebuilt.sign(rebuilt.next(KILL, libel));
      assertThat(rebuilt.node().dyingAtWrite(1).statusOf(rebuilt.release("undecided")))
          .isEqualTo(503);
      var beforeLast = rebuilt.snapshot();
      rebuilt.sign(rebuilt.release("unfiled"));
      rebuilt.rebuildFrom(beforeKill, SignOffs.storedAs("libel"));
      rebuilt.rebuildFrom(beforeLast, "_wire.");
      FakeWire.FakeNode node =
          rebuilt
              .node()
              .beforeWrite(
                  write,
                  () -> {
                    hasFailed.set(true);
                    throw HttpProblem.notNow("busy");
                  });

      rebuilt.newRepair(node, WireAfterLossTest::tryTwice).run(it -> Optional.of(node.read(it)));

      assertThat(rebuilt.itemOf(libel).state()).isEqualTo(WireItem.State.KILLED);
      assertThat(rebuilt.signOffsOf("undecided").ids()).hasSize(1);
      assertThat(rebuilt.customer().storiesAt(FakeWire.NOON)).contains("undecided", "unfiled");
    }
  }

  private static <T> T tryTwice(ConcurrencyLimit.Work<T> step)
      throws InterruptedException, CoreBusyException {
    try {
      return step.run();
    } catch (HttpProblem _) {
      return step.run();
    }
  }

  @Test
  void aStoryThatARepairLeftOutGetsItsKillBackLater() throws Exception {
    SignOffSummary first = wire.sign(wire.release("libel"));
    var old = wire.snapshot();
    wire.sign(wire.next(KILL, first));
    String stored = SignOffs.storedAs("libel");
    wire.rebuildFrom(old, stored);
    wire.isDown = stored::equals;
    assertThat(wire.newRepair().run(_ -> Optional.empty())).containsExactly(stored);

    wire.isDown = _ -> false;
    wire.newRepair().runFor(stored);

    assertThat(wire.itemOf(first).state()).isEqualTo(WireItem.State.KILLED);
  }

  private Ask fileWithNoVerdict(Ask ask) {
    assertThat(wire.node().dyingAtWrite(1).statusOf(ask)).isEqualTo(503);
    return ask;
  }

  private void goBackTo(Map<String, List<Edit.SignOff>> old, boolean isRestore) {
    if (isRestore) {
      wire.restore(old);
    } else {
      wire.rebuildFrom(old, "_");
      wire.repair();
    }
  }

  private List<String> releaseMany(int count) {
    FakeNode node = wire.node();
    return IntStream.range(0, count)
        .mapToObj(i -> node.sign(wire.release("result-" + i)).story())
        .toList();
  }
}
