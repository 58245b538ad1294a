package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.node.signoff.FakeWire.EMBARGO;
import static org.quillhouse.node.signoff.item.SignOffKind.CORRECTION;
import static org.quillhouse.node.signoff.item.SignOffKind.HOLD;
import static org.quillhouse.node.signoff.item.SignOffKind.KILL;
import static org.quillhouse.node.signoff.item.SignOffKind.RELEASE;
import static org.quillhouse.node.signoff.item.SignOffKind.UPDATE;

import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.signoff.FakeWire.Ask;
import org.quillhouse.node.signoff.FakeWire.FakeNode;
import org.quillhouse.node.signoff.item.ExcerptAnchors;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.node.signoff.item.SignOffs;

class TakesTest {
  private static final ExcerptAnchors PART = new ExcerptAnchors("a", "b", "c", null);
  private static final ExcerptAnchors WHOLE = new ExcerptAnchors(null, "b", "c", null);

  private FakeWire wire = new FakeWire();
  private int asks;
  private String story = "trial";

  /// The seeds run side by side, since a node really sleeps while it waits for a dead rival.
  @Test
  void numbersRiseByOneInTheLedgersOrderAndStayWithTheirItemsWhoeverRacesOrDies() {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, 200)
          .mapToObj(seed -> CompletableFuture.runAsync(() -> new TakesTest().race(seed), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void race(int seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    for (int turn = 0; turn < 8; turn++) {
      Ask rival = anyRequest(random);
      FakeNode node =
          random.nextBoolean()
              ? wire.node().dyingAtWrite(random.nextInt(6))
              : wire.node().beforeWrite(random.nextInt(4), () -> wire.node().statusOf(rival));
      node.statusOf(anyRequest(random));
    }

    List<SignOffSummary> fed = wire.customer().poll();

    List<SignOffSummary> all = signOffs();
    List<SignOffSummary> firsts = all.stream().filter(it -> it.follows() == null).toList();
    assertThat(firsts.stream().map(TakesTest::numberOf))
        .as("seed %d", seed)
        .containsExactlyElementsOf(IntStream.rangeClosed(1, firsts.size()).boxed().toList());
    for (SignOffSummary each : fed) {
      assertThat(firsts.get(numberOf(each) - 1).uri()).as("seed %d", seed).isEqualTo(each.uri());
    }
    assertThat(fed).as("seed %d", seed).hasSameSizeAs(all);
  }

  @Test
  void theWholeTextIsATakeOnlyIfItsEditorSaysSo() {
    SignOffSummary whole = wire.sign(ask(RELEASE, null, null, WHOLE));
    SignOffSummary take = wire.sign(ask(RELEASE, null, TakeRequest.PLAIN, WHOLE));

    assertThat(whole.fields()).doesNotContainKey("take");
    assertThat(whole.excerpt()).isNull();
    assertThat(numberOf(take)).isEqualTo(1);
    assertThat(take.excerpt()).isEqualTo(WHOLE);
    assertThat(wire.node().statusOf(ask(UPDATE, whole, TakeRequest.PLAIN, PART))).isEqualTo(422);
  }

  @Test
  void aTakesOwnHeadlineOutlastsAHoldAndACorrectionUntilItIsTakenOff() {
    SignOffSummary first = wire.sign(ask(RELEASE, null, new TakeRequest("Jury is back", 0L), PART));
    SignOffSummary hold = wire.sign(wire.next(HOLD, first));
    SignOffSummary correction = wire.sign(ask(CORRECTION, hold, null, PART));
    SignOffSummary update = wire.sign(ask(UPDATE, correction, new TakeRequest("", null), PART));

    assertThat(List.of(first, hold, correction, update))
        .extracting(it -> it.fields().get("headline"))
        .containsExactly("Jury is back", "Jury is back", "Jury is back", "The trial");
    assertThat(first.fields()).containsOnlyKeys("headline", "own-headline", "take");
  }

  @Test
  void aCorrectionFromASuccessorDoesNotRepeatTheArchivedStorysOwnHeadline() {
    SignOffSummary first = wire.sign(ask(RELEASE, null, new TakeRequest("Jane Doe", 0L), PART));
    Ask correction = ask(CORRECTION, first, null, PART);
    correction.draft = "trial.2";

    assertThat(wire.sign(correction).fields())
        .isEqualTo(Map.of("headline", "The trial", "take", "1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void ofTwoEditorsWhoSendTheNextTakeAtOnceOneIsRefused(int write) {
    var next = new TakeRequest(null, 0L);
    FakeNode slow = wire.node().beforeWrite(write, () -> wire.sign(ask(RELEASE, null, next, PART)));

    assertThat(slow.statusOf(ask(RELEASE, null, next, PART))).isEqualTo(422);

    assertThat(wire.customer().poll()).extracting(TakesTest::numberOf).containsExactly(1);
  }

  @Test
  void aTakeUnderEmbargoLeavesAGapUntilItIsOut() {
    wire.sign(ask(RELEASE, null, null, PART).until(EMBARGO));
    wire.sign(ask(RELEASE, null, null, PART));

    assertThat(wire.customer().poll()).extracting(TakesTest::numberOf).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noNumberThatARestoreHasLostIsGivenAgain(int takesInTheBackup) {
    IntStream.range(0, takesInTheBackup).forEach(_ -> wire.sign(ask(RELEASE, null, null, PART)));
    var backup = wire.snapshot();
    int lost = numberOf(wire.sign(ask(RELEASE, null, null, PART)));
    wire.restore(backup);
    wire.now = wire.now.plusSeconds(1);

    int next = numberOf(wire.sign(ask(RELEASE, null, null, PART)));

    assertThat(next).isGreaterThan(lost);
    assertThat(numberOf(wire.sign(ask(RELEASE, null, null, PART)))).isEqualTo(next + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"count", "2020-01-06-0123456789"})
  void aStoryThatARestoreTookWholeRepeatsNoNumberWhenItIsWrittenAgain(String id) {
    story = id;
    var backup = wire.snapshot();
    int lost = numberOf(wire.sign(ask(RELEASE, null, null, PART)));
    wire.restore(backup);
    wire.now = wire.now.plusSeconds(600);

    assertThat(numberOf(wire.sign(firstTakeOfANewText()))).isGreaterThan(lost);
  }

  @Test
  void aStoryThatTheEditorBeganDaysAfterARestoreCountsFromOne() {
    wire.restore(wire.snapshot());
    wire.now = wire.now.plus(Duration.ofDays(2));
    story = LocalDate.ofInstant(wire.now, ZoneOffset.UTC) + "-0123456789";

    assertThat(numberOf(wire.sign(firstTakeOfANewText()))).isEqualTo(1);
  }

  private Ask firstTakeOfANewText() {
    Ask ask = ask(RELEASE, null, null, PART);
    ask.seemsNew = true;
    return ask;
  }

  private Ask anyRequest(Random random) {
    var earlier = new ArrayList<>(signOffs());
    if (earlier.isEmpty() || random.nextBoolean()) {
      return ask(RELEASE, null, null, PART);
    }
    SignOffSummary followed = earlier.get(random.nextInt(earlier.size()));
    SignOffKind kind = List.of(UPDATE, CORRECTION, HOLD, KILL).get(random.nextInt(4));
    return kind.hasWords() ? ask(kind, followed, null, PART) : wire.next(kind, followed);
  }

  private List<SignOffSummary> signOffs() {
    SignOffs signOffs = wire.signOffsOf(story);
    return signOffs.summaries(signOffs.ids());
  }

  private Ask ask(
      SignOffKind kind,
      @Nullable SignOffSummary follows,
      @Nullable TakeRequest take,
      ExcerptAnchors excerpt) {
    var request =
        new SignOffRequest(
            kind,
            wire.now.plusMillis(++asks),
            follows == null ? null : follows.id(),
            FakeWire.WORDS,
            "",
            null,
            null,
            null,
            take);
    var ask = new Ask(story, "eve", request);
    ask.fields.put("headline", "The trial");
    ask.excerpt = excerpt;
    return ask;
  }

  private static int numberOf(SignOffSummary signOff) {
    return Integer.parseInt(signOff.fields().getOrDefault("take", "none"));
  }
}
