package org.quillhouse.node.ninjs;

import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Element;
import org.quillhouse.node.http.HttpProblem;

/// Reads the words that a style sheet draws before or after an element, such as a minus sign.
final class GeneratedContent {
  private static final Pattern COUNTER =
      Pattern.compile("counters?\\([^,)]*+(?:, *+[\"'][^,)]*+)?(?:, *+([\\w-]++))?");

  /// A string, a function, a keyword, or the slash before what is only for those who listen.
  private static final Pattern PART =
      Pattern.compile("(?s)([\"'])((?:\\\\.|(?!\\1).)*+)\\1?|([\\w-]++)(?:\\(([^)]*+)\\))?|/");

  private static final Pattern BULLET =
      Pattern.compile("[\\s\\u00a0]*+[•◦▪●○■□‣·◆❖➢►▸*o]?[\\s\\u00a0]*+");

  private GeneratedContent() {}

  /// @param style that of the pseudo-element
  static String wordsOf(ElementStyle style, Element element, Consumer<String> drop) {
    var words = new StringBuilder();
    Matcher part = PART.matcher(contentOf(style));
    while (part.find() && !part.group().equals("/")) {
      switch (part.group(3) == null ? "" : part.group(3).toLowerCase(Locale.ROOT)) {
        case "" -> words.append(CssSyntax.unescaped(part.group(2)));
        case "attr" -> words.append(element.attr(String.valueOf(part.group(4)).strip()));
        case "open-quote" -> words.append(element.nameIs("q") ? "" : "“");
        case "close-quote" -> words.append(element.nameIs("q") ? "" : "”");
        case "none", "normal", "no-open-quote", "no-close-quote" -> {}
        default -> drop.accept("numbers and pictures that the style sheet draws");
      }
      checkLength(words);
    }
    // An icon's font has its pictures in Unicode's private area.
    return words.toString().replaceAll("\\p{Co}", "");
  }

  /// The `list-style-type` that this pseudo-element of an item stands for, if it only draws a
  /// number or a bullet. Google Docs turns a list's own markers off, and draws them so.
  static Optional<String> listStyleOf(ElementStyle style, Element item, Consumer<String> drop) {
    String content = contentOf(style);
    if (content.isEmpty()) {
      return Optional.empty();
    }
    Matcher counter = COUNTER.matcher(content);
    if (counter.find()) {
      String counted = counter.group(1) == null ? "decimal" : counter.group(1);
      if (content.contains("counters(") || counter.find()) {
        drop.accept("the outer levels of lists' numbers");
      }
      return Optional.of(counted);
    }
    String words = wordsOf(style, item, drop);
    return Optional.of("disc").filter(_ -> !words.isBlank() && BULLET.matcher(words).matches());
  }

  private static String contentOf(ElementStyle style) {
    String content = style.get("display").equals("none") ? "" : style.get("content");
    if (content.startsWith("url(")) {
      return "url()";
    }
    checkLength(content);
    return content;
  }

  private static void checkLength(CharSequence content) {
    if (content.length() > Declarations.MAX_VALUE_LENGTH) {
      throw HttpProblem.badRequest("The style sheet draws over 1,000 characters in one place.");
    }
  }
}
