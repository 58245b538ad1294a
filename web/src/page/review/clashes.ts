/**
 * The review's one rule (promise 27).
 *
 * An edit is one key or one transaction, and a transaction has a part for each separate change. A
 * part's *place* is the gap that it was made in, widened to the sentences that it changed. It clashes
 * with every step that was made unaware of it and lies in that place.
 *
 * Which sentences it changed is asked of two views: its author's screen, and that screen with all the
 * unaware steps added. Each alone misses some sentences that nobody wrote. `reach.ts` bounds both.
 */
import type { AttributedText, Id, IdRange, Step } from "../../laptop";
import type { EditRun } from "./edit-run";
import {
  isCrowded,
  isMet,
  isOnScreen,
  isUnaware,
  meets,
  REACHES,
  view,
  type Window,
} from "./reach";
import { LINE_BREAK, type Range } from "./sentences";
import type { ShiftedLines } from "./shifted-lines";
import { idOf, joined, rangesOn } from "./steps";
import { changedSentences, type Fragment, hull, overlap, stands, type Weave } from "./weave";

const NONE: readonly IdRange[] = [];

/** One part of one edit, and all that met it. */
export interface Clash {
  /** The part's first step, which no other clash has. */
  readonly step: number;
  /** The last step of its edit. A bulk merge may give its burst another number. */
  readonly edit: Omit<Step, "burst">;
  readonly own: readonly IdRange[];
  /** None, if it met only crowded characters. */
  readonly others: readonly IdRange[];
  /** For an undo, or an edit with a reason of its own, all that it claims, wherever that lies. */
  readonly claimed: readonly IdRange[];
  /** The first and last characters of the part, of the sentences that it changed, and of `others`. */
  readonly first: Id;
  readonly last: Id;
  readonly reason:
    | "concurrent"
    | "suggested"
    | "too-soon"
    | "copied"
    | "shifted"
    | NonNullable<EditRun["ownReason"]>;
}

export interface Verdict {
  /** The steps of one key, or of one part of a transaction. */
  readonly own: readonly IdRange[];
  readonly clash: Clash | undefined;
}

/** What one edit changed between two characters that it left alone. */
interface Part extends Range {
  readonly time: number;
  /** All that lies between those two characters. */
  readonly gap: Range;
  readonly window: Window;
  readonly own: readonly IdRange[];
}

/** Judges each key of a run, or the part of a transaction that holds its `character`. */
export function judge(run: EditRun, shifted?: ShiftedLines): Verdict[] {
  let verdicts: Verdict[] = [];
  for (const reach of REACHES) {
    const reading = run.read(reach);
    const weave = run.weave(reading);
    const meet = meetingsIn(weave);
    const parts = partsOf(run, weave, reach);
    verdicts = parts.map((part, index) =>
      verdicts[index]?.clash
        ? verdicts[index]
        : { own: part.own, clash: clashOf(run, weave, part, meet, shifted) },
    );
    if (parts.every(({ window }, index) => verdicts[index]?.clash || !window.isShort)) break;
  }
  return verdicts;
}

/** What lies around a run, as far as any view could have it in one sentence with the run. */
export interface Neighbours {
  /** The run's steps that this speaks for. */
  readonly own: readonly IdRange[];
  readonly unaware: readonly IdRange[];
  /** Whether more may lie beyond the reach. */
  readonly isCut: boolean;
  readonly first: Id;
  readonly last: Id;
}

/**
 * Much quicker than `judge`, which finds no clash where this finds nothing unaware.
 *
 * @param nearReach is enough if it already finds something unaware
 * @param crowdCost as for `EditRun.read`
 */
export function neighboursOf(
  run: EditRun,
  nearReach: number = REACHES[0],
  crowdCost?: number,
): Neighbours {
  const read = (reach: number) => {
    const reading = run.read(reach, reach, crowdCost);
    const unsteady = reading.stretches.filter((each) => run.roleOf(each) !== "steady");
    const { fragments } = run.weave({ stretches: unsteady });
    return { ...reading, fragments, unaware: stepsIn(fragments, isUnaware) };
  };
  let reading = read(nearReach);
  if (reading.isCut && reading.unaware.length === 0 && nearReach < REACHES[1])
    reading = read(REACHES[1]);
  const { stretches, fragments, unaware, isCut } = reading;
  let own: readonly IdRange[] = [stepsOf(run)];
  // Between two firm sentence ends, all the parts of a transaction have the same neighbours.
  if (run.isTransaction)
    own = isCut
      ? (partsOf(run, run.weave(reading), REACHES[0])[0] as Part).own
      : stepsIn(fragments, Number.isInteger);
  const first = idOf((stretches[0] as AttributedText).typed);
  return { own, unaware, isCut, first, last: idOf((stretches.at(-1) as AttributedText).typedLast) };
}

function partsOf(run: EditRun, weave: Weave, reach: number): Part[] {
  const { fragments } = weave;
  const partAt = (index: number, time: number) =>
    partIn(fragments, index, time, run.reach.windowOf(fragments, index, time, reach));
  if (run.isTransaction) {
    const { from } = weave.offsetsOf(run.character) as Range;
    return [
      partAt(
        fragments.findIndex(({ to }) => to > from),
        0,
      ),
    ];
  }
  return fragments.flatMap(({ labels }, index) =>
    labels.filter(Number.isInteger).map((time) => partAt(index, time)),
  );
}

function partIn(fragments: readonly Fragment[], index: number, time: number, window: Window): Part {
  const isEdited = ({ labels }: Fragment) => labels.includes(time);
  const isInGap = (each?: Fragment) =>
    each && overlap(each, window) && (isEdited(each) || !isOnScreen(each, time));
  let [start, end] = [index, index + 1];
  while (isInGap(fragments[start - 1])) start--;
  while (isInGap(fragments[end])) end++;
  const gap = fragments.slice(start, end);
  const edited = gap.filter(isEdited);
  const own = stepsIn(edited, (each) => each === time);
  const { from, to } = hull(gap);
  const inWindow = { from: Math.max(from, window.from), to: Math.min(to, window.to) };
  return { ...hull(edited), time, gap: inWindow, window, own };
}

/** Finds the steps in a place that are unaware of an edit. Most keys of a run share the answer. */
function meetingsIn(weave: Weave) {
  // The answer changes only for the first key after one of these times.
  const times = [
    ...new Set(
      weave.fragments.flatMap(({ labels }) =>
        labels.filter(isUnaware).map((time) => Math.max(time, (labels[0] as number) - 0.5)),
      ),
    ),
  ];
  const known = new Map<string, Range & { others: IdRange[] }>();
  return (place: Range, now: number) => {
    const key = `${place.from} ${place.to} ${times.filter((time) => time < now).length}`;
    let meeting = known.get(key);
    if (!meeting) {
      const met = weave.within(place).filter((it) => isMet(it, now));
      const listed = met.filter((it) => !isCrowded(it, now));
      meeting = { ...hull(met), others: stepsIn(listed, (time) => meets(time, now)) };
      known.set(key, meeting);
    }
    return meeting;
  };
}

function clashOf(
  run: EditRun,
  weave: Weave,
  part: Part,
  meet: ReturnType<typeof meetingsIn>,
  shifted: ShiftedLines | undefined,
): Clash | undefined {
  const changed = changedBy(part, weave, "own").concat(changedBy(part, weave, "merged"));
  const met = meet(hull(changed.concat(part.gap)), part.time);
  const step = (part.own[0] as IdRange).from;
  const edit = run.isTransaction ? run.last : { ...run.last, step };
  const puts = shifted?.over(edit, run.characterOf(step)) ?? NONE;
  const others = puts.length > 0 ? met.others.concat(puts) : met.others;
  if (met.from > met.to && others.length === 0 && !(run.ownReason && changed.length > 0))
    return undefined;
  const { from, to } = hull(changed.concat(part, met));
  const isClaimed = others.some(({ author, from }) => run.isClaimed({ author, step: from }));
  return {
    step,
    edit,
    own: part.own,
    others,
    claimed: run.claim?.reason === "undo" || run.claim?.isAnywhere ? run.claim.ranges : NONE,
    first: weave.characterAt(from),
    last: weave.characterAt(to - 1),
    reason:
      run.ownReason ??
      ((isClaimed && (run.claim?.base ? "suggested" : run.claim?.reason)) ||
        (puts.length > 0 ? "shifted" : "concurrent")),
  };
}

/** The sentences that a view has with the part and not without it, or the other way round. */
function changedBy(part: Part, weave: Weave, kind: "own" | "merged"): Range[] {
  const [done, undone] = [view(kind, part.time, true), view(kind, part.time, false)];
  // The author's screen is read with what stood before the window. Otherwise "word." could be cut to the initial "d." by
  // an unaware edit in another paragraph, which `ClashSearch` would not have this one judged again for.
  const sentences = (shows: (each: Fragment) => boolean) =>
    widenedToCrowds(
      weave.sentences(shows, part.window, kind === "own" ? 0 : part.window.from),
      part.window,
      (range) => weave.within(range).some((each) => shows(each) && LINE_BREAK.test(each.text)),
    );
  const after = sentences((each) => stands(each, done));
  const before = sentences((each) => stands(each, overlap(each, part) ? undone : done));
  return changedSentences(before, after, part);
}

/**
 * A sentence may go on beyond the crowded character that ends a window, so it reaches that character even across spaces.
 * Otherwise a crowd that deleted the space between two words would hide each from the other.
 */
function widenedToCrowds(
  sentences: Range[],
  { from, to, crowds: [atStart, atEnd] }: Window,
  hasBreak: (range: Range) => boolean,
): Range[] {
  if (!atStart && !atEnd) return sentences;
  if (sentences.length === 0)
    return atStart && atEnd && !hasBreak({ from, to }) ? [{ from, to }] : [];
  return sentences.map((each, at) => ({
    from: atStart && at === 0 && !hasBreak({ from, to: each.from }) ? from : each.from,
    to: atEnd && at === sentences.length - 1 && !hasBreak({ from: each.to, to }) ? to : each.to,
  }));
}

function stepsIn(fragments: readonly Fragment[], test: (time: number) => boolean): IdRange[] {
  const steps: IdRange[] = [];
  for (const { stretch, index, size, labels } of fragments) {
    if (!labels.some(test)) continue;
    for (const [at, range] of rangesOn(stretch, index, index + size).entries())
      if (test(labels[at] as number)) steps.push(range);
  }
  return joined(steps);
}

function stepsOf({ author, firstStep, nextStep }: EditRun): IdRange {
  return { author, from: firstStep, to: nextStep };
}
