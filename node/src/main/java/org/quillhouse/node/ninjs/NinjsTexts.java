package org.quillhouse.node.ninjs;

import static org.quillhouse.node.ninjs.NinjsReader.check;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.quillhouse.text.format.FormattedText;
import org.quillhouse.text.format.Style;
import tools.jackson.databind.JsonNode;

/// Chooses a story's headline and body among those of a ninjs document, and reads them.
///
/// @param isExport whether Quillhouse wrote the document, so that its plain body is the story's
///   very text
record NinjsTexts(boolean isExport, ReadingCost cost, Consumer<String> drop) {
  private static final String PLAIN = "text/plain";
  private static final String HTML = "text/html";
  private static final String XHTML = "application/xhtml+xml";
  private static final Set<String> MEMBERS =
      Set.of("role", "contentType", "value", "charCount", "wordCount");

  /// Agencies name their bodies so. Such a role says how the story is written, and not which text.
  private static final Pattern FORMAT =
      Pattern.compile("(?i)(rich|tt|x|plain|text/)?(text|plain|html5?|nitf|xml)");

  String headlineIn(List<JsonNode> headlines) {
    if (headlines.size() > 1) {
      drop.accept("headlines but the main one");
    }
    headlines.forEach(it -> checkMembers(it, "a headline's "));
    return headlines.stream()
        .filter(it -> roleOf(it).equals("main"))
        .findFirst()
        .or(() -> headlines.stream().findFirst())
        .map(it -> isHtml(it) ? new HtmlReader(cost, drop).wordsOf(sourceOf(it)) : valueOf(it))
        .orElse("");
  }

  /// The story's own role is `main`, or else none, or else the only one. Another may be a summary,
  /// so bodies with several others serve only if they have the same words.
  FormattedText bodyIn(List<JsonNode> bodies) {
    bodies.forEach(it -> checkMembers(it, "a body's "));
    List<String> roles = bodies.stream().map(NinjsTexts::roleOf).distinct().toList();
    String own = roles.contains("main") ? "main" : roles.size() == 1 ? roles.getFirst() : "";
    boolean mustAgree = !roles.isEmpty() && !roles.contains(own);
    JsonNode html = null;
    JsonNode plain = null;
    for (JsonNode body : bodies) {
      if (!mustAgree && !roleOf(body).equals(own)) {
        String role = body.path("role").asString("");
        drop.accept("a body with " + (role.isEmpty() ? "no role" : "the role " + role));
      } else if (isHtml(body) && html == null) {
        html = body;
      } else if (typeOf(body).equals(PLAIN) && plain == null) {
        plain = body;
      } else {
        drop.accept("a body of the type " + typeOf(body));
      }
    }
    if (html != null && plain != null) {
      return readBoth(html, plain, mustAgree);
    }
    checkRoles(!mustAgree);
    check(
        html != null || plain != null || bodies.isEmpty(),
        "None of the bodies has the contentType text/plain or text/html.");
    return html != null
        ? new HtmlReader(cost, drop).read(sourceOf(html))
        : new FormattedText(plain == null ? "" : valueOf(plain), List.of());
  }

  private FormattedText readBoth(JsonNode html, JsonNode plain, boolean mustAgree) {
    // Somebody else's plain text has run its raised figures into the others.
    Optional<FormattedText> exact =
        isExport
            ? ExportedHtml.read(writtenIn(html), writtenIn(plain), cost)
            : ExportedHtml.read(valueOf(html), valueOf(plain), cost)
                .filter(it -> it.spans().stream().noneMatch(s -> s.style() == Style.SUPERSCRIPT));
    if (exact.isPresent()) {
      return exact.get();
    }
    FormattedText text = new HtmlReader(cost, drop).read(sourceOf(html));
    if (!haveSameLetters(valueOf(plain), text.text())) {
      checkRoles(!mustAgree);
      if (text.text().isBlank()) {
        check(
            valueOf(html).isBlank(),
            "The HTML body shows no words, though the plain one has some. Leave one of them out.");
        return new FormattedText(valueOf(plain), List.of());
      }
      drop.accept("the plain body, whose words are not those of the HTML");
    }
    return text;
  }

  private static boolean haveSameLetters(String one, String other) {
    return one.replaceAll("(?U)\\s+", "").equals(other.replaceAll("(?U)\\s+", ""));
  }

  private static void checkRoles(boolean isClear) {
    check(isClear, "The bodies have several roles. Give the story's own the role main.");
  }

  /// With its type passed over, a text's tags would be stored as words.
  private void checkMembers(JsonNode text, String whose) {
    for (String name : text.propertyNames()) {
      if (!MEMBERS.contains(name)) {
        NinjsReader.checkIsOfThisNinjs(name);
        check(
            !name.matches("(?i)(content|mime|media)?[-_]?type"),
            "In ninjs 3.1, the type of a body or a headline is its contentType.");
        drop.accept(whose + name);
      }
    }
    check(
        text.path("contentType").isString() || !text.hasNonNull("contentType"),
        "A contentType is a string, such as text/html.");
  }

  private static String roleOf(JsonNode text) {
    String role = text.path("role").asString("");
    return FORMAT.matcher(role).matches() ? "" : role;
  }

  private static HtmlReader.Source sourceOf(JsonNode text) {
    return new HtmlReader.Source(valueOf(text), typeOf(text).equals(XHTML));
  }

  private static boolean isHtml(JsonNode text) {
    return typeOf(text).equals(HTML) || typeOf(text).equals(XHTML);
  }

  /// Without its parameters.
  private static String typeOf(JsonNode text) {
    if (!text.hasNonNull("contentType")) {
      check(
          !roleOf(text).isEmpty() || !text.path("role").asString("").matches("(?i).*(ml5?|nitf)"),
          "A body whose role names a markup needs a contentType, such as text/html.");
      return PLAIN;
    }
    return text.path("contentType").asString().split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
  }

  private static String valueOf(JsonNode text) {
    return NinjsReader.stringIn("The value of a body or a headline", text.path("value"));
  }

  private static String writtenIn(JsonNode text) {
    return NinjsReader.writtenIn("The value of a body", text.path("value"));
  }
}
