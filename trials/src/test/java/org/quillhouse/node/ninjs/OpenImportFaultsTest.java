package org.quillhouse.node.ninjs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quillhouse.node.config.Json;
import org.quillhouse.trials.KnownBug;
import tools.jackson.databind.node.ObjectNode;

class OpenImportFaultsTest {
  @Test
  @KnownBug("the imported text")
  void wordsUnderABarThatAMarginHasMovedAreLeftOut() {
    ObjectNode item = Json.MAPPER.createObjectNode();
    item.withArrayProperty("bodies")
        .addObject()
        .put("contentType", "text/html")
        .put(
            "value",
            "<p>One SECRET<i style='display:inline-block;width:60px;height:20px;margin-left:-60px;"
                + "vertical-align:bottom;background:black'></i>");

    assertThat(NinjsReader.read(item, _ -> {}).story().body().text())
        .as("the imported text")
        .doesNotContain("SECRET");
  }
}
