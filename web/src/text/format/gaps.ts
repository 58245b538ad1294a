import type { Id } from "../edit/id";
import type { Step } from "../order/attributed-text";
import type { Replica } from "../replica";

/** Long pieces are searched for a line break in parts, since it is mostly near. */
const SEARCHED_AT_ONCE = 256;
const EVERYTHING = { isPast: () => false };

export type Body = Pick<Replica, "history" | "lengthOf" | "walk" | "precedes" | "rangeOf">;

/** An earlier version of the body, in place of the present one. */
export interface PastBody {
  has(step: Step): boolean;
  /** Where a character stood. One that was not shown takes no room. */
  rangeOf(character: Id): { from: number; to: number };
}

/** The place just before or just after a character, or with none the end of the body. */
export class Gap {
  position = Infinity;
  /** The `Gaps.epoch` at which `position` was right. */
  epoch = -1;

  constructor(
    readonly character: Id | undefined,
    readonly isAfter: boolean,
  ) {}
}

/** Locates and orders gaps. Their order never changes, and positions are kept until the text does. */
export class Gaps {
  epoch = 0;
  readonly #body: Body;
  readonly #past: PastBody | undefined;
  #weight = 0;
  #length = 0;

  constructor(body: Body, past: PastBody | undefined) {
    this.#body = body;
    this.#past = past;
  }

  /** Must be called after any edit, before the other methods. */
  refresh(): void {
    const [{ weight }, length] = [this.#body.history, this.#body.lengthOf("body")];
    if (weight !== this.#weight || length !== this.#length) this.epoch++;
    [this.#weight, this.#length] = [weight, length];
  }

  /** Undefined if that is no character of the body. */
  beside(character: Id, isAfter: boolean): Gap | undefined {
    const gap = new Gap(character, isAfter);
    return Number.isNaN(this.positionOf(gap)) ? undefined : gap;
  }

  positionOf(gap: Gap): number {
    const { character } = gap;
    if (character && gap.epoch !== this.epoch) {
      const now = this.#body.rangeOf(character, character);
      const range = now?.section === "body" ? (this.#past?.rangeOf(character) ?? now) : undefined;
      gap.position = (gap.isAfter ? range?.to : range?.from) ?? Number.NaN;
      gap.epoch = this.epoch;
    }
    return gap.position;
  }

  compare(a: Gap, b: Gap): number {
    const [one, other] = [a.character, b.character];
    if (!one || !other) return Number(!one) - Number(!other);
    if (one.author === other.author && one.number === other.number)
      return Number(a.isAfter) - Number(b.isAfter);
    return this.positionOf(a) - this.positionOf(b) || (this.#body.precedes(one, other) ? -1 : 1);
  }

  /** The gap before the first line break, deleted or not, that has anything visible from it up to `end`. */
  lineBreakBetween(start: Gap, end: Gap): Gap | undefined {
    const last = start.character as Id;
    let found: Gap | undefined;
    let visible = this.#past ? Infinity : this.positionOf(end) - this.positionOf(start);
    this.#body.walk(last, "next", EVERYTHING, ({ typed, size, length }) => {
      const { author, step } = typed;
      const numberIn = (id: Id | undefined) =>
        id?.author === author && step <= id.number && id.number < step + size
          ? id.number
          : undefined;
      const stop = numberIn(end.character);
      const to = stop ?? step + size;
      const { characters } = this.#body.history.logs.of(author);
      const isThere = this.#past?.has(typed) ?? true;
      for (
        let at = (numberIn(last) ?? step - 1) + 1;
        isThere && at < to && !found;
        at += SEARCHED_AT_ONCE
      ) {
        const text = characters.text(at, Math.min(to, at + SEARCHED_AT_ONCE));
        const index = text.indexOf("\n");
        if (index >= 0)
          found = new Gap({ author, number: at + [...text.slice(0, index)].length }, false);
        if (length > 0) visible -= text.length;
      }
      return !found && stop === undefined && visible > 0;
    });
    return found;
  }
}
