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
import { ClashGroup } from "./clash-group";
import { judge, type Neighbours, neighboursOf } from "./clashes";
import { isLostInCrowd } from "./crowded-deletes";
import { type EditRun, runsIn } from "./edit-run";
import type { FairTurns, Work } from "./fair-turns";
import { REACHES } from "./reach";
import type { ReviewAnnotations } from "./review-annotations";
import { ShiftedLines } from "./shifted-lines";
import { had, StepSet, stepOf } from "./steps";
import { StorySweep } from "./story-sweep";
import { Sweeper } from "./sweep";

/** Judging so many steps, wherever they are, costs about as much as reading a long sentence to find them. */
const FEW_STEPS = 64;
/** An edit with more unaware neighbours than this has them judged together. */
const MANY_NEIGHBOURS = 32;
/** It reads so far for the ends of their sentence. */
const CROWD_REACH = 8 * REACHES[1];

/** Looking around more new spans than this costs more than a sweep of a story that has so many in all. */
function mostLooksAmong(spans: number): number {
  return Math.min(64 + spans / 16, 4_096);
}

/** How the work is divided, which changes no card. Tests try the extremes. */
export interface Pacing {
  /** For `FairTurns`. */
  readonly share?: number;
  /** In place of `mostLooksAmong`. */
  readonly mostLooks?: (spans: number) => number;
  readonly manyNeighbours?: number;
  /** For `Sweeper`. */
  readonly leastEra?: number;
}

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
  /** The groups that it has made, with all its steps present. */
  readonly fresh: Set<ClashGroup>;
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
 *
 * One more delete of characters that a crowd has deleted matters only to itself.
 *
 * After many new edits, it has a `StorySweep` judge them and all that any of their authors had not seen.
 */
export class ClashSearch {
  readonly #replica: ReadonlyReplica;
  readonly #annotations: ReviewAnnotations;
  readonly #index: CardIndex;
  readonly #shifted: ShiftedLines;
  readonly #pacing: Pacing;
  #sweeper: Sweeper;
  #sweep: StorySweep | undefined;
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
    pacing: Pacing,
  ) {
    this.#replica = replica;
    this.#annotations = annotations;
    this.#index = index;
    this.#turns = turns;
    this.#shifted = new ShiftedLines(replica);
    this.#pacing = pacing;
    this.#sweeper = this.#newSweeper();
  }

  /** The sweep that a round has begun, until the round after its end. Its user steps it. */
  get sweep(): StorySweep | undefined {
    return this.#sweep;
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
    this.#sweeper = this.#newSweeper();
    this.#sweep = undefined;
    this.#searched = searched;
    this.#frontier = new Map(
      frontier.map(({ author, step }) => [author, renumbered(author, step)]),
    );
    this.#lastBurst = this.#lastBurstOf(searched);
    this.#shifted.rewindTo(searched);
    return true;
  }

  /** Files the clashes that the steps up to `version` have made or changed, but for what `FairTurns` or a sweep puts off. */
  *advanceTo(version: Version): Work {
    const round: Round = {
      version,
      isFirst: this.#searched.size === 0,
      looked: new StepSet(),
      due: new StepSet(),
      judged: new StepSet(),
      fresh: new Set(),
      asked: new Map(),
    };
    if (this.#sweep?.isDone) this.#sweep = undefined;
    const onShiftedLines: IdRange[][] = [];
    for (const put of this.#shifted.putsBetween(this.#searched, version))
      yield void onShiftedLines.push(this.#shifted.add(put));
    const { looks, reached } = yield* this.#looksUpTo(version);
    if (reached) yield* this.#beginSweep(version, reached, looks);
    else yield* this.#lookAroundAll(looks, round);
    for (const range of reached ? [] : onShiftedLines.flat()) yield* this.#judge(range, round);
    this.#searched = version;
    yield* this.#turns.endRound();
    yield* this.#index.applyChecks();
    for (const group of this.#index.spoiled)
      yield* this.#sweeper.judgeAgain(StepSet.of(group.own), group);
    if (this.#turns.isIdle && !this.#sweep && version.size > 0)
      this.#whenIdle = { searched: version, frontier: [...this.#frontier.values()] };
  }

  /** The new spans that may have met something. If they are too many, it stops, and says how far it had `reached`. */
  *#looksUpTo(version: Version): Generator<void, { looks: Look[]; reached?: Version }> {
    const { history } = this.#replica;
    const most = (this.#pacing.mostLooks ?? mostLooksAmong)(history.spans.count);
    const looks: Look[] = [];
    const reached = new Map(this.#searched);
    for (const span of this.#spansUpTo(version)) {
      const { author, from, to } = span;
      this.#lastBurst = Math.max(this.#lastBurst, span.last.burst);
      if (
        !this.#followsAll(span.last) ||
        this.#annotations.claimOn(history.transactionOf(author, from) ?? span) ||
        this.#annotations.isRemade(span) ||
        this.#annotations.isBaseless(span)
      ) {
        if (looks.push({ author, from, to, lastBurst: this.#lastBurst }) > most)
          return { looks, reached };
      }
      reached.set(author, to);
      if (span.cut) for (const card of this.#index.overlapping(span.cut)) this.#index.onCut(card);
      yield;
    }
    return { looks };
  }

  /** It is for the `looks`, the steps that were not `reached`, and all that the author of any of those had not seen. */
  *#beginSweep(version: Version, reached: Version, looks: readonly Look[]): Work {
    const replica = this.#replica;
    const { history } = replica;
    const firsts = new Map([...version.keys()].map((author) => [author, reached.get(author) ?? 0]));
    for (const { author, from } of looks.toReversed()) firsts.set(author, from);
    const newcomers: Step[] = [];
    for (const [author, count] of version) {
      const log = history.logs.of(author);
      let step = firsts.get(author) as number;
      // Only the steps that type or delete have stamps that show what they had seen.
      while (step < count && !history.characterOf(author, step))
        step = history.spans.end(log.spanOf(step));
      if (step < count) newcomers.push(stepOf(replica, author, step));
      firsts.set(author, Math.min(step, count));
    }
    const steps = StepSet.of(this.#sweep?.steps.ranges ?? []);
    for (const [author, to] of version) {
      let from = firsts.get(author) as number;
      for (const newcomer of newcomers) {
        const isUnseen = (step: number) => !had(replica, newcomer, stepOf(replica, author, step));
        if (from > 0 && isUnseen(from - 1)) from = firstPassing(0, from, isUnseen);
      }
      if (from < to)
        steps.add({ author, from: history.transactionOf(author, from)?.from ?? from, to });
      yield;
    }
    const lasts = newcomers.map(({ author }) =>
      stepOf(replica, author, history.lastTouched(author)?.step as number),
    );
    for (const last of lasts.sort((a, b) => a.burst - b.burst)) {
      this.#frontier.delete(last.author);
      this.#frontier.set(last.author, last);
    }
    this.#lastBurst = this.#lastBurstOf(version);
    for (const { cards } of this.#index.sets) for (const card of cards) this.#index.onCut(card);
    this.#sweep = new StorySweep(this.#sweeper, this.#index, steps);
  }

  #newSweeper(): Sweeper {
    const { leastEra } = this.#pacing;
    return new Sweeper(this.#replica, this.#annotations, this.#index, this.#shifted, leastEra);
  }

  #lastBurstOf(version: Version): number {
    return [...version].reduce(
      (last, [author, count]) => Math.max(last, stepOf(this.#replica, author, count - 1).burst),
      -1,
    );
  }

  *#lookAroundAll(looks: readonly Look[], round: Round): Work {
    let putOff: Look | undefined;
    for (const look of looks) {
      const { author, from } = look;
      // A flood waits as one job, since one for each of its letters would fill the memory.
      if (putOff?.author === author && putOff.to === from) {
        Object.assign(putOff, { ...look, from: putOff.from });
      } else {
        putOff = this.#turns.mustWait(author.user) ? look : undefined;
        yield* this.#turns.take(author.user, () => this.#lookAround(look, round));
      }
    }
  }

  *#lookAround(look: Look, round: Round): Work {
    for (const run of runsIn(
      this.#replica,
      this.#annotations,
      look,
      round.looked,
      look.lastBurst,
    )) {
      if (isLostInCrowd(this.#replica, run, round.version)) {
        const steps = { author: run.author, from: run.firstStep, to: run.nextStep };
        round.looked.add(steps);
        yield* this.#judge(steps, round);
        continue;
      }
      let neighbours = neighboursOf(run);
      for (const range of neighbours.own) round.looked.add(range);
      yield;
      if (neighbours.unaware.length > (this.#pacing.manyNeighbours ?? MANY_NEIGHBOURS)) {
        const all = neighbours.isCut ? neighboursOf(run, CROWD_REACH, REACHES[0]) : neighbours;
        if (!all.isCut) neighbours = all;
        yield* this.#judgeTogether(all, round);
      }
      for (const range of this.#affectedBy(run, neighbours, round)) {
        const { user } = range.author;
        if (round.judged.has(range)) continue;
        if (user === run.author.user) {
          yield* this.#judge(range, round);
        } else if (!round.due.has(range)) {
          round.due.add(range);
          yield* this.#turns.take(user, () => this.#judge(range, round));
        }
      }
    }
  }

  *#judgeTogether(neighbours: Neighbours, { judged, fresh }: Round): Work {
    const due = neighbours.own.concat(neighbours.unaware).filter((range) => !judged.has(range));
    if (due.length === 0) return;
    yield* this.#sweeper.judgeAgain(StepSet.of(due), neighbours, (group) => fresh.add(group));
    for (const range of due) judged.add(range);
  }

  #affectedBy(run: EditRun, neighbours: Neighbours, round: Round): IdRange[] {
    const { isFirst, asked } = round;
    const { own, unaware, isCut } = neighbours;
    const isShifted = this.#shifted.over(run.last, neighbours.first, neighbours.last).length > 0;
    const affected = unaware.length > 0 || run.ownReason || isShifted ? own.concat(unaware) : [];
    const already = asked.get(run.author) ?? new Set();
    const isNew = (card: Card) => !already.has(card) && already.add(card);
    const isUnseen = (author: Author, step: number) =>
      !had(this.#replica, run.last, stepOf(this.#replica, author, step));
    asked.set(run.author, already);
    // In the first round, all that has been judged was judged with every edit present.
    for (const card of isFirst ? [] : this.#index.overlapping(neighbours)) {
      for (const clash of isNew(card) ? card.clashes : [])
        if (!(clash instanceof ClashGroup) && isUnseen(clash.edit.author, clash.edit.step))
          for (const range of clash.own) affected.push(range);
    }
    for (const group of isFirst ? [] : this.#index.groupsOn(neighbours))
      if (
        !round.fresh.has(group) &&
        group.members.some((author, _, to) => isUnseen(author, to - 1))
      )
        this.#index.spoil(group);
    return isCut && unaware.length > 0
      ? affected.concat(this.#unseenFurtherOff(run, unaware, round, already))
      : affected;
  }

  /**
   * All that the run's author had not seen, by whoever may have written in the rest of its sentence. That is
   * anybody who is `near`, or has only a few such steps. For the others it reads as far as a place can reach. If the
   * sentence goes on even then, any may have: what is crowded for the run's author need not be for one who had seen it.
   */
  #unseenFurtherOff(
    run: EditRun,
    near: readonly IdRange[],
    { version, judged, due }: Round,
    already: Set<Card | Author>,
  ): IdRange[] {
    const replica = this.#replica;
    const firstNear = new Map(near.toReversed().map(({ author, from }) => [author, from]));
    let far: { isCut: boolean; authors: Set<Author> } | undefined;
    const isFar = (author: Author) => {
      if (!far) {
        const { isCut, unaware } = neighboursOf(run, REACHES[1]);
        far = { isCut, authors: new Set(unaware.map((it) => it.author)) };
      }
      return far.isCut || far.authors.has(author);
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

  *#judge(range: IdRange, { judged, fresh }: Round): Work {
    for (const run of runsIn(this.#replica, this.#annotations, range, judged)) {
      const { author, firstStep: from, nextStep: to } = run;
      this.#index.spoilGroupsOf({ author, from, to }, run.character);
      const verdicts = judge(run, this.#shifted);
      for (const group of this.#index.fileAll(author, verdicts)) fresh.add(group);
      for (const each of verdicts.flatMap(({ own }) => own)) judged.add(each);
      yield;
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
