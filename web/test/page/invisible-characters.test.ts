import { expect, test } from "vitest";
import { findInvisible, nameInvisible } from "../../src/page/sign-off/invisible-characters";

const tags = (text: string) =>
  String.fromCodePoint(...[...text].map((letter) => 0xe0000 + letter.charCodeAt(0)));
const isolated = (words: string) => `\u2066${words}\u2069`;
const found = (text: string) =>
  findInvisible(text).map(({ from, to }) => nameInvisible(text.slice(from, to)));

test.each([
  ["plain words, with tabs and CRLF", "Jury\treturns\r\nat\u00a0four.\n"],
  ["Persian half-spaces", "می\u200cخواهم کتاب\u200cها را ۲۰\u200cساله"],
  ["an Arabic sentence that ends in a Latin name", "أعلنت شركة Apple.\u200f"],
  ["one that starts with it", "\u200fApple أعلنت عن هاتف جديد"],
  ["a date as software writes it in Arabic", "في ٥\u200f/١\u200f/٢٠٢٧ قال الوزير"],
  ["a negative number in Arabic", "بلغت الحرارة \u061c-٥ درجات"],
  ["the Arabic end of a verse", "الرحيم \u06dd١"],
  ["C++ in Hebrew", "הוא כותב ב-C++\u200e כל יום"],
  ["a Latin name isolated in Hebrew", `חברת ${isolated("Acme Inc.")} הודיעה היום`],
  ["a Hebrew name isolated in English", "The paper \u2067הארץ\u2069 said so."],
  ["a Hebrew line that a phone has embedded", "\u202bשלום, עולם!\u202c"],
  ["Hindi and Malayalam joiners", "क्\u200dष अवन् അവന്\u200d "],
  ["word breaks in Thai", "ข่าว\u200bด่วน"],
  ["a Japanese name's variant", "葛\u{e0100}城市"],
  ["emoji", "👩🏽\u200d⚖\ufe0f ❤\ufe0f\u200d🔥 👨\u200d👩\u200d👧 1\ufe0f\u20e3 🇵🇹 ☺\ufe0e"],
  ["the flag of Scotland", `🏴${tags("gbsct\x7f")} won`],
])("%s needs no confirming", (_, text) => {
  expect(found(text)).toEqual([]);
});

test.each([
  [
    "words put in another order",
    `heard that \u2067${isolated("Jones")} ${isolated("bribed")} ${isolated("Smith")}\u2069.`,
    ["RLI LRI", "PDI", "LRI", "PDI", "LRI", "PDI PDI"],
  ],
  [
    "the same under cover of Hebrew",
    `שלום ${isolated("Jones")} ${isolated("bribed")} שלום`,
    ["LRI", "PDI", "LRI", "PDI"],
  ],
  ["the same by marks", "א Jones \u200f bribed \u200f Smith said", ["RLM", "RLM"]],
  ["a figure turned round", "fined $\u202e19\u202c million", ["RLO", "PDF"]],
  ["an override in Hebrew", "קנס \u202e19\u202c מיליון", ["RLO", "PDF"]],
  ["a mark inside a number", "קנס 1\u200f9 או 1.\u200f5 מיליון", ["RLM", "RLM"]],
  [
    "a number in two isolates",
    `קנס ${isolated("1")}${isolated("9")} מיליון`,
    ["LRI", "PDI LRI", "PDI"],
  ],
  ["a mark with nothing to do", "Smith\u200e said", ["LRM"]],
  ["a message in tags", `Rates rise.${tags("SELL ACME")}`, ["hidden “SELL ACME”"]],
  ["one that poses as a flag", `🏴${tags("sell\x7f")}`, ["hidden “sell” U+E007F"]],
  ["one in variation selectors", "😀\ufe0f\u{e0153}\u{e0145}", ["U+E0153 U+E0145"]],
  ["one in joiners", "کتاب\u200c\u200d\u200c\u200c ها", ["ZWJ ZWNJ ZWNJ"]],
  ["a word that a search would miss", "bri\u200bb\u00ader\u200dy", ["ZWSP", "SHY", "ZWJ"]],
  ["controls and fillers", "a\rb\vc\u3164d\ufeff", ["U+000D", "U+000B", "U+3164", "BOM"]],
])("%s is found", (_, text, names) => {
  expect(found(text)).toEqual(names);
});
