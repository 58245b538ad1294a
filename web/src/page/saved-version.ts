import type { Story } from "../laptop";

/** How long to wait for the replica to catch up, and for words that were just typed to be saved. */
const SYNC_TIMEOUT_MILLIS = 3_000;

/** The story's present version, as requests to a node name it. */
export function versionName(story: Story): string {
  return btoa(Array.from(story.versionBytes(), (byte) => String.fromCharCode(byte)).join(""))
    .replaceAll("+", "-")
    .replaceAll("/", "_");
}

/**
 * Waits up to 3 s until the replica is live and all its edits are acknowledged. It judges that in
 * the task in which its caller goes on, since a move to another node can begin in any task.
 */
export function waitUntilSynced(
  story: Pick<Story, "live" | "isAcknowledged" | "onStatus">,
): Promise<void> {
  return new Promise((resolve) => {
    const finish = () => {
      stop();
      resolve();
    };
    // Not at once: listeners have yet to hear of the last changes of a catch-up.
    const checkSoon = () => setTimeout(() => story.live && story.isAcknowledged && finish());
    const stop = story.onStatus(checkSoon);
    checkSoon();
    setTimeout(finish, SYNC_TIMEOUT_MILLIS);
  });
}
