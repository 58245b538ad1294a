package org.quillhouse.node.ninjs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Span;
import org.quillhouse.text.format.Style;

/// The cases that an import shares with the editor's paste, which Chromium's layout vouches for.
class HtmlCasesTest {
  @TestFactory
  Stream<DynamicTest> anImportReadsHtmlAsABrowserShowsIt() throws IOException {
    String file = Files.readString(Path.of("src/test/resources/html-cases.txt"));
    return Stream.of(file.split("\n\n", -1))
        .skip(2)
        .map(it -> it.lines().toList())
        .map(lines -> DynamicTest.dynamicTest(lines.getFirst(), () -> check(lines)));
  }

  private static void check(List<String> lines) {
    // A line that goes on with the HTML of the last begins with a `<` that is no part of it.
    String html =
        String.join("\n", lines.stream().filter(it -> it.startsWith("<")).toList())
            .replaceAll("\n<(?=[A-Z0-9])", "\n");
    for (String refusal : after("? ", lines)) {
      assertThatThrownBy(() -> Bodies.read("text/html", html)).hasMessageContaining(refusal);
      return;
    }
    NinjsReader.Read read = Bodies.read("text/html", html);

    assertThat(linesOf(read.story().body())).as(lines.getFirst()).isEqualTo(after("> ", lines));
    after("! ", lines).forEach(it -> assertThat(read.dropped().toString()).contains(it));
  }

  private static List<String> after(String sign, List<String> lines) {
    return lines.stream().filter(it -> it.startsWith(sign)).map(it -> it.substring(2)).toList();
  }

  private static List<String> linesOf(FormattedText body) {
    var text = new StringBuilder(body.text());
    for (Span span : body.spans().reversed()) {
      if (span.style() == Style.BULLET || span.style() == Style.NUMBER) {
        text.insert(span.from(), span.style() == Style.BULLET ? "• " : numberOf(span, body) + ". ");
      }
    }
    return text.toString().replace('\t', '⇥').lines().filter(it -> !it.isEmpty()).toList();
  }

  private static int numberOf(Span item, FormattedText body) {
    return body.spans().stream()
        .filter(it -> it.style() == Style.NUMBER && it.to() + 1 == item.from())
        .mapToInt(it -> 1 + numberOf(it, body))
        .findAny()
        .orElse(1);
  }
}
