import type { Text, Transaction } from "@codemirror/state";
import type { AttributedText, Author, Deed, IdRange, Step, Story } from "../../laptop";
import type { Origin } from "../origins";
import { type Range, sentencesOf } from "./sentences";
import { groupBy, had, rangesOn } from "./steps";
import { readBetween } from "./surroundings";

/** Enough on each side of a delete to tell whether it took whole sentences. */
const MARGIN = 400;
/** How many of a passage's latest changes are each tried as the first that a copy lacks. */
const MOST_CHANGES = 16;
const FEW_WORDINGS = 64;

/** How a line or a sentence once read, and the colleagues' steps that have changed it since. */
interface EarlierWording {
  readonly text: string;
  readonly present: string;
  readonly lacks: () => IdRange[];
}

/**
 * Words are often moved by pasting a copy and then deleting the original. A colleague's change that reached only
 * the original is then lost, though everybody had received it. This gives the changes in a range that is about to be
 * deleted, if an earlier wording of their line or sentence was pasted elsewhere and has not been put right.
 *
 * It goes by the words, since a copy of standing words leaves no note, and may be anybody's. A delete of no
 * whole sentence costs nothing more. Another costs O(its pieces + all that was typed after them).
 */
export function changesThatCopiesLack(
  text: Story,
  doc: Text,
  range: Range,
  user: string,
): IdRange[] {
  if (range.to - range.from < 2 || range.to - range.from === doc.length) return [];
  const start = Math.max(0, range.from - MARGIN);
  const earlier: EarlierWording[] = [];
  let firstBurst = Infinity;
  for (const unit of unitsOf(doc.sliceString(start, range.to + MARGIN))) {
    const [from, to] = [start + unit.from, start + unit.to];
    if (from < range.from || to > range.to) continue;
    const stretches = text
      .stretches(from, to)
      .filter(({ at, length }) => length === 0 || (at < to && at + length > from));
    const wordings = earlierWordings(stretches, { from, to }, user);
    earlier.push(...wordings);
    if (wordings.length > 0)
      for (const { typed } of stretches) firstBurst = Math.min(firstBurst, typed.burst);
  }
  const pending = groupBy(earlier, (it) => it.text);
  const stale: EarlierWording[] = [];
  // Splitting a paste into sentences costs as much as searching it for dozens.
  const mayHaveOne = (pasted: string) =>
    pending.size > FEW_WORDINGS || [...pending.keys()].some((words) => pasted.includes(words));
  for (const { pasted, now } of pending.size > 0
    ? pastesOutside(text, doc, range, firstBurst, mayHaveOne)
    : []) {
    const units = new Set(wordsOfUnits(pasted));
    for (const words of units) {
      const same = pending.get(words) ?? [];
      const rest: EarlierWording[] = [];
      for (const wording of same)
        (isBehind(units, wording) && isBehind(now(), wording) ? stale : rest).push(wording);
      if (rest.length > 0) pending.set(words, rest);
      else pending.delete(words);
    }
    if (pending.size === 0) break;
  }
  return stale.flatMap(({ lacks }) => lacks());
}

/**
 * The same in the other order: the copy is about to be pasted, and its original's words have been deleted, or are being
 * replaced. This gives the changes among its `origins` that came after the copy, and were there for whoever removed them.
 *
 * @param firstLater each colleague's first step after the copy
 */
export function changesThatPasteLacks(
  { replica }: Story,
  { changes, startState: { doc } }: Transaction,
  origins: readonly Origin[],
  firstLater: (author: Author) => number,
): IdRange[] {
  const known = origins.flatMap(({ first, text }) =>
    first ? { first, last: { ...first, number: first.number + [...text].length - 1 } } : [],
  );
  const [first, last] = [known[0]?.first, known.at(-1)?.last];
  const place = first && last && replica.rangeOf(first, last);
  if (place?.section !== "body" || !first || !last || replica.precedes(last, first)) return [];
  const hasWords = (from: number, to: number) =>
    /\S/.test(doc.sliceString(Math.max(from, place.from), Math.min(to, place.to)));
  let isLeft = false;
  changes.iterGaps((from, _, length) => {
    isLeft ||= hasWords(from, from + length);
  });
  if (isLeft) return [];
  const { stretches } = readBetween(replica, { first, last }, { isPast: () => false }, Infinity);
  const removal = hasWords(place.from, place.to)
    ? undefined
    : stretches
        .flatMap(({ deleted }) => deleted)
        .reduce<Deed | undefined>((a, b) => (a && a.burst > b.burst ? a : b), undefined);
  // A change that was unaware of the removal has a card already.
  const isLacked = (deed: Deed) =>
    deed.step >= firstLater(deed.author) &&
    (!removal || (deed.leadingBurst !== removal.leadingBurst && had(replica, removal, deed)));
  return stretches.flatMap((stretch) => {
    const deeds = [stretch.typedLast, ...stretch.deleted];
    return rangesOn(stretch).filter((_, at) => isLacked(deeds[at] as Deed));
  });
}

/** If a copy has both wordings, the shorter is only a part of the longer. */
function isBehind(copy: ReadonlySet<string>, { text, present }: EarlierWording): boolean {
  return !copy.has(present) || (copy.has(text) && text.length > present.length);
}

/** The sentences of a text, and each line that has several. */
function unitsOf(text: string): Range[] {
  const units: Range[] = [];
  let first: Range | undefined;
  const sentences = sentencesOf(text);
  for (const [index, sentence] of sentences.entries()) {
    const next = sentences[index + 1];
    first ??= sentence;
    units.push(sentence);
    if (next && !text.slice(sentence.to, next.from).includes("\n")) continue;
    if (first !== sentence) units.push({ from: first.from, to: sentence.to });
    first = undefined;
  }
  return units;
}

function earlierWordings(
  stretches: readonly AttributedText[],
  { from, to }: Range,
  user: string,
): EarlierWording[] {
  const isColleagues = ({ author }: Step) => author.user !== user;
  const deeds = stretches.flatMap(({ typed, deleted }) => [typed, ...deleted]).filter(isColleagues);
  const changes = [...new Map(deeds.map((it) => [it.leadingBurst, it])).values()]
    .sort((a, b) => b.burst - a.burst)
    .slice(0, MOST_CHANGES);
  const words = stretches.map(({ at, length, text }) =>
    length > 0 ? text.slice(Math.max(0, from - at), to - at) : text,
  );
  const without = (isLater: (step: Step) => boolean) =>
    words
      .filter((_, index) => {
        const { typed, deleted } = stretches[index] as AttributedText;
        return !isLater(typed) && deleted.every(isLater);
      })
      .join("")
      .trim();
  const present = without(() => false);
  // Bursts are numbered in the order of their arrival here, which may not be that on the copier's screen.
  return changes
    .flatMap(({ author, leadingBurst }) => [
      (step: Step) => step.burst >= leadingBurst,
      (step: Step) => step.burst >= leadingBurst && step.author === author,
    ])
    .map((isLater) => ({
      text: without(isLater),
      present,
      lacks: () =>
        stretches.flatMap((stretch) => {
          const steps = [stretch.typed, ...stretch.deleted];
          return rangesOn(stretch).filter(
            (_, at) => isLater(steps[at] as Step) && isColleagues(steps[at] as Step),
          );
        }),
    }))
    .filter(({ text }) => text !== present && /\p{L}.*\p{L}/u.test(text));
}

/** What was inserted in one action after a burst, and of which some still stands outside a range. */
function* pastesOutside(
  text: Story,
  doc: Text,
  range: Range,
  burst: number,
  isWanted: (pasted: string) => boolean,
) {
  const { replica } = text;
  const { history } = replica;
  const { spans } = history;
  for (const log of history.logs.all) {
    const { author } = log;
    for (let step = log.startOf(burst + 1); step < log.count; ) {
      const span = log.spanOf(step);
      const [start, end] = [step, spans.end(span)];
      step = end;
      const paste = spans.isInsert(span) && history.transactionOf(author, start);
      const pasted = paste && log.characters.text(start, Math.min(end, paste.to));
      if (!pasted || !isWanted(pasted)) continue;
      const place = replica.rangeOf(
        { author, number: start },
        { author, number: Math.min(end, paste.to) - 1 },
      );
      if (place?.section !== text.sectionName || place.from === place.to) continue;
      if (range.from <= place.from && place.to <= range.to) continue;
      let units: Set<string> | undefined;
      /** Its lines and sentences as they read now, with what has been typed against it. */
      const now = () => {
        const from = Math.max(doc.lineAt(place.from).from, range.to <= place.from ? range.to : 0);
        const to = Math.min(
          doc.lineAt(place.to).to,
          range.from >= place.to ? range.from : Infinity,
        );
        units ??= new Set(wordsOfUnits(doc.sliceString(from, to)));
        return units;
      };
      yield { pasted, now };
    }
  }
}

function wordsOfUnits(text: string): string[] {
  return unitsOf(text).map(({ from, to }) => text.slice(from, to));
}
