/** Where this browser left each of its latest stories. */
import { recall, remember } from "../preferences";

const PREFERENCE = "places";
const MAX_STORIES = 100;

/** The character left of a position, as its author's user and nonce and its step. */
export type Anchor = [string, string, number] | null;

interface Place {
  story: string;
  caret: Anchor;
  /** The character at the top of the screen. Null if the page was not scrolled into the body. */
  top: Anchor;
}

export function rememberPlace(place: Place): void {
  const others = places().filter(({ story }) => story !== place.story);
  remember(PREFERENCE, JSON.stringify([place, ...others].slice(0, MAX_STORIES)));
}

export function recallPlace(id: string): Place | undefined {
  return places().find(({ story }) => story === id);
}

/** The places name stories and their authors, so they go when the user signs out. */
export function forgetReadingPositions(): void {
  remember(PREFERENCE, undefined);
}

function places(): Place[] {
  return JSON.parse(recall(PREFERENCE) ?? "[]");
}
