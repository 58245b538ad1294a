package org.quillhouse.sync.node.replica;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import org.quillhouse.text.Checksum;

class LoadingWarmUpTest {
  /// A node would start all the same if it did not, and only be slower.
  @Test
  void theMadeUpStoryLoads() {
    assertThatCode(() -> LoadingWarmUp.run(new Checksum(1))).doesNotThrowAnyException();
  }
}
