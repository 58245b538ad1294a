import {
  ByteReader,
  ByteWriter,
  readVersion,
  type Story,
  type Version,
  writeVersion,
} from "../laptop";

/** How long to wait for the replica to catch up, and for words that were just typed to be saved. */
const SYNC_TIMEOUT_MILLIS = 3_000;

/** The story's present version, as requests to a node name it. */
export function versionName(story: Story): string {
  return nameOfVersion(story.counts());
}

export function nameOfVersion(version: Version): string {
  const bytes = writeVersion(new ByteWriter(), version).toBytes();
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""))
    .replaceAll("+", "-")
    .replaceAll("/", "_");
}

/** Undefined for the hash that a sign-off has in place of a long version. */
export function versionNamed(name: string): Version | undefined {
  // A script's name may have a count after a dot.
  const digits = /^[\w-]+(?==*(\.\d+)?$)/.exec(name)?.[0];
  if (!digits) return undefined;
  const bytes = atob(digits.replaceAll("-", "+").replaceAll("_", "/"));
  return readVersion(new ByteReader(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0))));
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
