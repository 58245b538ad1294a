import fc from "fast-check";
import { expect, test } from "vitest";
import { hasFirmEnd, sentencesOf } from "../../src/page/review/sentences";

test.each([
  "He left. |She stayed! |Why? |Nobody knows",
  "Mr. Smith met Dr. J. K. Rao of the U.S. Senate on Jan. 5 at 9 a.m. Tuesday.",
  "Acme Pty. Ltd. sued Mass. Gen. Hospital and Wash. State.",
  "He went to mass. |She fell ill. |Then both left.",
  "It cost $3.5 million, or approx. half. |See example.com for more.",
  "He is No. 1 here. |She said no. |Then she left.",
  "The toll rose to 12. |Three are missing.",
  "“It is over.” |He left. |“Why?” Ana asked.",
  "Er starb am 3. Oktober im 21. Jahrhundert. |Es waren 12. |Drei fehlen.",
  "Es kostet 3 Mio. Euro, sagte Hr. Weiß. |Il dott. Rossi e la Srta. Díaz.",
  "Он живёт на ул. Ленина. |Там тихо.",
  "He waited... Nothing came.",
  "Smith 12\n|Jones 14\r\n\n|Brown 3",
  "地震が起きた。|死者は十二人！|「逃げろ。」と彼は言った。|总理辞职了。",
  "قال د. محمد إنه استقال. |هل هذا صحيح؟ |نعم",
  "मंत्री ने इस्तीफ़ा दिया। |वे चले गए।",
  "그는 떠났다. |그녀는 남았다.",
])("the sentences of %s", (marked) => {
  const text = marked.replaceAll("|", "");

  const sentences = sentencesOf(text).map(({ from, to }) => text.slice(from, to));

  expect(sentences).toEqual(marked.split("|").map((sentence) => sentence.trim()));
});

test("a firm end parts two sentences, whatever is written on either side of it", () => {
  const word = fc.constantFrom(
    "Mr",
    "U.S",
    "He",
    "left the long meeting",
    ".",
    " ",
    '"',
    "5",
    "no",
    "。",
    "と",
  );
  const text = fc.array(word, { maxLength: 12, size: "max" }).map((words) => words.join(""));
  fc.assert(
    fc.property(text, text, text, (before, middle, after) => {
      fc.pre(hasFirmEnd(middle));

      const across = sentencesOf(before + middle + after).filter(
        ({ from, to }) => from <= before.length && to >= before.length + middle.length,
      );

      expect(across).toEqual([]);
    }),
    { numRuns: 1_000 },
  );
});
