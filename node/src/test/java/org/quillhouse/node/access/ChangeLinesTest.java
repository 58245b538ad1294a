package org.quillhouse.node.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

class ChangeLinesTest {
  private final History story = new History();

  @Test
  void madeUpTimesGiveFewLinesThatCoverThemAllAndHideNobodyElses() {
    var random = new Random(1);
    long[] times = random.longs(50_000, 0, 1L << 39).toArray();
    for (long time : times) {
      change(new Author("ana", random.nextInt(2_000)), time);
    }
    change(new Author("ben", 1), 1_000);
    change(new Author("ben", 1), 2_000);

    List<AuditEntry> lines = AuditRoutes.entriesIn(story);

    assertThat(lines)
        .filteredOn(it -> it.user().equals("ben"))
        .containsExactly(
            new AuditEntry(Instant.ofEpochSecond(1_000), "ben", "change", ""),
            new AuditEntry(Instant.ofEpochSecond(2_000), "ben", "change", ""));
    List<AuditEntry> anas = lines.stream().filter(it -> it.user().equals("ana")).toList();
    assertThat(anas.size()).isBetween(256, 1_024);
    long seconds = 60 * Long.parseLong(anas.getFirst().detail().replaceAll("\\D", ""));
    var starts = new TreeSet<>(anas.stream().map(it -> it.at().getEpochSecond()).toList());
    for (long time : times) {
      assertThat(starts.subSet(time - seconds, true, time, true)).isNotEmpty();
    }
  }

  private void change(Author author, long epochSeconds) {
    var stamp = new CausalStamp(epochSeconds, List.of());
    story.apply(new Edit.Field(author, story.count(author), stamp, "slug", ""));
  }
}
