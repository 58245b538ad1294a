import {
  type Author,
  type Id,
  type IdRange,
  type ReadonlyReplica,
  SECTIONS,
  type Section,
} from "../../laptop";
import { Awareness } from "./awareness";
import type { CardIndex } from "./card-index";
import { ClashGroup } from "./clash-group";
import { type Clash, judge } from "./clashes";
import { runsIn } from "./edit-run";
import type { Work } from "./fair-turns";
import type { ReviewAnnotations } from "./review-annotations";
import type { ShiftedLines } from "./shifted-lines";
import { groupBy, StepSet } from "./steps";
import { ALL_TIME, type Docket, type Era, SweepJudge } from "./sweep-judge";

/** Some characters of one section, deleted ones too. Without a `last`, they run to its end. */
export interface Passage {
  /** A section stands for its start. */
  readonly first: Id | Section;
  readonly last: Id | undefined;
  /** Only for a whole section, which is then judged in part. */
  readonly era?: Era;
}

/** Each era has this many times the spans of the one before it. */
const GROWTH = 6;
const SAMPLES = 2_048;

/** It keeps nothing between calls but its arrays, so all stories share one. */
let sweepJudge: SweepJudge | undefined;

/** Judges many edits by going through the text that they are in. It is good until the next bulk merge. */
export class Sweeper {
  readonly #replica: ReadonlyReplica;
  readonly #annotations: ReviewAnnotations;
  readonly #index: CardIndex;
  readonly #shifted: ShiftedLines;
  readonly #awareness: Awareness;
  readonly #leastEra: number;
  readonly #authors: Author[] = [];

  /** @param leastEra in spans */
  constructor(
    replica: ReadonlyReplica,
    annotations: ReviewAnnotations,
    index: CardIndex,
    shifted: ShiftedLines,
    leastEra = 256,
  ) {
    this.#leastEra = leastEra;
    this.#replica = replica;
    this.#annotations = annotations;
    this.#index = index;
    this.#shifted = shifted;
    this.#awareness = new Awareness(replica);
  }

  /**
   * Judges `steps`, which lie between two characters, in place of what was known of them. It takes in the rest of any
   * clash or group that has one, and adds those to `steps`.
   */
  *judgeAgain(
    steps: StepSet,
    between: Pick<Clash, "first" | "last">,
    onFiled?: (group: ClashGroup) => void,
  ): Work {
    const groups = this.#index.groupsOn(between).filter((group) => isOf(group, steps));
    const outdated = this.#index
      .overlapping(between)
      .flatMap(({ clashes }) => [...clashes])
      .filter((clash) => !(clash instanceof ClashGroup) && isOf(clash, steps))
      .concat(groups);
    let { first, last } = between;
    for (const clash of outdated) {
      for (const range of clash.own) steps.add(range);
      if (this.#replica.precedes(clash.first, first)) first = clash.first;
      if (this.#replica.precedes(last, clash.last)) last = clash.last;
    }
    yield* this.judge(steps, [{ first, last }], onFiled);
    for (const clash of outdated) this.#index.drop(clash);
  }

  /**
   * All the story, once for each era that has some of `steps`. An early edit's sentence may since have been spread over
   * a hundred times as much text, which an early era's tables leave out.
   */
  everywhere(steps: StepSet): Passage[] {
    const replica = this.#replica;
    const { spans, logs } = replica.history;
    const seen = Int32Array.from({ length: Math.min(SAMPLES, spans.count) }, (_, at) =>
      replica.seenBelow(spans.burst(Math.floor(at * Math.max(1, spans.count / SAMPLES)))),
    ).sort();
    const earliest = steps.ranges.reduce(
      (least, { author, from }) => Math.min(least, logs.of(author).burstOf(from)),
      Infinity,
    );
    const ends = [Infinity];
    for (let share = GROWTH; spans.count / share >= this.#leastEra; share *= GROWTH) {
      const end = (seen[Math.floor(seen.length / share)] as number) - 1;
      if (earliest < end && end < (ends[0] as number)) ends.unshift(end);
    }
    return ends.flatMap((until, at) =>
      SECTIONS.map((first) => ({
        first,
        last: undefined,
        era: { after: ends[at - 1] ?? -1, until },
      })),
    );
  }

  /** Files the clashes of those of `steps` that lie in the passages, beside any that they had. */
  *judge(
    steps: StepSet,
    passages: readonly Passage[],
    onFiled?: (group: ClashGroup) => void,
  ): Work {
    const docket: Docket = {
      replica: this.#replica,
      annotations: this.#annotations,
      shifted: this.#shifted,
      awareness: this.#awareness,
      authors: this.#authors,
      steps,
      left: new StepSet(),
      crowded: new StepSet(),
      file: (group) => {
        this.#index.add(group);
        onFiled?.(group);
      },
    };
    sweepJudge ??= new SweepJudge();
    for (const { first, last, era = ALL_TIME } of passages) {
      for (let at: Id | Section | undefined = first; at; yield) {
        const { all } = this.#replica.history.logs;
        for (const { author } of all.slice(this.#authors.length)) this.#authors.push(author);
        at = sweepJudge.judgeFrom(docket, at, last, era);
      }
    }
    if (!docket.crowded.isEmpty) yield* this.#leaveUnrecordedDeletes(docket);
    // Each user has a turn, so one's flood holds up nobody else's cards.
    const turns = new Set(
      [...groupBy(docket.left.ranges, ({ author }) => author.user).values()].map((ranges) =>
        this.#judgeSingly(ranges, onFiled),
      ),
    );
    while (turns.size > 0) {
      for (const turn of turns) {
        if (turn.next().done) turns.delete(turn);
        yield;
      }
    }
  }

  *#judgeSingly(ranges: readonly IdRange[], onFiled?: (group: ClashGroup) => void): Work {
    const judged = new StepSet();
    for (const range of ranges) {
      for (const run of runsIn(this.#replica, this.#annotations, range, judged)) {
        const verdicts = judge(run, this.#shifted);
        for (const group of this.#index.fileAll(run.author, verdicts)) onFiled?.(group);
        for (const each of verdicts.flatMap(({ own }) => own)) judged.add(each);
        yield;
      }
    }
  }

  /** A delete that a character does not record is in no table, so it is found in the history. */
  *#leaveUnrecordedDeletes({ steps, crowded, left }: Docket): Work {
    const { logs, spans } = this.#replica.history;
    for (const { author, from, to } of steps.ranges) {
      const log = logs.of(author);
      for (let step = from; step < to; ) {
        const span = log.spanOf(step);
        const end = Math.min(spans.end(span), to);
        if (spans.isDelete(span)) {
          const lowest = spans.lowestDeleted(span, step, end);
          const owner = logs.at(spans.target(span)).author;
          if (crowded.overlaps({ author: owner, from: lowest, to: lowest + end - step }))
            left.add({ author, from: step, to: end });
        }
        step = end;
        if (span % 1_024 === 0) yield;
      }
    }
  }
}

/** Whether any of a clash's own steps is among these. */
export function isOf(clash: Clash, steps: StepSet): boolean {
  return clash instanceof ClashGroup
    ? clash.members.overlap(steps)
    : clash.own.some((range) => steps.overlaps(range));
}
