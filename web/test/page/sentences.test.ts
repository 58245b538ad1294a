import fc from "fast-check";
import { expect, test } from "vitest";
import { sentencesAround, sentencesOf } from "../../src/page/review/sentences";
import { Reviewer } from "./support/reviewer";

test.each([
  "He left. |She stayed! |Why? |Nobody knows",
  "Mr. Smith met Dr. J. K. Rao of the U.S. Senate on Jan. 5 at 9 a.m. Tuesday.",
  "Acme Pty. Ltd. sued Mass. Gen. Hospital and Wash. State.",
  "He went to mass. |She fell ill. |Then both left.",
  "It cost $3.5 million, or approx. half. |See example.com for more.",
  "He is No. 1 here. |She said no. |Then she left.",
  "The toll rose to 12. |Three are missing.",
  "“It is over.” |He left. |“Why?” Ana asked.",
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

test("looking at a part of a text finds the same sentences as looking at all of it", () => {
  const words = fc.constantFrom(
    "Mr. ",
    "U.S. ",
    "He ",
    "left",
    ". ",
    "\n",
    "😀",
    "。",
    "a ".repeat(150),
  );
  const huge = fc
    .nat(4_000)
    .map((count) => Array.from({ length: count }, (_, index) => index).join(" "));
  const part = fc.oneof({ arbitrary: words, weight: 30 }, { arbitrary: huge, weight: 1 });
  fc.assert(
    fc.property(fc.array(part, { maxLength: 200, size: "max" }), fc.nat(), (parts, anywhere) => {
      const text = parts.join("");
      const ana = new Reviewer("ana");
      ana.splice(0, 0, text);
      const at = anywhere % (text.length + 1);

      const found = sentencesAround(ana.story, { from: at, to: at });

      expect(found.map(({ from, to, runsOn }) => ({ from, to, runsOn }))).toEqual(
        sentencesOf(text).filter(({ from, to }) => from <= at && at <= to),
      );
    }),
    { numRuns: 300 },
  );
});
