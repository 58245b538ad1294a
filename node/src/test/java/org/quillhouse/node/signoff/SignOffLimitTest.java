package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.SignedText;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// An editor who signs off as much as one story will take. `SignOffFloodTest` has real nodes.
class SignOffLimitTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");
  private static final long HEAP_BYTES = 2 << 20;

  private final SignOffLimit limit = SignOffLimit.forHeap(HEAP_BYTES);
  private final List<Edit.SignOff> edits = new ArrayList<>();
  private String user = "eve";

  /// How many attempts at each request pass the check before any is saved.
  private int copies = 1;

  @Test
  void aStoryThatTakesNoMoreWordsLetsEachItemBeHeldAndKilledOnce() {
    for (String item : fillWithReleases("x".repeat(4_000))) {
      assertThat(sign(SignOffKind.UPDATE, item, "", "")).isNull();
      assertThat(sign(SignOffKind.HOLD, item, "", "Wait")).isNotNull();
      assertThat(sign(SignOffKind.HOLD, item, "", "Wait")).isNull();
      assertThat(sign(SignOffKind.KILL, item, "", "Wrong")).isNotNull();
      assertThat(sign(SignOffKind.KILL, item, "", "Wrong")).isNull();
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
  void anEditorWhoSendsEachKillManyTimesAtOnceIsStoppedAndNobodyElseIs() {
    List<String> items = fillWithReleases("x".repeat(1_000));
    user = "mallory";
    copies = 24;
    var live = new ArrayList<>(items);
    live.removeIf(item -> sign(SignOffKind.KILL, item, "", "") != null);

    user = "eve";
    copies = 1;
    assertThat(live).isNotEmpty().allMatch(item -> sign(SignOffKind.KILL, item, "", "") != null);
    assertCanBeLoaded();
  }

  @Test
  void anEditorWhoFillsAStoryInEveryWayCannotKeepAColleagueFromCorrectingOrHolding() {
    String verdict = sign(SignOffKind.RELEASE, null, "", "");
    user = "mallory";
    List<String> items = fillWithReleases("");
    items.forEach(item -> sign(SignOffKind.HOLD, item, "", "\1".repeat(2_000)));
    items.forEach(item -> sign(SignOffKind.KILL, item, "", "\"".repeat(100)));
    for (String item : items) {
      edits.add(
          new Edit.SignOff(
              new Author("(sign-off)", 1), edits.size(), null, "vote " + item + " 1 out"));
    }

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

  private void assertCanBeLoaded() {
    var history = new History();
    edits.forEach(history::apply);
    assertThat(history.sizeBytes()).isLessThan(HEAP_BYTES / 8 * 3);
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
    Instant now = NOON.plusMillis(edits.size());
    var words = kind.hasWords() ? new SignedText("AA", 0, 1, "00") : null;
    var request = new SignOffRequest(kind, now, follows, words, reason);
    var signOffs = new SignOffs(edits);
    try {
      limit.check(request, user, signOffs, now);
    } catch (HttpProblem _) {
      return null;
    }
    var proof = new VersionedText.Range(new TreeMap<>(Map.of("slug", slug)), "x", null);
    SignOffRecord signOff =
        request.check("live", user, signOffs, words == null ? null : proof, now);
    for (int copy = 0; copy < copies; copy++) {
      edits.add(
          new Edit.SignOff(new Author("(sign-off)", 1), edits.size(), null, signOff.encode()));
    }
    return signOff.id();
  }
}
