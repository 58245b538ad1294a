import { expect } from "vitest";
import { Machine } from "../../laptop/support/machine";
import { cluster, story, tokenOf } from "./fixtures";

export const FILLER = "The count goes on in the north.\n".repeat(1_000);

/** Dev has the story, on a laptop that is no browser, and is offline. */
export async function devOffline(text: string) {
  const tab = await new Machine(tokenOf("dev"), cluster.node(1).url).tab();
  const dev = await tab.laptop.open(story);
  await expect.poll(() => dev.live && dev.length).toBe(text.length);
  tab.line.cut();
  /** Puts a letter before every fourth one of each `FILLER`, and has all his edits saved. */
  const sendBacklog = async (timeout = 20_000) => {
    for (const { index } of [
      ...dev.text().matchAll(/(The count goes on in the north\.\n)+/g),
    ].reverse())
      for (let at = index + FILLER.length - 2; at > index; at -= 4) dev.insert(at, "x");
    tab.line.mend();
    tab.laptop.retryNow();
    await expect.poll(() => dev.unsaved, { timeout }).toBe(0);
  };
  return { dev, sendBacklog };
}
