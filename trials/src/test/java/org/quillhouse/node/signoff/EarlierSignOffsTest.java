package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quillhouse.node.signoff.FakeWire.EMBARGO;
import static org.quillhouse.node.signoff.FakeWire.NOON;
import static org.quillhouse.node.signoff.item.SignOffKind.HOLD;
import static org.quillhouse.node.signoff.item.SignOffKind.KILL;
import static org.quillhouse.node.signoff.item.SignOffKind.RELEASE;
import static org.quillhouse.node.signoff.item.SignOffKind.UPDATE;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.signoff.FakeWire.Ask;
import org.quillhouse.node.signoff.FakeWire.FakeNode;
import org.quillhouse.node.signoff.customer.Customer;
import org.quillhouse.node.signoff.customer.Entitlement;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.node.signoff.item.SignedText;

/// What releases up to 0.1.0 stored, statement by statement. `old-stores.test.ts` has their real
/// files.
class EarlierSignOffsTest {
  private static final String WORDS = "{\"version\":\"AA\",\"from\":0,\"to\":0,\"sha256\":\"00\"}";
  private static final String UNDER_EMBARGO = ",\"takenAt\":\"2031-05-01T12:00:01Z\"";

  private final FakeWire wire = new FakeWire();
  private final FakeNode earlier = wire.node();
  private final Map<String, Integer> revisions = new LinkedHashMap<>();

  @Test
  void aRetryFindsItsSignOffAndNewOnesFollowIt() {
    String first = store(RELEASE, null, null, "");
    var retry = new SignOffRequest(RELEASE, NOON, null, FakeWire.WORDS, "take 0", null);

    SignOffSummary answer = wire.sign(new Ask("rates", "eve", retry));
    SignOffSummary update = wire.sign(wire.next(UPDATE, answer));

    assertThat(update.uri()).isEqualTo("urn:quillhouse:rates:" + first);
    assertThat(wire.customer().idsAt(NOON)).containsExactly(first, update.id());
  }

  @ParameterizedTest
  @EnumSource(names = {"HOLD", "KILL"})
  void aStopWinsOverTheWordsThatCrossedIt(SignOffKind kind) {
    String first = store(RELEASE, null, null, "");
    String stop = store(kind, first, null, "");
    String crossed = store(UPDATE, store(UPDATE, first, null, ""), null, "");

    assertThat(wire.signOffsOf("rates").itemOf(first, NOON).latest()).isEqualTo(stop);
    assertThat(wire.node().statusOf(wire.ask("rates", "eve", UPDATE, crossed, ""))).isEqualTo(422);
    assertThat(wire.fetch("rates", crossed)).isEqualTo(kind == KILL ? 410 : 200);
  }

  @ParameterizedTest
  @ValueSource(strings = {UNDER_EMBARGO, ",\"withdraws\":true"})
  void aPurgeTakesTheirReasonsAndLeavesTheirIdsAndFates(String ending) {
    String first = store(RELEASE, null, EMBARGO, "");
    String kill = store(KILL, first, null, ending);
    String other = store(RELEASE, null, null, "");
    vote(other, "1 out");

    ErasureTest.purge(wire, "rates");

    assertThat(wire.stories.toString()).doesNotContain("take ");
    assertThat(wire.signOffsOf("rates").ids()).containsExactlyInAnyOrder(first, kill, other);
    assertThat(wire.withdrawnIn("rates")).containsExactly(first);
    assertThat(wire.customer().idsAt(EMBARGO)).containsExactly(other);
  }

  @Test
  void theWordsThatLiftALateHoldHaveTheHighestRevision() {
    String first = store(RELEASE, null, null, "");
    store(UPDATE, store(UPDATE, first, null, ""), null, "");
    String hold = store(HOLD, first, null, "");

    assertThat(wire.sign(wire.ask("rates", "eve", RELEASE, hold, "")).revision()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {UNDER_EMBARGO, ",\"withdraws\":true"})
  void aKillUnderEmbargoStillWithdraws(String ending) {
    String first = store(RELEASE, null, EMBARGO, "");
    store(KILL, first, null, ending);

    assertThat(wire.withdrawnIn("rates")).containsExactly(first);
    assertThat(wire.customer().idsAt(EMBARGO)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"HOLD", "KILL"})
  void aStopThatWasListedThoughItsItemWasNeverOutCanStillBeFetchedButNotItsWords(SignOffKind kind) {
    String first = store(RELEASE, null, EMBARGO, "");
    String stop = store(kind, first, null, UNDER_EMBARGO);

    assertThat(wire.fetch("rates", stop)).isEqualTo(200);
    assertThat(wire.fetch("rates", first)).isEqualTo(410);
  }

  @Test
  void aKillWithNoTimeLeavesOutWhatCameOutOfAnEarlierEmbargo() {
    String first = store(RELEASE, null, NOON.plusSeconds(1), "");
    String update = store(UPDATE, first, NOON.plusSeconds(7_200), "");
    store(KILL, update, null, ",\"withdraws\":true");

    assertThat(wire.withdrawnIn("rates")).containsExactly(update);
  }

  @Test
  void whatTheVotesLetOutIsNotWithdrawn() {
    String first = store(RELEASE, null, EMBARGO, "");
    vote(first, "1 out", "2 out");
    String kill = store(KILL, first, null, UNDER_EMBARGO);
    vote(first, "1 withdrawn");

    assertThat(wire.signOffsOf("rates").itemOf(first, EMBARGO).tooLate()).containsExactly(first);
    assertThat(wire.customer().idsAt(EMBARGO)).containsExactly(first, kill);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoUpdatesThatCrossedUnderEmbargoGoOutOrAreWithdrawnTogether(boolean isKilled) {
    String first = store(RELEASE, null, EMBARGO, "");
    String one = store(UPDATE, first, EMBARGO, UNDER_EMBARGO);
    String other = store(UPDATE, first, EMBARGO, UNDER_EMBARGO);
    if (isKilled) {
      wire.sign(wire.ask("rates", "eve", KILL, one, ""));
    }

    assertThat(wire.customer().idsAt(EMBARGO))
        .containsExactlyInAnyOrderElementsOf(isKilled ? List.of() : List.of(one, other));
    assertThat(wire.withdrawnIn("rates")).hasSize(isKilled ? 3 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatWasOnlyFiledGoesOutUnlessItWasCancelled(boolean isCancelled) {
    String first = store(RELEASE, null, null, "");
    wire.stories.remove(SignOffs.storedAs("rates"));
    if (isCancelled) {
      vote(first + ".entry", "-2 out", "1 withdrawn", "2 withdrawn");
    }

    assertThat(wire.customer().idsAt(NOON)).isEqualTo(isCancelled ? List.of() : List.of(first));
  }

  @Test
  void aKillThatWasRefusedForItsAgeStaysRefused() {
    String first = store(RELEASE, null, null, "");
    String asHashed =
        """
        ["eve",{"kind":"kill","signedAt":"2031-05-01T12:00:00Z","follows":"%s",\
        "words":null,"reason":null,"revision":null}]\
        """
            .formatted(first);
    earlier.enterAll(
        "_attempts." + SignedText.sha256Of(asHashed) + "@rates",
        List.of("refused {\"status\":422,\"detail\":\"Too old.\"}"));
    var kill = new Ask("rates", "eve", new SignOffRequest(KILL, NOON, first, null, null, null));

    assertThatThrownBy(() -> wire.sign(kill)).hasMessage("Too old.");
  }

  @Test
  void aRestoreHoldsOnlyTheEmbargoesThatHadNotEndedBeforeTheBackup() {
    String past = store(RELEASE, null, EMBARGO, "");
    String pending = store(RELEASE, null, NOON.plusSeconds(7_200), "");
    wire.now = NOON.plusSeconds(3_600);
    String later = wire.sign(wire.release("weather")).id();

    assertThat(wire.restore(wire.snapshot())).containsExactly(pending);
    assertThat(wire.customer().idsAt(NOON.plusSeconds(7_200))).containsExactly(past, later);
  }

  @Test
  void aCustomerWithAnyPurchaseGetsTheKillOfAnItemFromBeforeThereWereRecords() {
    String first = store(RELEASE, null, null, "");
    String kill = wire.sign(wire.ask("rates", "eve", KILL, first, "")).id();
    var sport = new Customer.Purchase(List.of("sport"), List.of(), List.of());
    var times = new Customer(new Customer.Terms("times", sport, "", "ninjs"), "", null, List.of());

    assertThat(Entitlement.to(kill, wire.signOffsOf("rates"), wire.lastLoss()).includes(times))
        .isTrue();
    assertThat(Entitlement.to(first, wire.signOffsOf("rates"), wire.lastLoss()).includes(times))
        .isFalse();
  }

  /// Returns its id.
  ///
  /// @param ending the members that are not part of the id
  private String store(
      SignOffKind kind, @Nullable String follows, @Nullable Instant embargo, String ending) {
    int revision = revisions.getOrDefault(follows, 0) + 1;
    String origin =
        follows == null
            ? "null"
            : "{\"id\":\"%s\",\"signedAt\":\"%s\"}"
                .formatted(revisions.keySet().iterator().next(), NOON);
    String json =
        """
        {"format":1,"story":"rates","by":"eve","signedAt":"2031-05-01T12:00:00Z","kind":"%s",\
        "follows":%s,"origin":%s,"revision":%d,"words":%s,"fields":{%s},"reason":"%s"}\
        """
            .formatted(
                kind.word(),
                follows == null ? "null" : '"' + follows + '"',
                origin,
                revision,
                kind.hasWords() ? WORDS : "null",
                embargo == null ? "" : "\"embargo\":\"" + embargo + '"',
                "take " + revisions.size());
    String id = SignedText.sha256Of(json).substring(0, 32);
    revisions.put(id, revision);
    for (String story : List.of("_wire.0", SignOffs.storedAs("rates"))) {
      earlier.enterAll(story, List.of(json.substring(0, json.length() - 1) + ending + "}"));
    }
    return id;
  }

  private void vote(String name, String... votes) {
    earlier.enterAll(
        SignOffs.storedAs("rates"), Stream.of(votes).map(it -> "vote " + name + " " + it).toList());
  }
}
