import { type Id, type Replica, SECTIONS, type Section } from "../../text";
import { IdNumbering } from "./id-numbering";

/**
 * Where each visible character of a replica was when this was made. An *offset* counts code points
 * through the sections in turn, with one more between two, so each place has its own.
 */
export class VisibleText {
  readonly #offsets = new IdNumbering();
  readonly #bounds = new Map<Section, { start: number; end: number }>();

  constructor(replica: Replica) {
    let offset = 0;
    for (const section of SECTIONS) {
      const start = offset;
      for (const ids of replica.idsBetween(0, replica.lengthOf(section), section)) {
        this.#offsets.put(ids, offset);
        offset += ids.to - ids.from;
      }
      this.#bounds.set(section, { start, end: offset++ });
    }
  }

  /** Undefined if it is deleted, or no character here. */
  offsetOf(character: Id): number | undefined {
    return this.#offsets.get(character);
  }

  /** Of those that are visible. */
  offsetsOf(characters: readonly Id[]): number[] {
    return characters.flatMap((character) => this.offsetOf(character) ?? []);
  }

  startOf(section: Section): number {
    return this.#bounds.get(section)?.start ?? 0;
  }

  isIn(section: Section, offset: number): boolean {
    return this.startOf(section) <= offset && offset < (this.#bounds.get(section)?.end ?? 0);
  }
}
