package org.quillhouse.sync.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.Layout.Fact;
import org.quillhouse.sync.node.Layout.Section;

/// Disks in use have these keys. A change here needs a new format version and a migration.
class LayoutTest {
  @Test
  void storiesAreWhereEarlierVersionsPutThem() {
    assertThat(hex(Layout.batch("budget", Section.LOG, 258)))
        .isEqualTo("735b627564676574000200000102");
    assertThat(hex(Layout.digest("budget", 1).key())).isEqualTo("645b1d627564676574");
    assertThat(hex(Layout.fact(Fact.FIT, 17))).isEqualTo("6e053137");
  }

  @Test
  void aStoryDoesNotTakeInAnotherWhoseIdStartsWithItsOwn() {
    assertThat(hex(Layout.storyPrefix("budget"))).endsWith("00");
  }

  private static String hex(byte[] key) {
    return HexFormat.of().formatHex(key);
  }
}
