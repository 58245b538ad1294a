package org.quillhouse.node.signoff;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.Author;
import org.quillhouse.text.Edit;

class ListingTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");

  /// With conflicts, retries, embargoes, and nodes that differ in their order and their clocks.
  @Test
  void whatHasChangedAddsUpToTheWholeList() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      var saved = new ArrayList<Statement>();
      var summaries = new HashMap<String, SignOffs.Summary>();
      var items = new HashMap<String, WireItem>();
      String cursor = "";
      for (int second = 0; second < 60; second++) {
        Instant now = NOON.plusSeconds(second + random.nextInt(3));
        for (int more = random.nextInt(3); more > 0; more--) {
          Statement earlier =
              saved.isEmpty() || random.nextInt(3) == 0
                  ? null
                  : saved.get(random.nextInt(saved.size()));
          Kind kind =
              earlier == null ? Kind.RELEASE : Kind.values()[random.nextInt(Kind.values().length)];
          Instant embargo = random.nextBoolean() ? now.plusSeconds(random.nextInt(9)) : null;
          boolean isRetry = random.nextInt(8) == 0;
          saved.add(earlier != null && isRetry ? earlier : statement(kind, earlier, embargo, now));
        }
        if (random.nextInt(5) == 0) {
          Collections.shuffle(saved.subList(Math.max(0, saved.size() - 3), saved.size()), random);
        }
        SignOffs signOffs = signOffsOf(saved);

        Listing news = Listing.of(signOffs, cursor, now);
        news.signOffs().forEach(it -> summaries.put(it.id(), it));
        news.items().forEach(it -> items.put(it.uri(), it));
        cursor = news.cursor();

        assertThat(summaries.values()).as("seed %d", seed).hasSameElementsAs(signOffs.summaries());
        assertThat(items.values()).as("seed %d", seed).hasSameElementsAs(signOffs.items(now));
      }
    }
  }

  @Test
  void aKillIsListedWithoutTheOtherItems() {
    var saved = new ArrayList<Statement>();
    for (int second = 0; second < 100; second++) {
      saved.add(statement(Kind.RELEASE, null, null, NOON.plusSeconds(second)));
    }
    String cursor = Listing.of(signOffsOf(saved), "", NOON).cursor();
    saved.add(statement(Kind.KILL, saved.getFirst(), null, NOON));

    Listing news = Listing.of(signOffsOf(saved), cursor, NOON);

    assertThat(news.partial()).isTrue();
    assertThat(news.signOffs())
        .extracting(SignOffs.Summary::kind)
        .containsExactly(Kind.RELEASE, Kind.KILL);
    assertThat(news.items()).extracting(WireItem::state).containsExactly(WireItem.State.KILLED);
    assertThat(Listing.of(signOffsOf(saved.subList(0, 50)), cursor, NOON).partial())
        .as("as after a restore from a backup")
        .isFalse();
  }

  private static Statement statement(
      Kind kind, @Nullable Statement earlier, @Nullable Instant embargo, Instant now) {
    var fields = new TreeMap<String, String>();
    if (embargo != null) {
      fields.put("embargo", embargo.toString());
    }
    return new Statement(
        Statement.FORMAT,
        "live",
        "eve",
        now,
        kind,
        earlier == null ? null : earlier.id(),
        earlier == null ? null : earlier.first(),
        earlier == null ? 1 : earlier.revision() + 1,
        null,
        fields,
        "",
        null,
        (earlier != null && earlier.isEmbargoedAt(now)) ? true : null);
  }

  private static SignOffs signOffsOf(List<Statement> saved) {
    var author = new Author("(sign-off)", 1);
    var edits = new ArrayList<Edit.SignOff>();
    saved.forEach(it -> edits.add(new Edit.SignOff(author, edits.size(), null, it.encode())));
    return new SignOffs(edits);
  }
}
