package org.quillhouse.sync.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.quillhouse.sync.Shards;
import org.quillhouse.sync.node.storage.DiskLayout.Fact;
import org.quillhouse.sync.node.storage.DiskLayout.Section;

/// Disks in use have these keys. A change here needs a new format version and a migration.
class DiskLayoutTest {
  @Test
  void storiesAreWhereEarlierVersionsPutThem() {
    assertThat(hex(DiskLayout.batch("budget", Section.LOG, 258)))
        .isEqualTo("730b5b627564676574000200000102");
    assertThat(hex(DiskLayout.digest(Shards.DEFAULT, "budget", 1).key()))
        .isEqualTo("6402d60d627564676574");
    assertThat(hex(DiskLayout.fact(Fact.COMPLETE, 17))).isEqualTo("6e053137");
  }

  @Test
  void aStoryDoesNotTakeInAnotherWhoseIdStartsWithItsOwn() {
    assertThat(hex(DiskLayout.storyPrefix("budget"))).endsWith("00");
  }

  private static String hex(byte[] key) {
    return HexFormat.of().formatHex(key);
  }
}
