import fc from "fast-check";
import { type Id, ON, type Replica, type Span, STYLES } from "../../../src/text";
import { MARK_FIELD, parseMark, spellMark } from "../../../src/text/format/mark";
import type { Move } from "./random-writers";

const who = fc.nat(2);
const where = fc.oneof(fc.constant("caret" as const), fc.nat());
const section = fc.constantFrom(...Array<"body">(9).fill("body"), "headline" as const);

const marking = fc.record({
  /** A forged mark names any steps at all, as a faulty client might. */
  does: fc.constantFrom(...Array<"format">(5).fill("format"), "forge" as const),
  who,
  at: fc.nat(),
  count: fc.nat(12),
  style: fc.constantFrom(...STYLES, "bold", "bold"),
  address: fc.constantFrom('https://a.example/?b=1&c="<é>"', "TEL:+44", "mailto:a@b.example"),
  isOn: fc.constantFrom(true, true, false),
});

export type Marking = typeof marking extends fc.Arbitrary<infer T> ? T : never;

/** Three writers who format, and who type, split and cut short paragraphs. */
export const formattingMoves: fc.Arbitrary<(Move | Marking)[]> = fc.array(
  fc.oneof(
    marking,
    fc.record({
      does: fc.constant("type" as const),
      who,
      section,
      where,
      text: fc.constantFrom("a", "b", "\n", "\n", "c\nd\ne", "\t", "😀", '<&>"', "\r\n"),
    }),
    fc.record({
      does: fc.constant("delete" as const),
      who,
      section,
      where,
      count: fc.nat(3),
      times: fc.constant(1),
    }),
    fc.record({
      does: fc.constant("receive" as const),
      who,
      from: who,
      maxWeight: fc.constantFrom(200, 1 << 20),
    }),
  ),
  { maxLength: 150, size: "max" },
);

export function isMarking(move: Move | Marking): move is Marking {
  return "style" in move;
}

/** In code points. Undefined if the text is empty. */
export function restyleOf({ at, count, style, address, isOn }: Marking, replica: Replica) {
  const { length } = [...replica.text()];
  const [from, value] = [at % length, style === "link" ? address : ON];
  return length === 0
    ? undefined
    : { from, to: Math.min(length, from + 1 + count), style, value: isOn ? value : undefined };
}

export function forged(
  { at, count, style, isOn }: Marking,
  authors: readonly Id["author"][],
): string {
  const id = (seed: number) => ({
    author: authors[seed % 3] as Id["author"],
    number: (seed >> 2) % 24,
  });
  const mark = {
    style,
    value: ON,
    first: id(at),
    last: id(at >> 7),
    grows: isOn,
    limit: count % 2 ? id(at >> 14) : undefined,
  };
  return spellMark(mark) + (count === 0 ? " " : "");
}

/** The rule of `docs/integrate/formatting.md`, one character and one mark at a time. */
export function naiveSpans(replica: Replica): Span[] {
  const { history } = replica;
  const all = replica.stretches(0, replica.length).flatMap(({ text, typed, length }) =>
    [...text].map((letter, i) => ({
      letter,
      author: typed.author,
      number: typed.step + i,
      isShown: length > 0,
    })),
  );
  const indexOf = (id: Id) =>
    all.findIndex(({ author, number }) => author === id.author && number === id.number);
  const changes = history.changesByField().find(([first]) => first?.name === MARK_FIELD) ?? [];
  const marks = changes
    .flatMap(({ value }) => parseMark(value) ?? [])
    .flatMap((mark) => {
      const [first, last, limit] = [
        indexOf(mark.first),
        indexOf(mark.last),
        mark.limit ? indexOf(mark.limit) : all.length,
      ];
      let end = last + 1;
      while (mark.grows && end < limit && all[end]?.letter !== "\n") end++;
      return 0 <= first && first <= last && last < limit
        ? { ...mark, covered: all.slice(first, end) }
        : [];
    });
  const spans: Span[] = [];
  let [at, paragraph]: [number, typeof all] = [0, []];
  const endParagraph = () => {
    const { style, value } =
      marks.findLast(
        (it) => STYLES.indexOf(it.style) > 3 && paragraph.some((each) => it.covered.includes(each)),
      ) ?? {};
    if (style && value)
      spans.push({
        from: at - paragraph.map(({ letter }) => letter).join("").length,
        to: at,
        style,
        value,
      });
    paragraph = [];
  };
  for (const character of all.filter(({ isShown }) => isShown)) {
    if (character.letter === "\n") endParagraph();
    else paragraph.push(character);
    for (const style of STYLES.slice(0, 4)) {
      const value = marks.findLast(
        (it) => it.style === style && it.covered.includes(character),
      )?.value;
      const index = spans.findIndex(
        (it) => it.style === style && it.value === value && it.to === at,
      );
      const [{ from } = { from: at }] = index < 0 ? [] : spans.splice(index, 1);
      if (value) spans.push({ from, to: at + character.letter.length, style, value });
    }
    at += character.letter.length;
  }
  endParagraph();
  return spans.sort((a, b) => a.from - b.from || STYLES.indexOf(a.style) - STYLES.indexOf(b.style));
}
