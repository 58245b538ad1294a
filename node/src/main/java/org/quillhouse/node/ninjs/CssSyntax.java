package org.quillhouse.node.ninjs;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Cuts CSS into its parts, past strings, escapes and brackets. Like a browser it refuses nothing,
/// since Word's CSS is full of what no grammar has. Each method is O(its input).
final class CssSyntax {
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(?:(\\p{XDigit}{1,6})\\s?|(.))");

  private CssSyntax() {}

  static String withoutComments(String css) {
    if (!css.contains("/*")) {
      return css;
    }
    var kept = new StringBuilder();
    for (int at = 0, end; at < css.length(); at = end) {
      if (css.startsWith("/*", at)) {
        int close = css.indexOf("*/", at + 2);
        end = close < 0 ? css.length() : close + 2;
        kept.append(' ');
      } else {
        end = endOfToken(css, at);
        kept.append(css, at, end);
      }
    }
    return kept.toString();
  }

  /// Gives each declaration or rule, with what is between its braces if it has any.
  static void forEachItem(String css, BiConsumer<String, @Nullable String> action) {
    for (int from = 0; from < css.length(); ) {
      int end = find(css, from, ";{");
      String head = css.substring(from, end).strip();
      if (css.startsWith("{", end)) {
        int close = find(css, end + 1, "}");
        action.accept(head, css.substring(end + 1, close));
        end = close;
      } else if (!head.isEmpty()) {
        action.accept(head, null);
      }
      from = end + 1;
    }
  }

  /// The parts that are not blank.
  static List<String> split(String css, String separators) {
    var parts = new ArrayList<String>();
    for (int from = 0, end; from < css.length(); from = end + 1) {
      end = find(css, from, separators);
      String part = css.substring(from, end).strip();
      if (!part.isEmpty()) {
        parts.add(part);
      }
    }
    return parts;
  }

  /// The first of `wanted` that is in no string and between no brackets, or else the length.
  static int find(String css, int from, String wanted) {
    int depth = 0;
    for (int at = from; at < css.length(); at = endOfToken(css, at)) {
      char next = css.charAt(at);
      if (depth == 0 && wanted.indexOf(next) >= 0) {
        return at;
      } else if ("([{".indexOf(next) >= 0) {
        depth++;
      } else if (depth > 0 && ")]}".indexOf(next) >= 0) {
        depth--;
      }
    }
    return css.length();
  }

  static String unescaped(String css) {
    return css.indexOf('\\') < 0
        ? css
        : ESCAPE.matcher(css).replaceAll(it -> Matcher.quoteReplacement(meaningOf(it)));
  }

  private static String meaningOf(MatchResult escape) {
    if (escape.group(1) == null) {
      return escape.group(2).equals("\n") ? "" : escape.group(2);
    }
    int code = Integer.parseInt(escape.group(1), 16);
    boolean isCharacter =
        code > 0
            && Character.isValidCodePoint(code)
            && Character.getType(code) != Character.SURROGATE;
    return Character.toString(isCharacter ? code : 0xfffd);
  }

  /// A string or an escape is one token, and so is any other character.
  static int endOfToken(String css, int from) {
    char first = css.charAt(from);
    int at = from + (first == '\\' ? 2 : 1);
    if (first == '"' || first == '\'') {
      while (at < css.length() && css.charAt(at) != first && css.charAt(at) != '\n') {
        at += css.charAt(at) == '\\' ? 2 : 1;
      }
      at++;
    }
    return Math.min(at, css.length());
  }
}
