import { type Author, MAX_DELETIONS, StretchTable } from "../../laptop";
import {
  type Awareness,
  type AwarenessTable,
  ENTRY_SIZE,
  FUTURE_FROM,
  FUTURE_TO,
  PAST_TO,
  UNAWARE_FROM,
  UNAWARE_TO,
} from "./awareness";
import type { EditRun } from "./edit-run";
import { CROWD, charactersWithin, Room, SPAN_COST } from "./reach";
import { CONTEXT, hasFirmEnd, kindOf, LOOK_BEHIND, Unit } from "./sentences";

/** `EditRun`'s times, doubled so that they are integers. A key's time is even, and an unaware step's is odd. */
export const PAST = -2;
export const FUTURE = 1 << 20;
const UNAWARE_OF_ALL = -1;
/** In place of a time, for a touch whose steps have several. */
const MIXED = -4;

/** In place of a cost, for a fragment that the keys of a run may pay differently for. */
const VARIES = -1;

/** What a crowded character costs, which is more than any reach. */
const ALL_ROOM = 1 << 20;

/** A reading holds this many fragments on each side of its first. */
const SIDE = 8_192;
const MAX_SIZE = 64;
const BLOCK = 1 << StretchTable.BLOCK_BITS;
const NO_ENTRIES = new Int32Array(0);

// The twins of `Role`.
const ABSENT = 0;
const STEADY = 1;
const VARYING = 2;
const EDITED = 3;
/** For a row whose role depends on deletes that it may lack. */
const UNKNOWN = 4;

// What a row has that may end a sentence.
const NO_END = 1;
const HAS_CLOSER = 2;
const HAS_STOP = 3;
const HAS_BREAK = 4;

/** The steps of an `EditRun` that claims nothing, and a way to ask for the few times that tables do not give. */
export interface PlainRun {
  readonly author: Author;
  readonly log: number;
  readonly from: number;
  readonly to: number;
  readonly isTransaction: boolean;
  /** As in a `StretchTable`, for the run's first burst and for its last. If either is not at hand, one that proves nothing. */
  readonly seenBelow: number;
  readonly following: number;
  timeOf(touch: number, step: number): ReturnType<EditRun["timeOf"]>;
}

/**
 * What `EditRun.read` and `weave` give, but from a `StretchTable` and into arrays that are used again. So a
 * stretch costs a few comparisons and no object. A fragment is a whole row or, if times differ along that, one character.
 */
export class SweepReading {
  /** The fragments are those from `start` up to `end`. */
  start = SIDE;
  end = SIDE;
  readonly row = new Int32Array(2 * SIDE);
  /** Offsets in the table's units. */
  readonly from = new Int32Array(2 * SIDE);
  readonly to = new Int32Array(2 * SIDE);
  /** When it was typed. */
  readonly born = new Int32Array(2 * SIDE);
  /** When it was first deleted, and the same without the unaware deletes. */
  readonly died = new Int32Array(2 * SIDE);
  readonly diedOnScreen = new Int32Array(2 * SIDE);
  /** When the run itself typed or deleted it, or `FUTURE`. */
  readonly edited = new Int32Array(2 * SIDE);
  /** Keys after this time meet an unaware step on it. With none, it is `FUTURE`. */
  readonly met = new Int32Array(2 * SIDE);
  /** For keys after this time it is crowded, or `FUTURE`. */
  readonly crowded = new Int32Array(2 * SIDE);
  /** The fragments that have a stop, a closer or a break, from `endersStart` up to `endersEnd`. */
  readonly enders = new Int32Array(2 * SIDE);
  endersStart = SIDE;
  endersEnd = SIDE;
  /** The fragments of the run's own row are those from `SIDE` up to this one. */
  readonly ownStart = SIDE;
  ownEnd = SIDE;
  /** Differs from one reading to the next. */
  serial = 0;
  /** After `findWindow`, whether a reach was spent on either side. */
  isCut = false;
  /** After `findWindow`, as in a `Window`. */
  isShort = false;
  isCrowdAtStart = false;
  isCrowdAtEnd = false;
  /** After `findWindow`, the window's first fragment and the one after its last, and its offsets. */
  windowStart = SIDE;
  windowEnd = SIDE;
  windowFrom = 0;
  windowTo = 0;
  hasUnaware = false;
  /** How many rows have been looked at since the table was opened. */
  rowsRead = 0;

  readonly #table: StretchTable;
  readonly #room = new Room(0);
  /** What a fragment costs every key, or `VARIES`. */
  readonly #cost = new Int32Array(2 * SIDE);
  // Beside its result, `#costAt` gives what each character costs, and how much more the first and the last do.
  #costOfEach = 0;
  #costOfFirst = 0;
  #costOfLast = 0;
  readonly #ends = new Uint8Array(StretchTable.ROWS);
  /** For the touches that `#addTouched` has seen in this reading, their time or `MIXED`. */
  readonly #times = new Int32Array(StretchTable.TOUCHES);
  #awareness: Awareness | undefined;
  #run: PlainRun | undefined;
  #known: AwarenessTable | undefined;
  #entries: Int32Array = NO_ENTRIES;

  constructor(table: StretchTable) {
    this.#table = table;
  }

  /** The table has been opened afresh, or closed. */
  reset(awareness: Awareness | undefined): void {
    this.#awareness = awareness;
    this.#run = this.#known = undefined;
    this.#ends.fill(0);
    this.rowsRead = 0;
  }

  /** Reads around one of a run's rows. False if the table does not have all of that. */
  read(run: PlainRun, row: number, reach: number): boolean {
    this.#turnTo(run);
    this.serial++;
    this.start = this.end = this.endersStart = this.endersEnd = SIDE;
    this.hasUnaware = false;
    if (this.#addTouched(row, 1) === UNKNOWN) return false;
    this.ownEnd = this.end;
    return this.#readBeyond(row, 1, reach) && this.#readBeyond(row, -1, reach);
  }

  /** The time that all of a touch's steps have for a run, or one that no step has. It ends the present reading. */
  timeFor(run: PlainRun, row: number, touch: number): number {
    const low = this.#table.lowest[touch] as number;
    this.#turnTo(run);
    return this.#timeOfAll(touch, low, low + (this.#table.size[row] as number) - 1);
  }

  #turnTo(run: PlainRun): void {
    if (this.#run === run) return;
    this.#run = run;
    const first = run.isTransaction ? run.to - 1 : run.from;
    this.#known = this.#awareness?.tableOf(run.author, first, run.to - 1);
    this.#entries = this.#known?.entries ?? NO_ENTRIES;
  }

  /** For a touch on a row that has been read, and that has several. */
  timeOf(touch: number, step: number): number {
    const time = this.#times[touch] as number;
    return time === MIXED ? this.#timeOfAll(touch, step, step) : time;
  }

  /** The twin of `Reach.windowOf`. */
  findWindow(fragment: number, now: number, reach: number): void {
    this.isCut = this.isShort = this.isCrowdAtStart = this.isCrowdAtEnd = false;
    this.windowFrom = this.#edge(fragment, -1, now, reach);
    this.windowTo = this.#edge(fragment, 1, now, reach);
  }

  /** Whether a fragment was on its author's screen just after the edit at `now`. */
  isOnScreen(at: number, now: number): boolean {
    const born = this.born[at] as number;
    return born <= now && (born & 1) === 0 && (this.diedOnScreen[at] as number) > now;
  }

  /** Sets `windowStart` or `windowEnd`, and returns the offset there. */
  #edge(origin: number, way: 1 | -1, now: number, reach: number): number {
    const costs = this.#cost;
    const outermost = way > 0 ? this.end - 1 : this.start;
    const room = this.#room;
    room.reset(reach);
    let isInGap = true;
    let at = origin;
    let edge = (way > 0 ? this.to[outermost] : this.from[outermost]) as number;
    while (at !== outermost) {
      at += way;
      let cost = costs[at] as number;
      if (cost === VARIES) {
        if (this.edited[at] === now) {
          if (isInGap) room.renew();
          continue;
        }
        cost = this.#costAt(at, now);
      }
      if (room.mayShorten && (this.met[at] as number) < now) room.shorten();
      if (cost >= room.left) {
        this.isShort ||= room.isShort;
        this.isCut = true;
        if (way > 0) this.isCrowdAtEnd = cost >= ALL_ROOM;
        else this.isCrowdAtStart = cost >= ALL_ROOM;
        edge = this.#edgeIn(at, way, now, room.left);
        break;
      }
      room.left -= cost;
      isInGap &&= !this.isOnScreen(at, now);
    }
    if (way > 0) this.windowEnd = at + 1;
    else this.windowStart = at;
    return edge;
  }

  #edgeIn(at: number, way: 1 | -1, now: number, room: number): number {
    const table = this.#table;
    const row = this.row[at] as number;
    const size = table.size[row] as number;
    if (size === 1 || !this.#isWholeRow(at))
      return (way > 0 ? this.to[at] : this.from[at]) as number;
    this.#costAt(at, now);
    const nearest = way > 0 ? this.#costOfFirst : this.#costOfLast;
    const count = charactersWithin(room - nearest, this.#costOfEach, size);
    return table.offsetOf(row, way > 0 ? count : size - count);
  }

  #isWholeRow(at: number): boolean {
    const { offset } = this.#table;
    const row = this.row[at] as number;
    return this.from[at] === offset[row] && this.to[at] === offset[row + 1];
  }

  /** The twin of `Reach.costsOf`. */
  #costAt(at: number, now: number): number {
    const table = this.#table;
    const row = this.row[at] as number;
    const isWhole = this.#isWholeRow(at);
    const size = isWhole ? (table.size[row] as number) : 1;
    this.#costOfFirst = this.#costOfLast = 0;
    if ((this.met[at] as number) >= now) {
      this.#costOfEach = Number(this.isOnScreen(at, now));
      return size * this.#costOfEach;
    }
    if ((this.crowded[at] as number) < now) {
      this.#costOfEach = ALL_ROOM;
      return ALL_ROOM;
    }
    const index = isWhole ? 0 : table.indexAt(row, this.from[at] as number);
    const first = table.firstTouch[row] as number;
    const touches = table.touches[row] as number;
    this.#costOfEach = 0;
    for (let touch = first; touch < first + touches; touch++) {
      const step = table.stepOn(row, touch, index);
      const time = touches === 1 ? (this.born[at] as number) : this.timeOf(touch, step);
      if ((time & 1) === 0 || time >= now) continue;
      this.#costOfEach++;
      if (!table.beginsSpan[touch]) continue;
      if (step === table.lowest[touch]) this.#costOfFirst += SPAN_COST;
      else if (isWhole) this.#costOfLast += SPAN_COST;
    }
    return size * this.#costOfEach + this.#costOfFirst + this.#costOfLast;
  }

  /** The twin of `EditRun.#readBeyond` and, once the room is spent, of its `#screenBefore`. */
  #readBeyond(origin: number, way: 1 | -1, reach: number): boolean {
    const table = this.#table;
    const { offset, size, touches, firstTouch, lowest, beginsSpan } = table;
    const { following, seenBelow } = this.#run as PlainRun;
    const room = this.#room;
    room.reset(reach);
    room.pass(size[origin] as number);
    let isInGap = true;
    /** How many units of context are still to be read, once the room is spent. */
    let context = 0;
    let skipped = 0;
    /** How many fragments in a row have been steady, and how many units they have since the last with a stop. */
    let steady = 0;
    let sinceStop = Infinity;
    let row = origin + way;
    for (; room.left > 0 || context > 0; row += way) {
      if (row === table.end || row < table.start) {
        const outcome = way > 0 ? table.append() : table.prepend();
        if (outcome === "no more") break;
        if (outcome === "full") return this.#giveUp(Math.abs(row - origin) - skipped);
      }
      if ((row & (BLOCK - 1)) === (way > 0 ? 0 : BLOCK - 1)) {
        const far = row + way * (BLOCK - 1);
        const block = row >> StretchTable.BLOCK_BITS;
        const isAbsent =
          (table.leastSeenBelow[block] as number) > following ||
          (table.mostFollowing[block] as number) < seenBelow;
        if (isAbsent && table.start <= far && far < table.end) {
          row = far;
          skipped += BLOCK;
          continue;
        }
      }
      const count = size[row] as number;
      const touch = firstTouch[row] as number;
      const low = lowest[touch] as number;
      const time = touches[row] === 1 ? this.#timeOfAll(touch, low, low + count - 1) : MIXED;
      const isSpent = room.left <= 0;
      if (time === FUTURE || (time === UNAWARE_OF_ALL && isSpent)) continue;
      if (way > 0 ? this.end > 2 * SIDE - MAX_SIZE : this.start < MAX_SIZE)
        return this.#giveUp(Math.abs(row - origin) - skipped);
      const nearest = way > 0 ? this.end : this.start - 1;
      let role = time === PAST ? STEADY : VARYING;
      if (time === PAST || time === UNAWARE_OF_ALL) {
        const at = this.#add(row, offset[row] as number, offset[row + 1] as number, way);
        this.born[at] = time;
        this.died[at] = this.diedOnScreen[at] = this.edited[at] = this.crowded[at] = FUTURE;
        this.met[at] = time === PAST ? FUTURE : time;
        if (time !== PAST) this.hasUnaware = true;
        else isInGap = false;
        if (time !== PAST && room.mayShorten) room.shorten();
        const cost = time === PAST ? count : count + SPAN_COST * (beginsSpan[touch] as number);
        this.#cost[at] = cost;
        room.left -= cost;
      } else {
        role = this.#addTouched(row, way);
        if (role === ABSENT) continue;
        if (role === UNKNOWN) return this.#giveUp(Math.abs(row - origin) - skipped);
        for (let at = nearest; role !== EDITED && this.start <= at && at < this.end; at += way) {
          if (room.mayShorten && (this.met[at] as number) < 0) room.shorten();
          room.left -= this.#cost[at] === VARIES ? this.#costAt(at, 0) : (this.#cost[at] as number);
          isInGap &&= !this.isOnScreen(at, 0);
        }
      }
      if (isSpent) {
        for (let at = nearest; at >= this.start; at--) context -= this.#contextIn(at);
        continue;
      }
      if (role === EDITED) {
        if (isInGap) room.renew();
        room.pass(count);
      }
      if (room.left <= 0 && way < 0 && this.#mayShowEnding()) context = CONTEXT;
      if (role !== STEADY) {
        steady = 0;
        sinceStop = Infinity;
        continue;
      }
      steady++;
      const ends = this.#ends[row];
      if (ends === HAS_BREAK) break;
      if (ends === HAS_STOP || sinceStop < 2 * LOOK_BEHIND) {
        if (hasFirmEnd(this.#steadyText(steady, way))) break;
        const units = (offset[row + 1] as number) - (offset[row] as number);
        sinceStop = ends === HAS_STOP ? 0 : sinceStop + units;
      }
    }
    this.rowsRead += Math.abs(row - origin) - skipped;
    return true;
  }

  /** Whether a stop or a closer that has been read may have been on the screen. If none was, no context matters. */
  #mayShowEnding(): boolean {
    for (let index = this.endersStart; index < this.endersEnd; index++)
      if (((this.born[this.enders[index] as number] as number) & 1) === 0) return true;
    return false;
  }

  /** How much of the context that is needed a fragment gives. */
  #contextIn(at: number): number {
    if (!this.isOnScreen(at, 0)) return 0;
    const [from, to] = [this.from[at] as number, this.to[at] as number];
    for (let unit = from; unit < to; unit++)
      if (kindOf(this.#table.units[unit] as number) >= Unit.BREAK) return CONTEXT;
    return to - from;
  }

  #giveUp(rows: number): false {
    this.rowsRead += rows;
    return false;
  }

  /** The text of the outermost fragment, and a little of the others among the outermost `count`. */
  #steadyText(count: number, way: 1 | -1): string {
    const outermost = way > 0 ? this.end - 1 : this.start;
    const textOf = (at: number): string =>
      Reflect.apply(
        String.fromCharCode,
        undefined,
        this.#table.units.subarray(this.from[at], this.to[at]),
      );
    let inner = "";
    for (let back = 1; back < count && inner.length < 2 * LOOK_BEHIND; back++)
      inner = way > 0 ? textOf(outermost - back) + inner : inner + textOf(outermost + back);
    return way > 0
      ? inner.slice(-2 * LOOK_BEHIND) + textOf(outermost)
      : textOf(outermost) + inner.slice(0, 2 * LOOK_BEHIND);
  }

  /** Adds any row that is not absent, and returns its role as `EditRun.roleOf` sees it. */
  #addTouched(row: number, way: 1 | -1): number {
    const table = this.#table;
    const count = table.size[row] as number;
    const first = table.firstTouch[row] as number;
    const touches = table.touches[row] as number;
    let isUniform = true;
    let isEdited = false;
    let isVarying = false;
    let isSteady = true;
    let isAllPast = true;
    for (let touch = first; touch < first + touches; touch++) {
      const low = table.lowest[touch] as number;
      const time = this.#timeOfAll(touch, low, low + count - 1);
      this.#times[touch] = time;
      if (time === MIXED) {
        isUniform = false;
        const run = this.#run as PlainRun;
        const high = low + count - 1;
        if (table.log[touch] === run.log && [low, high].some((it) => run.from <= it && it < run.to))
          isEdited = true;
      } else if (isOwn(time)) isEdited = true;
      if (time & 1) isVarying = true;
      if (time !== PAST) isAllPast = false;
      if (time !== (touch === first ? PAST : FUTURE)) isSteady = false;
    }
    if (this.#times[first] === FUTURE) return ABSENT;
    if (touches > CROWD) this.rowsRead += touches;
    if (table.lacksDeletes[row] && !isAllPast) return UNKNOWN;
    if (isUniform && !isEdited && !isVarying && !isSteady) return ABSENT;
    if (isUniform) {
      const at = this.#add(row, table.offset[row] as number, table.offset[row + 1] as number, way);
      this.#label(at, row, 0);
    } else {
      for (let done = 0; done < count; done++) {
        const index = way > 0 ? done : count - 1 - done;
        const at = this.#add(row, table.offsetOf(row, index), table.offsetOf(row, index + 1), way);
        this.#label(at, row, index);
      }
    }
    if (isEdited) return EDITED;
    return isUniform && isSteady ? STEADY : VARYING;
  }

  #label(at: number, row: number, index: number): void {
    const table = this.#table;
    const first = table.firstTouch[row] as number;
    let died = FUTURE;
    let diedOnScreen = FUTURE;
    let edited = FUTURE;
    let met = FUTURE;
    let varies = false;
    let seenDeletes = 0;
    const touches = table.touches[row] as number;
    for (let touch = first; touch < first + touches; touch++) {
      const time = this.timeOf(touch, table.stepOn(row, touch, index));
      varies ||= time >= 0 && time !== FUTURE;
      if (time & 1) met = Math.min(met, time);
      else if (isOwn(time)) edited = time;
      if (touch === first) this.born[at] = time;
      else {
        died = Math.min(died, time);
        if (time === PAST) seenDeletes++;
        if (!(time & 1)) diedOnScreen = Math.min(diedOnScreen, time);
      }
    }
    if (touches > MAX_DELETIONS + 1 && seenDeletes >= MAX_DELETIONS) met = FUTURE;
    this.crowded[at] = touches > CROWD && met !== FUTURE ? this.#crowdedAfter(row, index) : FUTURE;
    this.died[at] = died;
    this.diedOnScreen[at] = diedOnScreen;
    this.edited[at] = edited;
    this.met[at] = Math.max(met, (this.born[at] as number) - 1);
    this.#cost[at] = varies ? VARIES : this.#costAt(at, 0);
    if (met !== FUTURE) this.hasUnaware = true;
  }

  /** The time of the unaware step that makes a row's `index`th character crowded, or `FUTURE`. */
  #crowdedAfter(row: number, index: number): number {
    const table = this.#table;
    const first = table.firstTouch[row] as number;
    const later: number[] = [];
    let room = CROWD;
    for (let touch = first; touch < first + (table.touches[row] as number); touch++) {
      const time = this.timeOf(touch, table.stepOn(row, touch, index));
      if (time === UNAWARE_OF_ALL && --room < 0) return time;
      if (time > 0 && time & 1) later.push(time);
    }
    return later.sort((a, b) => a - b)[room] ?? FUTURE;
  }

  #add(row: number, from: number, to: number, way: 1 | -1): number {
    const at = way > 0 ? this.end++ : --this.start;
    this.row[at] = row;
    this.from[at] = from;
    this.to[at] = to;
    if ((this.#ends[row] || this.#findEnds(row)) !== NO_END)
      this.enders[way > 0 ? this.endersEnd++ : --this.endersStart] = at;
    return at;
  }

  #findEnds(row: number): number {
    const { offset, units } = this.#table;
    let ends = NO_END;
    for (let at = offset[row] as number; at < (offset[row + 1] as number); at++) {
      const kind = kindOf(units[at] as number);
      if (kind === Unit.BREAK) ends = HAS_BREAK;
      else if (kind === Unit.STOP) ends = Math.max(ends, HAS_STOP);
      else if (kind === Unit.CLOSER) ends = Math.max(ends, HAS_CLOSER);
    }
    this.#ends[row] = ends;
    return ends;
  }

  /** The time of a touch's steps from `low` to `high`, or `MIXED` if that is not known at once to be one. */
  #timeOfAll(touch: number, low: number, high: number): number {
    const log = this.#table.log[touch] as number;
    const entries = this.#entries;
    const at = log * ENTRY_SIZE;
    if (at < entries.length) {
      if (high < (entries[at + PAST_TO] as number)) return PAST;
      if (high < (entries[at + UNAWARE_TO] as number)) {
        if (low >= (entries[at + UNAWARE_FROM] as number)) return UNAWARE_OF_ALL;
      } else if (low >= (entries[at + FUTURE_FROM] as number)) {
        if (high < (entries[at + FUTURE_TO] as number)) return FUTURE;
      }
    }
    return this.#askedOfAll(touch, low, high);
  }

  #askedOfAll(touch: number, low: number, high: number): number {
    const table = this.#table;
    const run = this.#run as PlainRun;
    if ((table.seenBelow[touch] as number) > run.following) return FUTURE;
    if ((table.following[touch] as number) < run.seenBelow) return PAST;
    const time = this.#asked(touch, high);
    return time === PAST || low === high || this.#asked(touch, low) === time ? time : MIXED;
  }

  #asked(touch: number, step: number): number {
    const run = this.#run as PlainRun;
    const log = this.#table.log[touch] as number;
    if (log === run.log) {
      if (step < run.from) return PAST;
      if (step >= run.to) return FUTURE;
      return run.isTransaction ? 0 : 2 * (step - run.from);
    }
    if (this.#known) this.#awareness?.onMiss(this.#known, log);
    return Math.max(PAST, Math.min(2 * run.timeOf(touch, step), FUTURE)) | 0;
  }
}

function isOwn(time: number): boolean {
  return time >= 0 && time < FUTURE && (time & 1) === 0;
}
