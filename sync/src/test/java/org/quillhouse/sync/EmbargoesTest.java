package org.quillhouse.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.CausalStamp;
import org.quillhouse.text.edit.Edit;
import org.quillhouse.text.history.History;

/// The browser's `embargo.test.ts` passes the same cases.
class EmbargoesTest {
  private static final long NOTED_MILLIS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  @ParameterizedTest
  @CsvFileSource(resources = "/golden/embargo-times.tsv", delimiter = '\t', nullValues = "none")
  void aValueIsOneTimeOrNone(String value, @Nullable Instant time, boolean mayBeEntered) {
    assertThat(EmbargoTime.parse(value).orElse(null)).isEqualTo(time);
    assertThat(EmbargoTime.mayBeEntered(value)).isEqualTo(mayBeEntered);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/golden/embargo-changes.tsv", delimiter = '\t')
  void onlyAnEditorsTimeOrClearingMakesAnEmbargoEarlier(ArgumentsAccessor row) {
    var changes = new ArrayList<Edit.Field>();
    for (int i = 1; i < row.size(); i++) {
      String value = Objects.requireNonNullElse(row.getString(i), "");
      var author = new Author("ana", i);
      boolean isOfWrite = value.startsWith("!");
      if (isOfWrite) {
        var stamp = new CausalStamp(0, List.of());
        changes.add(new Edit.Field(author, 0, stamp, PutField.NAME, ""));
        changes.add(new Edit.Field(author, 1, stamp.covering(3), PutField.NAME, "wrote fields "));
      }
      var change =
          new Edit.Field(
              author, isOfWrite ? 2 : 0, null, Embargoes.FIELD, value.replaceFirst("^[*!~]+", ""));
      changes.add(change);
      if (value.contains("*")) {
        changes.add(Embargoes.noteOn(change, i, NOTED_MILLIS));
      }
      if (value.startsWith("~")) {
        changes.add(new Edit.Field(author, 1, null, Embargoes.NOTES, "follows nothing"));
      } else if (isOfWrite) {
        Embargoes.conditionOn(changes.getFirst())
            .forEach((name, it) -> changes.add(new Edit.Field(author, 3, null, name, it)));
      }
    }

    String expected = Objects.requireNonNull(row.getString(0)).replace("none", "");
    String mark = Embargoes.isUnfinishedAmong(changes) ? "?" : "";
    assertThat(mark + Embargoes.standingAmong(changes)).isEqualTo(expected);
    var story = new History();
    changes.forEach(story::apply);
    assertThat(mark + Embargoes.fieldsOf(story).getOrDefault(Embargoes.FIELD, ""))
        .isEqualTo(expected);
  }
}
