package org.quillhouse.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class JsonTest {
  @Test
  void aNameThatIsTooLongToRememberIsRefusedByEveryMapperMadeFromOurs() {
    byte[] body = ("{\"" + "x".repeat(1_100) + "\":1}").getBytes(UTF_8);

    assertThatThrownBy(() -> Json.MAPPER.rebuild().build().readTree(body))
        .hasMessageContaining("Name length");
  }
}
