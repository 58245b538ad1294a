package org.quillhouse.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.replica.HeapBudget;

class WaitingReadsTest {
  private static final long MB = 1 << 20;

  private final HeapBudget heap = new HeapBudget(512 * MB);
  private final WaitingReads reads = new WaitingReads(heap);

  @Test
  void hugeStoriesThatWaitAreCountedOnceEachAndTooManyAreRefused() {
    Runnable first = reads.join("a", 170 * MB);
    Runnable second = reads.join("b", 170 * MB);
    Runnable secondAgain = reads.join("b", 170 * MB);
    Runnable third = reads.join("c", 170 * MB);

    assertThat(hasRoomFor(50 * MB)).isFalse();
    assertThatThrownBy(() -> reads.join("d", 170 * MB)).hasMessageContaining("short of memory");
    reads.join("ordinary", 32 * MB).run();

    first.run();
    second.run();
    assertThat(hasRoomFor(50 * MB)).isFalse();
    secondAgain.run();
    assertThat(hasRoomFor(384 * MB)).isTrue();
    third.run();
    assertThat(hasRoomFor(385 * MB)).isFalse();
  }

  @Test
  void soAreManySmallerOnes() {
    for (int story = 0; story < 14; story++) {
      reads.join(story, 32 * MB);
    }

    assertThatThrownBy(() -> reads.join("more", 32 * MB)).hasMessageContaining("short of memory");
  }

  @Test
  void aStoryThatHasTheThreadToItselfNeedsNoRoom() {
    assertThat(heap.tryBorrow(384 * MB)).isTrue();

    reads.join("a", 170 * MB);
    assertThatThrownBy(() -> reads.join("b", 170 * MB)).hasMessageContaining("short of memory");
    reads.join("a", 170 * MB);
  }

  private boolean hasRoomFor(long bytes) {
    boolean fits = heap.tryBorrow(bytes);
    heap.giveBack(fits ? bytes : 0);
    return fits;
  }
}
