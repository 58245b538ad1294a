package org.quillhouse.node.ninjs;

import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Element;
import org.quillhouse.node.http.HttpProblem;

/// Reads the words that a style sheet draws before or after an element, such as a minus sign.
final class GeneratedContent {
  private static final Pattern COUNTER =
      Pattern.compile("counters?\\([^,)]*+(?:, *+[\"'][^,)]*+)?(?:, *+([\\w-]++))?");

  private GeneratedContent() {}

  /// @param content the value of CSS's property of that name
  static String wordsOf(String content, Element element, Consumer<String> drop) {
    var words = new StringBuilder();
    // What follows a slash is for those who listen.
    for (String part :
        CssSyntax.split(content.substring(0, CssSyntax.find(content, 0, "/")), " \n")) {
      if (part.length() >= 2 && "\"'".indexOf(part.charAt(0)) >= 0) {
        words.append(CssSyntax.unescaped(part.substring(1, part.length() - 1)));
      } else if (part.startsWith("attr(") && part.endsWith(")")) {
        words.append(element.attr(part.substring("attr(".length(), part.length() - 1).strip()));
      } else if (!part.matches("none|normal|.*-quote")) {
        drop.accept("numbers and pictures that the style sheet draws");
      }
      if (words.length() > Declarations.MAX_VALUE_LENGTH) {
        throw HttpProblem.badRequest("The style sheet draws over 1,000 characters in one place.");
      }
    }
    // An icon's font has its pictures in Unicode's private area.
    return words.toString().replaceAll("\\p{Co}", "");
  }

  /// For an item whose marker is drawn so.
  ///
  /// @param own its `list-style-type`
  static String listStyleOf(String content, String own, Element item, Consumer<String> drop) {
    Matcher counter = COUNTER.matcher(content);
    if (counter.find()) {
      String style = counter.group(1) == null ? "decimal" : counter.group(1);
      if (content.contains("counters(") || counter.find()) {
        drop.accept("the outer levels of lists' numbers");
      }
      return style;
    }
    String words = wordsOf(content, item, drop).strip();
    return words.codePoints().anyMatch(Character::isLetterOrDigit) && !words.equals("o")
        ? "\"" + words + "\""
        : own;
  }
}
