import type { Laptop } from "../laptop";
import { claimsOf } from "../laptop/token";
import { sentence } from "./format";
import type { Notice, Notices } from "./notices";
import { askToSignInAgain } from "./sign-in";
import { offerStrandedKeys } from "./stranded-keys";

/** Where unsent edits are kept. A user who reads "on this laptop" may close the tab. */
export function whereEditsWait({ storageFailure }: Laptop): string {
  return storageFailure === undefined ? "on this laptop" : "in this tab only";
}

/** Switches to a new token of the same user. A new role has other controls, so the page reloads. */
export function renew(laptop: Laptop, token: string): void {
  const { role } = laptop;
  if (claimsOf(token).user !== laptop.user) return;
  laptop.renew(token);
  if (laptop.role !== role) location.reload();
}

/** A plain reload would get this build again, from the service worker's cache. */
async function loadNewEditor(): Promise<void> {
  const registration = await navigator.serviceWorker?.getRegistration();
  await registration?.update().catch(console.warn);
  const next = registration?.installing ?? registration?.waiting;
  while (next && next.state !== "activated" && next.state !== "redundant") {
    await new Promise((changed) => next.addEventListener("statechange", changed, { once: true }));
  }
  location.reload();
}

/**
 * Shows a notice when the browser's storage fails, the cluster defers this tab or is too new for
 * it, or the sign-in ends. `rescue` has the actions by which the user can get unsaved work out.
 *
 * @param isStranded whether another tab has replaced the stored story, without this one's last edits
 */
export function reportLaptopTrouble(
  laptop: Laptop,
  notices: Notices,
  rescue: Notice["actions"],
  isStranded = () => false,
): void {
  const report = () => {
    const { storageFailure, rejection, deferral, isOutdated } = laptop;
    const keepWriting = ` You can keep writing: your edits wait ${whereEditsWait(laptop)}.`;
    notices.set(
      "storage",
      storageFailure === undefined
        ? undefined
        : isStranded()
          ? {
              alarm: true,
              title: "This tab can no longer save.",
              detail:
                "Another tab has replaced this laptop’s copy of the story. Your last edits are only here. Download a copy, load the story again, and put them back in.",
              actions: { ...rescue, "Load the story again": () => location.reload() },
            }
          : {
              alarm: true,
              title: "This browser cannot store your edits.",
              detail: `${sentence(storageFailure)} Keep this tab open, or download a copy.`,
              actions: rescue,
            },
    );
    notices.set(
      "outdated",
      isOutdated
        ? {
            alarm: true,
            title: "The desk has been upgraded, and this tab is too old for it.",
            detail:
              storageFailure === undefined
                ? "Your edits wait on this laptop, and are sent once you load the new editor."
                : "Your edits are in this tab only. Download a copy before you load the new editor.",
            actions: { "Load the new editor": loadNewEditor, ...rescue },
          }
        : undefined,
    );
    notices.set(
      "deferral",
      deferral === undefined || isOutdated || rejection !== undefined
        ? undefined
        : {
            alarm: false,
            title: "The desk cannot take this tab just now.",
            detail: `${sentence(deferral)} This tab keeps trying, and keeps your edits meanwhile.`,
            actions: {},
          },
    );
    notices.set(
      "sign-in",
      rejection === undefined
        ? undefined
        : {
            alarm: true,
            title: "You are signed out.",
            detail: sentence(rejection) + (laptop.role === "reader" ? "" : keepWriting),
            actions: { "Sign in again": askToSignInAgain, ...rescue },
          },
    );
  };
  laptop.onStatus(report);
  report();
  offerStrandedKeys(laptop, notices);
}
