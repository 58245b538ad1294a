package org.quillhouse.node.put;

import org.junit.jupiter.api.Test;
import org.quillhouse.sync.node.replica.HeapBudget;
import org.quillhouse.text.Replica;
import org.quillhouse.text.edit.Author;
import org.quillhouse.trials.KnownBug;

/// A story that is within one reporter's share should still take a PUT.
class HeavyStoryPutTest {
  /// A tenth of the default, so the pieces stand for three million.
  private static final long HEAP_BYTES = (512L << 20) / 10;

  @Test
  @KnownBug("needs more memory than this node gives one user")
  void allTheLettersThatAUserCanTypeApartLeaveRoomForAPut() {
    var story = new Replica();
    var mallory = new Author("mallory", 1);
    for (int pieces = 0; pieces < 300_000; pieces++) {
      story.insert(mallory, 0, "x", 0);
    }

    try (var loan = new MemoryLoans(new HeapBudget(HEAP_BYTES), HEAP_BYTES, () -> 0).open("eve")) {
      new PutMemory("Two", loan::growTo).reserveFor(story.history());
    }
  }
}
