package org.quillhouse.trials;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  @KnownBug("as it should")
  void aTestThatFailsForItsReasonPasses() {
    fail("This fails, as it should.");
  }

  @Test
  void aBugThatIsGoneFailsTheSuite() {
    assertThatThrownBy(() -> ExpectedFailure.require("old text", () -> {}))
        .hasMessageContaining("no longer shows");
  }

  @Test
  void anotherFailureOrASkipFailsTheSuite() {
    assertThatThrownBy(() -> ExpectedFailure.require("old text", () -> fail("no such port")))
        .hasMessageContaining("should have failed with: old text");
    assertThatThrownBy(() -> ExpectedFailure.require("old text", () -> abort("not root")))
        .isExactlyInstanceOf(AssertionError.class);
  }
}
