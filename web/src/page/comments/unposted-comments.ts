/**
 * Lets a sign-out in one tab know of comments that are being written in others. It uses local storage,
 * since a frozen tab answers no message, and plain HTTP has no Web Locks. No words are stored.
 */
import { drawId } from "../../laptop/store/logs";
import { remember, rememberedNames } from "../preferences";

const PREFIX = "unposted.";
const ownName = PREFIX + drawId();
const boxes = new Set<object>();

const publish = () => remember(ownName, boxes.size > 0 ? "" : undefined);

export function noteUnposted(box: object, hasWords: boolean): void {
  if (hasWords === boxes.has(box)) return;
  if (hasWords) boxes.add(box);
  else boxes.delete(box);
  publish();
}

addEventListener("pagehide", () => remember(ownName, undefined));
addEventListener("pageshow", publish);

/** It is also true if such a tab has crashed since the last sign-out. */
export function hasUnpostedComments(): boolean {
  return rememberedNames(PREFIX).length > 0;
}

export function forgetUnpostedComments(): void {
  for (const name of rememberedNames(PREFIX)) remember(name, undefined);
}
