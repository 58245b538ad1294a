package org.quillhouse.sync.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quillhouse.text.Author;
import org.quillhouse.text.Batch;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Edit;
import org.quillhouse.text.Replica;

/// A paste takes memory from its first page on, and not only once it is whole.
class FootprintTest {
  private static final Checksum CHECKSUM = new Checksum(7);
  private static final int HALF = 1_000_000;
  private static final Edit PASTE =
      new Replica().insert(new Author("ana", 1), 0, "文".repeat(2 * HALF), 0);

  @ParameterizedTest
  @EnumSource(names = {"PAGE", "LOG"})
  void aReadFromDiskGivesUpInsideAPasteForWhichThereIsNoRoom(Layout.Section section) {
    var footprint = new Footprint(new Memory(4 << 20));
    Iterator<Disk.Entry> halves = List.of(half(section, 0), half(section, 1)).iterator();

    assertThat(Stored.read(halves, CHECKSUM, footprint, 0)).isEmpty();
    assertThat(halves).hasNext();
  }

  @Test
  void aDownloadThatBreaksOffInsideAPasteStillCountsAndCanBePushedOut() {
    var copy = new Copy(CHECKSUM);
    var memory = new Memory(96 << 20);
    var footprint = new Footprint(memory);
    assertThat(footprint.tryExpect(PASTE.weight())).isTrue();

    copy.addSaved(PASTE.slice(0, HALF));
    footprint.follow(copy);
    footprint.trim();

    assertThat(memory.storiesBytes()).isGreaterThan(2L * HALF);
    assertThat(footprint.isBig()).isTrue();
  }

  private static Disk.Entry half(Layout.Section section, int index) {
    return new Disk.Entry(
        Layout.batch("archive", section, index),
        Batch.encode(List.of(PASTE.slice(index * HALF, (index + 1) * HALF))));
  }
}
