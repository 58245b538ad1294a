package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quillhouse.node.signoff.FakeWire.NOON;
import static org.quillhouse.node.signoff.item.SignOffKind.HOLD;
import static org.quillhouse.node.signoff.item.SignOffKind.KILL;

import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.archive.Purges;
import org.quillhouse.node.signoff.FakeWire.Ask;
import org.quillhouse.node.signoff.item.SignOffSummary;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.edit.Edit;

/// What a purge does to the statements of the wire.
final class ErasureTest {
  private static final Checksum CHECKSUM = new Checksum(11);

  private final FakeWire wire = new FakeWire();

  /// Erases every statement of `wire`, and checks that none counts for anything else.
  static void purge(FakeWire wire, String story) {
    var erasure = new Erasure(new Purges(Purges.order(story, story)::get), CHECKSUM);
    wire.stories.forEach((id, statements) ->
        statements.replaceAll(whole -> {
          Edit.SignOff left = erasure.mayChange(id) ? erasure.of(whole) : whole;
          assertThat(CHECKSUM.of(left)).isEqualTo(CHECKSUM.of(whole));
          assertThat(erasure.of(left)).isEqualTo(left);
          return left;
        }));
  }

  @Test
  void aFeedOfVolumesThatWereFullByWeightKeepsEveryItemAndEveryCursor() {
    var all = new ArrayList<String>();
    var behind = wire.customer();
    for (int take = 0; take < 60; take++) {
      SignOffSummary release = wire.sign(release("ban", "Smith ".repeat(1_000)));
      all.add(release.id());
      all.add(wire.sign(wire.ask("ban", "eve", KILL, release.id(), "It names Smith.")).id());
      if (take == 20) {
        assertThat(behind.idsAt(NOON)).containsExactlyInAnyOrderElementsOf(all);
      }
    }
    all.add(wire.sign(release("budget", "Taxes rise")).id());

    purge(wire, "ban");

    assertThat(wire.stories.toString()).contains("Taxes rise").doesNotContain("Smith");
    assertThat(behind.idsAt(NOON)).containsExactlyInAnyOrderElementsOf(all.subList(42, all.size()));
    assertThat(wire.customer().idsAt(NOON)).containsExactlyInAnyOrderElementsOf(all);
    assertThat(wire.signOffsOf("ban").find(all.getFirst()).orElseThrow().fields())
        .isEqualTo(Map.of("desk", "courts"));
  }

  @Test
  void aKillCanGoWithoutTheHeadlineAndSlugThatAHoldRepeats() {
    SignOffSummary release = wire.sign(release("ban", "Smith named"));
    SignOffSummary hold = wire.sign(wire.next(HOLD, release));
    var request =
        new SignOffRequest(KILL, NOON, hold.id(), null, "Court order", null, null, true, null);

    assertThat(hold.fields()).containsKeys("headline", "slug");
    assertThat(wire.sign(new Ask("ban", "eve", request)).fields()).isEmpty();
  }

  private Ask release(String story, String headline) {
    Ask ask = wire.release(story);
    ask.fields.putAll(
        Map.of("headline", headline, "slug", headline.substring(0, 5), "desk", "courts"));
    return ask;
  }
}
