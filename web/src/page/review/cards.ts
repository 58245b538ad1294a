import type { ReadonlyReplica, SectionRange } from "../../laptop";
import { CardIndex, SECTIONS_IN_ORDER } from "./card-index";
import type { Card } from "./card-set";
import { ClashSearch, type Pacing } from "./clash-search";
import type { CutHints } from "./cut-hints";
import { FairTurns, type Work } from "./fair-turns";
import type { CardStatus, ReviewAnnotations } from "./review-annotations";
import type { StorySweep } from "./story-sweep";

const ANNOTATIONS_AT_ONCE = 32;

/** All that has been worked out from one history. */
interface Progress {
  readonly history: ReadonlyReplica["history"];
  /** It gives the numbers of the bursts that are noted. */
  readonly causalIndex: object;
  readonly restarts: number;
  readonly index: CardIndex;
  readonly search: ClashSearch;
  readonly turns: FairTurns;
  round: Work | undefined;
  /** How many steps the history had when the last round began. */
  steps: number;
}

/**
 * The cards on a story's text. They follow from its history alone, so every replica with the same
 * edits has the same cards, whenever it was opened. `clashes.ts` has the rule.
 *
 * The work goes in rounds, each for the steps that came since the last. A round looks around each new
 * edit for unaware ones, judges both sides afresh, and files their clashes in cards. So a key costs the
 * sentence around it, whatever has happened there before, and nothing if its author had seen everything.
 * A round for many edits begins a sweep of the text instead, which later rounds do not wait for.
 */
export class Cards {
  readonly #replica: ReadonlyReplica;
  readonly #annotations: ReviewAnnotations;
  readonly #pacing: Pacing;
  #progress: Progress | undefined;

  constructor(replica: ReadonlyReplica, annotations: ReviewAnnotations, pacing: Pacing = {}) {
    this.#pacing = pacing;
    this.#replica = replica;
    this.#annotations = annotations;
  }

  get hints(): CutHints {
    return this.#current.index.hints;
  }

  /** Whether all the work of the rounds so far is done, except for a sweep. */
  get isBetweenRounds(): boolean {
    return this.#current.round === undefined && this.#current.turns.isIdle;
  }

  /** Whether every edit and check that the replica has is accounted for, or is left to the `sweep`. O(authors). */
  get isUpToDate(): boolean {
    return this.isBetweenRounds && this.#current.steps === this.#replica.history.steps;
  }

  /** How many steps the replica has. O(authors). */
  get steps(): number {
    return this.#replica.history.steps;
  }

  /** Whether it has been up to date since the replica had so many `steps`. */
  hasSearched(steps: number): boolean {
    return this.isUpToDate || (this.isBetweenRounds && this.#current.steps >= steps);
  }

  get isFinished(): boolean {
    return this.isUpToDate && !this.sweep;
  }

  /** There is one only after many edits have come at once. */
  get sweep(): StorySweep | undefined {
    return this.#current.search.sweep;
  }

  /** In the order of the page. */
  all(status: CardStatus): Card[] {
    const { index } = this.#current;
    return SECTIONS_IN_ORDER.flatMap((section) => index.cardsOf(section, status));
  }

  /** Where cards are drawn that touch a range: on their own characters, and on their hints. */
  drawnIn({ section, from, to }: SectionRange, status: CardStatus): [Card, SectionRange][] {
    const { hints } = this;
    const own = this.#current.index.cardsOf(section, status, (set) => set.between(from, to));
    const hinted = hints.cards.filter((card) => card.status === status);
    return [...new Set(own.concat(hinted))].flatMap((card) =>
      [hints.rangeOf(card), ...hints.copiesOf(card)]
        .filter((each) => each.section === section && each.from <= to && each.to >= from)
        .map((each): [Card, SectionRange] => [card, each]),
    );
  }

  /** Does a little work: about one sentence's, or one part's of a transaction, or a paragraph's of a sweep. */
  step(): void {
    if (this.sweep && this.isUpToDate) this.stepSweep();
    else this.stepRound();
  }

  /** Goes on with the present round, or begins the next. */
  stepRound(): void {
    const progress = this.#current;
    progress.round ??= this.#round(progress);
    if (progress.round.next().done) progress.round = undefined;
  }

  /** Once the sweep is done, a round settles its cards and ends it. */
  stepSweep(): void {
    if (this.sweep?.isDone === false) this.sweep.step();
    else this.stepRound();
  }

  *#round(progress: Progress): Work {
    const { history, index, search } = progress;
    const version = history.version();
    progress.steps = history.steps;
    // Claims come before their edits, so this reads all that those of `version` have.
    for (const { length } = history.annotations; ; yield) {
      index.onChecked(this.#annotations.read(ANNOTATIONS_AT_ONCE));
      if (this.#annotations.count >= length) break;
    }
    while (this.#replica.prepareConcurrency()) yield;
    yield* search.advanceTo(version);
    yield* index.settle();
  }

  /** Begins again if a rebase has replaced the history, or old edits have turned out to be remade. */
  get #current(): Progress {
    const [{ history }, { restarts }] = [this.#replica, this.#annotations];
    const { causalIndex } = history;
    const last = this.#progress;
    if (last?.history === history && last.causalIndex !== causalIndex) {
      const turns = new FairTurns(this.#pacing.share);
      const resumed = {
        ...last,
        causalIndex,
        turns,
        round: undefined,
        steps: -1,
      };
      this.#progress = last.search.resume(turns) ? resumed : undefined;
    }
    if (this.#progress?.history !== history || this.#progress.restarts !== restarts) {
      const index = new CardIndex(this.#replica, this.#annotations);
      const turns = new FairTurns(this.#pacing.share);
      const search = new ClashSearch(this.#replica, this.#annotations, index, turns, this.#pacing);
      this.#progress = {
        history,
        causalIndex,
        restarts,
        index,
        search,
        turns,
        round: undefined,
        steps: 0,
      };
    }
    return this.#progress;
  }
}
