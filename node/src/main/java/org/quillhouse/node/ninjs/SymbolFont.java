package org.quillhouse.node.ninjs;

/// What the font Symbol shows for a character. Word writes a micro sign as an "m" in it.
final class SymbolFont {
  private static final String WRITTEN =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ\"$'-@\\^~¢£¥«¬\u00ad®¯²³´µ¶·¸¹º»¼ÆÖ×å";
  private static final String SHOWN =
      "αβχδεφγηιϕκλμνοπθρστυϖωξψζΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ∀∃∋−≅∴⊥∼′≤∞↔←↑→↓″≥×∝∂•÷≠≡≈…∅√⋅∑";

  /// Word also writes the font's characters in Unicode's private area, from here on.
  private static final int PRIVATE = 0xf000;

  private SymbolFont() {}

  /// A rare sign that is not known here becomes U+FFFD, so that nobody reads it as a letter.
  static int shown(int character) {
    int code =
        PRIVATE <= character && character <= PRIVATE + 0xff ? character - PRIVATE : character;
    int index = WRITTEN.indexOf(code);
    if (index >= 0) {
      return SHOWN.charAt(index);
    }
    return code <= 0xa0 || code > 0xff || code == '°' || code == '±' ? code : 0xfffd;
  }
}
