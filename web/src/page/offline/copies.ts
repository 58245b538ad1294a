import { Listeners } from "../../laptop/listeners";
import { recall, remember } from "../preferences";
import { currentUser } from "../token";

/** So many stories' freshness is remembered, besides those that are kept. */
const MAX_REMEMBERED = 500;

export interface Copy {
  /** Whether the user has asked for it to be kept up to date. */
  isKept?: boolean;
  /** Whether the story's access list let the user only read it, when a node was last asked. */
  isReadOnly?: boolean;
  /** When this laptop last had all that was saved, by its own clock. */
  checkedMillis?: number;
  /** The time of its last change, as the list gave that when it was last fetched. */
  changedMillis?: number | undefined;
}

const listeners = new Listeners();
const nameFor = (user: string | undefined) => `copies.${user}`;
let parsed = { json: "[]", copies: new Map<string, Copy>() };

/** What the user's tabs know of this laptop's copies, by story. Losing it loses no work. */
export function copies(): ReadonlyMap<string, Copy> {
  const json = recall(nameFor(currentUser())) ?? "[]";
  if (json !== parsed.json) parsed = { json, copies: new Map(JSON.parse(json)) };
  return parsed.copies;
}

/** It does nothing once `user` has signed out. */
export function noteCopy(user: string, id: string, news: Copy): void {
  if (user !== currentUser()) return;
  const others = [...copies()].filter(([each]) => each !== id);
  const all = others.filter(
    ([, { isKept }], index) => isKept || index >= others.length - MAX_REMEMBERED,
  );
  remember(nameFor(user), JSON.stringify([...all, [id, { ...copies().get(id), ...news }]]));
  listeners.tell();
}

export function onCopies(listener: () => void): void {
  listeners.add(listener);
}

export function forgetCopies(user: string): void {
  remember(nameFor(user), undefined);
}
