package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quillhouse.node.api.VersionName;
import org.quillhouse.node.http.HttpProblem;
import org.quillhouse.sync.PutField;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;
import org.quillhouse.text.history.Version;

class WriteSpellingsTest {
  private static final int SEEDS = 2_000;
  private static final List<String> USERS = List.of("ana", "Ana de la Cruz", "unchanged 1 2", "7");

  @Test
  void aTurnReadsBackAsItWasSpelled() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      String user = USERS.get(seed % USERS.size());
      String request = WriteRecord.hashOfRequest(Stream.of("" + seed));
      List<Turn> turns =
          List.of(
              new Turn.Taken(
                  random.nextLong(),
                  seed,
                  new Id(new Author(user, random.nextLong()), random.nextInt(3))),
              new Turn.Unchanged(
                  random.nextLong(),
                  seed,
                  random.nextInt(99),
                  request,
                  random.nextBoolean() ? "" : request,
                  user));

      assertThat(turns).map(it -> Turn.parse(it.spelled())).as("seed %d", seed).isEqualTo(turns);
    }
  }

  @Test
  void aRecordThatALaptopHasDamagedIsReadButPassesForNoOther() {
    var record = new WriteRecord(Part.BODY, "abc123", "def456");
    String prefix = PutField.recordPrefix("body");
    for (int seed = 0; seed < SEEDS; seed++) {
      String value = prefix + damaged(record.spelled().substring(prefix.length()), seed);

      assertThat(WriteRecord.parse(Part.BODY, value).equals(record))
          .as("seed %d", seed)
          .isEqualTo(value.equals(record.spelled()));
    }
  }

  @Test
  void aVersionReadsBackWithItsCountAndADamagedOneGetsNoWorseThan400() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Version version = Version.of(Map.of(new Author("ana", seed), 1 + seed));
      String name = VersionName.of(version, seed % 300);
      String bad = damaged(name, seed);

      assertThat(VersionName.parse(name)).isEqualTo(version);
      assertThat(VersionName.unchangedIn(name)).isEqualTo(seed % 300);
      assertThat(VersionName.unchangedIn(bad)).isNotNegative();
      Throwable refusal = catchThrowable(() -> VersionName.parse(bad));
      assertThat(refusal == null || (refusal instanceof HttpProblem it && it.status() == 400))
          .as("seed %d: %s", seed, refusal)
          .isTrue();
    }
  }

  private static String damaged(String text, int seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<String> junk = List.of("", " ", ".", ".0", ".99999999999", "-", "\n", "😀");
    int from = random.nextInt(text.length() + 1);
    int to =
        random.nextBoolean() ? text.length() : Math.min(text.length(), from + random.nextInt(3));
    return text.substring(0, from) + junk.get(random.nextInt(junk.size())) + text.substring(to);
  }
}
