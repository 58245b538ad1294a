import type { ReadonlyReplica, SectionRange } from "../../laptop";
import { CardIndex } from "./card-index";
import { CardPreview } from "./card-preview";
import type { Card } from "./card-set";
import { ClashSearch } from "./clash-search";
import type { CutHints } from "./cut-hints";
import { FairTurns, type Work } from "./fair-turns";
import type { CardStatus, ReviewAnnotations } from "./review-annotations";

const ANNOTATIONS_AT_ONCE = 32;
/** A round for more new steps than this may take seconds. 150 typists make as many in a quarter of a minute. */
const LONG_ROUND_STEPS = 10_000;

/** All that has been worked out from one history. */
interface Progress {
  readonly history: ReadonlyReplica["history"];
  /** It gives the numbers of the bursts that are noted. */
  readonly causalIndex: object;
  readonly restarts: number;
  readonly index: CardIndex;
  readonly search: ClashSearch;
  readonly turns: FairTurns;
  /** Only while the search is behind. */
  preview?: CardPreview | undefined;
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
 */
export class Cards {
  readonly #replica: ReadonlyReplica;
  readonly #annotations: ReviewAnnotations;
  readonly #share: number | undefined;
  #progress: Progress | undefined;

  /** @param share for `FairTurns` */
  constructor(replica: ReadonlyReplica, annotations: ReviewAnnotations, share?: number) {
    this.#share = share;
    this.#replica = replica;
    this.#annotations = annotations;
  }

  get hints(): CutHints {
    return this.#current.index.hints;
  }

  /** Whether all the work of the rounds so far is done. */
  get isBetweenRounds(): boolean {
    return this.#current.round === undefined && this.#current.turns.isIdle;
  }

  /** Whether every edit and check that the replica has is accounted for. O(authors). */
  get isFinished(): boolean {
    return this.isBetweenRounds && this.#current.steps === this.#replica.history.steps;
  }

  /** In the order of the page. */
  all(status: CardStatus): Card[] {
    const sets = this.#current.index.sets.filter((set) => set.status === status);
    return ([] as Card[]).concat(...sets.map(({ cards }) => cards));
  }

  /** Where cards are drawn that touch a range: on their own characters, and on their hints. */
  drawnIn({ section, from, to }: SectionRange, status: CardStatus): [Card, SectionRange][] {
    const { hints } = this;
    const own = this.#current.index.setOf(section, status).between(from, to);
    const hinted = hints.cards.filter((card) => card.status === status);
    return [...new Set(own.concat(hinted))].flatMap((card) =>
      [hints.rangeOf(card), ...hints.copiesOf(card)]
        .filter((each) => each.section === section && each.from <= to && each.to >= from)
        .map((each): [Card, SectionRange] => [card, each]),
    );
  }

  /** Does a little work: about one sentence's, or one part's of a transaction. */
  step(): void {
    const progress = this.#current;
    progress.round ??= this.#round(progress);
    if (progress.round.next().done) progress.round = undefined;
    if (this.isBetweenRounds) progress.preview = undefined;
  }

  /** There is one only while the search is far behind. Its user says what it is to judge, and steps it. */
  get preview(): CardPreview | undefined {
    return this.#current.preview;
  }

  *#round(progress: Progress): Work {
    const { history, index, search } = progress;
    const version = history.version();
    if (history.steps - progress.steps > LONG_ROUND_STEPS)
      progress.preview = new CardPreview(this.#replica, this.#annotations);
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
      const turns = new FairTurns(this.#share);
      const resumed = {
        ...last,
        causalIndex,
        turns,
        round: undefined,
        steps: -1,
        preview: undefined,
      };
      this.#progress = last.search.resume(turns) ? resumed : undefined;
    }
    if (this.#progress?.history !== history || this.#progress.restarts !== restarts) {
      const index = new CardIndex(this.#replica, this.#annotations);
      const turns = new FairTurns(this.#share);
      const search = new ClashSearch(this.#replica, this.#annotations, index, turns);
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
