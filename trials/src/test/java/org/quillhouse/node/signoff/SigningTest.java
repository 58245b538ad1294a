package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.node.signoff.FakeWire.EMBARGO;
import static org.quillhouse.node.signoff.FakeWire.NOON;
import static org.quillhouse.node.signoff.item.SignOffKind.CORRECTION;
import static org.quillhouse.node.signoff.item.SignOffKind.HOLD;
import static org.quillhouse.node.signoff.item.SignOffKind.KILL;
import static org.quillhouse.node.signoff.item.SignOffKind.RELEASE;
import static org.quillhouse.node.signoff.item.SignOffKind.UPDATE;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.signoff.FakeWire.Ask;
import org.quillhouse.node.signoff.FakeWire.Customer;
import org.quillhouse.node.signoff.FakeWire.FakeNode;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.SignedText;
import org.quillhouse.sync.node.feature.StatementLog;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;
import org.quillhouse.trials.KnownBug;

/// What editors and customers are told while no saved statement is lost. `SignOffTest` has real
/// nodes, and [CrossedSignOffsTest] races these cases at random.
class SigningTest {
  private final FakeWire wire = new FakeWire();
  private final Customer customer = wire.customer();

  @ParameterizedTest
  @EnumSource(names = {"UPDATE", "CORRECTION", "HOLD", "KILL"})
  void wordsThatFollowAnOlderSignOffAreRefused(SignOffKind between) {
    SignOffSummary first = wire.sign(wire.release("verdict"));
    SignOffSummary second = wire.sign(wire.next(between, first));

    assertThat(wire.node().statusOf(wire.next(UPDATE, first))).isEqualTo(422);

    assertThat(customer.idsAt(NOON)).containsExactly(first.id(), second.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void ofTwoEditorsWhoSendAStoryAsItsOnlyItemAtOnceOneIsRefused(int write) {
    var winner = new AtomicReference<SignOffSummary>();
    FakeNode slow = wire.node().beforeWrite(write, () -> winner.set(wire.sign(onlyItem("ben", 0))));

    assertThat(slow.statusOf(onlyItem("eve", 0))).isEqualTo(422);

    SignOffSummary won = Objects.requireNonNull(winner.get());
    assertThat(customer.idsAt(NOON)).containsExactly(won.id());
    wire.sign(wire.next(KILL, won));
    assertThat(wire.node().statusOf(onlyItem("eve", 1))).as("after its kill").isEqualTo(200);
    assertThat(wire.node().statusOf(wire.release("verdict"))).as("a separate item").isEqualTo(200);
  }

  private static Ask onlyItem(String editor, int second) {
    return new Ask(
        "verdict",
        editor,
        new SignOffRequest(
            RELEASE, NOON.plusSeconds(second), null, FakeWire.WORDS, "", null, true, null, null));
  }

  /// Its writes are the filing, the claim and the offer. After those it has won.
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soAreWordsThatAKillOvertakesAfterTheirChecks(int write) {
    SignOffSummary first = wire.sign(wire.release("verdict"));
    Ask kill = wire.next(KILL, first);
    FakeNode slow = wire.node().beforeWrite(write, () -> wire.sign(kill));

    assertThat(slow.statusOf(wire.next(UPDATE, first))).isEqualTo(422);

    assertThat(customer.idsAt(NOON)).containsExactly(first.id(), kill.id());
  }

  @ParameterizedTest
  @EnumSource(names = {"HOLD", "KILL"})
  void aStopGoesAfterWhateverIsLatestHoweverOldItIs(SignOffKind kind) {
    SignOffSummary first = wire.sign(wire.release("verdict"));
    Ask stop = wire.next(kind, first);
    SignOffSummary update = wire.sign(wire.next(UPDATE, first));
    wire.now = NOON.plus(Duration.ofDays(1));

    SignOffSummary taken = wire.sign(stop);

    assertThat(taken.follows()).isEqualTo(update.id());
    assertThat(taken.revision()).isEqualTo(3);
    assertThat(wire.itemOf(first).latest()).isEqualTo(taken.id());
  }

  @ParameterizedTest
  @EnumSource(names = {"HOLD", "KILL"})
  void aStopOfAKilledItemWritesNothingAndIsAnsweredWithTheKill(SignOffKind kind) {
    SignOffSummary first = wire.sign(wire.release("verdict"));
    SignOffSummary kill = wire.sign(wire.next(KILL, first));

    assertThat(wire.node().dyingAtWrite(0).sign(wire.next(kind, first))).isEqualTo(kill);
    assertThat(wire.node().dyingAtWrite(0).sign(wire.next(kind, kill))).isEqualTo(kill);
  }

  /// A read and a write take as long as was traced on one core that three nodes saturate.
  @Test
  @KnownBug("the milliseconds until the kill is answered")
  void aKillTakesUnderASecondOnASaturatedCore() {
    SignOffSummary release = wire.sign(wire.release("toll"));
    var steps = new AtomicInteger();
    var writes = new AtomicInteger();
    wire.beforeUse = _ -> steps.incrementAndGet();

    wire.node()
        .beforeEachWrite(_ -> writes.incrementAndGet())
        .sign(wire.next(SignOffKind.KILL, release));

    assertThat(110 * (steps.get() - writes.get()) + 170 * writes.get())
        .as("the milliseconds until the kill is answered")
        .isLessThan(1_000);
  }

  @Test
  void killedWordsAreGoneForCustomersAndHeldOnesAreNot() {
    SignOffSummary first = wire.sign(wire.release("verdict"));
    wire.sign(wire.next(HOLD, first));
    assertThat(wire.fetch("verdict", first.id())).isEqualTo(200);

    SignOffSummary kill = wire.sign(wire.next(KILL, first));

    assertThat(wire.fetch("verdict", first.id())).isEqualTo(410);
    assertThat(wire.fetch("verdict", kill.id())).isEqualTo(200);
  }

  @Test
  void twoSpellingsOfARequestHaveOneVerdict() {
    var plain =
        new SignOffRequest(RELEASE, NOON.plusSeconds(600), null, FakeWire.WORDS, null, null);
    var spelledOut = new SignOffRequest(RELEASE, plain.signedAt(), null, FakeWire.WORDS, "", 1);
    assertThat(wire.node().statusOf(new Ask("toll", "eve", plain))).isEqualTo(422);
    wire.now = plain.signedAt();

    assertThat(wire.node().statusOf(new Ask("toll", "eve", spelledOut))).isEqualTo(422);
  }

  /// The retry is too old. It is refused until the first attempt has made its offer.
  @ParameterizedTest
  @CsvSource({"0,422", "1,422", "2,422", "3,200", "4,200"})
  void aStalledAttemptAndItsRetryGetOneAnswerAndTheFeedAgrees(int write, int status) {
    Ask release = wire.release("toll");
    FakeNode slow =
        wire.node()
            .beforeWrite(
                write,
                () -> {
                  wire.now = NOON.plusSeconds(600);
                  assertThat(wire.node().statusOf(release)).isEqualTo(status);
                });

    assertThat(slow.statusOf(release)).isEqualTo(status);
    assertThat(customer.poll()).hasSize(status == 200 ? 1 : 0);
  }

  @Test
  void anOlderVersionCannotGetRoundTheStorysEmbargo() {
    Ask none = wire.release("rates");
    Ask shorter = wire.release("rates").until(EMBARGO.minusSeconds(1));
    Ask longer = wire.release("rates").until(EMBARGO.plusSeconds(1));
    Ask afterwards = wire.release("rates");
    for (Ask ask : List.of(none, shorter, longer, afterwards)) {
      ask.presentFields = new TreeMap<>(Map.of("embargo", EMBARGO.toString()));
    }

    assertThat(Stream.of(none, shorter, longer).map(wire.node()::statusOf))
        .containsExactly(422, 422, 200);
    wire.now = EMBARGO;
    assertThat(wire.node().statusOf(afterwards)).isEqualTo(200);
  }

  /// Clients refuse these values, but an earlier release's may have stored them.
  @Test
  void aStoredEmbargoThatNoSignOffCanCarryIsRefusedAndNeverDropped() {
    for (String embargo :
        List.of("+275760-09-13T00:00:00Z", "+1000000000-01-01T00:00:00Z", "9am")) {
      Ask ask = wire.release("odd");
      ask.presentFields = new TreeMap<>(Map.of("embargo", embargo));
      assertThat(wire.node().statusOf(ask)).as(embargo).isEqualTo(422);
    }
  }

  @Test
  void customersHearNothingOfAnItemUntilSomeOfItsWordsAreOut() {
    SignOffSummary first = wire.sign(wire.release("rates").until(EMBARGO));
    SignOffSummary hold = wire.sign(wire.next(HOLD, first));

    assertThat(customer.idsAt(EMBARGO)).isEmpty();
    assertThat(wire.fetch("rates", hold.id())).isEqualTo(404);
    assertThat(wire.withdrawnIn("rates")).containsExactly(first.id());

    SignOffSummary lift = wire.sign(wire.next(RELEASE, hold));
    assertThat(wire.customer().idsAt(EMBARGO)).containsExactly(lift.id());
  }

  @Test
  void aKillNamesItsItemOnlyByWordsThatAreOut() {
    Ask release = wire.release("rates");
    release.fields.put("headline", "Bank meets");
    Ask update = wire.next(UPDATE, wire.sign(release)).until(EMBARGO);
    update.fields.put("headline", "Rates rise");

    SignOffSummary kill = wire.sign(wire.next(KILL, wire.sign(update)));

    assertThat(kill.fields()).isEqualTo(Map.of("headline", "Bank meets"));
    assertThat(customer.idsAt(EMBARGO)).containsExactly(release.id(), kill.id());
  }

  @Test
  void aKillThatComesAfterTheEmbargoWithdrawsNothingWhateverItsDate() {
    SignOffSummary first = wire.sign(wire.release("rates").until(EMBARGO));
    Ask kill = wire.next(KILL, first);
    wire.now = EMBARGO;

    wire.sign(kill);

    assertThat(customer.idsAt(EMBARGO)).containsExactly(first.id(), kill.id());
    assertThat(wire.withdrawnIn("rates")).isEmpty();
    assertThat(wire.itemOf(first).tooLate()).containsExactly(first.id());
  }

  @Test
  void aKillThatIsSignedAfterTheEmbargoIsNotCalledTooLate() {
    SignOffSummary first = wire.sign(wire.release("rates").until(EMBARGO));
    wire.now = EMBARGO;

    wire.sign(wire.next(KILL, first));

    assertThat(wire.itemOf(first).tooLate()).isEmpty();
  }

  /// No node can act on a kill that it has not heard of (docs/limits.md).
  @Test
  void whatWentOutWhileItsKillWasOnItsWayGoesToAllAndIsCalledTooLate() {
    SignOffSummary first = wire.sign(wire.release("rates").until(EMBARGO));
    FakeNode slow =
        wire.node()
            .beforeWrite(0, () -> assertThat(customer.idsAt(EMBARGO)).containsExactly(first.id()));

    SignOffSummary kill = slow.sign(wire.next(KILL, first));

    assertThat(wire.withdrawnIn("rates")).isEmpty();
    assertThat(wire.itemOf(first).tooLate()).containsExactly(first.id());
    assertThat(wire.customer().idsAt(EMBARGO)).containsExactly(first.id(), kill.id());
  }

  @Test
  void wordsThatWereOnlyFiledStayInOnceTheirStoryIsArchivedButAKillDoesNot() {
    SignOffSummary first = wire.sign(wire.release("rates"));
    FakeWire.Ask release = wire.release("rates");
    FakeWire.Ask kill = wire.next(KILL, first);
    assertThat(wire.node().dyingAtWrite(1).statusOf(release)).isEqualTo(503);
    assertThat(wire.node().dyingAtWrite(1).statusOf(kill)).isEqualTo(503);

    wire.archived.add("rates");

    assertThat(customer.idsAt(NOON)).contains(kill.id()).doesNotContain(release.id());
    assertThat(wire.node().statusOf(release)).isEqualTo(422);
  }

  @Test
  void aKillThatWasFiledUnderEmbargoHoldsThoughItsNodeDied() {
    SignOffSummary first = wire.sign(wire.release("rates").until(EMBARGO));
    assertThat(wire.node().dyingAtWrite(1).statusOf(wire.next(KILL, first))).isEqualTo(503);

    assertThat(customer.idsAt(EMBARGO)).isEmpty();
    assertThat(wire.withdrawnIn("rates")).containsExactly(first.id());
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "2,false"})
  void whereverAKillCutsIntoAPollTheCustomerGetsNothingThatIsWithdrawn(
      int write, boolean isInTime) {
    SignOffSummary first = wire.sign(wire.release("rates").until(EMBARGO));
    FakeNode polled =
        wire.node()
            .beforeWrite(
                write,
                () -> {
                  wire.now = NOON;
                  wire.sign(wire.next(KILL, first));
                });
    wire.now = EMBARGO;

    assertThat(customer.pollThrough(() -> polled)).hasSize(isInTime ? 0 : 1);
    assertThat(wire.withdrawnIn("rates")).hasSize(isInTime ? 1 : 0);
  }

  @Test
  void aCorrectionOfAnUpdateThatAHoldCrossedIsRefusedAndNotSwallowed() {
    SignOffSummary first = wire.sign(wire.release("rates").until(EMBARGO));
    SignOffSummary update = wire.sign(wire.next(UPDATE, first).until(EMBARGO));
    SignOffSummary hold = wire.sign(wire.next(HOLD, first));
    wire.now = EMBARGO;

    assertThat(wire.node().statusOf(wire.next(CORRECTION, update).until(EMBARGO))).isEqualTo(422);

    SignOffSummary correction = wire.sign(wire.next(CORRECTION, hold).until(EMBARGO));
    assertThat(customer.idsAt(EMBARGO)).containsExactly(correction.id());
  }

  @Test
  void customersWhoPollOneNodeAtOnceWriteOneEntryBetweenThem() {
    SignOffSummary first = wire.sign(wire.release("rates").until(EMBARGO));
    wire.now = EMBARGO;
    FakeNode node = wire.node().dyingAtWrite(3);

    List<CompletableFuture<List<SignOffSummary>>> polls =
        Stream.generate(() ->
                CompletableFuture.supplyAsync(
                    () -> wire.customer().pollThrough(() -> node), Thread::startVirtualThread))
            .limit(32)
            .toList();

    assertThat(polls).allSatisfy(it -> assertThat(it.join()).containsExactly(first.forCustomers()));
  }

  @Test
  void aSignOffOfTheLargestSizeIsFiledOnceAndStopsNobody() {
    Ask heavy = wire.release("heavy");
    heavy.fields.put("slug", "x".repeat(64_900));

    wire.node().dyingAtWrite(4).sign(heavy);
    wire.sign(wire.release("light"));

    assertThat(customer.storiesAt(NOON)).containsExactly("heavy", "light");
  }

  @Test
  void onlyWhatANodeWroteCountsAsASignOff() {
    SignOffSummary real = wire.sign(wire.release("toll"));
    String stored = SignOffs.storedAs("toll");
    var history = new History();
    wire.node().read(stored).forEach(history::apply);
    wire.sign(wire.release("forged"));
    for (Edit.SignOff edit : wire.node().read(SignOffs.storedAs("forged"))) {
      history.apply(
          new Edit.SignOff(new Author("mallory", 1), edit.number(), null, edit.statement()));
    }

    assertThat(SignOffs.in(stored, StatementLog.statementsIn(history)).ids())
        .containsExactly(real.id());
  }

  /// Disks and backups have these bytes, and a retry after an upgrade must get the same id.
  @Test
  void anEntryKeepsItsBytes() {
    String words = "{'version':'AA','from':0,'to':0,'sha256':'00'}";
    String time = "'2031-05-01T12:00:00.000000001Z'";
    String request = "['budget','eve'," + time + ",'release',null," + words + ",'']";
    String id = SignedText.sha256Of(request.replace('\'', '"')).substring(0, 32);

    wire.sign(wire.release("budget"));

    assertThat(wire.signOffsOf("budget").entries().getFirst().encode().replace('"', '\''))
        .isEqualTo(
            """
            taken %1$s %1$s %1$s 599650199711062203 RELEASE 1 OUT - - - - -
            {'format':3,'id':'%1$s','key':'%1$s','story':'budget','by':'eve','signedAt':%2$s,\
            'kind':'release','follows':null,'origin':{'id':'%1$s','signedAt':%2$s},'revision':1,\
            'words':%3$s,'fields':{},'reason':'','excerpt':null,\
            'takenAt':'2031-05-01T12:00:00Z','rebuild':0}\
            """
                .formatted(id, time, words));
  }

  @Test
  void fieldsOfMoreThan64KilobytesAreRefused() {
    Ask release = wire.release("rates");
    release.fields.put("byline", "\1".repeat(16_000));

    assertThatThrownBy(() -> wire.sign(release)).hasMessageContaining("too long");
  }
}
