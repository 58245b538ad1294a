package org.quillhouse.node.ninjs;

import java.util.Map;
import java.util.function.Consumer;

/// What the fonts of symbols show for a character. Word writes a micro sign as an "m" in Symbol,
/// and a tick as a "ü" in Wingdings. The page's `symbol-fonts.ts` has the same tables.
final class SymbolFont {
  private static final String WRITTEN =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ\"$'-@\\^~¢£¥«¬\u00ad®¯²³´µ¶·¸¹º»¼ÆÖ×å";
  private static final String SHOWN =
      "αβχδεφγηιϕκλμνοπθρστυϖωξψζΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ∀∃∋−≅∴⊥∼′≤∞↔←↑→↓″≥×∝∂•÷≠≡≈…∅√⋅∑";

  /// Word also writes these fonts' characters in Unicode's private area, from here on.
  private static final int PRIVATE = 0xf000;

  private record Pictures(String written, String shown) {}

  private static final Map<String, Pictures> PICTURES =
      Map.of(
          "wingdings", new Pictures("JLlnoquv§¨Øßàáâçèéêðûüýþ", "☺☹●■□❑◆❖▪☐➢←→↑↓←→↑↓⇨✗✓☒☑"),
          "wingdings 2", new Pictures("OPQR£", "✗✓☒☑☐"),
          "wingdings 3", new Pictures("pqtu", "▲▼◀▶"),
          "webdings", new Pictures("3456ar", "◀▶▲▼✓✗"),
          "zapfdingbats", new Pictures("3478lnstu", "✓✔✗✘●■▲▼◆"));

  private SymbolFont() {}

  /// A rare sign that is not known here becomes U+FFFD, so that nobody reads it as a letter.
  ///
  /// @param font in lower case
  static String shown(String font, String text, Consumer<String> drop) {
    Pictures pictures = PICTURES.get(font);
    if (pictures == null && !font.equals("symbol")) {
      return text;
    }
    var shown = new StringBuilder();
    text.codePoints()
        .map(it -> PRIVATE <= it && it <= PRIVATE + 0xff ? it - PRIVATE : it)
        .map(it -> pictures == null ? inSymbol(it) : pictureOf(it, pictures))
        .forEach(shown::appendCodePoint);
    if (shown.indexOf("\ufffd") >= 0) {
      drop.accept("rare signs of a font of symbols, for which \ufffd stands");
    }
    return shown.toString();
  }

  private static int inSymbol(int code) {
    int index = WRITTEN.indexOf(code);
    if (index >= 0) {
      return SHOWN.charAt(index);
    }
    return code <= 0xa0 || code > 0xff || code == '°' || code == '±' ? code : 0xfffd;
  }

  private static int pictureOf(int code, Pictures font) {
    int index = font.written.indexOf(code);
    if (index >= 0) {
      return font.shown.charAt(index);
    }
    return code <= ' ' || code == 0xa0 || code > 0xff ? code : 0xfffd;
  }
}
