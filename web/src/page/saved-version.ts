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
export function waitUntilSynced(story: Story): Promise<void> {
  const isSynced = () => story.live && story.isAcknowledged;
  return new Promise((resolve) => {
    const finish = () => {
      stop();
      resolve();
    };
    const stop = story.onStatus(() => isSynced() && finish());
    setTimeout(finish, isSynced() ? 0 : SYNC_TIMEOUT_MILLIS);
  });
}
