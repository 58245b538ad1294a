import type { AttributedText, Author, Deed } from "../../laptop";
import type { Examination, Markable } from "./clash-marks";
import type { Clash, MarkStatus } from "./clashes";
import { type Effect, firstWhere, groupBy, had } from "./edit-effects";
import type { Move } from "./moved-text";
import { Excerpt, type Range } from "./sentences";

/** No wordings are offered for a sentence with more authors or more characters than this. */
const MAX_AUTHORS = 4;
const MAX_LENGTH = 1_000;

export interface Splice extends Range {
  readonly insert: string;
}

/** How a mark would read with only some people's changes. It is shown before it is chosen. */
export interface Wording {
  /** More than one if they made the same change. */
  readonly users: readonly string[];
  readonly text: string;
  readonly splices: readonly Splice[];
}

/** The wordings that one click can give the sentences of a mark. */
export function wordingsOf(
  text: Markable,
  sentences: readonly Examination[],
  status: MarkStatus,
): Wording[] {
  const [first, last] = [sentences[0], sentences.at(-1)];
  if (!first || !last || first.sentence.runsOn || first.sentence.previous?.runsOn) return [];
  const range = { from: first.sentence.from, to: last.sentence.to };
  const clashes = first.clashes.some(status, 256);
  const here = clashes.filter(
    ({ one, other }) => first.own.includes(one) && first.own.includes(other),
  );
  const choices =
    here.length === 0
      ? withChangesLeftBehind(
          text,
          sentences.flatMap(({ moves }) => moves),
          range,
        )
      : sentences.length === 1 && range.to - range.from <= MAX_LENGTH
        ? eachAlone(text, first, here)
        : [];
  const worded = choices.map((choice) => ({
    ...choice,
    text: spliced(text, range, choice.splices),
  }));
  return [...groupBy(worded, (each) => each.text).values()].map((same) => ({
    ...(same[0] as Wording),
    users: [...new Set(same.flatMap(({ users }) => users))].sort(),
  }));
}

type Choice = Omit<Wording, "text">;

/** For each side, the sentence without what the others did that it had not seen. */
function eachAlone(text: Markable, { own, sentence }: Examination, clashes: Clash[]): Choice[] {
  const sides = groupBy(
    clashes.flatMap(({ one, other }) => [one, other]),
    ({ author }) => author,
  );
  if (sides.size > MAX_AUTHORS) return [];
  const byAuthor = groupBy(own, ({ author }) => author);
  // The order is the same on every screen, so two people who both press "Keep one copy" keep the
  // same duplicate.
  const ordered = [...sides].sort(([a], [b]) => (a.key < b.key ? -1 : 1));
  return ordered.map(([author, effects]) => {
    const earliest = effects.reduce((a, b) => (b.first < a.first ? b : a));
    const undoneFrom = new Map<Author, number>();
    // Text that this author saw and typed over stays deleted.
    const overtyped = new Set<Author>();
    for (const other of sides.keys()) {
      if (other === author) continue;
      const claimed = clashes
        .filter((clash) => clash.reason !== "concurrent" && clash.one.author === author)
        .flatMap((clash) => (clash.other.author === other ? clash.other.first : []));
      if (claimed.length > 0) overtyped.add(other);
      undoneFrom.set(
        other,
        Math.min(...claimed, firstUnseen(text, earliest, byAuthor.get(other) ?? [])),
      );
    }
    const isUndone = ({ author, step }: Deed) => step >= (undoneFrom.get(author) ?? Infinity);
    const splices: Splice[] = [];
    for (const [stretch, [effect]] of groupBy(own, (each) => each.stretch)) {
      const { at, length, typed, deleted } = stretch;
      if (length === 0) {
        const isTypedOver = ({ author }: Deed) =>
          overtyped.has(author) && effects.some((each) => sharesWord(text, each.stretch, at));
        const comesBack = deleted.every((deed) => isUndone(deed) && !isTypedOver(deed));
        if (comesBack && !isUndone(typed)) splices.push({ from: at, to: at, insert: stretch.text });
      } else if (isUndone(effect as Effect)) {
        const kept = Math.max(0, (undoneFrom.get(typed.author) as number) - typed.step);
        const from = Math.max(sentence.from, at + [...stretch.text].slice(0, kept).join("").length);
        const to = Math.min(sentence.to, at + length);
        if (from < to) splices.push({ from, to, insert: "" });
      }
    }
    return {
      users: [author.user],
      splices: splices.sort((a, b) => a.from - b.from || a.to - b.to),
    };
  });
}

/** Whether no space lies between a stretch and a position. */
function sharesWord(text: Markable, { at, length }: AttributedText, position: number): boolean {
  const [from, to] = position < at ? [position, at] : [Math.min(at + length, position), position];
  return !/\s/.test(text.slice(from, to));
}

/**
 * The first step of `effects` (all by one author) that the author of `deed` had not seen, moved
 * back to the start of its word.
 */
function firstUnseen(text: Markable, deed: Deed, effects: Effect[]): number {
  const inTurn = effects.toSorted((a, b) => a.step - b.step);
  let index = firstWhere(inTurn, (effect) => !had(text, deed, effect));
  const unseen = inTurn[index];
  if (!unseen) return Infinity;
  let step = unseen.first;
  while (had(text, deed, { ...unseen, step })) step++;
  for (let effect = unseen; effect.kind === "typed"; ) {
    const { first, stretch } = effect;
    const characters = [...stretch.text];
    while (step > first && /\S/.test(characters[step - 1 - stretch.typed.step] ?? "")) step--;
    const before = inTurn[--index];
    // Go on only if the word began in the stretch on its left, or replaced text deleted just
    // before.
    if (step > first || !before || before.step + 1 !== first) break;
    if (before.kind === "deleted" && before.stretch.at >= stretch.at) return before.first;
    if (before.stretch.at + before.stretch.length !== stretch.at || /\s/.test(characters[0] ?? ""))
      break;
    effect = before;
  }
  return step;
}

/**
 * A moved passage with the changes that others made at its old place, which may delete all of it.
 */
function withChangesLeftBehind(text: Markable, moves: Move[], range: Range): Choice[] {
  const splices: Splice[] = [];
  const users = new Set<string>();
  for (const { copy, cut, effects, text: words, uncut } of new Set(moves)) {
    const to = text.positionOf({ left: { author: copy.author, number: copy.to - 1 } }) ?? 0;
    const from = to - words.length;
    const isIntact = from >= (splices.at(-1)?.to ?? range.from) && to <= range.to;
    if (
      !isIntact ||
      text
        .stretches(from + 1, to - 1)
        .some(({ typed, length }) => length === 0 || typed.author !== copy.author)
    )
      return [];
    if (uncut !== words) splices.push({ from, to, insert: uncut });
    for (const effect of effects)
      if (!had(text, cut, effect) && effect.author !== cut.author) users.add(effect.author.user);
  }
  if (splices.length === 0) return [];
  if (spliced(text, range, splices).trim() !== "") return [{ users: [...users], splices }];
  // The space or the line break that came with it goes too.
  const isSpace = (at: number) =>
    at >= 0 && at < text.length && /\s/.test(new Excerpt(text, at, at + 1).text);
  const to = isSpace(range.to) ? range.to + 1 : range.to;
  const from = to === range.to && isSpace(range.from - 1) ? range.from - 1 : range.from;
  return [{ users: [...users], splices: [{ from, to, insert: "" }] }];
}

function spliced(text: Markable, range: Range, splices: readonly Splice[]): string {
  let result = "";
  let at = Math.min(range.from, splices[0]?.from ?? Infinity);
  for (const { from, to, insert } of splices) {
    result += text.slice(at, from) + insert;
    at = to;
  }
  return (result + text.slice(at, Math.max(at, range.to))).trim();
}
