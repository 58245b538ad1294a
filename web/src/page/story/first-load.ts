import type { Laptop, Story } from "../../laptop";

/**
 * How long a first open may keep the user from typing: 1 s for a node's first reply, 4 s in all.
 */
const FIRST_REPLY_MILLIS = 1_000;
const FIRST_LOAD_MILLIS = 4_000;

/** Waits briefly for a story that is new to this laptop: it loads far faster with no editor on it. */
export function waitForFirstLoad(
  laptop: Pick<Laptop, "node">,
  story: Pick<Story, "isBlank" | "live" | "progress" | "refusal" | "onStatus">,
): Promise<void> {
  if (!story.isBlank || !navigator.onLine) return Promise.resolve();
  return new Promise((resolve) => {
    const check = () => story.live && resolve();
    story.onStatus(check);
    // A node that has to read a long story from its disk sends nothing of it for a second or so.
    const isComing = () =>
      story.progress !== undefined || (laptop.node !== undefined && !story.refusal);
    setTimeout(() => isComing() || resolve(), FIRST_REPLY_MILLIS);
    setTimeout(resolve, FIRST_LOAD_MILLIS);
    check();
  });
}
