/**
 * Where a story stands in the newsroom: the twin of Java's `StoryState`.
 *
 * Any reporter may set the field `state` to "ready". Spiking is for editors, so it is a privileged
 * annotation (R9). Bringing a story back lifts the spikes that its editor had seen, and no others.
 */
import type { Annotation, History } from "../text";
import { spellId } from "./spelled-id";

export type StoryState = "draft" | "ready" | "spiked";

export const STATE_FIELD = "state";
export const SPIKE = "spike";
const UNSPIKE = "unspike ";

interface Spikes {
  read: number;
  readonly standing: Map<string, Annotation>;
  readonly lifted: Set<string>;
}

const spikesOf = new WeakMap<History, Spikes>();

export function stateOf(history: History): StoryState {
  if (standingSpikes(history).size > 0) return "spiked";
  return history.field(STATE_FIELD)?.value === "ready" ? "ready" : "draft";
}

/** The spikes that nobody has lifted, by their ids. It reads only the annotations that are new. */
export function standingSpikes(history: History): ReadonlyMap<string, Annotation> {
  const spikes = spikesOf.get(history) ?? { read: 0, standing: new Map(), lifted: new Set() };
  spikesOf.set(history, spikes);
  const { standing, lifted } = spikes;
  while (spikes.read < history.annotations.length) {
    const annotation = history.annotations[spikes.read++] as Annotation;
    const { privileged, body } = annotation;
    if (privileged && body === SPIKE && !lifted.has(spellId(annotation))) {
      standing.set(spellId(annotation), annotation);
    } else if (privileged && body.startsWith(UNSPIKE)) {
      lifted.add(body.slice(UNSPIKE.length));
      standing.delete(body.slice(UNSPIKE.length));
    }
  }
  return standing;
}

/** The body of the annotation that lifts a spike. */
export function unspike(spikeId: string): string {
  return UNSPIKE + spikeId;
}
