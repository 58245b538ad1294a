import {
  type Author,
  firstPassing,
  type IdRange,
  type ReadonlyReplica,
  type Step,
  type Version,
} from "../../laptop";
import type { CardIndex } from "./card-index";
import type { Card } from "./card-set";
import { judge, type Neighbours, neighboursOf, REACHES } from "./clashes";
import { EditRun } from "./edit-run";
import type { FairTurns, Work } from "./fair-turns";
import type { ReviewAnnotations } from "./review-annotations";
import { ShiftedLines } from "./shifted-lines";
import { had, StepSet, stepOf } from "./steps";

/** Judging so many steps, wherever they are, costs about as much as reading a long sentence to find them. */
const FEW_STEPS = 64;

/** New steps, and the last burst that they have to look at. */
interface Look extends IdRange {
  readonly lastBurst: number;
}

interface Round {
  readonly version: Version;
  readonly isFirst: boolean;
  readonly looked: StepSet;
  /** What has been left for its own user's turn to judge. */
  readonly due: StepSet;
  readonly judged: StepSet;
  /** What each author's edits have been compared with. Their later ones are unaware of no more. */
  readonly asked: Map<Author, Set<Card | Author>>;
}

/**
 * Decides which edits have to be judged when new ones come, so that the result is the same as if all
 * were judged. A new edit can matter to:
 *
 * - itself, and the unaware edits around it;
 * - an edit further off, whose author had not seen the sentence end between them. Whatever made that
 *   end has clashed with it already, so its card reaches the new edit's surroundings;
 * - if its sentence goes on beyond what was read, any unaware edit in the rest of that.
 */
export class ClashSearch {
  readonly #replica: ReadonlyReplica;
  readonly #annotations: ReviewAnnotations;
  readonly #index: CardIndex;
  readonly #shifted: ShiftedLines;
  #turns: FairTurns;
  #searched: Version = new Map();
  /** An edit need not look at later bursts, which will look at it. */
  #lastBurst = -1;
  /** Whoever had seen these steps had seen all that have been searched. The oldest is first. */
  #frontier = new Map<Author, Step>();
  /** As things were when nothing last waited for its turn. */
  #whenIdle: { searched: Version; frontier: Step[] } | undefined;

  constructor(
    replica: ReadonlyReplica,
    annotations: ReviewAnnotations,
    index: CardIndex,
    turns: FairTurns,
  ) {
    this.#replica = replica;
    this.#annotations = annotations;
    this.#index = index;
    this.#turns = turns;
    this.#shifted = new ShiftedLines(replica);
  }

  /**
   * A bulk merge has numbered the bursts anew, so the work that was under way has been dropped. The next round does
   * it again, in these `turns`. False if the first round is among it, which cannot be done twice.
   */
  resume(turns: FairTurns): boolean {
    if (!this.#whenIdle) return false;
    const { searched, frontier } = this.#whenIdle;
    const renumbered = (author: Author, step: number) => stepOf(this.#replica, author, step);
    this.#turns = turns;
    this.#searched = searched;
    this.#frontier = new Map(
      frontier.map(({ author, step }) => [author, renumbered(author, step)]),
    );
    this.#lastBurst = [...searched].reduce(
      (last, [author, count]) => Math.max(last, renumbered(author, count - 1).burst),
      -1,
    );
    this.#shifted.rewindTo(searched);
    return true;
  }

  /** Files the clashes that the steps up to `version` have made or changed, but for what `FairTurns` puts off. */
  *advanceTo(version: Version): Work {
    const round: Round = {
      version,
      isFirst: this.#searched.size === 0,
      looked: new StepSet(),
      due: new StepSet(),
      judged: new StepSet(),
      asked: new Map(),
    };
    const noted = new StepSet();
    let putOff: Look | undefined;
    for (const span of this.#spansUpTo(version)) {
      this.#lastBurst = Math.max(this.#lastBurst, span.last.burst);
      const isInTurn = this.#followsAll(span.last);
      if (
        !isInTurn ||
        this.#annotations.claimOn(span) ||
        this.#annotations.isRemade(span) ||
        this.#annotations.isBaseless(span)
      ) {
        const { author, from, to } = span;
        const look = { author, from, to, lastBurst: this.#lastBurst };
        // A flood waits as one job, since one for each of its letters would fill the memory.
        if (putOff?.author === author && putOff.to === from) {
          Object.assign(putOff, { ...look, from: putOff.from });
        } else {
          putOff = this.#turns.mustWait(author.user) ? look : undefined;
          yield* this.#turns.take(author.user, () => this.#lookAround(look, round));
        }
      }
      const transaction = this.#replica.history.transactionOf(span.author, span.from);
      if (transaction && !noted.has(transaction)) {
        noted.add(transaction);
        const afresh = { ...round, judged: new StepSet() };
        for (const range of this.#shifted.add(transaction)) yield* this.#judge(range, afresh);
      }
      if (span.cut) for (const card of this.#index.overlapping(span.cut)) this.#index.onCut(card);
      yield;
    }
    this.#searched = version;
    yield* this.#turns.endRound();
    if (this.#turns.isIdle && version.size > 0)
      this.#whenIdle = { searched: version, frontier: [...this.#frontier.values()] };
  }

  *#lookAround(look: Look, round: Round): Work {
    for (const run of this.#runsIn(look, round.looked, look.lastBurst)) {
      const neighbours = neighboursOf(run);
      for (const range of neighbours.own) round.looked.add(range);
      yield;
      for (const range of this.#affectedBy(run, neighbours, round)) {
        const { user } = range.author;
        if (user === run.author.user) {
          yield* this.#judge(range, round);
        } else if (!round.due.has(range)) {
          round.due.add(range);
          yield* this.#turns.take(user, () => this.#judge(range, round));
        }
      }
    }
  }

  #affectedBy(run: EditRun, neighbours: Neighbours, round: Round): IdRange[] {
    const { isFirst, asked } = round;
    const { own, unaware, isCut } = neighbours;
    const isShifted = this.#shifted.over(run.last, run.character).length > 0;
    const affected = unaware.length > 0 || run.ownReason || isShifted ? own.concat(unaware) : [];
    const already = asked.get(run.author) ?? new Set();
    const isNew = (card: Card) => !already.has(card) && already.add(card);
    asked.set(run.author, already);
    // In the first round, all that has been judged was judged with every edit present.
    for (const card of isFirst ? [] : this.#index.overlapping(neighbours)) {
      for (const clash of isNew(card) ? card.clashes : [])
        if (
          !had(this.#replica, run.last, stepOf(this.#replica, clash.edit.author, clash.edit.step))
        )
          affected.push(clash.own[0] as IdRange);
    }
    return isCut && unaware.length > 0
      ? affected.concat(this.#unseenFurtherOff(run, unaware, round, already))
      : affected;
  }

  /**
   * All that the run's author had not seen, by whoever may have written in the rest of its sentence. That is
   * anybody who is `near`, or has only a few such steps. For the others it reads as far as a place can reach.
   */
  #unseenFurtherOff(
    run: EditRun,
    near: readonly IdRange[],
    { version, judged, due }: Round,
    already: Set<Card | Author>,
  ): IdRange[] {
    const replica = this.#replica;
    const firstNear = new Map(near.toReversed().map(({ author, from }) => [author, from]));
    let farAuthors: Set<Author> | undefined;
    const isFar = (author: Author) => {
      farAuthors ??= new Set(neighboursOf(run, REACHES[1]).unaware.map((it) => it.author));
      return farAuthors.has(author);
    };
    const ranges: IdRange[] = [];
    for (const [author, to] of version) {
      if (author === run.author || already.has(author) || to === 0) continue;
      const isUnseen = (step: number) => !had(replica, run.last, stepOf(replica, author, step));
      // A later burst will look at this one.
      const needsNothing = (from: number) =>
        judged.has({ author, from, to }) ||
        due.has({ author, from, to }) ||
        stepOf(replica, author, from).burst > run.lastBurst;
      const nearest = firstNear.get(author);
      if (nearest === undefined && (needsNothing(0) || !isUnseen(to - 1))) continue;
      const from = firstPassing(0, nearest ?? to, isUnseen);
      if (
        nearest === undefined &&
        (needsNothing(from) || (to - from > FEW_STEPS && !isFar(author)))
      )
        continue;
      already.add(author);
      ranges.push({ author, from, to });
    }
    return ranges;
  }

  *#judge(range: IdRange, { judged }: Round): Work {
    for (const run of this.#runsIn(range, judged)) {
      for (const { own, clash } of judge(run, this.#shifted)) {
        this.#index.file(run.author, (own[0] as IdRange).from, clash);
        for (const each of own) judged.add(each);
      }
      yield;
    }
  }

  /** The runs of those steps that are not `done`. The caller adds to `done` what it has dealt with. */
  *#runsIn({ author, from, to }: IdRange, done: StepSet, lastBurst?: number): Generator<EditRun> {
    for (
      let step = done.firstAbsent(author, from);
      step < to;
      step = done.firstAbsent(author, step + 1)
    ) {
      if (this.#replica.history.characterOf(author, step))
        yield new EditRun(this.#replica, this.#annotations, author, step, lastBurst);
    }
  }

  /** The new steps that typed or deleted, in an order in which they could have arrived. */
  *#spansUpTo(version: Version) {
    const { logs, spans } = this.#replica.history;
    const searched = (author: Author) => this.#searched.get(author) ?? 0;
    let [start, end] = [Infinity, 0];
    for (const [author, count] of version) {
      if (count === searched(author)) continue;
      const log = logs.of(author);
      start = Math.min(start, log.spanOf(searched(author)));
      end = Math.max(end, log.spanOf(count - 1) + 1);
    }
    for (let span = start; span < end; span++) {
      const { author } = logs.at(spans.log(span));
      const from = Math.max(spans.start(span), searched(author));
      const to = Math.min(spans.end(span), version.get(author) ?? 0);
      const isCut = spans.isDelete(span);
      if (from >= to || !(isCut || spans.isInsert(span))) continue;
      const characterAt = (number: number) => ({
        author: logs.at(spans.target(span)).author,
        number,
      });
      const lowest = spans.lowestDeleted(span, from, to);
      const cut = isCut && {
        first: characterAt(lowest),
        last: characterAt(lowest + to - from - 1),
      };
      yield { author, from, to, cut, last: { author, step: to - 1, burst: spans.burst(span) } };
    }
  }

  /** Whether a step's author had seen all the steps before it. It then joins them. */
  #followsAll(step: Step): boolean {
    const frontier = this.#frontier;
    frontier.delete(step.author);
    for (const earlier of frontier.values()) {
      if (!had(this.#replica, step, earlier)) break;
      frontier.delete(earlier.author);
    }
    return frontier.set(step.author, step).size === 1;
  }
}
