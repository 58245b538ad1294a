import { recall, remember } from "./preferences";

/** What a story's id may be, as an input's `pattern`. */
export const STORY_ID = "[A-Za-z0-9][A-Za-z0-9._\\-]{0,127}";

/** @param searched words at which the story is to open */
export function storyAddress(id: string, searched = ""): string {
  return `/stories/${id}${searched && `?${new URLSearchParams({ find: searched })}`}`;
}

/** The words at which to open. They leave the address, so that a reload keeps the reader's place. */
export function takeSearchedWords(): string | undefined {
  const words = new URLSearchParams(location.search).get("find") ?? undefined;
  if (words !== undefined) history.replaceState(history.state, "", location.pathname);
  return words;
}

export function storyIdIn(path: string): string | undefined {
  return new RegExp(`^/stories/(${STORY_ID})/?$`).exec(path)?.[1];
}

/** Today's date and 50 random bits, so that it can be drawn with no node to ask. */
export function newStoryId(prefix = ""): string {
  const letters = "0123456789abcdefghjkmnpqrstvwxyz";
  const drawn = [...crypto.getRandomValues(new Uint8Array(10))].map((byte) => letters[byte % 32]);
  const id = `${prefix}${new Date().toISOString().slice(0, 10)}-${drawn.join("")}`;
  remember("begun", id);
  return id;
}

/** It may be that of a private story. */
export function forgetBegunStory(): void {
  remember("begun", undefined);
}

/** Whether this is the id that this browser drew last. */
export function wasBegunHere(id: string): boolean {
  return recall("begun") === id;
}

let shownPath: string | undefined;

/** Goes to an address whose page the caller shows itself, with no load. */
export function pushAddress(path: string): void {
  history.pushState(history.state, "", path);
  shownPath = path;
}

/** The browser loads nothing when Back or Forward crosses a pushed address, so this does. */
export function reloadAtAnotherPath(): void {
  shownPath = location.pathname;
  addEventListener("popstate", () => location.pathname === shownPath || location.reload());
}

/** Records in the tab's history whose address this is: it may name their story, or their search. */
export function claimAddress(user: string): void {
  history.replaceState({ ...history.state, user }, "");
}

/** Goes to the story list if the address is another user's, as after a sign-out or by Back. */
export function leaveAddressOfOthers(user: string | undefined): void {
  if ((history.state?.user ?? user) === user) return;
  history.replaceState(null, "", "/");
  shownPath = "/";
}
