/** For each font of symbols, its characters and what it shows for them. The node's `SymbolFont` has the same. */
const FONTS = new Map<string, [written: string, shown: string]>([
  [
    "symbol",
    [
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ\"$'-@\\^~¢£¥«¬\u00ad®¯²³´µ¶·¸¹º»¼ÆÖ×å",
      "αβχδεφγηιϕκλμνοπθρστυϖωξψζΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ∀∃∋−≅∴⊥∼′≤∞↔←↑→↓″≥×∝∂•÷≠≡≈…∅√⋅∑",
    ],
  ],
  ["wingdings", ["JLlnoquv§¨Øßàáâçèéêðûüýþ", "☺☹●■□❑◆❖▪☐➢←→↑↓←→↑↓⇨✗✓☒☑"]],
  ["wingdings 2", ["OPQR£", "✗✓☒☑☐"]],
  ["wingdings 3", ["pqtu", "▲▼◀▶"]],
  ["webdings", ["3456ar", "◀▶▲▼✓✗"]],
  ["zapfdingbats", ["3478lnstu", "✓✔✗✘●■▲▼◆"]],
]);

export function isFontOfSymbols(font: string): boolean {
  return FONTS.has(font);
}

/**
 * Word writes a micro sign as an "m" in Symbol, and a tick as a "ü" in Wingdings. A rare sign that is not
 * known here becomes U+FFFD, so that nobody reads it as a letter.
 */
export function shownIn(font: string, text: string): string {
  const [written, shown] = FONTS.get(font) ?? [];
  if (!written || !shown) return text;
  const isItself = font === "symbol" ? /[^\xa1-\xff]|[°±]/ : /\s/;
  return text.replace(/[!-\xff\uf020-\uf0ff]/g, (given) => {
    // Word also writes them in Unicode's private area.
    const character = String.fromCharCode(given.charCodeAt(0) & 0xff);
    return shown[written.indexOf(character)] ?? (isItself.test(character) ? character : "\ufffd");
  });
}
