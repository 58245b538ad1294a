package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.signoff.item.SignOffKind;
import org.quillhouse.node.signoff.item.SignOffs;
import org.quillhouse.text.history.History;

/// An editor who signs off as much as one story will take. `SignOffFloodTest` has real nodes.
class SignOffLimitTest {
  private static final long HEAP_BYTES = 4 << 20;

  private final FakeWire wire = new FakeWire();
  private final FakeWire.FakeNode node = wire.node();
  private String user = "eve";

  SignOffLimitTest() {
    wire.limit = SignOffLimit.forHeap(HEAP_BYTES);
  }

  @Test
  void aStoryThatTakesNoMoreWordsLetsEachItemBeHeldAndKilledOnce() {
    for (String item : fillWithReleases("x".repeat(4_000))) {
      assertThat(sign(SignOffKind.UPDATE, item, "", "")).isNull();
      assertThat(sign(SignOffKind.HOLD, item, "", "Wait")).isNotNull();
      assertThat(sign(SignOffKind.HOLD, item, "", "Wait")).isNull();
      String kill = sign(SignOffKind.KILL, item, "", "Wrong");
      assertThat(sign(SignOffKind.KILL, item, "", "Wrong")).isNotNull().isEqualTo(kill);
    }
  }

  @Test
  void theLongestReasonsLeaveItSmallEnoughToLoad() {
    for (String item : fillWithReleases("")) {
      sign(SignOffKind.KILL, item, "", "\1".repeat(2_000));
    }

    assertCanBeLoaded();
  }

  @Test
  void everyItemCanStillBeKilledWhenAnEditorHasUsedUpTheRoom() {
    List<String> items = fillWithReleases("");
    items.forEach(item -> sign(SignOffKind.HOLD, item, "", "\1".repeat(2_000)));
    assertThat(sign(SignOffKind.KILL, items.getLast(), "", "x".repeat(2_000))).isNull();

    for (String item : items) {
      assertThat(sign(SignOffKind.KILL, item, "", "\"".repeat(100))).isNotNull();
    }

    assertCanBeLoaded();
  }

  @Test
  void anEditorWhoseRefusalsFillTheirRoomGets503AndNobodyElseDoes() {
    List<Integer> statuses =
        Stream.generate(
                () -> node.statusOf(wire.ask("live", "mallory", SignOffKind.KILL, "none", "")))
            .limit(100)
            .toList();

    assertThat(statuses).startsWith(422).endsWith(503);
    assertThat(node.statusOf(wire.ask("live", "eve", SignOffKind.KILL, "none", ""))).isEqualTo(422);
  }

  @Test
  void anEditorWhoFillsAStoryInEveryWayCannotKeepAColleagueFromCorrectingOrHolding() {
    String verdict = sign(SignOffKind.RELEASE, null, "", "");
    user = "mallory";
    List<String> items = fillWithReleases("");
    items.forEach(item -> sign(SignOffKind.HOLD, item, "", "\1".repeat(2_000)));
    items.forEach(item -> sign(SignOffKind.KILL, item, "", "\"".repeat(100)));

    user = "eve";
    String correction = sign(SignOffKind.CORRECTION, verdict, "", "Not guilty");

    assertThat(correction).isNotNull();
    assertThat(sign(SignOffKind.HOLD, correction, "", "Wait")).isNotNull();
  }

  @Test
  void theRoomThatIsKeptForColleaguesLeavesItSmallEnoughToLoad() {
    user = "mallory";
    List<String> items = fillWithReleases("");
    items.forEach(item -> sign(SignOffKind.HOLD, item, "", "\1".repeat(2_000)));
    items.forEach(item -> sign(SignOffKind.KILL, item, "", "\"".repeat(100)));

    user = "eve";
    List<String> kept =
        Stream.generate(() -> sign(SignOffKind.RELEASE, null, "", ""))
            .limit(100)
            .filter(Objects::nonNull)
            .toList();
    assertThat(kept)
        .isNotEmpty()
        .allMatch(item -> sign(SignOffKind.KILL, item, "", "\"".repeat(100)) != null);

    assertThat(sign(SignOffKind.RELEASE, null, "", "")).isNull();
    assertCanBeLoaded();
  }

  @Test
  void twoEditorsWhoFillAStoryTogetherCannotKeepAColleagueFromCorrecting() {
    String verdict = sign(SignOffKind.RELEASE, null, "", "");
    for (String hostile : List.of("mallory", "trudy")) {
      user = hostile;
      List<String> items = releaseUntilRefused("");
      items.forEach(item -> sign(SignOffKind.HOLD, item, "", "\1".repeat(2_000)));
      items.forEach(item -> sign(SignOffKind.KILL, item, "", "\"".repeat(100)));
    }

    user = "eve";
    assertThat(sign(SignOffKind.CORRECTION, verdict, "", "Not guilty")).isNotNull();
  }

  @Test
  void anyNumberOfEditorsLeaveItSmallEnoughToLoad() {
    var items = new ArrayList<>(fillWithReleases(""));
    items.forEach(item -> sign(SignOffKind.HOLD, item, "", "\1".repeat(2_000)));
    for (int editor = 0; editor < 50; editor++) {
      user = "editor" + editor;
      items.addAll(releaseUntilRefused(""));
    }

    assertThat(items).allMatch(item -> sign(SignOffKind.KILL, item, "", "\"".repeat(100)) != null);
    assertCanBeLoaded();
  }

  @Test
  void soDoThirtyNodesThatAllEndTheEmbargoesOfAFullStory() {
    List<Integer> statuses =
        Stream.generate(() -> node.statusOf(wire.release("live").until(FakeWire.EMBARGO)))
            .limit(20)
            .toList();
    assertThat(statuses).startsWith(200).endsWith(422);
    wire.now = FakeWire.EMBARGO;

    onThirtyNodesAtOnce(each -> wire.customer().pollThrough(() -> each));

    assertThat(wire.customer().poll()).hasSize(Collections.frequency(statuses, 200));
    assertCanBeLoaded();
  }

  @Test
  void claimsAndOffersThatLostCountAgainstTheLimit() {
    int taken = 0;
    for (int status = 200; status == 200; taken++) {
      FakeWire.Ask release = wire.release("live");
      onThirtyNodesAtOnce(each -> each.statusOf(release));
      status = node.statusOf(release);
    }

    assertThat(taken).isBetween(2, 40);
    assertCanBeLoaded();
  }

  @Test
  void aFullStoryLoadsThoughThirtyNodesRaceForEachOfItsKills() {
    List<String> items = fillWithReleases("");
    items.forEach(item -> sign(SignOffKind.HOLD, item, "", "\1".repeat(2_000)));

    for (String item : items) {
      FakeWire.Ask kill = wire.ask("live", user, SignOffKind.KILL, item, "\"".repeat(100));
      var allHaveRead = new Phaser(30);
      // All of them file it, and then all claim the ledger's next place.
      onThirtyNodes(each ->
          each.beforeWrite(0, allHaveRead::arriveAndAwaitAdvance)
              .beforeWrite(1, allHaveRead::arriveAndAwaitAdvance)
              .statusOf(kill));
      assertCanBeLoaded();
    }
  }

  /// Each write takes a moment, so that they overlap.
  private void onThirtyNodesAtOnce(Consumer<FakeWire.FakeNode> request) {
    onThirtyNodes(
        each -> request.accept(each.beforeEachWrite(_ -> LockSupport.parkNanos(20_000_000))));
  }

  private void onThirtyNodes(Consumer<FakeWire.FakeNode> request) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 30; i++) {
        FakeWire.FakeNode each = wire.node();
        threads.execute(() -> request.accept(each));
      }
    }
  }

  private void assertCanBeLoaded() {
    var history = new History();
    node.read(SignOffs.storedAs("live")).forEach(history::apply);
    assertThat(history.sizeBytes())
        .as("the bytes of the story's sign-offs")
        .isLessThan(HEAP_BYTES / 8 * 3);
  }

  private List<String> fillWithReleases(String slug) {
    List<String> items = releaseUntilRefused(slug);
    assertThat(items).hasSizeGreaterThan(10);
    return items;
  }

  private List<String> releaseUntilRefused(String slug) {
    var items = new ArrayList<String>();
    for (String id = sign(SignOffKind.RELEASE, null, slug, "");
        id != null;
        id = sign(SignOffKind.RELEASE, null, slug, "")) {
      items.add(id);
      assertThat(items).hasSizeLessThan(1_000);
    }
    return items;
  }

  /// Returns its id, or null if the limit refuses it.
  private @Nullable String sign(
      SignOffKind kind, @Nullable String follows, String slug, String reason) {
    FakeWire.Ask ask = wire.ask("live", user, kind, follows, reason);
    ask.fields.put("slug", slug);
    try {
      return node.sign(ask).id();
    } catch (HttpProblem problem) {
      assertThat(problem.detail()).containsAnyOf("so many sign-offs", "room only for kills");
      return null;
    }
  }
}
