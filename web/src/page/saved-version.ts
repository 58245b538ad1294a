import type { Story } from "../laptop";

/** How long to wait for the replica to catch up, and for words that were just typed to be saved. */
const SYNC_TIMEOUT_MILLIS = 3_000;

/** The story's present version, as requests to a node name it. */
export function versionName(story: Story): string {
  return btoa(Array.from(story.versionBytes(), (byte) => String.fromCharCode(byte)).join(""))
    .replaceAll("+", "-")
    .replaceAll("/", "_");
}

/** Waits up to 3 s until the replica is live and all its edits are acknowledged. */
export function waitUntilSynced(
  story: Pick<Story, "live" | "isAcknowledged" | "onStatus">,
): Promise<boolean> {
  return waitForStatus(story, () => story.live && story.isAcknowledged);
}

/**
 * Waits up to 3 s until `isSo`, and resolves with whether it is. It judges that in the task in which
 * its caller goes on, since a move to another node can begin in any task.
 */
export function waitForStatus(
  story: Pick<Story, "onStatus">,
  isSo: () => boolean,
): Promise<boolean> {
  return new Promise((resolve) => {
    const finish = (result: boolean) => {
      stop();
      clearTimeout(limit);
      resolve(result);
    };
    // Not at once: listeners have yet to hear of the last changes of a catch-up.
    const checkSoon = () => setTimeout(() => isSo() && finish(true));
    const stop = story.onStatus(checkSoon);
    const limit = setTimeout(() => finish(isSo()), SYNC_TIMEOUT_MILLIS);
    checkSoon();
  });
}
