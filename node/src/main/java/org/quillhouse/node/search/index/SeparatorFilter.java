package org.quillhouse.node.search.index;

import java.io.IOException;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/// Takes the dots out of initials and the commas out of thousands, so that "US" finds "U.S." and
/// "1200" finds "1,200". Swiss and Indian grouping count too.
final class SeparatorFilter extends TokenFilter {
  private static final Pattern INITIALS = Pattern.compile("\\p{L}(\\.\\p{L})+");
  private static final Pattern THOUSANDS =
      Pattern.compile("[1-9]\\d{0,2}(,\\d\\d)*([,'’٬]\\d{3})+(\\.\\d+)?\\p{L}*");

  private final CharTermAttribute word = addAttribute(CharTermAttribute.class);

  SeparatorFilter(TokenStream tokens) {
    super(tokens);
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!input.incrementToken()) {
      return false;
    }
    if (word.length() > 2 && word.charAt(1) == '.') {
      remove("[.]", INITIALS);
    } else if (word.length() > 4 && word.charAt(0) <= '9') {
      remove("[,'’٬]", THOUSANDS);
    }
    return true;
  }

  private void remove(String separator, Pattern from) {
    if (from.matcher(word).matches()) {
      String joined = word.toString().replaceAll(separator, "");
      word.setEmpty().append(joined);
    }
  }
}
