import type { AttributedText, Author, Caret, Deed, IdRange, Run, Story } from "../../laptop";
import type { ClashScan } from "./clash-scan";
import { tookTurns } from "./clashes";
import { CutWords } from "./cut-words";
import { type Cut, type CutEnds, Cuts, endsOfCut } from "./cuts";
import { deleting, type Effect, groupBy, had, typing } from "./edit-effects";
import type { RetypedPassage, Retyping } from "./retyped-passage";
import type { ReviewAnnotations } from "./review-annotations";
import { type Range, type Sentence, sentencesOf } from "./sentences";

/** Fewer characters than this are too likely to be typed again by chance. */
const MIN_LENGTH = 8;
/** A copy may be made this long before the original is cut, or this long after. */
const BEFORE_MILLIS = 60_000;
const AFTER_MILLIS = 3_600_000;
const MAX_COPIES = 8;
/**
 * Moves are followed until one user's cuts hold more than this many sentences with a possible
 * clash. Each move is carried into the later ones, so thousands of overlapping cuts would hang the
 * page.
 */
const MAX_FOLLOWED_SENTENCES = 256;

/** A sentence, or part of one, that somebody cut and put in again. */
export interface Move {
  readonly cut: Deed;
  readonly copy: IdRange;
  /** The effects on it at its old place. The cut counts as typing: it is where the copy was made. */
  readonly effects: readonly Effect[];
  /** The passages that it had been typed over, there or earlier. */
  readonly retypings: readonly Retyping[];
  /** How it would read at its old place without the cut, which is with others' changes. */
  readonly uncut: string;
  readonly text: string;
}

interface CutSentence extends Omit<Move, "copy"> {
  readonly place: Caret;
  /** The typing of its first character. */
  readonly typed: Deed;
}

interface FollowedCut {
  /** Only if there are words between them. */
  readonly ends: CutEnds | undefined;
  readonly sentences: readonly CutSentence[];
  readonly moves: readonly Move[];
}

type Rescanner = Pick<ClashScan<unknown>, "revisit" | "sweep">;

export type Movable = Pick<
  Story,
  "length" | "stretches" | "concurrent" | "caretAt" | "positionOf" | "counts" | "runs"
>;

/**
 * Detects passages that were moved. To the CRDT a move is a delete and an unrelated insert, so a
 * colleague's concurrent change stays at the old place, and so would its mark.
 *
 * A move is recognised by its text: the user who cut a sentence also inserted the same characters.
 * So it does not matter whether that was a paste, a drag, an undo or a script. Only the few
 * sentences with a possible clash are followed, so a plain string search finds their copies.
 *
 * Each section follows its own cuts, whose copies may be in any section of the story.
 *
 * If there are too many, none is followed, since replicas would differ in which they reached first.
 * Instead, any sentence that contains either end of one is suspected of being its copy.
 */
export class MovedText {
  readonly #story: Movable;
  readonly #annotations: ReviewAnnotations;
  readonly #scan: Rescanner;
  readonly #finder: Cuts;
  readonly #retypedBetween: (from: number, to: number) => RetypedPassage[];
  readonly #sections: readonly MovedText[];
  /** By the copy's author. */
  readonly #moves = new Map<Author, Set<Move>>();
  /** By user, the cuts that have a possible clash, whether or not they have been pasted yet. */
  readonly #cuts = new Map<string, Map<string, FollowedCut>>();
  /** All that each of those users has inserted, as one string. It rules out nearly every search. */
  readonly #inserted = new Map<string, string>();
  /** By user, how many sentences those cuts have. */
  readonly #followed = new Map<string, number>();
  /** Replaces the four maps above once there are too many cuts to follow. */
  #cutWords: CutWords | undefined;
  #searched: ReadonlyMap<Author, number>;

  /**
   * @param scan is told which places must be scanned again
   * @param sections those of all the story's sections, to which this one adds itself
   */
  constructor(
    story: Movable,
    annotations: ReviewAnnotations,
    scan: Rescanner,
    sections: MovedText[],
    retypedBetween: (from: number, to: number) => RetypedPassage[],
  ) {
    this.#retypedBetween = retypedBetween;
    sections.push(this);
    this.#sections = sections;
    this.#story = story;
    this.#annotations = annotations;
    this.#scan = scan;
    this.#finder = new Cuts(story, annotations, ({ burst }) => burst);
    this.#searched = story.counts();
  }

  /** The moves that brought some of the characters that `effect` typed. */
  behind({ kind, author, first, step }: Effect): Move[] {
    const found: Move[] = [];
    if (kind !== "typed") return found;
    for (const section of this.#sections) {
      for (const move of section.#moves.get(author) ?? [])
        if (move.copy.from <= step && first < move.copy.to) found.push(move);
    }
    return found;
  }

  /** Whether a sentence may be a copy that was not followed. */
  suspects({ from, to, excerpt }: Sentence): boolean {
    return this.#sections.some((section) => section.#cutWords?.areIn(excerpt.slice(from, to)));
  }

  /** Brings up to date what is known of the cuts among `stretches`, which are all those of a range. */
  follow(stretches: readonly AttributedText[], range: Range): void {
    const known = [...this.#cuts.values()].flatMap((cuts) =>
      [...cuts.values()].flatMap(({ ends }) => ends ?? []),
    );
    const cuts = this.#finder.touching(stretches, range, known);
    if (cuts.length === 0) return;
    const [from, to] = [
      cuts.reduce((least, cut) => Math.min(least, placeOf(cut).from), Infinity),
      cuts.reduce((most, cut) => Math.max(most, placeOf(cut).to), 0),
    ];
    const places = this.#retypedBetween(from, to).map((passage) => ({
      passage,
      from: passage.from,
      to: passage.to,
    }));
    for (const found of cuts) {
      const own = placeOf(found);
      let passages: RetypedPassage[] | undefined;
      // There can be as many passages as cuts, so they are searched only when a cut needs them.
      this.#follow(found, () => {
        passages ??= places
          .filter((each) => each.from <= own.to && each.to >= own.from)
          .map(({ passage }) => passage)
          .filter(({ old }) => old.cut.burst !== found.cut.burst);
        return passages;
      });
    }
  }

  hasCopiesBy(author: Author): boolean {
    return this.#sections.some((section) => section.#moves.get(author)?.size);
  }

  /** The effects that copies have taken along from the cuts of a burst. */
  carriedFrom({ author, burst }: Deed): Effect[] {
    return [...(this.#cuts.get(author.user)?.values() ?? [])].flatMap(({ moves }) =>
      moves[0]?.cut.burst === burst ? moves.flatMap(({ effects }) => effects) : [],
    );
  }

  /** Looks for pastes among what has been typed since the last call. O(authors + that). */
  noticePastes(): void {
    const before = this.#searched;
    this.#searched = this.#story.counts();
    for (const [author, count] of this.#searched) {
      const inserted = this.#inserted.get(author.user);
      if (inserted === undefined || count === before.get(author)) continue;
      const runs = this.#story.runs(author, before.get(author) ?? 0, MIN_LENGTH);
      if (runs.length === 0) continue;
      this.#inserted.set(author.user, inserted + textOf(runs));
      for (const { sentences } of this.#cuts.get(author.user)?.values() ?? []) {
        const pasted = sentences.find((sentence) => this.#copiesOf(sentence, runs).length > 0);
        if (pasted) this.#scan.revisit(pasted.place, pasted.place);
      }
    }
  }

  #follow(found: Cut, passages: () => readonly RetypedPassage[]): void {
    const { cut, among } = found;
    const { from, to } = placeOf(found);
    const { user } = cut.author;
    // A cut's first step stays the same as the cut grows in either direction, so it is a stable
    // key.
    const key = `${cut.burst} ${firstHit(cut, among).first}`;
    const sentences = this.#contested(cut, among, passages);
    if (this.#cutWords) {
      const words = sentences.map(({ text }) => text);
      if (this.#cutWords.set(key, words)) this.#sweepAll();
      return;
    }
    if (sentences.length === 0 && !this.#cuts.has(user)) return;
    const ofOtherCuts =
      (this.#followed.get(user) ?? 0) - (this.#cuts.get(user)?.get(key)?.sentences.length ?? 0);
    if (ofOtherCuts + sentences.length > MAX_FOLLOWED_SENTENCES) {
      this.#stopFollowing();
      return;
    }
    this.#followed.set(user, ofOtherCuts + sentences.length);
    const cuts = this.#cuts.get(user) ?? new Map<string, FollowedCut>();
    const old = cuts.get(key)?.moves ?? [];
    const runs = sentences.length === 0 ? [] : this.#runsFor(user, sentences);
    const moves = sentences
      .flatMap((sentence) => this.#copiesOf(sentence, runs).map((copy) => ({ ...sentence, copy })))
      .filter(({ copy }) => this.#sectionOf(copy));
    const ends = from < to ? endsOfCut(among) : undefined;
    if (sentences.length > 0) cuts.set(key, { ends, sentences, moves });
    else cuts.delete(key);
    this.#cuts.set(user, cuts);

    for (const move of old) this.#moves.get(move.copy.author)?.delete(move);
    for (const move of moves) {
      this.#moves.set(move.copy.author, (this.#moves.get(move.copy.author) ?? new Set()).add(move));
    }
    for (const same of groupBy([...old, ...moves], fingerprint).values()) {
      const { copy } = same[0] as Move;
      if (same.length === 1) (this.#sectionOf(copy) ?? this).#scan.revisit(...endsOf(copy));
    }
  }

  #sectionOf(copy: IdRange): MovedText | undefined {
    return this.#sections.find((each) => each.#story.positionOf(endsOf(copy)[0]) !== undefined);
  }

  #sweepAll(): void {
    for (const section of this.#sections) section.#scan.sweep();
  }

  #stopFollowing(): void {
    for (const known of [this.#moves, this.#cuts, this.#inserted, this.#followed]) known.clear();
    this.#cutWords = new CutWords();
    this.#sweepAll();
  }

  /** The runs of a user that may hold a copy of one of these. */
  #runsFor(user: string, sentences: readonly CutSentence[]): Run[] {
    const all = () =>
      [...this.#searched.keys()]
        .filter((author) => author.user === user)
        .flatMap((author) => this.#story.runs(author, 0, MIN_LENGTH));
    const inserted = this.#inserted.get(user) ?? textOf(all());
    this.#inserted.set(user, inserted);
    return sentences.some(({ text }) => inserted.includes(text)) ? all() : [];
  }

  /** The sentences of a cut in which people did not simply take turns, or that retyped one of `passages`. */
  #contested(
    cut: Deed,
    among: readonly AttributedText[],
    passages: () => readonly RetypedPassage[],
  ): CutSentence[] {
    const isCut = ({ burst }: Deed) => burst === cut.burst;
    const size = among.reduce(
      (sum, { typed, typedLast }) => sum + typedLast.step + 1 - typed.step,
      0,
    );
    if (size < MIN_LENGTH) return [];
    let mayRepeat = false;
    const effectsOf = (stretch: AttributedText): Effect[] => {
      const others = stretch.deleted.filter((deed) => !isCut(deed));
      const isText = stretch.length > 0 || others.length < stretch.deleted.length;
      const own = isText ? [typing(stretch)] : [];
      // Effects are carried only from earlier moves, so that no move depends on itself.
      const carried = (others.length < stretch.deleted.length ? this.behind(typing(stretch)) : [])
        .filter((move) => move.cut.burst !== cut.burst && had(this.#story, cut, move.cut))
        .flatMap((move) => move.effects);
      mayRepeat ||= carried.length > 0;
      return [...own, ...carried, ...others.map((deed) => deleting(stretch, deed))];
    };
    const isContested = (effects: Effect[]) =>
      !tookTurns(this.#story, [cut, ...effects]) ||
      effects.some(
        (effect) =>
          this.#annotations.claimOn(effect) || this.#finder.wasSpared(effect.stretch, cut),
      );
    const movesTo = (typed: Effect) =>
      this.behind(typed).filter(
        (move) => move.cut.burst !== cut.burst && had(this.#story, cut, move.cut),
      );
    const wasRetyped = (stretch: AttributedText) =>
      this.hasCopiesBy(stretch.typed.author) &&
      movesTo(typing(stretch)).some(({ retypings }) => retypings.length > 0);
    if (
      !isContested(among.flatMap(effectsOf)) &&
      !among.some(wasRetyped) &&
      passages().length === 0
    )
      return [];

    const { first: step, ...hit } = firstHit(cut, among);
    const copying: Effect = { ...hit, kind: "typed", first: step, step };
    let text = "";
    const parts = among.map((stretch) => {
      const from = text.length;
      if (stretch.deleted.some(isCut)) text += stretch.text;
      return { stretch, from, to: text.length };
    });
    let first = 0;
    return sentencesOf(text).flatMap(({ from, to }, index, all) => {
      // What was added between two sentences goes with the first.
      const end = all[index + 1]?.from ?? text.length;
      while ((parts[first]?.to ?? Infinity) <= from) first++;
      let last = first;
      for (let part = parts[last]; part && (part.from < to || part.to <= end); )
        part = parts[++last];
      const own = parts
        .slice(first, last)
        .filter((part) => part.from < to || part.stretch.text.trim() !== "");
      const effects = own
        .flatMap(({ stretch }) => effectsOf(stretch))
        // This filter costs a history lookup for each effect, so it is skipped when there are too
        // many cuts. Skipping it can only add a mark.
        .filter((effect) => this.#cutWords || !had(this.#story, effect, cut));
      const opening = own[0];
      if (!opening || to - from < MIN_LENGTH) return [];
      const stepAt = (part: (typeof own)[number], at: number) =>
        part.stretch.typed.step + [...text.slice(part.from, Math.min(at, part.to))].length;
      const typings = own
        .filter((part) => part.from < Math.min(to, part.to))
        .map((part) => ({
          ...typing(part.stretch),
          first: stepAt(part, from),
          step: stepAt(part, to) - 1,
        }));
      // With too many cuts only a sentence's words are kept, so one reason to keep them is enough.
      const isKept = this.#cutWords !== undefined && isContested(effects);
      const retypings = [
        ...(isKept ? [] : passages()).flatMap(
          (each) => each.retypingOfCut(text.slice(from, to), typings) ?? [],
        ),
        ...new Set(typings.flatMap(movesTo).flatMap((move) => move.retypings)),
      ];
      if (!isKept && retypings.length === 0 && !isContested(effects)) return [];
      const uncut = own.map((part) => {
        if (part.stretch.length > 0) return part.stretch.text;
        if (!part.stretch.deleted.every(isCut)) return "";
        return text.slice(Math.max(from, part.from), Math.min(to, part.to));
      });
      const { typed, at } = opening.stretch;
      const skipped = [...text.slice(opening.from, from)].length;
      return {
        cut,
        retypings,
        effects: mayRepeat ? unique([...effects, copying]) : [...effects, copying],
        text: text.slice(from, to),
        uncut: uncut.join(""),
        place: this.#story.caretAt(at),
        typed: { ...typed, step: typed.step + skipped },
      };
    });
  }

  #copiesOf({ cut, text, typed }: CutSentence, runs: readonly Run[]): IdRange[] {
    const copies: IdRange[] = [];
    for (const run of runs) {
      const delay = run.typed.timeMillis - cut.timeMillis;
      const at = delay < -BEFORE_MILLIS || delay > AFTER_MILLIS ? -1 : run.text.indexOf(text);
      // A copy is newer than its original, and was not typed in one run with it.
      const isOriginal = run.typed.author === typed.author && run.typed.step <= typed.step;
      if (at < 0 || isOriginal || !had(this.#story, run.typed, typed)) continue;
      const isNarrow = run.size === run.text.length;
      const from = run.typed.step + (isNarrow ? at : [...run.text.slice(0, at)].length);
      const copy = { author: run.typed.author, from, to: from + [...text].length };
      if (copies.push(copy) === MAX_COPIES) break;
    }
    return copies;
  }
}

function placeOf({ among }: Cut): Range {
  return { from: (among[0] as AttributedText).at, to: (among.at(-1) as AttributedText).at };
}

/** The earliest of a cut's deletes. */
function firstHit(cut: Deed, among: readonly AttributedText[]): Effect {
  return among
    .flatMap((stretch) =>
      stretch.deleted
        .filter(({ burst }) => burst === cut.burst)
        .map((deed) => deleting(stretch, deed)),
    )
    .reduce((a, b) => (b.first < a.first ? b : a));
}

function textOf(runs: readonly Run[]): string {
  return runs.map(({ text }) => text).join("\n");
}

function endsOf({ author, from, to }: IdRange): [Caret, Caret] {
  return [{ left: { author, number: from } }, { left: { author, number: to - 1 } }];
}

function nameOf({ author, first, step, stretch }: Effect): string {
  return `${author.key} ${first} ${step} ${stretch.deleted.length}`;
}

function unique(effects: readonly Effect[]): Effect[] {
  return [...new Map(effects.map((effect) => [nameOf(effect), effect])).values()];
}

function fingerprint({ copy, effects, retypings }: Move): string {
  const sides = retypings.flatMap(({ clashes }) =>
    clashes.flatMap(({ one, other }) => [one, other]),
  );
  return [copy.author.key, copy.from, copy.to, ...effects.concat(sides).map(nameOf).sort()].join();
}
