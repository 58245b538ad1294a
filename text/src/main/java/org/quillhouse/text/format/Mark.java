package org.quillhouse.text.format;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quillhouse.text.edit.Author;
import org.quillhouse.text.edit.Id;

/// One act of formatting. It covers the body's characters from `first` to `last`. If it `grows`, it
/// also covers those after them, up to the first line break, deleted or not, or up to `limit`.
///
/// It is stored as a value of the field [#FIELD], so marks have the order of that field's changes,
/// and where two overlap the later wins. A value that spells no mark does nothing.
///
/// @param value null takes the style off
public record Mark(
    Style style, @Nullable String value, Id first, Id last, boolean grows, @Nullable Id limit) {
  public static final String FIELD = "¶";

  private static final String OFF = "-";
  private static final String NO_LIMIT = "$";
  private static final Pattern ID =
      Pattern.compile("(0|[1-9][0-9]{0,8})(?::([0-9a-f]{16}):([^ ]+))?");

  /// Such as `bold + 12:00000000000000a1:ana 17 18`. An id leaves out the author of the one before.
  public String spelled() {
    String words =
        String.join(
            " ", style.word(), value == null ? OFF : value, spell(first, null), spell(last, first));
    return grows ? words + " " + (limit == null ? NO_LIMIT : spell(limit, last)) : words;
  }

  public static Optional<Mark> parse(String spelled) {
    String[] words = spelled.split(" ", -1);
    if (words.length < 4 || words.length > 5) {
      return Optional.empty();
    }
    String value = words[1].equals(OFF) ? null : words[1];
    boolean grows = words.length == 5;
    try {
      Id first = parseId(words[2], null);
      Id last = parseId(words[3], first);
      Id limit = grows && !words[4].equals(NO_LIMIT) ? parseId(words[4], last) : null;
      return Style.named(words[0])
          .filter(style -> value == null || style.takes(value))
          .map(style -> new Mark(style, value, first, last, grows, limit));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static String spell(Id id, @Nullable Id before) {
    Author author = id.author();
    if (before != null && before.author().equals(author)) {
      return Integer.toString(id.number());
    }
    String user = author.user().replace("%", "%25").replace(" ", "%20");
    return id.number() + ":" + HexFormat.of().toHexDigits(author.nonce()) + ":" + user;
  }

  private static Id parseId(String word, @Nullable Id before) {
    Matcher parts = ID.matcher(word);
    if (!parts.matches()) {
      throw new IllegalArgumentException("that is not an id");
    }
    int number = Integer.parseInt(parts.group(1));
    if (parts.group(2) != null) {
      String user = parts.group(3).replace("%20", " ").replace("%25", "%");
      return new Id(new Author(user, HexFormat.fromHexDigitsToLong(parts.group(2))), number);
    } else if (before == null) {
      throw new IllegalArgumentException("the first id has no author");
    }
    return new Id(before.author(), number);
  }
}
