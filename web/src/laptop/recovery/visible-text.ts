import { type Id, type IdRange, type Replica, SECTIONS, type Section } from "../../text";
import { IdNumbering } from "./id-numbering";

/**
 * Where each visible character of a replica was when this was made. An *offset* counts code points
 * through the sections in turn, with one more between two, so each place has its own.
 */
export class VisibleText {
  readonly #offsets = new IdNumbering();
  readonly #runs: { ids: IdRange; offset: number }[] = [];
  readonly #bounds = new Map<Section, { start: number; end: number }>();

  constructor(replica: Replica) {
    let offset = 0;
    for (const section of SECTIONS) {
      const start = offset;
      for (const ids of replica.idsBetween(0, replica.lengthOf(section), section)) {
        this.#offsets.put(ids, offset);
        this.#runs.push({ ids, offset });
        offset += ids.to - ids.from;
      }
      this.#bounds.set(section, { start, end: offset++ });
    }
  }

  /** Undefined if it is deleted, or no character here. */
  offsetOf(character: Id): number | undefined {
    return this.#offsets.get(character);
  }

  /** Undefined between two sections. */
  characterAt(offset: number): Id | undefined {
    let [low, high] = [0, this.#runs.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if ((this.#runs[middle]?.offset ?? 0) <= offset) low = middle + 1;
      else high = middle;
    }
    const run = this.#runs[low - 1];
    const number = run ? run.ids.from + offset - run.offset : 0;
    return run && number < run.ids.to ? { author: run.ids.author, number } : undefined;
  }

  /** Of those that are visible. */
  offsetsOf(characters: readonly Id[]): number[] {
    return characters.flatMap((character) => this.offsetOf(character) ?? []);
  }

  startOf(section: Section): number {
    return this.#bounds.get(section)?.start ?? 0;
  }

  endOf(section: Section): number {
    return this.#bounds.get(section)?.end ?? 0;
  }

  isIn(section: Section, offset: number): boolean {
    return this.startOf(section) <= offset && offset < this.endOf(section);
  }
}
