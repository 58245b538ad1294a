/**
 * Where a story stands in the newsroom: the twin of Java's `StoryState`.
 *
 * Any reporter may hand a story in, by setting the field `state` to "ready". Spiking is for editors,
 * so it is a privileged annotation (R9). Whatever takes either back names one that its maker had
 * seen, so a hand-in or a spike that was made meanwhile stands.
 */
import type { Annotation, Author, Edit, Field, History, Id } from "../text";
import { parseId, spellId } from "./spelled-id";

export type StoryState = "draft" | "ready" | "spiked";

export const STATE_FIELD = "state";
export const SPIKE = "spike";
const UNSPIKE = "unspike ";
const TAKE_BACK = "draft ";

interface Tally {
  read: number;
  readonly spikes: Map<string, Annotation>;
  readonly lifted: Set<string>;
  /** The hand-in of each author whose latest change to the field is one. */
  readonly handIns: Map<Author, Field>;
  readonly takenBack: Set<string>;
}

const tallies = new WeakMap<History, Tally>();

export function stateOf(history: History): StoryState {
  if (standingSpikes(history).size > 0) return "spiked";
  return standingHandIns(history).length > 0 ? "ready" : "draft";
}

/** The spikes that nobody has lifted, by their ids. */
export function standingSpikes(history: History): ReadonlyMap<string, Annotation> {
  return tallyOf(history).spikes;
}

/** The hand-ins that nobody has taken back. */
export function standingHandIns(history: History): Field[] {
  const { handIns, takenBack } = tallyOf(history);
  return [...handIns.values()].filter((handIn) => !takenBack.has(spellId(handIn)));
}

/** Whether the last change to the state took a hand-in back. */
export function isSentBack(history: History): boolean {
  return history.field(STATE_FIELD)?.value.startsWith(TAKE_BACK) ?? false;
}

export function isHandIn(edit: Edit): boolean {
  return edit.kind === "field" && edit.name === STATE_FIELD && edit.value === "ready";
}

/** The body of the annotation that lifts a spike. */
export function unspike(spikeId: string): string {
  return UNSPIKE + spikeId;
}

/** The value of the field that takes a hand-in back. */
export function takeBack(handIn: Id): string {
  return TAKE_BACK + spellId(handIn);
}

/** The same value of a field, for a history in which hand-ins have other ids. */
export function withNewIds({ name, value }: Field, follow: (handIn: Id) => Id): string {
  if (name !== STATE_FIELD || !value.startsWith(TAKE_BACK)) return value;
  try {
    return takeBack(follow(parseId(value.slice(TAKE_BACK.length))));
  } catch (cause) {
    // A program may set the field to anything.
    if (cause instanceof RangeError) return value;
    throw cause;
  }
}

/** It reads only the edits that are new. */
function tallyOf(history: History): Tally {
  const tally = tallies.get(history) ?? {
    read: 0,
    spikes: new Map(),
    lifted: new Set(),
    handIns: new Map(),
    takenBack: new Set(),
  };
  tallies.set(history, tally);
  for (const edit of history.nonTextEdits.slice(tally.read)) {
    if (edit.kind === "field" && edit.name === STATE_FIELD) addField(tally, edit);
    if (edit.kind === "annotation" && edit.privileged) addAnnotation(tally, edit);
  }
  tally.read = history.nonTextEdits.length;
  return tally;
}

function addField({ handIns, takenBack }: Tally, field: Field): void {
  if (field.value === "ready") handIns.set(field.author, field);
  else handIns.delete(field.author);
  if (field.value.startsWith(TAKE_BACK)) takenBack.add(field.value.slice(TAKE_BACK.length));
}

function addAnnotation({ spikes, lifted }: Tally, annotation: Annotation): void {
  const { body } = annotation;
  if (body === SPIKE && !lifted.has(spellId(annotation))) {
    spikes.set(spellId(annotation), annotation);
  } else if (body.startsWith(UNSPIKE)) {
    lifted.add(body.slice(UNSPIKE.length));
    spikes.delete(body.slice(UNSPIKE.length));
  }
}
