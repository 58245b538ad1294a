import type { Author } from "../../laptop";
import { BEYOND_NEIGHBOUR, borderingEffects } from "./bordering-effects";
import { type Anchoring, ClashScan, type Findings, Place } from "./clash-scan";
import { Clashes, type MarkStatus } from "./clashes";
import { type Effect, effectsOn } from "./edit-effects";
import { type Movable, type Move, MovedText } from "./moved-text";
import type { Retypable, Retyping } from "./retyped-passage";
import { RetypedPassages } from "./retyped-passages";
import type { ReviewAnnotations } from "./review-annotations";
import { LINE_BREAK, type Range, type Readable, type Sentence, sentencesAround } from "./sentences";

/**
 * This many marked sentences in one paragraph, each within `NEAR` characters of the last, become
 * one mark. A live list of results would otherwise get a mark for every entry.
 */
const MIN_GROUPED_SENTENCES = 6;
const NEAR = 400;

export type Markable = Anchoring & Readable & Movable & Retypable;

/** What is remembered of a sentence that has a clash. */
export interface Marked {
  readonly status: MarkStatus;
  readonly authors: readonly Author[];
  /** Whether it is only a part of a huge sentence. */
  readonly isPart: boolean;
  /** The burst that pasted it, if it was moved. */
  readonly pasted: number | undefined;
}

/** What a person is asked to check: a sentence, or several that belong together. */
export type Mark = Place<readonly Place<Marked>[]>;

/** A sentence with its effects, moves and clashes. It is valid until the text next changes. */
export interface Examination {
  readonly sentence: Sentence;
  readonly own: readonly Effect[];
  readonly bordering: readonly Effect[];
  readonly moves: readonly Move[];
  readonly retypings: readonly Retyping[];
  /** What a check covers: its own effects, the bordering ones, and those that moves and retypings bring. */
  readonly effects: readonly Effect[];
  readonly clashes: Clashes;
}

type Adjacency = "apart" | "near" | "together";

/**
 * The review marks of one section of a story: the sentences that people changed without seeing each
 * other's changes. Marks follow from the history alone, so every replica with the same edits has
 * the same marks, whenever it was opened.
 */
export class ClashMarks {
  readonly scan: ClashScan<Marked>;
  readonly #text: Markable;
  readonly #annotations: ReviewAnnotations;
  readonly #movedText: MovedText;
  readonly #retyped: RetypedPassages;
  readonly #gathered = new Map<MarkStatus, { revision: number; marks: Mark[] }>();
  readonly #adjacencies = new WeakMap<Place, { previous: Place; adjacency: Adjacency }>();
  #restarts = 0;

  /** @param movedTexts is shared by the sections of a story, since words can move between them */
  constructor(text: Markable, annotations: ReviewAnnotations, movedTexts: MovedText[] = []) {
    this.#text = text;
    this.#annotations = annotations;
    this.scan = new ClashScan(text, (range) => this.#find(range));
    this.#movedText = new MovedText(text, annotations, this.scan, movedTexts, (from, to) =>
      this.#retyped.between(from, to),
    );
    this.#retyped = new RetypedPassages(text, annotations, this.scan, this.#movedText);
    this.scan.sweep();
  }

  /**
   * Queues a rescan for what the change events do not reveal: pastes of cut text, and new checks.
   */
  catchUp(checkedAuthors: ReadonlySet<Author>): void {
    this.#movedText.noticePastes();
    if (this.#restarts !== this.#annotations.restarts) this.scan.changed(0, this.#text.length);
    this.#restarts = this.#annotations.restarts;
    if (checkedAuthors.size === 0) return;
    for (const { start, end, finding } of this.scan.places) {
      if (finding.status !== "cleared" && finding.authors.some((each) => checkedAuthors.has(each)))
        this.scan.revisit(start, end);
    }
  }

  /** In the order of the text. O(marks) after a change. */
  all(status: MarkStatus): readonly Mark[] {
    const { revision, places } = this.scan;
    let gathered = this.#gathered.get(status);
    if (gathered?.revision !== revision) {
      const sentences = places.filter(({ finding }) => finding.status === status);
      gathered = { revision, marks: this.#gather(sentences) };
      this.#gathered.set(status, gathered);
    }
    return gathered.marks;
  }

  /** The sentences that overlap a range and have a clash, as they are now. */
  examine({ from, to }: Range): Examination[] {
    const sentences = sentencesAround(this.#text, { from, to });
    return this.#examine(sentences.filter((each) => each.from < to && each.to > from));
  }

  #find(range: Range): Findings<Marked> {
    // A change can move the ends of its sentence, and decide whether those near it were split from it.
    const sentences = sentencesAround(this.#text, range, 2, 2);
    const searched = {
      from: sentences[0]?.previous?.to ?? 0,
      to: sentences.at(-1)?.next?.from ?? this.#text.length,
    };
    // A text with no sentence left may have had all of them moved to another.
    if (sentences.length === 0) {
      const stretches = this.#text.stretches(searched.from, searched.to);
      this.#movedText.follow(stretches, searched);
      this.#retyped.follow(stretches, searched);
    }
    const settled = Math.max(range.to, sentences.findLast(({ from }) => from <= range.to)?.to ?? 0);
    const found = this.#examine(sentences).map(({ sentence, effects, moves, own, clashes }) => {
      const finding = {
        status: clashes.status(),
        authors: [...new Set(effects.map(({ author }) => author))],
        isPart: Boolean(sentence.runsOn ?? sentence.previous?.runsOn),
        pasted: moves[0] && own.find((effect) => this.#movedText.behind(effect).length > 0)?.burst,
      };
      return { from: sentence.from, to: sentence.to, finding };
    });
    return { searched, settled, found };
  }

  #examine(sentences: readonly Sentence[]): Examination[] {
    const [first, last] = [sentences[0], sentences.at(-1)];
    if (!first || !last) return [];
    const text = this.#text;
    const around = {
      from: Math.max(0, (first.previous?.from ?? 0) - BEYOND_NEIGHBOUR),
      to: Math.min(text.length, (last.next?.to ?? text.length) + BEYOND_NEIGHBOUR),
    };
    const stretches = text.stretches(around.from, around.to);
    this.#movedText.follow(stretches, around);
    const passages = this.#retyped.follow(stretches, around);
    return sentences.flatMap((sentence) => {
      const own = effectsOn(text, sentence, stretches);
      const moves = [...new Set(own.flatMap((effect) => this.#movedText.behind(effect)))];
      const bordering = borderingEffects(text, sentence, stretches, own);
      const effects = own.concat(
        bordering,
        moves.flatMap((move) => move.effects),
      );
      const retypings = passages
        .flatMap((passage) => passage.retypingOf(sentence, own) ?? [])
        .concat(moves.flatMap((move) => move.retypings));
      const retyped = retypings.flatMap(({ clashes }) => clashes);
      const clashes = new Clashes(
        text,
        this.#annotations,
        effects,
        this.#movedText.suspects(sentence),
        retyped,
      );
      if (!clashes.exist) return [];
      const all = effects.concat(retyped.flatMap(({ one, other }) => [one, other]));
      return { sentence, own, bordering, moves, retypings, effects: all, clashes };
    });
  }

  #gather(sentences: readonly Place<Marked>[]): Mark[] {
    const runs = (places: readonly Place<Marked>[], joins: (adjacency: Adjacency) => boolean) => {
      const all: Place<Marked>[][] = [];
      for (const place of places) {
        const run = all.at(-1);
        if (run && joins(this.#adjacencyOf(run.at(-1) as Place<Marked>, place))) run.push(place);
        else all.push([place]);
      }
      return all;
    };
    return runs(sentences, (adjacency) => adjacency !== "apart")
      .flatMap((run) =>
        run.length >= MIN_GROUPED_SENTENCES
          ? [run]
          : runs(run, (adjacency) => adjacency === "together"),
      )
      .map((run) => new Place(this.#text, (run[0] as Place).start, (run.at(-1) as Place).end, run));
  }

  #adjacencyOf(previous: Place<Marked>, place: Place<Marked>): Adjacency {
    const known = this.#adjacencies.get(place);
    if (known?.previous === previous) return known.adjacency;
    const [from, to] = [previous.to, place.from];
    const gap = to - from <= NEAR ? this.#text.slice(Math.min(from, to), to) : undefined;
    const { pasted } = place.finding;
    let adjacency: Adjacency = gap === undefined || LINE_BREAK.test(gap) ? "apart" : "near";
    if (pasted !== undefined && pasted === previous.finding.pasted && gap?.trim() === "")
      adjacency = "together";
    if (adjacency === "near" && place.finding.isPart && previous.finding.isPart)
      adjacency = "together";
    this.#adjacencies.set(place, { previous, adjacency });
    return adjacency;
  }
}
