/** Finds the copies that a node would deny to their user, as restricted or archived, and has them erased. */
import type { Laptop } from "../../laptop";
import { askCluster } from "../api";

const BETWEEN_STORIES_MILLIS = 100;
/** A round costs a request for each copy. */
const ROUND_MILLIS = 900_000;

/** Looks at every copy once the laptop is connected, and then in rounds until `ended`. */
export function watchForDeniedCopies(laptop: Laptop, ended: AbortSignal): void {
  let isDue = true;
  const look = () => {
    if (!isDue || laptop.node === undefined || ended.aborted) return;
    isDue = false;
    eraseDeniedCopies(laptop, () => true, ended).catch(() => {
      isDue = true;
    });
  };
  setInterval(() => {
    isDue = true;
    look();
  }, ROUND_MILLIS);
  laptop.onStatus(look);
  look();
}

export async function eraseDeniedCopies(
  laptop: Laptop,
  isSuspect: (id: string) => boolean,
  ended: AbortSignal,
): Promise<void> {
  for (const { id, unsaved } of await laptop.stories()) {
    if (unsaved > 0 || !isSuspect(id)) continue;
    await new Promise((wake) => setTimeout(wake, BETWEEN_STORIES_MILLIS));
    // Asking costs a node far less than opening. But only the answer to an open may erase.
    const answer = await askCluster(`/api/stories/${id}/access`, { signal: ended });
    if (answer.ok ? !(await answer.json()).archived : answer.status !== 404) continue;
    const story = await laptop.open(id);
    await new Promise<void>((resolve) => {
      const check = () =>
        (story.denial || story.archived || story.live || story.isBlank) && resolve();
      story.onStatus(check);
      check();
    });
    // A copy from before a restore may have words that the archived story lost.
    if (story.archived?.readable === false && !story.isUnchecked) await story.eraseIfSaved();
    story.close();
  }
}
