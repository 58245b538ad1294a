import {
  type AttributedText,
  firstWhere,
  type Horizon,
  type Id,
  type ReadonlyReplica,
  type Way,
} from "../../laptop";
import { hasFirmEnd, LOOK_BEHIND } from "./sentences";

/**
 * What a stretch is in some versions of a text: in none of them ("absent"), whole in all ("steady"),
 * or neither ("varying"). An "edited" one varies too, and must be read however long it is.
 */
export type Role = "absent" | "steady" | "varying" | "edited";

/** Some versions of a text that are to be compared. */
export interface Versions extends Horizon {
  roleOf(stretch: AttributedText): Role;
}

export interface Reading {
  /** In the order of the text. */
  readonly stretches: AttributedText[];
  /** Whether reading stopped at its limit. */
  readonly isCut: boolean;
}

/**
 * The stretches beyond the one that holds `character`, as far as a sentence end that all the versions
 * share, or until `hasRoomAfter` refuses if that comes first.
 */
export function readBeyond(
  replica: ReadonlyReplica,
  character: Id,
  way: Way,
  versions: Versions,
  hasRoomAfter: (stretch: AttributedText, role: Role) => boolean,
): Reading {
  const stretches: AttributedText[] = [];
  let isCut = false;
  let steady = "";
  replica.walk(character, way, versions, (stretch) => {
    const role = holds(stretch, character) ? "absent" : versions.roleOf(stretch);
    if (role === "absent") return true;
    stretches.push(stretch);
    if (role !== "steady") steady = "";
    else if (way === "next") steady = steady.slice(-2 * LOOK_BEHIND) + stretch.text;
    else steady = stretch.text + steady.slice(0, 2 * LOOK_BEHIND);
    isCut = !hasRoomAfter(stretch, role);
    return !isCut && !hasFirmEnd(steady);
  });
  if (way === "previous") stretches.reverse();
  return { stretches, isCut };
}

/** The stretches from the one that holds `first` to the one that holds `last`, up to `most`. */
export function readBetween(
  replica: ReadonlyReplica,
  { first, last }: { first: Id; last: Id },
  horizon: Horizon,
  most: number,
): Reading {
  const stretches: AttributedText[] = [];
  const isBeyond = ({ typed: { author, step } }: AttributedText) =>
    replica.precedes(last, { author, number: step });
  replica.walk(first, "next", horizon, (stretch) => {
    const count = stretches.push(stretch);
    // Asking costs more than reading, so it reads a little too far.
    const isDue = (count & (count - 1)) === 0 || count % 64 === 0;
    return count <= most && !holds(stretch, last) && !(isDue && isBeyond(stretch));
  });
  const count = firstWhere(stretches, isBeyond);
  const isCut = count > most;
  stretches.length = Math.min(count, most);
  // The horizon may have left out the last one.
  if (!isCut && !holds(stretches.at(-1) as AttributedText, last))
    stretches.push(stretchOf(replica, last));
  return { stretches, isCut };
}

export function stretchOf(replica: ReadonlyReplica, character: Id): AttributedText {
  let found: AttributedText | undefined;
  replica.walk(character, "next", { isPast: () => false }, (stretch) => {
    found = stretch;
    return false;
  });
  return found as AttributedText;
}

export function holds({ typed, size }: AttributedText, { author, number }: Id): boolean {
  return typed.author === author && typed.step <= number && number < typed.step + size;
}
