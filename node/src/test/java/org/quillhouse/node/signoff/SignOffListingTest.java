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
import org.quillhouse.node.signoff.feed.SignOffKind;
import org.quillhouse.node.signoff.feed.SignOffRecord;
import org.quillhouse.node.signoff.feed.SignOffs;
import org.quillhouse.node.signoff.feed.WireItem;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

class SignOffListingTest {
  private static final Instant NOON = Instant.parse("2031-05-01T12:00:00Z");

  /// With conflicts, retries, embargoes, and nodes that differ in their order and their clocks.
  @Test
  void whatHasChangedAddsUpToTheWholeList() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      var saved = new ArrayList<SignOffRecord>();
      var summaries = new HashMap<String, SignOffs.Summary>();
      var items = new HashMap<String, WireItem>();
      String cursor = "";
      for (int second = 0; second < 60; second++) {
        Instant now = NOON.plusSeconds(second + random.nextInt(3));
        for (int more = random.nextInt(3); more > 0; more--) {
          SignOffRecord earlier =
              saved.isEmpty() || random.nextInt(3) == 0
                  ? null
                  : saved.get(random.nextInt(saved.size()));
          SignOffKind kind =
              earlier == null
                  ? SignOffKind.RELEASE
                  : SignOffKind.values()[random.nextInt(SignOffKind.values().length)];
          Instant embargo = random.nextBoolean() ? now.plusSeconds(random.nextInt(9)) : null;
          boolean isRetry = random.nextInt(8) == 0;
          saved.add(earlier != null && isRetry ? earlier : statement(kind, earlier, embargo, now));
        }
        if (random.nextInt(5) == 0) {
          Collections.shuffle(saved.subList(Math.max(0, saved.size() - 3), saved.size()), random);
        }
        SignOffs signOffs = signOffsOf(saved);

        SignOffListing news = SignOffListing.of(signOffs, cursor, now);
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
    var saved = new ArrayList<SignOffRecord>();
    for (int second = 0; second < 100; second++) {
      saved.add(statement(SignOffKind.RELEASE, null, null, NOON.plusSeconds(second)));
    }
    String cursor = SignOffListing.of(signOffsOf(saved), "", NOON).cursor();
    saved.add(statement(SignOffKind.KILL, saved.getFirst(), null, NOON));

    SignOffListing news = SignOffListing.of(signOffsOf(saved), cursor, NOON);

    assertThat(news.partial()).isTrue();
    assertThat(news.signOffs())
        .extracting(SignOffs.Summary::kind)
        .containsExactly(SignOffKind.RELEASE, SignOffKind.KILL);
    assertThat(news.items()).extracting(WireItem::state).containsExactly(WireItem.State.KILLED);
    assertThat(SignOffListing.of(signOffsOf(saved.subList(0, 50)), cursor, NOON).partial())
        .as("as after a restore from a backup")
        .isFalse();
  }

  private static SignOffRecord statement(
      SignOffKind kind, @Nullable SignOffRecord earlier, @Nullable Instant embargo, Instant now) {
    var fields = new TreeMap<String, String>();
    if (embargo != null) {
      fields.put("embargo", embargo.toString());
    }
    return new SignOffRecord(
        SignOffRecord.FORMAT,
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
        earlier == null ? null : now);
  }

  private static SignOffs signOffsOf(List<SignOffRecord> saved) {
    var author = new Author("(sign-off)", 1);
    var edits = new ArrayList<Edit.SignOff>();
    saved.forEach(it -> edits.add(new Edit.SignOff(author, edits.size(), null, it.encode())));
    return new SignOffs(edits);
  }
}
