package org.quillhouse.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class NamesTest {
  private static final Pattern RULE = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  @Test
  void everyCharacterIsJudgedByTheRuleInEveryPlace() {
    for (int code = 0; code <= Character.MAX_VALUE; code++) {
      String one = String.valueOf((char) code);
      List.of(one, one + "a", "a" + one).forEach(NamesTest::assertFollowsTheRule);
    }
  }

  @Test
  void aNameHasFromOneTo128Characters() {
    List.of("", "a".repeat(128), "a".repeat(129)).forEach(NamesTest::assertFollowsTheRule);
  }

  private static void assertFollowsTheRule(String name) {
    assertThat(Names.isValid(name)).as("'%s'", name).isEqualTo(RULE.matcher(name).matches());
  }
}
