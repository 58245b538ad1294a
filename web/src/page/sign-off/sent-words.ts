import { type AttributedText, covers, type Story, type Version } from "../../laptop";
import { locate } from "../anchored-range";
import { formsOf, originalsIn } from "../comments/copied-words";
import { versionNamed } from "../saved-version";
import type { Range } from "./excerpt";
import { likelySentences, possibleSentences } from "./sentence-ends";
import type { ItemHistory } from "./sign-off-history";
import type { SignOff } from "./sign-offs";
import { anchorOf, isFrom, linesOf, type PlacedTake, placeTakes, spentBy } from "./takes";

/** A shorter piece that may not be a sentence at all, such as "But Mr.", is not held against another such piece. */
const TELLING_LENGTH = 12;

/** Sentences by their words, each with whether it is telling. */
type Sentences = Map<string, boolean>;

/** Words that have not gone out, between those that have. */
export interface Unsent extends Range {
  /** The number of the take that follows them, 0 if other sent words do, and undefined if none do. */
  before: number | undefined;
}

/**
 * Which of a story's words are in which of its items, as of one moment.
 *
 * Words are followed by their characters, through edits, moves and copies. A killed item is also known by its
 * sentences, since those must not go again however they came back. So is an item whose characters cannot be found.
 */
export class SentWords {
  readonly takes: readonly PlacedTake[];
  /** Those that are known by their text, which has not come. */
  readonly uncompared: ItemHistory[] = [];
  readonly #text: string;
  readonly #places = new Map<ItemHistory, Range[]>();
  readonly #bySentence = new Map<string, Map<ItemHistory, boolean>>();
  readonly #repeated = new WeakMap<Range, Set<ItemHistory>>();

  /** @param texts by the ids of their sign-offs */
  constructor(
    story: Story,
    text: string,
    items: readonly ItemHistory[],
    texts: ReadonlyMap<string, string>,
  ) {
    this.#text = text;
    this.takes = placeTakes(story, text, items);
    for (const item of items) {
      this.#places.set(item, placesOf(story, item));
      if (item.state === "killed")
        for (const { fields } of item.signOffs)
          this.#learn(item, sentencesIn(fields.headline ?? ""));
      const sent = knownByText(story, item).map(({ id }) => texts.get(id));
      if (sent.includes(undefined)) this.uncompared.push(item);
      this.#learn(item, sentencesIn(sent.join("\n")));
    }
  }

  /** The items that have some of the words which this range would send under this headline. */
  repeatedIn(range: Range, headline: string): ItemHistory[] {
    const inText = this.#repeated.get(range) ?? this.#sharing(range);
    this.#repeated.set(range, inText);
    // Takes share their story's headline, so one counts as words only where it stands for an item.
    const hasHeadline = ({ state, lastWords, signOffs }: ItemHistory) =>
      (state === "killed" ? signOffs : [lastWords]).some(
        (it) =>
          it.words &&
          it.fields.headline?.trim() === headline.trim() &&
          (range.from === range.to ||
            (state === "killed" && (!hasText(it) || it.fields["own-headline"]))),
      );
    const inHeadline = this.#withSentenceOf(headline).filter(
      ({ state, signOffs }) =>
        state === "killed" &&
        signOffs.every(({ fields }) => fields.headline?.trim() !== headline.trim()),
    );
    return [...this.#places.keys()].filter(
      (item) => inText.has(item) || inHeadline.includes(item) || hasHeadline(item),
    );
  }

  /** In the order of the text, without the white space at their ends. */
  unsent(): Unsent[] {
    const text = this.#text;
    const takes = new Set(this.takes.map(({ item }) => item));
    const spent = [
      ...this.takes.map((take) => ({ ...spentBy(text, take), number: take.number })),
      ...[...this.#places]
        .flatMap(([item, places]) => (takes.has(item) ? [] : places))
        .map((place) => trimmed(text, place))
        .filter(isSome)
        .map((place) => ({ ...withItsLines(text, place), number: 0 })),
    ];
    const gaps: Unsent[] = [];
    let at = 0;
    for (const { from, to, number } of spent.filter(isSome).sort((a, b) => a.from - b.from)) {
      if (from > at) gaps.push({ ...trimmed(text, { from: at, to: from }), before: number });
      at = Math.max(at, to);
    }
    gaps.push({ ...trimmed(text, { from: at, to: text.length }), before: undefined });
    return gaps.filter(isSome);
  }

  #learn(item: ItemHistory, sentences: Sentences): void {
    for (const [sentence, isTelling] of sentences) {
      const items = this.#bySentence.get(sentence) ?? new Map<ItemHistory, boolean>();
      this.#bySentence.set(sentence, items.set(item, items.get(item) || isTelling));
    }
  }

  #withSentenceOf(text: string): ItemHistory[] {
    if (this.#bySentence.size === 0) return [];
    const found = new Set<ItemHistory>();
    for (const [sentence, isTelling] of sentencesIn(text))
      for (const [item, wasTelling] of this.#bySentence.get(sentence) ?? [])
        if (isTelling || wasTelling) found.add(item);
    return [...found];
  }

  #sharing(range: Range): Set<ItemHistory> {
    const text = this.#text;
    const shares = ({ from, to }: Range) =>
      /\S/.test(text.slice(Math.max(from, range.from), Math.min(to, range.to)));
    return new Set([
      ...this.takes.filter((take) => shares(spentBy(text, take))).map(({ item }) => item),
      ...[...this.#places].filter(([, places]) => places.some(shares)).map(([item]) => item),
      ...this.#withSentenceOf(text.slice(range.from, range.to)),
    ]);
  }
}

/**
 * The sign-offs of an item whose texts are compared, latest first: each different one of a killed item, or the last of
 * an item whose characters cannot be found. They cannot if its story has since been archived, if they were lost in a
 * restore, or if it was a whole story with too many writers for its version to be recorded.
 */
export function knownByText(story: Story, { state, lastWords, signOffs }: ItemHistory): SignOff[] {
  if (state === "killed") {
    const byText = new Map(signOffs.filter(hasText).map((it) => [it.words?.sha256, it]));
    return [...byText.values()].reverse();
  }
  const isFound = lastWords.excerpt
    ? isFrom(story, lastWords.excerpt)
    : versionOf(story, lastWords);
  return hasText(lastWords) && !isFound ? [lastWords] : [];
}

const hasText = ({ words }: SignOff) => words !== null && words.to > words.from;
const isSome = (range: Range | undefined): range is Range => !!range && range.to > range.from;

function versionOf(story: Story, { words }: SignOff): Version | undefined {
  const version = words ? versionNamed(words.version) : undefined;
  return version && covers(story.counts(), version) ? version : undefined;
}

/** Where the words of any of an item's versions stand, and every copy of them. */
function placesOf(story: Story, { signOffs }: ItemHistory): Range[] {
  const sent = signOffs.filter(hasText);
  const excerpts = sent.flatMap(({ excerpt }) => anchorOf(excerpt) ?? []);
  // Of the characters that still stand, a later whole story has all that an earlier one had.
  const whole = sent.findLast((it) => !it.excerpt && versionOf(story, it));
  const version = whole && versionOf(story, whole);
  return [...excerpts, ...(version ? originalsIn(story, version) : [])]
    .flatMap((words) => formsOf(story, words).map((form) => locate(story, form)))
    .concat(
      version
        ? typedBy(
            story.stretches(0, story.length, () => true),
            version,
          )
        : [],
    )
    .filter(isSome);
}

/** Where the characters of a version stand. */
export function typedBy(stretches: readonly AttributedText[], version: Version): Range[] {
  const ranges: Range[] = [];
  for (const stretch of stretches) {
    const { at, length, typed, typedLast } = stretch;
    const count = version.get(typed.author) ?? 0;
    if (length === 0 || count <= typed.step) continue;
    const to = at + (count > typedLast.step ? length : stretch.unitsBefore(count));
    const last = ranges.at(-1);
    if (last?.to === at) last.to = to;
    else ranges.push({ from: at, to });
  }
  return ranges;
}

/** With what has been typed against it, as a take has. */
function withItsLines(text: string, place: Range): Range {
  return spentBy(text, { ...linesOf(text, place), sent: [place] });
}

/** A tab is kept, since it stands for an empty cell. */
export function trimmed(text: string, range: Range): Range {
  let { from, to } = range;
  if (!/\S/.test(text.slice(from, to))) return { from, to: from };
  const isBlank = (at: number) => /[^\S\t]/.test(text.charAt(at));
  while (isBlank(from)) from++;
  while (isBlank(to - 1)) to--;
  return { from, to };
}

/** Without their capitals and stops, which a headline has otherwise. */
function sentencesIn(text: string): Sentences {
  const wordsOf = ({ from, to }: Range) =>
    text
      .slice(from, to)
      .normalize("NFKC")
      .toLowerCase()
      .match(/[\p{L}\p{M}\p{N}]+/gu)
      ?.join(" ") ?? "";
  const sentences: Sentences = new Map();
  const ends = new Map<number, number>();
  for (const sentence of likelySentences(text)) {
    sentences.set(wordsOf(sentence), true);
    ends.set(sentence.from, sentence.to);
  }
  for (const piece of possibleSentences(text)) {
    if (ends.get(piece.from) === piece.to) continue;
    const words = wordsOf(piece);
    if (!sentences.has(words)) sentences.set(words, words.length >= TELLING_LENGTH);
  }
  sentences.delete("");
  return sentences;
}
