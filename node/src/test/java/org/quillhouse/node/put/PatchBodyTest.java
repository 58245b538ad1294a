package org.quillhouse.node.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;

final class PatchBodyTest {
  @Test
  void onlyAStringIsInserted() {
    assertThat(inserting("\"13\"").changes()).containsExactly(new Splice(0, 0, "13"));

    for (String json : List.of("false", "13", "1.50")) {
      assertThat(catchThrowable(() -> inserting(json)))
          .as("the refusal of " + json)
          .isInstanceOf(JacksonException.class);
    }
  }

  private static PatchBody inserting(String json) {
    String body =
        "{\"version\":\"\",\"changes\":[{\"at\":0,\"deleted\":0,\"inserted\":%s}]}".formatted(json);
    return PatchBody.MAPPER.readValue(body, PatchBody.class);
  }
}
