import {
  type Author,
  type Id,
  type IdRange,
  type ReadonlyReplica,
  type Section,
  type Step,
  StretchTable,
} from "../../laptop";
import type { Awareness } from "./awareness";
import type { ClashGroup } from "./clash-group";
import { CoveredParagraph } from "./covered-paragraph";
import { EditRun, timeOfUnseen } from "./edit-run";
import { GroupBuilder, MEMBER, MET } from "./group-builder";
import { REACHES } from "./reach";
import {
  CARD_STATUSES,
  type Checker,
  type ReviewAnnotations,
  statusBy,
} from "./review-annotations";
import type { ShiftedLines } from "./shifted-lines";
import { had, type StepSet, stepOf } from "./steps";
import { type PlainRun, SweepReading } from "./sweep-reading";
import { SweepSentences } from "./sweep-sentences";

/** One call judges at most this many rows, and fewer once its readings have looked at `MAX_ROWS_READ`. That is about 2 ms. */
const MAX_ROWS = 512;
const MAX_ROWS_READ = 100_000;
/** It goes on to the end of a paragraph in which it has put off runs, up to so many of them. */
const MAX_PUT_OFF = 2_048;
const MAX_PIECES_PASSED = 30_000;
/** A larger transaction may not fit a table, and each of its rows would find that out again. */
const MAX_TRANSACTION_STEPS = 1_024;
const NOBODY: readonly Checker[] = [];

/** The runs whose `following` is above `after` and at most `until`. They need none of the text that was typed with all of them in sight. */
export interface Era {
  readonly after: number;
  readonly until: number;
}

export const ALL_TIME: Era = { after: -1, until: Infinity };

/** What a `SweepJudge` works on, and where its results go. */
export interface Docket {
  readonly replica: ReadonlyReplica;
  readonly annotations: ReviewAnnotations;
  readonly shifted: ShiftedLines;
  readonly awareness: Awareness;
  /** The authors by the indexes of their logs. */
  readonly authors: readonly Author[];
  /** Whatever is on a stretch with one of these is judged too. */
  readonly steps: StepSet;
  /** It gets the steps that are left for `judge`. */
  readonly left: StepSet;
  /** It gets the characters that may have had more deletes than they record. */
  readonly crowded: StepSet;
  file(group: ClashGroup): void;
}

/** A run of keys that has all the steps of a touch. */
interface RunOnRow {
  readonly run: PlainRun;
  readonly row: number;
  readonly touch: number;
}

/**
 * Gives the verdicts of `judge` to all the edits of a passage at once, in about a hundredth of the time. They share one
 * `StretchTable`, and their clashes go straight into groups. `sweep.test.ts` holds the two to the same cards.
 * A run that the unchecked group has already met is put off to the paragraph's end, where a `CoveredParagraph` may spare it.
 *
 * It leaves to `judge` the rare edits that need more than stamps: those with a claim, remade ones, and those on
 * shifted lines. It also leaves those whose surroundings do not fit a table or may lack deletes there, since `judge` can step over
 * much text at once and has every delete.
 */
export class SweepJudge {
  readonly #table = new StretchTable();
  readonly #reading = new SweepReading(this.#table);
  readonly #sentences = new SweepSentences(this.#table, this.#reading);
  readonly #builders = CARD_STATUSES.map((status) => new GroupBuilder(this.#table, status));
  readonly #unchecked = this.#builders[CARD_STATUSES.indexOf("unchecked")] as GroupBuilder;
  readonly #paragraph = new CoveredParagraph(this.#table, this.#reading, this.#unchecked);
  #putOff: RunOnRow[] = [];
  /** Which of the unchecked groups had met those. */
  #putOffIn = 0;
  /** For each touch, whether its transaction's part has been judged from another row. */
  readonly #isDone = new Uint8Array(StretchTable.TOUCHES);
  /** For each key of a run, whether it has its verdict. */
  readonly #isSettled = new Uint8Array(64);
  /** The steps of the clash that is being made: a row, a touch, and a range counted from the touch's lowest step. */
  readonly #steps: number[] = [];
  #stepsEnd = 0;
  #docket: Docket | undefined;
  #era = ALL_TIME;

  // The part that is being judged, and its gap, as ranges of fragments.
  #partStart = 0;
  #partEnd = 0;
  #gapStart = 0;
  #gapEnd = 0;

  /** Judges some stretches from `at` on, as far as `last` or the section's end. Returns where to go on, if any are left. */
  judgeFrom(docket: Docket, at: Id | Section, last: Id | undefined, era: Era): Id | undefined {
    const table = this.#table;
    docket.replica.openTable(table, at, era.until);
    this.#era = era;
    this.#docket = docket;
    this.#reading.reset(docket.awareness);
    this.#paragraph.reset();
    try {
      const first = table.end;
      for (let row = first; ; row++) {
        const outcome = row < table.end ? "added" : table.append();
        if (outcome !== "added")
          return this.#catchUp(docket) ?? (outcome === "full" ? table.unreached : undefined);
        const hasPassedMuch = row > first && (table.passed[row] as number) > MAX_PIECES_PASSED;
        const isSpent = this.#reading.rowsRead > MAX_ROWS_READ || hasPassedMuch;
        const unjudged = isSpent || this.#isDueAt(row) ? this.#catchUp(docket) : undefined;
        if (unjudged) return unjudged;
        if (isSpent || (row - first >= MAX_ROWS && this.#putOff.length === 0))
          return table.characterOf(row, 0);
        this.#judgeRow(docket, row);
        if (last && this.#holds(row, last)) return this.#catchUp(docket);
      }
    } finally {
      for (const builder of this.#builders) this.#file(builder);
      this.#isDone.fill(0, 0, table.touchCount);
      this.#docket = undefined;
      this.#putOff = [];
      this.#reading.reset(undefined);
      table.close();
    }
  }

  /** Whether the runs that were put off have waited long enough, since their group has ended or can grow no further. */
  #isDueAt(row: number): boolean {
    const [first] = this.#putOff;
    if (!first) return false;
    const group = this.#unchecked;
    if (group.taken !== this.#putOffIn || this.#putOff.length >= MAX_PUT_OFF) return true;
    return (this.#table.offset[row] as number) >= group.to && this.#paragraph.endsFor(first.run);
  }

  /** Deals with the runs that were put off. If that takes too long, it returns where to go on. */
  #catchUp({ left }: Docket): Id | undefined {
    const [table, group, paragraph] = [this.#table, this.#unchecked, this.#paragraph];
    let runs = this.#putOff.splice(0);
    const { run: first } = runs[0] ?? {};
    if (!first) return undefined;
    if (group.taken === this.#putOffIn && paragraph.beginsFor(first) && paragraph.endsFor(first)) {
      paragraph.survey();
      runs = runs.filter(({ run, row, touch }) => {
        if (!paragraph.covers(run)) return true;
        group.mark(row, touch, 0, run.to - run.from, MEMBER);
        return false;
      });
    }
    const most = this.#reading.rowsRead + MAX_ROWS_READ;
    for (const [index, { run, row, touch }] of runs.entries()) {
      if (this.#reading.rowsRead > most && row !== runs[index - 1]?.row)
        return table.characterOf(row, 0);
      if (!this.#judgeKeys(run, row, touch))
        left.add({ author: run.author, from: run.from, to: run.to });
    }
    return undefined;
  }

  /** Puts a run off, if the unchecked group has met all of it and may come to cover its paragraph. */
  #putsOff(run: PlainRun, row: number, touch: number): boolean {
    const group = this.#unchecked;
    const mayWait =
      run.to - run.from === this.#table.size[row] &&
      (this.#putOff.length === 0 || group.taken === this.#putOffIn) &&
      group.hasAll(row, touch) &&
      !(this.#docket as Docket).annotations.isAnyChecked(run) &&
      this.#paragraph.beginsFor(run);
    if (!mayWait) return false;
    this.#putOffIn = group.taken;
    this.#putOff.push({ run, row, touch });
    return true;
  }

  #holds(row: number, { author, number }: Id): boolean {
    const first = this.#table.characterOf(row, 0);
    const index = number - first.number;
    return first.author === author && index >= 0 && index < (this.#table.size[row] as number);
  }

  #judgeRow(docket: Docket, row: number): void {
    const table = this.#table;
    const size = table.size[row] as number;
    const first = table.firstTouch[row] as number;
    for (let touch = first; touch < first + (table.touches[row] as number); touch++) {
      const { author } = docket.replica.history.logs.at(table.log[touch] as number);
      const from = table.lowest[touch] as number;
      const steps = { author, from, to: from + size };
      if (touch === first && table.lacksDeletes[row]) docket.crowded.add(steps);
      if ((table.following[touch] as number) > this.#era.until) continue;
      if (!docket.steps.overlaps(steps)) continue;
      for (let step = from; step < steps.to; ) step = this.#judgeRun(docket, row, touch, step);
    }
  }

  /** Judges the run that goes on from one of a touch's steps, and returns the step after it. */
  #judgeRun(docket: Docket, row: number, touch: number, step: number): number {
    const { replica, annotations, shifted } = docket;
    const table = this.#table;
    const log = table.log[touch] as number;
    const burst = table.burst[touch] as number;
    const { causalIndex, logs } = replica.history;
    const { author } = logs.at(log);
    const transaction =
      causalIndex.transactionSteps(causalIndex.leader(burst)) > 0
        ? replica.history.transactionOf(author, step)
        : undefined;
    const lowest = table.lowest[touch] as number;
    const touchEnd = lowest + (table.size[row] as number);
    const edit = transaction ?? { author, from: step, to: touchEnd };
    const next = Math.min(edit.to, touchEnd);
    if (transaction && step === lowest && this.#isDone[touch]) return next;
    const isInLastBurst = next === edit.to || logs.at(log).burstOf(edit.to - 1) === burst;
    const following = isInLastBurst ? (table.following[touch] as number) : 2 ** 31 - 1;
    if (following <= this.#era.after || following > this.#era.until) return next;
    let whole: EditRun | undefined;
    const wholeRun = () => {
      whole ??= new EditRun(replica, annotations, author, step);
      return whole;
    };
    let last: Step | undefined;
    const isInFirstBurst = !transaction || causalIndex.leader(burst) === burst;
    const run: PlainRun = {
      author,
      log,
      from: edit.from,
      to: edit.to,
      isTransaction: transaction !== undefined,
      seenBelow: isInFirstBurst ? (table.seenBelow[touch] as number) : 0,
      following,
      timeOf: (touch, step) => {
        const { author: by } = logs.at(table.log[touch] as number);
        const other = { author: by, step, burst: table.burst[touch] as number };
        last ??= stepOf(replica, author, edit.to - 1);
        return had(replica, last, other) ? -Infinity : timeOfUnseen(replica, run, last, other);
      },
    };
    const isPlain =
      edit.to - edit.from <= MAX_TRANSACTION_STEPS &&
      !annotations.claimOn(edit) &&
      !annotations.isRemade(edit) &&
      !annotations.isBaseless(edit) &&
      (shifted.isEmpty || transaction !== undefined || !this.#isShifted(wholeRun(), row));
    const isJudged =
      isPlain &&
      (transaction
        ? this.#judgePart(run, row, touch, step, wholeRun)
        : this.#putsOff(run, row, touch) || this.#judgeKeys(run, row, touch));
    if (!isJudged) docket.left.add({ author, from: step, to: next });
    return next;
  }

  #isShifted({ last }: EditRun, row: number): boolean {
    const table = this.#table;
    const [first, end] = [
      table.characterOf(row, 0),
      table.characterOf(row, (table.size[row] as number) - 1),
    ];
    return (this.#docket as Docket).shifted.over(last, first, end).length > 0;
  }

  #judgeKeys(run: PlainRun, row: number, touch: number): boolean {
    const reading = this.#reading;
    let unsettled = run.to - run.from;
    for (let key = 0; key < unsettled; key++) this.#isSettled[key] = 0;
    for (const reach of REACHES) {
      if (!reading.read(run, row, reach)) return false;
      if (!reading.hasUnaware) break;
      for (let step = run.from; step < run.to; step++) {
        const key = step - run.from;
        if (this.#isSettled[key]) continue;
        this.#findPart(this.#fragmentOf(row, touch, step), 2 * key, reach);
        if (!this.#fileClash(2 * key) && reading.isShort) continue;
        this.#isSettled[key] = 1;
        unsettled--;
      }
      if (unsettled === 0) break;
    }
    return true;
  }

  #judgePart(
    run: PlainRun,
    row: number,
    touch: number,
    step: number,
    whole: () => EditRun,
  ): boolean {
    const [reading, steps] = [this.#reading, this.#steps];
    const mayBeShifted = !(this.#docket as Docket).shifted.isEmpty;
    for (const reach of REACHES) {
      if (!reading.read(run, row, reach)) return false;
      this.#findPart(this.#fragmentOf(row, touch, step), 0, reach);
      this.#listOwn(0);
      for (let at = 0; at < this.#stepsEnd; at += 4)
        if (steps[at + 2] === 0) this.#isDone[steps[at + 1] as number] = 1;
      for (let at = 0; mayBeShifted && at < this.#stepsEnd; at += 4)
        if (this.#isShifted(whole(), steps[at] as number)) return false;
      if ((reading.hasUnaware && this.#fileClash(0)) || !reading.isShort) break;
    }
    return true;
  }

  #fragmentOf(row: number, touch: number, step: number): number {
    const { ownStart, ownEnd } = this.#reading;
    return ownEnd - ownStart === 1 ? ownStart : ownStart + this.#table.indexOf(row, touch, step);
  }

  /** The twin of `partIn`. */
  #findPart(fragment: number, now: number, reach: number): void {
    this.#reading.findWindow(fragment, now, reach);
    const { windowStart: start, windowEnd: end, edited } = this.#reading;
    let before = fragment - 1;
    let after = fragment + 1;
    this.#partStart = fragment;
    this.#partEnd = after;
    for (; before >= start && this.#isInGap(before, now); before--)
      if (edited[before] === now) this.#partStart = before;
    for (; after < end && this.#isInGap(after, now); after++)
      if (edited[after] === now) this.#partEnd = after + 1;
    this.#gapStart = before + 1;
    this.#gapEnd = after;
  }

  #isInGap(fragment: number, now: number): boolean {
    return this.#reading.edited[fragment] === now || !this.#reading.isOnScreen(fragment, now);
  }

  /** The twin of `clashOf`. False if the part met nothing. */
  #fileClash(now: number): boolean {
    const [reading, sentences] = [this.#reading, this.#sentences];
    const { row, from, to, met } = reading;
    sentences.findChanged(now, this.#partStart, this.#partEnd);
    const placeFrom = Math.max(
      reading.windowFrom,
      Math.min(sentences.from, from[this.#gapStart] as number),
    );
    const placeTo = Math.min(
      reading.windowTo,
      Math.max(sentences.to, to[this.#gapEnd - 1] as number),
    );
    let start = this.#gapStart;
    let end = this.#gapEnd;
    while (start > reading.start && (to[start - 1] as number) > placeFrom) start--;
    while (end < reading.end && (from[end] as number) < placeTo) end++;
    while (start < end && (met[start] as number) >= now) start++;
    if (start === end) return false;
    while ((met[end - 1] as number) >= now) end--;

    const metFrom = Math.max(from[start] as number, placeFrom);
    const metTo = Math.min(to[end - 1] as number, placeTo);
    const clashFrom = Math.min(sentences.from, from[this.#partStart] as number, metFrom);
    const clashTo = Math.max(sentences.to, to[this.#partEnd - 1] as number, metTo);

    const { annotations } = this.#docket as Docket;
    this.#listOwn(now);
    const ownEnd = this.#stepsEnd;
    // Only checks need the whole list. Otherwise it can leave out what the group has already.
    const isUnchecked = annotations.checkersOf(this.#ranges(ownEnd)).length === 0;
    for (let fragment = start; !isUnchecked && fragment < end; fragment++)
      if ((met[fragment] as number) < now) this.#list(fragment, placeFrom, placeTo, now, false);
    const checkers = isUnchecked ? NOBODY : annotations.checkersOf(this.#ranges(this.#stepsEnd));
    const builder = this.#builders[CARD_STATUSES.indexOf(statusBy(checkers))] as GroupBuilder;
    if (!builder.admits(clashFrom, clashTo, checkers)) this.#file(builder);
    builder.include(clashFrom, clashTo, checkers);
    const { isAllMarked } = builder;
    for (let fragment = start; isUnchecked && fragment < end; fragment++) {
      // One test, since unaware fragments and others alternate at random.
      const isMet = ((met[fragment] as number) - now) >>> 31;
      if (isMet > (isAllMarked[row[fragment] as number] as number))
        this.#list(fragment, placeFrom, placeTo, now, false);
    }
    const steps = this.#steps;
    for (let at = 0; at < this.#stepsEnd; at += 4) {
      builder.mark(
        steps[at] as number,
        steps[at + 1] as number,
        steps[at + 2] as number,
        steps[at + 3] as number,
        at < ownEnd ? MEMBER : MET,
      );
    }
    return true;
  }

  #listOwn(now: number): void {
    this.#stepsEnd = 0;
    for (let fragment = this.#partStart; fragment < this.#partEnd; fragment++)
      if (this.#reading.edited[fragment] === now)
        this.#list(fragment, 0, this.#table.units.length, now, true);
  }

  /** Lists the steps on a fragment, between two offsets, that are the edit's own or else unaware of it. */
  #list(fragment: number, from: number, to: number, now: number, isOwn: boolean): void {
    const table = this.#table;
    const reading = this.#reading;
    if (!isOwn && (reading.crowded[fragment] as number) < now) return;
    const row = reading.row[fragment] as number;
    const size = table.size[row] as number;
    const first = table.firstTouch[row] as number;
    const touches = table.touches[row] as number;
    let start = 0;
    let end = 1;
    if (size > 1) {
      start = table.indexAt(row, Math.max(from, reading.from[fragment] as number));
      end = table.indexAt(row, Math.min(to, reading.to[fragment] as number) - 1) + 1;
    }
    for (let touch = first; touch < first + touches; touch++) {
      if (touches > 1) {
        const time = reading.timeOf(touch, table.stepOn(row, touch, start));
        if (isOwn ? time !== now : (time & 1) === 0 || time >= now) continue;
      }
      const steps = this.#steps;
      const at = this.#stepsEnd;
      this.#stepsEnd += 4;
      steps[at] = row;
      steps[at + 1] = touch;
      steps[at + 2] = table.isBackward[touch] ? size - end : start;
      steps[at + 3] = table.isBackward[touch] ? size - start : end;
    }
  }

  #ranges(end: number): IdRange[] {
    const { log, lowest } = this.#table;
    const { authors } = this.#docket as Docket;
    const steps = this.#steps;
    const ranges: IdRange[] = [];
    for (let at = 0; at < end; at += 4) {
      const touch = steps[at + 1] as number;
      ranges.push({
        author: authors[log[touch] as number] as Author,
        from: (lowest[touch] as number) + (steps[at + 2] as number),
        to: (lowest[touch] as number) + (steps[at + 3] as number),
      });
    }
    return ranges;
  }

  #file(builder: GroupBuilder): void {
    const docket = this.#docket as Docket;
    const group = builder.take(docket.authors);
    if (group) docket.file(group);
  }
}
