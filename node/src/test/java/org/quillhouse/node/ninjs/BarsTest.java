package org.quillhouse.node.ninjs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quillhouse.node.config.Json;
import tools.jackson.databind.node.ObjectNode;

class BarsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "<i style='position:absolute;inset:0;background:black'></i>",
        "<b style='position:absolute;inset:0'><i style='position:absolute;inset:0;background:#000'></i></b>",
        "<b style='position:relative'><i style='position:absolute;width:4em;height:1em;background:#000'></i></b>",
        "<i style='position:absolute;left:0;top:0;width:100%;height:100%;background:#fff'></i>",
        "<i style='position:absolute;left:4px;top:1px;width:4em;height:14pt;background:#000'>&nbsp;</i>",
        "<i style='position:absolute;left:0;width:82px;height:100%;background:#000'>(b)(6)</i>",
        "<i style='position:absolute;left:0;top:0;padding:10px 41px;background:#000'></i>",
        "<i style='position:absolute;left:0;top:0;width:82px;border-top:20px solid #000'></i>",
        "<i style='position:absolute;inset:0 -1px;background:black;color:white'>[redacted]</i>",
        "<style>span::after{content:'';position:absolute;inset:0;background:currentcolor}</style>"
      })
  void aPageWithABarOverItIsRefused(String bar) {
    assertThatThrownBy(() -> textWith(bar)).hasMessageContaining("may cover words");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<i style='position:absolute;inset:0;background:yellow;z-index:-1'></i>",
        "<i style='position:absolute;inset:0;background:rgba(255,255,0,.4)'></i>",
        "<i style='position:absolute;inset:0;background:black;visibility:hidden'></i>",
        "<i style='position:absolute;inset:0'></i>",
        "<i style='position:absolute;left:0;top:0;bottom:0;width:6px;background:red'></i>",
        "<i style='position:absolute;left:-30px;width:20px;height:20px;background:red'></i>",
        "<i style='position:fixed;right:20px;bottom:20px;width:40px;height:40px;background:#333'></i>",
        "<b style='position:relative;display:inline-block'><i style='position:absolute;inset:0;background:#eee'></i></b>",
        "<style>span{padding-left:28px}span::before{content:'';position:absolute;left:0;width:20px;height:20px;background:red}</style>",
        "<i style='position:absolute;left:0;right:0;bottom:0;height:2px;background:red'></i>",
        "<style>p::before{content:'';position:absolute;width:8px;height:8px;background:red}</style>",
        "<style>span::after{position:absolute;inset:0;background:black}</style>",
        "<style>span::after{content:'';position:absolute;inset:0;background:red;opacity:0}</style>"
      })
  void aHighlightAnUnderlineOrABulletIsNoBar(String decoration) {
    assertThat(textWith(decoration)).isEqualTo("One SECRET");
  }

  @Test
  void aCaptionOnAPictureIsNoBar() {
    String caption =
        "<i style='position:absolute;inset:auto 0 0;height:2em;background:#ddd'>Rome</i>";

    assertThat(
            textWith("<b style='position:relative;display:inline-block'><img>" + caption + "</b>"))
        .contains("Rome");
  }

  private static String textWith(String html) {
    ObjectNode item = Json.MAPPER.createObjectNode();
    item.withArrayProperty("bodies")
        .addObject()
        .put("contentType", "text/html")
        .put("value", "<p>One <span style='position:relative'>SECRET" + html + "</span>");
    return NinjsReader.read(item, _ -> {}).story().body().text();
  }
}
