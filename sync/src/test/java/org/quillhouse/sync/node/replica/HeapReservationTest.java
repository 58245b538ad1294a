package org.quillhouse.sync.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quillhouse.sync.node.env.Disk;
import org.quillhouse.sync.node.storage.DiskLayout;
import org.quillhouse.text.Checksum;
import org.quillhouse.text.Replica;
import org.quillhouse.text.codec.Batch;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Edit;

/// A paste takes memory from its first page on, and not only once it is whole.
class HeapReservationTest {
  private static final Checksum CHECKSUM = new Checksum(7);
  private static final int HALF = 1_000_000;
  private static final Edit PASTE =
      new Replica().insert(new Author("ana", 1), 0, "文".repeat(2 * HALF), 0);

  @ParameterizedTest
  @EnumSource(names = {"PAGE", "LOG"})
  void aReadFromDiskGivesUpInsideAPasteForWhichThereIsNoRoom(DiskLayout.Section section) {
    var reservation = new HeapReservation(new HeapBudget(4 << 20));
    Iterator<Disk.Entry> halves = List.of(half(section, 0), half(section, 1)).iterator();

    assertThat(LoadedReplica.read(halves, CHECKSUM, reservation, 0)).isEmpty();
    assertThat(halves).hasNext();
  }

  @Test
  void aDownloadThatBreaksOffInsideAPasteStillCountsAndCanBePushedOut() {
    var replica = new StoryReplica(CHECKSUM);
    var heapBudget = new HeapBudget(96 << 20);
    var reservation = new HeapReservation(heapBudget);
    assertThat(reservation.tryExpect(PASTE.weight())).isTrue();

    replica.addSaved(PASTE.slice(0, HALF));
    reservation.follow(replica);
    reservation.trim();

    assertThat(heapBudget.storiesBytes()).isGreaterThan(2L * HALF);
    assertThat(reservation.isBig()).isTrue();
  }

  /// A log is read as unsaved, which takes several times what it will once it is saved.
  @Test
  void aStoryWhoseLogTakesMoreThanItsShareIsLoadedOnceItIsAlone() {
    var heapBudget = new HeapBudget(8 << 20);
    var other = new HeapReservation(heapBudget);
    var reservation = new HeapReservation(heapBudget);
    assertThat(other.tryExpect(600_000)).isTrue();
    assertThat(isRead(DiskLayout.Section.LOG, reservation)).isFalse();
    assertThat(reservation.tryAgain()).isFalse();

    other.release();

    assertThat(reservation.tryAgain()).isTrue();
    assertThat(isRead(DiskLayout.Section.LOG, reservation)).isTrue();
    assertThat(reservation.tryExpect(HALF / 4)).as("room to learn what is saved").isTrue();
  }

  @Test
  void aStoryThatNearlyFillsItsShareDoesNotAskForMoreThanThatAfterWaiting() {
    var unbounded = new HeapReservation(new HeapBudget(1 << 30));
    assertThat(isRead(DiskLayout.Section.PAGE, unbounded)).isTrue();
    var heapBudget = new HeapBudget(unbounded.usedBytes() / 11 * 32);
    var other = new HeapReservation(heapBudget);
    var reservation = new HeapReservation(heapBudget);
    assertThat(other.tryExpect(unbounded.usedBytes() / 5)).isTrue();
    assertThat(isRead(DiskLayout.Section.PAGE, reservation)).isFalse();

    other.release();

    assertThat(reservation.tryAgain()).isTrue();
    assertThat(isRead(DiskLayout.Section.PAGE, reservation)).isTrue();
  }

  @Test
  void theLargestStoryThatIsAdmittedGetsRoomForItsDownload() {
    long heapBytes = 512 << 20;
    var reservation = new HeapReservation(new HeapBudget(heapBytes));

    // Plain letters that pack well take one byte for each of their weight.
    assertThat(reservation.tryExpect(heapBytes / 32 * 11) || reservation.tryAgain()).isTrue();
  }

  @Test
  void aDownloadStopsOnceItsStoryProvesTooLargeForThisNode() {
    var replica = new StoryReplica(CHECKSUM);
    var reservation = new HeapReservation(new HeapBudget(8 << 20));
    assertThat(reservation.tryExpect(2L * PASTE.weight())).isTrue();

    replica.addSaved(PASTE);
    reservation.follow(replica);

    assertThat(reservation.tryExpect(PASTE.weight()) || reservation.tryAgain()).isFalse();
  }

  private static boolean isRead(DiskLayout.Section section, HeapReservation reservation) {
    Iterator<Disk.Entry> halves = List.of(half(section, 0), half(section, 1)).iterator();
    return LoadedReplica.read(halves, CHECKSUM, reservation, 0).isPresent();
  }

  private static Disk.Entry half(DiskLayout.Section section, int index) {
    return new Disk.Entry(
        DiskLayout.batch("archive", section, index),
        Batch.encode(List.of(PASTE.slice(index * HALF, (index + 1) * HALF))));
  }
}
