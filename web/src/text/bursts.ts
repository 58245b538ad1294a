import type { Author } from "./author";
import { type AuthorLog, NO_BURST } from "./author-log";
import type { AuthorLogs } from "./author-logs";
import { MAX_SAW, type Stamp } from "./edit";
import { type Id, id } from "./id";

/** A burst lasts no longer than this, so that the times shown to people are about right. */
const LONGEST_SECONDS = 10;
/** After this long, an edit in a new place is worth a new time even if nobody else has typed. */
const PAUSE_SECONDS = 3;
/** A frontier that is too long for a stamp cannot be told exactly, so it is told cheaply. */
const SAW_IN_A_CROWD = 4;

/**
 * One story's stamps, and the Lamport times that follow from them. Bursts are numbered in the
 * order of their arrival, and kept as columns of numbers, which cost the collector nothing.
 *
 * The frontier is the authors whose latest burst no other burst has named. It is what the next
 * stamp made here has to say. Adding a stamp costs O(its length).
 */
export class Bursts {
  readonly #logs: AuthorLogs;
  readonly #authors: number[] = [];
  readonly #previous: number[] = [];
  readonly #seconds: number[] = [];
  readonly #lamports: number[] = [];
  /** Where each burst's entries in `#saw` end. */
  readonly #sawEnds: number[] = [];
  /** Pairs of an author's index and a step. */
  readonly #saw: number[] = [];
  /** Newest last. */
  readonly #frontier = new Set<AuthorLog>();

  constructor(logs: AuthorLogs) {
    this.#logs = logs;
  }

  get count(): number {
    return this.#authors.length;
  }

  /** Opens a burst at `log`'s next step. */
  open(log: AuthorLog, stamp: Stamp): void {
    let lamport = this.lamport(log.lastBurst);
    for (const { author, number } of stamp.saw) {
      const other = this.#logs.of(author);
      this.#saw.push(other.index, number);
      lamport = Math.max(lamport, this.lamport(other.burstOf(number)));
      if (other.lastBurstStart <= number) this.#frontier.delete(other);
    }
    this.#authors.push(log.index);
    this.#previous.push(log.lastBurst);
    this.#seconds.push(stamp.epochSeconds);
    this.#lamports.push(lamport + 1);
    this.#sawEnds.push(this.#saw.length);
    log.lastBurst = this.#authors.length - 1;
    log.lastBurstStart = log.count;
    this.#frontier.delete(log);
    this.#frontier.add(log);
  }

  stamp(burst: number): Stamp {
    const saw = this.#mapSaw(burst, (log, step) => id(log.author, step));
    return { epochSeconds: this.epochSeconds(burst), saw };
  }

  /** The index of the burst's author. */
  authorOf(burst: number): number {
    return this.#authors[burst] as number;
  }

  /** The same author's burst before this one. */
  previous(burst: number): number {
    return this.#previous[burst] as number;
  }

  /** The bursts that this one's stamp names. */
  named(burst: number): number[] {
    return this.#mapSaw(burst, (log, step) => log.burstOf(step));
  }

  /** Whether this burst's stamp names the burst `other`, but a step of it before `step`. */
  stopsShort(burst: number, other: number, step: number): boolean {
    if (burst <= other || other === NO_BURST) return false;
    const author = this.authorOf(other);
    const end = this.#sawEnds[burst] as number;
    for (let at = this.#sawEnds[burst - 1] ?? 0; at < end; at += 2) {
      if (this.#saw[at] !== author) continue;
      const seen = this.#saw[at + 1] as number;
      return seen < step && this.#logs.all[author]?.burstOf(seen) === other;
    }
    return false;
  }

  epochSeconds(burst: number): number {
    return burst === NO_BURST ? 0 : (this.#seconds[burst] as number);
  }

  lamport(burst: number): number {
    return burst === NO_BURST ? 0 : (this.#lamports[burst] as number);
  }

  /** The stamp for `author`'s next edit, unless that can stay in the present burst. */
  stampIfDue(author: Author, epochSeconds: number, continuesLastEdit: boolean): Stamp | undefined {
    const log = this.#logs.find(author);
    if (log && log.lastBurst !== NO_BURST) {
      const age = Math.abs(epochSeconds - this.epochSeconds(log.lastBurst));
      const nothingSince = log.lastBurst === this.#authors.length - 1;
      if (continuesLastEdit ? age < LONGEST_SECONDS : nothingSince && age < PAUSE_SECONDS)
        return undefined;
    }
    return this.newStamp(author, epochSeconds);
  }

  /** A stamp that names `rival`'s latest burst, if there is a rival, and then the frontier. */
  newStamp(author: Author, epochSeconds: number, rival?: Author): Stamp {
    const named = new Set(rival ? [this.#logs.of(rival)] : []);
    for (const log of [...this.#frontier].reverse()) named.add(log);
    const others = [...named].filter((log) => log.author !== author);
    const saw: Id[] = others
      .slice(0, others.length > MAX_SAW ? SAW_IN_A_CROWD : MAX_SAW)
      .map((log) => id(log.author, log.count - 1));
    return { epochSeconds, saw };
  }

  #mapSaw<T>(burst: number, map: (log: AuthorLog, step: number) => T): T[] {
    const mapped: T[] = [];
    const end = this.#sawEnds[burst] as number;
    for (let at = this.#sawEnds[burst - 1] ?? 0; at < end; at += 2) {
      const log = this.#logs.all[this.#saw[at] as number] as AuthorLog;
      mapped.push(map(log, this.#saw[at + 1] as number));
    }
    return mapped;
  }
}
