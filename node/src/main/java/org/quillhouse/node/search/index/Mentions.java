package org.quillhouse.node.search.index;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quillhouse.text.edit.Author;

/// Finds whom a comment may name. A name can have spaces and punctuation, and nodes have no list of
/// users. So whatever follows an `@` counts, up to each place where a name could end.
final class Mentions {
  private static final int MAX_MENTIONS = 20;

  /// A letter or digit of a script that sets a name apart from the next word.
  private static final String SPACED =
      "[\\w&&[^\\p{IsHan}\\p{IsHiragana}\\p{IsKatakana}\\p{IsHangul}\\p{IsThai}\\p{IsLao}\\p{IsKhmer}\\p{IsMyanmar}]]";

  private static final Pattern START = Pattern.compile("(?U)(?<!" + SPACED + ")@(?=\\S)");

  /// Within one word or address, so `@rui.costa` does not name `rui`.
  private static final Pattern INSIDE =
      Pattern.compile("(?U)(?<=" + SPACED + "|[.@+-])[.@+-]?" + SPACED);

  private Mentions() {}

  /// The possible names of each mention.
  static List<List<String>> in(String text) {
    var mentions = new ArrayList<List<String>>();
    Matcher inside = INSIDE.matcher(text).useTransparentBounds(true);
    START
        .matcher(text)
        .results()
        .limit(MAX_MENTIONS)
        .forEach(start -> {
          var names = new ArrayList<String>();
          mentions.add(names);
          int last = Math.min(text.length(), start.end() + Author.MAX_USER_BYTES);
          for (int end = start.end() + 1; end <= last; end++) {
            char before = text.charAt(end - 1);
            if (!Character.isWhitespace(before)
                && !Character.isHighSurrogate(before)
                && !inside.region(end, text.length()).lookingAt()) {
              names.add(text.substring(start.end(), end));
            }
          }
        });
    return mentions;
  }
}
