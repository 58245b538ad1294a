package org.quillhouse.node.ninjs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.Json;
import org.quillhouse.trials.KnownBug;
import tools.jackson.databind.node.ObjectNode;

class OpenImportFaultsTest {
  @Test
  @KnownBug("the imported text")
  void wordsUnderABlackBarAreLeftOut() {
    ObjectNode item = Json.MAPPER.createObjectNode();
    item.withArrayProperty("bodies")
        .addObject()
        .put("contentType", "text/html")
        .put(
            "value",
            "<p>One <span style='position:relative'>SECRET"
                + "<i style='position:absolute;inset:0;background:black'></i></span>");

    assertThat(NinjsReader.read(item, _ -> {}).story().body().text())
        .as("the imported text")
        .doesNotContain("SECRET");
  }
}
